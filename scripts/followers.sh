#!/usr/bin/env bash
# Runs workloads/hot.json on a new cluster of twelve nodes: alone, beside 5,000 watchers, or beside a mirror 80 ms away. It uses ./bin.
# Usage: followers.sh FOLDER "alone watchers mirror" [FLAGS of varve-lab load]. Each word is one run, and the mirror's comes last.
# The data lies under FOLDER: /dev/shm keeps it in memory. PORT is the first of 200 ports. Needs jq.
set -euo pipefail

work=$(mktemp -d "$1/varve-followers.XXXX")
trap 'kill $(jobs -pr) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
go build -o bin/ ./lab/followers

start_cluster() {
	bin/varve dev --dir "$work/$1" --port "$2" >/dev/null &
	until [ -f "$work/$1/cluster.json" ]; do kill -0 $!; sleep 0.2; done
}
load() { bin/varve-lab load workloads/hot.json --config "$work/first/cluster.json" --keep followed --json "$@"; }

start_cluster first "${PORT:-9400}"
load "${@:3}" --load 0.1 --duration 1s >/dev/null
for run in $2; do
	case $run in
	alone) flags=() ;;
	watchers) flags=(-watchers 5000) ;;
	mirror) start_cluster second $((${PORT:-9400} + 100)) && flags=(-mirror "$work/second/cluster.json") ;;
	*) echo "$run is none of alone, watchers and mirror" >&2 && exit 2 ;;
	esac
	: >"$work/figures"
	bin/followers -config "$work/first/cluster.json" "${flags[@]}" >"$work/figures" &
	followers=$!
	until grep -q ready "$work/figures"; do kill -0 $followers; sleep 0.2; done
	load "${@:3}" | jq -r --arg run "$run" 'walk(if type == "number" then . * 10 | round / 10 else . end) |
		"\($run): \(.commits_per_s) commits/s, p50 \(.groups.hot.p50_ms), p99 \(.groups.hot.p99_ms) ms, holds \(.holds), wrong \(.wrong), servers \(.server_cpu_s) s of CPU"'
	kill $followers
	wait $followers
	tail -n +2 "$work/figures"
done
