#!/usr/bin/env bash
# Runs a workload on a new cluster of twelve nodes, and prints its figures in a few lines. It uses ./bin of the checkout that you stand in.
# Usage: main-job.sh FOLDER WORKLOAD [FLAGS of varve-lab load]. The data lies under FOLDER: /dev/shm keeps it in memory.
# GENERATOR names another varve-lab, PORT the first port, and TABLE_MEMORY each node's --table-memory. Needs jq.
set -euo pipefail

work=$(mktemp -d "$1/varve-main-job.XXXX")
config=$work/cluster/cluster.json
bin/varve dev --dir "$work/cluster" --port "${PORT:-9400}" -- ${TABLE_MEMORY:+--table-memory "$TABLE_MEMORY"} >/dev/null &
cluster=$!
trap 'kill $(jobs -pr) || true; wait; rm -rf "$work"' EXIT
until [ -f "$config" ]; do kill -0 $cluster; sleep 0.2; done

"${GENERATOR:-bin/varve-lab}" load "${@:2}" --config "$config" --json >"$work/report.json" &
generator=$!
# Every 30 s: the nodes' ticks in Go and in the kernel, and their pages; the KiB that the machine has available, and the ticks that its host withheld.
until timeout 30 tail --pid $generator --sleep-interval 0.2 --follow /dev/null; do
	jq -r '.nodes[] | "/proc/\(.pid)/stat"' "$config" | xargs awk '/^MemAvailable/ { free = $2 } /^cpu / { withheld = $9 }
		FILENAME ~ /[0-9]/ { go += $14; kernel += $15; pages += $24 } END { print go, kernel, pages, free, withheld }' /proc/meminfo /proc/stat || true
done >"$work/samples"
wait $generator || [ -s "$work/report.json" ]
if [ "$(wc -l <"$work/samples")" -gt 2 ]; then
	awk 'BEGIN { printf "by 30 s, cores in Go+kernel/GiB of nodes/GiB available:" } END { print "" }
		{ printf " %.1f+%.1f/%.0f/%.0f", ($1 - go) / 3000, ($2 - kernel) / 3000, $3 / 2 ^ 18, $4 / 2 ^ 20; go = $1; kernel = $2 }' "$work/samples"
	awk 'BEGIN { printf "by 30 s, cores that the host withheld:" } { printf NR == 1 ? " ?" : " %.2f", ($5 - withheld) / 3000; withheld = $5 } END { print "" }' "$work/samples"
	jq -r '(.groups | to_entries | max_by(.value.ok).key) as $main | [.seconds[] | {part: (.second / 30 | floor), p99: (.groups[$main].p99_ms // 0 | round)}] |
		group_by(.part) | map(map(.p99) | sort | "\(.[length / 2 | floor])/\(last)") | "by 30 s, median/worst second by the p99 of \($main): " + join(" ")' "$work/report.json"
fi
peak=$(jq -r '.nodes[] | "/proc/\(.pid)/status"' "$config" | xargs awk '/^VmHWM/ { print int($2 / 1024) }' | sort -n | tail -n 1)
jq -r --arg peak "$peak" 'walk(if type == "number" then . * 100 | round / 100 else . end) |
	(.groups | to_entries[] | .key + (.value | ": \(.ok_per_s)/s, \(.mib_per_s) MiB/s, p50 \(.p50_ms), p99 \(.p99_ms) ms, failed \(.refused + .unknown + .errors)")),
	"servers, a commit: \(.per_commit // {} | with_entries(select(.value != 0)))",
	"generator, a commit: \(.generator_per_commit)",
	"\(.commits_per_s) commits/s, holds \(.holds), wrong \(.wrong), elections \(.elections), upkeep overdue \(.upkeep_overdue_s) s, " +
		"\(.server_cpu_s * 1e6 / ([.commits_per_s * .duration_s, 1] | max) | round) us a commit, largest node \($peak) MiB"' "$work/report.json"
