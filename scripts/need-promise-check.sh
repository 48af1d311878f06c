#!/bin/sh
# What lab/promise-check needs: tools to cut links, to make disks that can lose their power, and to delay syncs.
set -eu
cd "$(dirname "$0")/.."

if [ "$(id -u)" -ne 0 ]; then
	echo "The promise check needs root, for network and mount namespaces of its own." >&2
	exit 1
fi
for tool in nft ip unshare mount mkfs.ext4 strace; do
	if ! command -v $tool >/dev/null; then
		echo "Installing $tool and the like, which the promise check needs."
		# One unreachable source fails the update, though the packages may be had from another.
		apt-get update -qq || true
		DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends nftables iproute2 util-linux mount e2fsprogs strace
	fi
done
scripts/need-python.sh test/python/testdata/requirements.txt
