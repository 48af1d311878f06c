#!/bin/sh
# The console is tested in a real browser.
set -eu

if command -v chromium >/dev/null; then
	exit 0
fi
if [ "$(id -u)" -ne 0 ] || ! command -v apt-get >/dev/null; then
	echo "The tests need chromium on the PATH. On Debian: sudo apt-get install chromium" >&2
	exit 1
fi

echo "Installing chromium, which the tests need."
export DEBIAN_FRONTEND=noninteractive
# One unreachable source fails the update, though the package may be had from another.
apt-get update -qq || true
apt-get install -y -qq --no-install-recommends chromium fonts-dejavu-core
