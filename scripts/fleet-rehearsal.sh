#!/bin/bash
# Rehearses a run of fleet.sh on this machine, from the start to the verdict and the audit (docs/scale.md). It needs root.
#
#   fleet-rehearsal.sh DIR [FLAG…]    DIR gets the disks, which are deleted at the end, and the logs. Flags go to `varve serve`
#
# Each of 39 hosts is a network namespace, in one of four zones. Under load a leader and two stores are killed, a zone is
# cut off, and three stores are destroyed. LOAD and DATA scale the workload. It exits 0 if the checker passes and the audit is clean.
set -eu
[ -n "${REHEARSING:-}" ] || REHEARSING=1 exec unshare --net --mount "$0" "$@"
dir=$(realpath -m "$1") here=$(dirname "$0")
shift
export FLEET_BIN=${FLEET_BIN:-bin} VARVE_TOKEN GOMAXPROCS=2
VARVE_TOKEN=$(head -c 24 /dev/urandom | base64)
workload=("$here/../workloads/tidewater.json" --namespaces 16 --data "${DATA:-0.005}" --load "${LOAD:-0.003}" --keep a --read-back 2000)
zones=(a b c d)
roles=(load load check)
for count in meta:12 gateway:4 store:20; do
	for _ in $(seq "${count#*:}"); do roles+=("${count%:*}"); done
done

connect() {
	mount -t tmpfs none /run
	for bridge in whole apart; do ip link add "$bridge" up type bridge; done
	for i in "${!roles[@]}"; do
		echo "10.9.0.$((i + 1)) ${zones[i % 4]} ${roles[i]}"
		ip netns add "n$i"
		ip link add "v$i" up master whole type veth peer name e netns "n$i"
		ip -n "n$i" -batch - <<<"address add 10.9.0.$((i + 1))/24 dev e"$'\n'"link set e up"$'\n'"link set lo up"
	done
}

one() { FLEET_DATA=$dir/data/$1 FLEET_LOGS=$dir/logs/$1 ip netns exec "n$1" "$here/fleet.sh" "$dir/hosts" "$@"; }

all() {
	local started=() failed=0
	for i in "${!roles[@]}"; do
		one "$i" "$@" &
		started+=($!)
	done
	for pid in "${started[@]}"; do wait "$pid" || failed=1; done
	return $failed
}

say() { echo "$(date +%T) $*"; }

# The servers of zone d are those from 3 on, in steps of four.
plug_zone() { for ((i = 3; i < ${#roles[@]}; i += 4)); do ip link set "v$i" master "$1"; done; }

kill_for() {
	for i in "${@:2}"; do one "$i" stop; done
	sleep "$1"
	for i in "${@:2}"; do one "$i" restart "${flags[@]}"; done
}

faults() {
	local leader
	leader=$(one 0 varve ns show check1-hot0 --json | jq -r .leader)
	say "the leader $leader is killed"
	kill_for 10 $((${leader##*.} - 1))
	sleep 15
	say "two stores are killed"
	kill_for 15 20 21
	sleep 15
	say "a zone is cut off"
	plug_zone apart
	sleep "${CUT_SECONDS:-30}"
	plug_zone whole
	say "the zone is back"
	sleep 40
	say "three stores are destroyed"
	for i in 24 28 25; do one "$i" stop && rm -rf "${dir:?}/data/$i/node"; done
	until one 0 varve status --json | jq -e '.nodes_down == 3 and .packs_degraded > 0' >/dev/null; do sleep 1; done
	until one 0 varve status --json | jq -e '.nodes_down == 3 and .packs_degraded == 0' >/dev/null; do sleep 2; done
	say "protection is full again"
}

flags=("$@")
mkdir -p "$dir"
connect >"$dir/hosts"
trap 'all stop; sleep 2; rm -rf "${dir:?}/data"' EXIT
all start "${flags[@]}"
say "the cluster has formed"
all load warm "${workload[@]}" --duration 10s
all load faults "${workload[@]}" --duration 200s --watch-repair &
loading=$!
all timed faults
all check record --for 200s --rate 40 --hot 1 --jobs 4 --wait-at-most 8m &
checking=$!
sleep 15
faults
outcome=0
wait $loading || outcome=1
"$FLEET_BIN/varve-lab" merge --seconds "$dir"/logs/*/faults.json >"$dir/faults.txt" || outcome=1
say "the load has ended: $(grep -m1 'commits/s, ' "$dir/faults.txt")"
wait $checking || outcome=1
say "the checker: $(tail -1 "$dir/logs/2/record.log")"
all audit audit || outcome=1
say "the audit: $(tail -2 "$dir/logs/2/audit.log" | xargs)"
exit $outcome
