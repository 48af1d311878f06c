#!/usr/bin/env bash
# Starts a cluster of 12 nodes, publishes a dataset and pins it, moves on, kills three storage nodes, and
# reads the pinned version back. Needs bash, coreutils and bin/varve, and leaves nothing behind.
set -euo pipefail

binary=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/varve
[[ -x $binary ]] || { echo "$binary is missing: run make" >&2; exit 1; }
nodes=12
work=$(mktemp -d)
dev_pid=

clean_up() {
	if [[ -n $dev_pid ]]; then
		# varve dev stops its own nodes, and ends only after them.
		kill "$dev_pid" 2>/dev/null || true
		wait "$dev_pid" 2>/dev/null || true
	fi
	rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT
trap 'exit 143' TERM HUP

say() { printf '\n== %s\n' "$*"; }
fail() { echo "The demo failed: $*" >&2; exit 1; }

# varve shows a command, and runs it.
varve() {
	printf '$ varve %s\n' "$*"
	"$binary" "$@"
}

# start_cluster tries other ports if some are taken, which varve dev reports with exit status 2.
# They lie above Varve's defaults and below 10000, where those that test/harness lends begin.
start_cluster() {
	local status
	for _ in {1..10}; do
		"$binary" dev --nodes "$nodes" --dir cluster --port $((9500 + RANDOM % 25 * 20)) -- --reserve-bytes 64MiB >dev.log 2>&1 &
		dev_pid=$!
		while kill -0 "$dev_pid" 2>/dev/null; do
			[[ -e $VARVE_CONFIG ]] && return
			sleep 0.1
		done
		status=0
		wait "$dev_pid" || status=$?
		dev_pid=
		((status == 2)) || break
		rm -rf cluster
	done
	fail "no cluster started: $(cat dev.log)"
}

make_dataset() {
	local month tile
	for month in 01 02 03 04; do
		mkdir -p "dataset/tiles/$month"
		for tile in {1..50}; do
			head -c $((RANDOM * 2)) /dev/urandom >"dataset/tiles/$month/tile-$tile.tif"
		done
	done
	head -c $((80 << 20)) /dev/urandom >dataset/model.ckpt
	echo "Coastal survey, first release" >dataset/README.txt
}

# fingerprint lists the hash and path of every file in a folder.
fingerprint() (
	cd "$1"
	shopt -s globstar dotglob
	files=()
	for path in **; do
		[[ -d $path ]] || files+=("$path")
	done
	sha256sum "${files[@]}"
)

# json_list prints the strings of the first list with a given key in its input.
json_list() {
	local pattern="\"$1\":\\[([^]]*)"
	[[ $(tr -d ' \n') =~ $pattern ]] || fail "no list of $1 was printed"
	echo "${BASH_REMATCH[1]//[\",]/ }"
}

# choose_victims names three nodes that hold a file's first block. It leaves a majority both to the
# namespace's group and to the root group, which is what marks nodes as down.
choose_victims() {
	local group root node chosen=0 of_group=0 of_root=0 in_group in_root
	group=$("$binary" ns show --json "$1" | json_list replicas)
	root=$("$binary" status --json | json_list root_replicas)
	for node in $("$binary" stat --json "$2" | json_list nodes); do
		in_group=0 in_root=0
		[[ $group != *" $node "* ]] || in_group=1
		[[ $root != *" $node "* ]] || in_root=1
		if ((chosen < 3 && of_group + in_group <= 2 && of_root + in_root <= 2)); then
			echo "$node"
			chosen=$((chosen + 1)) of_group=$((of_group + in_group)) of_root=$((of_root + in_root))
		fi
	done
	((chosen == 3)) || fail "no three nodes can be lost without a majority"
}

pid_of() {
	local pattern="\"name\":\"$1\",\"pid\":([0-9]+)"
	[[ $(tr -d ' \n' <"$VARVE_CONFIG") =~ $pattern ]] || fail "$VARVE_CONFIG has no pid for $1"
	echo "${BASH_REMATCH[1]}"
}

await_nodes_down() {
	local deadline=$((SECONDS + 60))
	until [[ $("$binary" status --json | tr -d ' \n') == *"\"nodes_down\":$1,"* ]]; do
		((SECONDS < deadline)) || fail "the cluster did not notice that $1 nodes are down"
		sleep 0.2
	done
}

cd "$work"
export VARVE_CONFIG=$work/cluster/cluster.json

say "Start $nodes nodes in four zones, each a process with its own directory."
start_cluster
varve status

say "Publish 202 files as one atomic version, and pin it under a name that a paper can cite."
make_dataset
# Three copies survive only two losses, so here the small files are coded as well.
varve ns create survey --protection erasure --replicas 5
varve put -r dataset varve://survey/ -m first-release
varve snapshot create varve://survey paper-2027

say "Work goes on, and the newest version changes."
echo "Coastal survey, being reworked" | varve put - varve://survey/README.txt
varve rm varve://survey/model.ckpt
varve ls varve://survey/
varve ls varve://survey@paper-2027/

say "Each block of the large file is coded 6+3 over nine nodes. Kill three of them, with no warning."
varve stat varve://survey@paper-2027/model.ckpt
victims=$(choose_victims survey varve://survey@paper-2027/model.ckpt)
for node in $victims; do
	pid=$(pid_of "$node")
	echo "\$ kill -9 $pid  # $node"
	kill -9 "$pid"
done
await_nodes_down 3
varve status

say "Read the pinned version back. What the dead nodes held is rebuilt on the fly, and every hash is checked."
varve get -r varve://survey@paper-2027/ copy
[[ $(fingerprint dataset) == "$(fingerprint copy)" ]] || fail "the copy differs from the dataset"

say "The copy equals the dataset, byte for byte. Cleaning up."
