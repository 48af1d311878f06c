#!/usr/bin/env bash
# Runs make targets in turn, goes on after a failure, and ends with each one's times and every failure.
# Targets that are joined by + run side by side. One that begins with ~ has only the time that the others leave.
# A small machine has no cores or memory for that, and takes every target in turn.
#
#   scripts/stages.sh 'test-race+~model' test-packages
set -uo pipefail

logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT

spare="chrt --idle 0"
$spare true 2>/dev/null || spare="nice -n 19"

# Usage: stage TARGET [WRAPPER...]
stage() {
	local target=$1 began=$SECONDS outcome=passed TIMEFORMAT='%0U %0S' user system
	shift
	{ time "$@" make --no-print-directory "$target" 2>&1 | tee "$logs/$target"; } 2>"$logs/$target.time" || outcome=FAILED
	read -r user system <"$logs/$target.time"
	printf '%-16s %-6s %6d %6d %6d\n' "$target" $outcome $began $((SECONDS - began)) $((user + system)) >>"$logs/summary"
	if [ $outcome = FAILED ]; then
		{
			printf '\nIn %s:\n' "$target"
			grep -E '^ *(--- FAIL|FAIL.|panic:)' "$logs/$target" || tail -n 20 "$logs/$target"
		} >>"$logs/failures"
	fi
}

for step in "$@"; do
	side_by_side=()
	for target in ${step//+/ }; do
		if [ "$(nproc)" -lt 16 ]; then
			stage "${target#\~}"
		elif [[ $target == \~* ]]; then
			stage "${target#\~}" $spare &
			side_by_side+=($!)
		else
			stage "$target" &
			side_by_side+=($!)
		fi
	done
	for started in "${side_by_side[@]}"; do
		wait "$started"
	done
done

printf '\n%-23s %6s %6s %6s\n' "stage (in seconds)" began took CPU
sort -n -k 3 "$logs/summary"
echo "All took $SECONDS s."
if [ -e "$logs/failures" ]; then
	cat "$logs/failures"
	exit 1
fi
