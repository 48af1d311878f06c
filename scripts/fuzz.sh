#!/usr/bin/env bash
# Usage: fuzz.sh PATTERN TIME JOBS
# Runs each fuzzer whose name matches for that long, on one core, and so many at once. It prints a line for each, and
# the whole output of those that fail.
set -euo pipefail
cd "$(dirname "$0")/.."
pattern=$1 time=$2 jobs=$3

# ran_out tells a race in the engine, which now and then reports the end of its own time as an error, from a failure.
# That has no other line, no place in the source, and no input.
ran_out() {
	[[ $(grep -Ev '^(fuzz: elapsed|--- FAIL|FAIL|exit status 1$)' <<<"$1") == '    context deadline exceeded' ]]
}

one() {
	local time=$1 package=$2 name=$3 output inputs status=0
	VARVE_FUZZ_CRASHES=$(mktemp)
	export VARVE_FUZZ_CRASHES
	# The engine shrinks every input that finds new code, by default for a minute, which would leave little time to fuzz.
	if output=$(GOGC=400 go test "$package" -run '^$' -fuzz "^$name\$" -fuzztime "$time" -fuzzminimizetime 5x -parallel 1 -timeout 0 2>&1) ||
		ran_out "$output"; then
		inputs=$(grep -o 'execs: [0-9]*' <<<"$output" | tail -n 1 | cut -d ' ' -f 2)
		echo "ok   $package $name: ${inputs:-NO NEW} inputs in $time" # The engine first replays all that earlier runs kept.
	else
		printf 'FAIL %s %s\n%s\n' "$package" "$name" "$(grep -v '^fuzz: elapsed' <<<"$output")"
		head -n 100 "$VARVE_FUZZ_CRASHES"
		status=1
	fi
	rm "$VARVE_FUZZ_CRASHES"
	return $status
}
export -f one ran_out

fuzzers=$(grep -rEo --include='*_test.go' --exclude-dir='.?*' '^func Fuzz\w+' . | sed -E 's|/[^/]*:func | |' | awk -v pattern="$pattern" '$2 ~ pattern' | sort)
if [[ -z $fuzzers ]]; then
	echo "no fuzzer matches $pattern" >&2
	exit 1
fi
xargs -P "$jobs" -L 1 bash -c 'one "$@"' one "$time" <<<"$fuzzers"
echo "all $(wc -l <<<"$fuzzers") passed"
