#!/usr/bin/env bash
# Runs the packages' tests in processes of at most SIZE tests, JOBS at once, and fails if any of them does.
# One process for hundreds of tests grows to tens of GiB, spends most of its time collecting garbage, and ends long after the rest.
# It prints the output of each part that fails, and then each package's CPU-seconds and the parts that took most.
# Usage: [TEST_ENV='NAME=VALUE...'] in-parts.sh JOBS SIZE 'FLAGS of go test -c' 'FLAGS of the test program' PACKAGE...
set -euo pipefail

jobs=$1
export size=$2 build_flags=$3 test_flags=$4
shift 4
work=$(mktemp -d)
export work
trap 'rm -rf "$work"' EXIT

# Usage: prepare PACKAGE DIR. It builds the program, and prints a line for each part: how many there are, PACKAGE, DIR and its tests.
prepare() {
	set -o pipefail
	local program=$work/${1//\//+}
	go test -c -vet=off $build_flags -o "$program" "$1" >&2 || { echo "FAIL	$1 [build failed]" >&2; return 1; }
	(cd "$2" && "$program" -test.list .) | awk -v size="$size" -v package="$1 $2" '
		/^(Test|Example|Fuzz)[^ ]*$/ { names[count++] = $1 }
		END {
			parts = int((count + size - 1) / size)
			for (part = 0; part < parts; part++) {
				pattern = names[part]
				for (i = part + parts; i < count; i += parts) pattern = pattern "|" names[i]
				print parts, package, pattern
			}
		}' >"$program.parts"
}

# Usage: run PACKAGE DIR TESTS
run() {
	local log=$work/$$.log outcome=ok TIMEFORMAT='%1R %1U %1S'
	cd "$2"
	{ time env ${TEST_ENV:-} "$work/${1//\//+}" -test.paniconexit0 $test_flags -test.run "^($3)\$" >"$log" 2>&1 </dev/null; } 2>"$log.time" || outcome=FAIL
	echo "$outcome $1 ${3%%|*} $(tail -n 1 "$log.time")" >>"$work/outcomes"
	if [ $outcome = FAIL ]; then
		printf 'FAIL\t%s\t%s\n' "$1" "${3:0:200}" >>"$log"
		flock "$work/outcomes" cat "$log"
	fi
	rm "$log" "$log.time"
	[ $outcome = ok ]
}
export -f prepare run

status=0
# This compiles what the programs share, which they would else each do at once. Their own builds report what fails.
go list -test -export $build_flags "$@" >/dev/null 2>&1 || true
go list $build_flags -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.Dir}}{{end}}' "$@" >"$work/packages"
xargs -r -P "$((1 + $(nproc) / 2))" -L 1 bash -c 'prepare "$@"' - <"$work/packages" || status=1

# Tests that are known to be slow go first, and then the packages with the most parts, so that only short runs are left for the end.
awk 'FILENAME == ARGV[1] { slow[$1] = 1; next } { print ($4 in slow) ? 1000000 : $1, $2, $3, $4 }' "$(dirname "$0")/slow-tests.txt" "$work"/*.parts |
	sort -s -r -n -k 1,1 | cut -d ' ' -f 2- | xargs -r -P "$jobs" -L 1 bash -c 'run "$@"' - || status=1

awk '{ cpu[$2] += $5 + $6; parts[$2]++ } $1 == "FAIL" { failed[$2] = 1 }
	END { for (p in cpu) printf "%s\t%s\t%d parts\t%.0f CPU-seconds\n", (p in failed) ? "FAIL" : "ok  ", p, parts[p], cpu[p] }' "$work/outcomes" | sort -k 2,2
echo "The longest parts, by their first tests:"
sort -r -n -k 4,4 "$work/outcomes" | awk 'NR <= 20 { printf "%6.0f s %6.0f CPU-seconds  %s\n", $4, $5 + $6, $3 }'
exit $status
