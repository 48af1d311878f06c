#!/usr/bin/env bash
# Runs a command with its temporary files in memory, if the machine has 64 GiB, and /dev/shm has room for half that and lets programs run.
# Dozens of clusters that sync to one disk hold each other up for seconds (journal 286).
set -eu

needed_kib=$((64 << 20))
total_kib=$(awk '/^MemTotal:/ { print $2 }' /proc/meminfo)
room_kib=$(df -Pk /dev/shm | awk 'NR == 2 { print $4 }')
if [ "$total_kib" -lt $needed_kib ] || [ "${room_kib:-0}" -lt $((needed_kib / 2)) ] || grep -q ' /dev/shm .*noexec' /proc/mounts; then
	exec "$@"
fi

# The name is short, since the path of a socket may have only 107 bytes.
scratch=$(mktemp -d /dev/shm/vXXXX)
trap 'rm -rf "$scratch"' EXIT
TMPDIR=$scratch "$@"
