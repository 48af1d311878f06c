#!/usr/bin/env bash
# Runs the packages' tests in processes of at most 40 tests, JOBS at once, and fails if any of them does.
# One process for hundreds of tests grows to tens of GiB, spends most of its time collecting garbage, and ends long after the rest.
# Usage: in-parts.sh JOBS 'FLAGS of go test' PACKAGE...
set -euo pipefail

jobs=$1 flags=$2
shift 2
# Each package's names come before its "ok". The packages with the most parts go first, so that only short runs are left for the end.
go test $flags -list . "$@" | awk '
	/^(Test|Example|Fuzz)[^ ]*$/ { names[count++] = $1; next }
	/^(\?|Benchmark)/ { next }
	$1 == "ok" {
		parts = int((count + 39) / 40)
		for (part = 0; part < parts; part++) {
			pattern = names[part]
			for (i = part + parts; i < count; i += parts) pattern = pattern "|" names[i]
			print parts, $2, "-run=^(" pattern ")$"
		}
		count = 0
		next
	}
	{ print > "/dev/stderr" }
' | sort -s -r -n -k 1,1 | cut -d ' ' -f 2- | xargs -r -P "$jobs" -L 1 go test $flags
