#!/bin/bash
# Runs a cluster on separate machines, and plays workloads against it (docs/scale.md). Every machine runs the same command
# with its own index, and does its own part of it.
#
#   fleet.sh HOSTS INDEX start [FLAG…]         a new cluster, once all have stopped. It deletes what was stored. Flags go to `varve serve`
#   fleet.sh HOSTS INDEX restart [FLAG…]       starts this node again on its disk
#   fleet.sh HOSTS INDEX stop
#   fleet.sh HOSTS INDEX load NAME ARGUMENT…   `varve-lab load`, shared among the generators; each reports in NAME.json
#   fleet.sh HOSTS INDEX check NAME ARGUMENT…  `varve-lab check`, on the checker
#   fleet.sh HOSTS INDEX audit NAME ARGUMENT…  `varve audit --all`, on the checker once it has its verdict, in NAME.log
#   fleet.sh HOSTS INDEX varve ARGUMENT…       any command, on the first generator
#   fleet.sh HOSTS INDEX timed NAME            waits, on the generators, until the timed part of that load has begun
#   fleet.sh HOSTS INDEX profile NAME SECONDS  each server's CPU in NAME.cpu, and its metrics before and after in NAME.metrics.gz
#
# From `start` on, each machine notes every two seconds in the file `usage` what it has used.
# HOSTS has a line for each machine: its name, its zone, and its roles as for `varve serve`, or `load`, `check` or `none`.
# INDEX counts the lines from 0. VARVE_TOKEN is the cluster's secret. FLEET_DATA and FLEET_LOGS are folders, and FLEET_BIN has the programs.
set -eu
hosts=$1 index=$2 verb=$3
shift 3
bin=${FLEET_BIN:-bin} data=${FLEET_DATA:?} logs=${FLEET_LOGS:?} port=${FLEET_PORT:-9400}
read -r name zone roles < <(sed -n "$((index + 1))p" "$hosts")
export VARVE_CONFIG=$data/cluster.json
mkdir -p "$data" "$logs"

having() { awk -v role="$1" '$3 ~ role { print $1 }' "$hosts"; }
addresses() { sed "s/\$/:$port/" | paste -sd,; }
servers='gateway|store|meta'

stop() {
	if [ -f "$data/pid" ] && [ "$(cat "/proc/$(cat "$data/pid")/comm" 2>/dev/null)" = varve ]; then
		kill -9 "$(cat "$data/pid")"
		sleep 1
	fi
	rm -f "$data/pid"
}

# Expiry, collection and re-coding have the timers of `varve dev`, so that they fall within a run.
serve() {
	"$bin/varve" serve --dir "$data/node" --listen "0.0.0.0:$port" --advertise "$name:$port" --name "$name" --zone "$zone" --roles "$roles" \
		--join "$(having meta | head -3 | addresses)" --down-after 3s --lease-life 10s --txn-ttl 10s --trash-for 3s --repair-after 90s \
		--replace-after 5s --recode-after 10s --reserve-bytes 64MiB "$@" >>"$logs/log" 2>&1 </dev/null &
	echo $! >"$data/pid"
}

# The columns are the Unix time, the machine's ticks (user, nice, system, idle, iowait, irq, softirq, steal), and the server's
# ticks and resident pages. The machine's include the network, which a process's own do not.
note_usage() {
	local machine process
	while sleep 2; do
		read -ra machine </proc/stat
		{ read -r pid <"$data/pid" && read -ra process <"/proc/$pid/stat"; } 2>/dev/null || process=()
		echo "$EPOCHSECONDS ${machine[*]:1:8} $((${process[13]:-0} + ${process[14]:-0})) ${process[23]:-0}"
		[ -e "$data/noting" ] || return 0
	done
}

start_noting() {
	touch "$data/noting"
	(flock -n 9 && note_usage) 9<"$data/noting" >>"$logs/usage" 2>&1 </dev/null &
}

# The node's certificate is from the cluster's own authority, and the request does not leave the machine.
ask_node() {
	curl --fail --silent --show-error --insecure --user "$(jq -r '.access_key + ":" + .secret_key' "$VARVE_CONFIG")" "https://127.0.0.1:$port/$1"
}

within_two_minutes() {
	local end=$((SECONDS + 120))
	while ((SECONDS < end)); do
		"$@" >/dev/null 2>&1 && return
		sleep 1
	done
	"$@"
}

all_up() { "$bin/varve" status --json | grep -Eq "\"nodes_up\": ?$(having "$servers" | wc -l)\b"; }

case $verb:$roles in
*:none | stop:*)
	stop
	rm -f "$data/noting"
	;;
start:load | start:check)
	start_noting
	rm -f "$data"/cluster.*
	if [ "$name" = "$(having load | head -1)" ]; then
		within_two_minutes "$bin/varve" init "$(having meta | head -1 | addresses)"
	fi
	within_two_minutes "$bin/varve" config "$VARVE_CONFIG" --endpoint "$(having gateway | addresses)"
	within_two_minutes all_up
	;;
start:*)
	rm -rf "$data/node" "$logs/log" "$data"/cluster.*
	start_noting
	serve "$@"
	;;
restart:load | restart:check) ;;
restart:*)
	stop
	start_noting
	serve "$@"
	;;
load:load)
	part=$(having load | grep -nxF "$name" | cut -d: -f1)/$(having load | wc -l)
	"$bin/varve-lab" load "${@:2}" --config "$VARVE_CONFIG" --part "$part" --json >"$logs/$1.json" 2>"$logs/$1.log"
	;;
# A leader runs two audits at once, so those of all namespaces would keep the checker's own from their turns.
check:check) flock "$data/checking" "$bin/varve-lab" check "${@:2}" --config "$VARVE_CONFIG" --out "$logs/$1" >"$logs/$1.log" 2>&1 ;;
audit:check) flock "$data/checking" "$bin/varve" audit --all --jobs "$(having meta | wc -l)" "${@:2}" >"$logs/$1.log" 2>&1 ;;
varve:load) [ "$name" != "$(having load | head -1)" ] || "$bin/varve" "$@" ;;
timed:load) until grep -qs 'the timed part starts' "$logs/$1.log" || [ -s "$logs/$1.json" ]; do sleep 0.5; done ;;
load:* | check:* | audit:* | varve:* | timed:* | profile:load | profile:check) ;;
profile:*)
	[ -f "$VARVE_CONFIG" ] || "$bin/varve" config "$VARVE_CONFIG" --endpoint "$name:$port" >/dev/null
	{
		ask_node metrics
		ask_node "debug/pprof/profile?seconds=$2" >"$logs/$1.cpu"
		ask_node metrics
	} | grep -v '^#' | gzip >"$logs/$1.metrics.gz"
	;;
*)
	echo "there is no command $verb" >&2
	exit 2
	;;
esac
