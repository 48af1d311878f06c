#!/usr/bin/env bash
# Runs one package's tests in PARTS processes side by side, and fails if any of them does.
# Usage: in-parts.sh PARTS PACKAGE [FLAGS of go test]
set -euo pipefail

parts=$1 package=$2
shift 2
go test "$@" -list . "$package" | grep -E '^(Test|Example|Fuzz)' |
	awk -v parts="$parts" '{ names[NR % parts] = names[NR % parts] "|" $1 } END { for (part in names) print "^(" substr(names[part], 2) ")$" }' |
	xargs -P "$parts" -n 1 go test "$@" "$package" -run
