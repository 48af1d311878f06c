#!/usr/bin/env bash
# One run of the main job with the processes placed as $1 says.
v=$1; work=$(mktemp -d /dev/shm/t.XXXX); c=$work/c/cluster.json; pre= gen= extra=
case $v in batch) pre="chrt -b 0"; gen=$pre;; p3) extra="-- --processors 3";; p10) extra="-- --processors 10";; apart|triples|own) gen="env GOMAXPROCS=8 taskset -c 24-31";; esac
$pre bin/varve dev --dir $work/c --port 9400 $extra >/dev/null 2>&1 & d=$!
until [ -f $c ]; do kill -0 $d || exit; sleep 0.2; done
i=0; for p in $(jq -r '.nodes[].pid' $c); do
 case $v in apart) s=0-23;; triples) s=$((i/3*6))-$((i/3*6+5));; own) s=$((i*2)),$((i*2+1)),$(((i*2+2)%24));; *) s=;; esac
 [ -z "$s" ] || taskset -apc $s $p >/dev/null; i=$((i+1)); done
$gen bin/varve-lab load workloads/publish.json --load 2.8 --data 0.2 --duration 20s --config $c --json 2>/dev/null |
 jq -r --arg v $v '"\($v) \(.commits_per_s|round)/s us \(.server_cpu_s*1e6/.commits_per_s/.duration_s|round) gen \(.generator_cpu_s*1e6/.commits_per_s/.duration_s|round) p50 \(.groups.small.p50_ms|round) p99 \(.groups.small.p99_ms|round)"'
[ $v = none ] && for p in $(jq -r '.nodes[].pid' $c); do awk '{printf "%d+%d ",$14/100,$15/100}' /proc/$p/stat; done; echo
kill -9 $(jq -r '.nodes[].pid' $c) $d; wait; sleep 1; rm -rf "${work:?}"
