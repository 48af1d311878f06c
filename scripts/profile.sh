#!/usr/bin/env bash
# Writes one CPU profile of all the nodes of a local cluster, taken under publish.json once expiry and re-coding have begun.
# The compiler optimises by it. Usage: profile.sh FILE [LOAD [PORT]]. Needs curl and jq.
set -euo pipefail

out=$(realpath "$1") load=${2:-0.5} port=${3:-13200}
cd "$(dirname "${BASH_SOURCE[0]}")/.."
work=$(mktemp -d)
started=()
trap 'kill "${started[@]}" 2>/dev/null || true; wait; rm -rf "$work"' EXIT

# await waits for a command to succeed, for as long as the process that was started last lives.
await() { until "$@" 2>/dev/null; do kill -0 "${started[-1]}"; sleep 0.2; done; }

CGO_ENABLED=0 go build -trimpath -o "$work/" ./cmd/varve ./cmd/varve-lab
config=$work/cluster/cluster.json
"$work/varve" dev --dir "$work/cluster" --port "$port" &
started+=($!)
await test -f "$config"
"$work/varve-lab" load workloads/publish.json --config "$config" --load "$load" --data 0.2 --duration 70s >/dev/null 2>"$work/load.log" &
started+=($!)
await grep -q 'the timed part starts' "$work/load.log"
sleep 30

key=$(jq -r '.access_key + ":" + .secret_key' "$config")
jq -r --arg work "$work" '.nodes[] | (.metrics | sub("/metrics"; "/debug/pprof/profile?seconds=30")), "-o", "\($work)/\(.name).prof"' "$config" |
	xargs curl --fail --no-progress-meter --parallel --parallel-immediate --user "$key"
go tool pprof -proto "$work"/*.prof >"$out"
