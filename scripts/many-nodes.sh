#!/usr/bin/env bash
# Runs a large cluster as processes on this machine, and prints what it costs by role: idle, and for each commit of a thin load.
# Usage: many-nodes.sh FOLDER [STORES META GATEWAYS [FLAGS of varve serve]]. The data lies under FOLDER: /dev/shm keeps it in memory. Needs jq.
# BIN has the programs, PORT is the first port, and LOAD the share of tidewater.json.
# SETTLE_S, BUSY_S, REST_S and IDLE_S are the lengths of its stages. KEEP names a folder for the logs.
# LOOK is a command of a few seconds, such as a profiler, that is run after each measurement with "busy" or "idle" and the cluster's folder.
set -euo pipefail

work=$(mktemp -d "$1/varve-many-nodes.XXXX")
declare -A count=([store]=${2:-400} [meta]=${3:-60} [gateway]=${4:-40})
bin=${BIN:-bin} port=${PORT:-20000} idle_s=${IDLE_S:-10} busy_s=${BUSY_S:-20} settle_s=${SETTLE_S:-15}
roles=(meta gateway store) nodes=$((count[meta] + count[gateway] + count[store]))
"$bin/varve" token "$work/token" >/dev/null
VARVE_TOKEN=$(cat "$work/token")
export VARVE_TOKEN VARVE_CONFIG=$work/cluster.json

finish() {
	disown -a
	cat "$work"/*.pids | xargs kill -9 2>/dev/null || true
	[ -z "${KEEP:-}" ] || cp -r "$work/logs/." "$KEEP"
	until rm -rf "${work:?}" 2>/dev/null; do sleep 1; done
}

# The timers are those of fleet.sh, and so are the cores. Each node would let 100 MiB of garbage gather, for which one machine has no room.
start() {
	local next=$port role i
	for role in "${roles[@]}"; do
		for i in $(seq "${count[$role]}"); do
			GOGC=$([ "$role" = store ] && echo 15 || echo 50) "$bin/varve" serve --dir "$work/$role$i" --listen "127.0.0.1:$next" --name "$role$i" --zone "z$((i % 4))" --roles "$role" \
				--processors "$([ "$role" = store ] && echo 1 || echo 2)" --table-memory 256MiB --join "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" \
				--down-after 3s --lease-life 10s --txn-ttl 10s --trash-for 3s --repair-after 90s --replace-after 5s --recode-after 10s --reserve-bytes 64MiB \
				"$@" >"$work/logs/$role$i.log" 2>&1 &
			echo $! >>"$work/$role.pids"
			echo "127.0.0.1:$((next++))" >>"$work/$role.addresses"
		done
	done
}

within_a_minute() {
	local end=$((SECONDS + 60))
	until "$@" >/dev/null 2>&1; do
		[ $SECONDS -lt $end ] || { echo "gave up on: $*" >&2 && exit 1; }
		sleep 0.5
	done
}

all_up() { "$bin/varve" status --json | jq -e ".nodes_up == $nodes"; }
cpu_s() { sed 's|.*|/proc/&/stat|' "$work/$1.pids" | xargs awk -v tick="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / tick }'; }
mib() { sed 's|.*|/proc/&/status|' "$work/$1.pids" | xargs awk '/^RssAnon/ { sum += $2 } END { print int(sum / 1024) }'; }
packets() { awk '$1 == "lo:" { print $3 }' /proc/net/dev; }
counters() { echo "$EPOCHREALTIME $(cpu_s meta) $(cpu_s gateway) $(cpu_s store) $(packets)"; }

# rates prints the cores that each role uses over so many seconds, and the packets a second.
rates() {
	{ counters && sleep "$1" && counters; } | awk 'NR == 1 { split($0, was) } NR == 2 { for (i = 2; i <= NF; i++) printf "%f ", ($i - was[i]) / ($1 - was[1]) }'
}

trap finish EXIT
mkdir "$work/logs"
start "${@:5}"
within_a_minute "$bin/varve" init "127.0.0.1:$port"
within_a_minute "$bin/varve" config "$VARVE_CONFIG" --endpoint "$(paste -sd, "$work/gateway.addresses")"
within_a_minute all_up
echo "$nodes nodes are up after $SECONDS s"

"$bin/varve-lab" load workloads/tidewater.json --load "${LOAD:-0.05}" --namespaces "${NAMESPACES:-200}" --data 0.002 --duration $((settle_s + busy_s + ${LOOK:+9} + 2)) --read-back 5000 --json \
	--keep thin >"$work/logs/report.json" 2>"$work/logs/load.log" &
generator=$!
echo $generator >"$work/generator.pids"
until grep -qs 'the timed part starts' "$work/logs/load.log"; do kill -0 $generator && sleep 0.2 || exit 1; done
sleep "$settle_s"
busy=$(rates "$busy_s")
echo "under load, cores by role and packets a second: $busy"
echo "MiB under load: meta $(mib meta), gateways $(mib gateway), stores $(mib store)"
${LOOK:-true} busy "$work"
wait $generator
rm "$work/generator.pids"
jq -r 'walk(if type == "number" then . * 10 | round / 10 else . end) |
	(.groups | to_entries[] | .key + (.value | ": \(.ok_per_s)/s, p50 \(.p50_ms), p99 \(.p99_ms) ms, failed \(.refused + .unknown + .errors)")),
	"\(.commits_per_s) commits/s, holds \(.holds), wrong \(.wrong), elections \(.elections); a commit, with the idle cost: \(.per_commit)"' "$work/logs/report.json"

# What was written expires after 20 s, and is then collected.
sleep "${REST_S:-35}"
idle=$(rates "$idle_s")
${LOOK:-true} idle "$work"
echo "$idle $busy ${count[meta]} ${count[gateway]} ${count[store]} $(jq .commits_per_s "$work/logs/report.json")" | awk '{
	printf "idle, %% of a core a node: %.2f (meta %.2f, gateway %.2f, store %.2f); %.1f packets a second\n",
		100 * ($1 + $2 + $3) / ($9 + $10 + $11), 100 * $1 / $9, 100 * $2 / $10, 100 * $3 / $11, $4 / ($9 + $10 + $11)
	us = 1e6 / $12
	printf "a commit, idle cost apart, in us: %.0f (meta %.0f, gateway %.0f, store %.0f); %.1f packets\n",
		us * ($5 + $6 + $7 - $1 - $2 - $3), us * ($5 - $1), us * ($6 - $2), us * ($7 - $3), ($8 - $4) / $12
}'
TIMEFORMAT='status takes %R s'
time "$bin/varve" status >"$work/logs/status.txt"
