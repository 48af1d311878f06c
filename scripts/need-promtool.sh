#!/bin/sh
# The alert rules are checked with Prometheus's own tool. It is taken out of its package, since to install that would start a server.
set -eu

if command -v promtool >/dev/null || [ -x .tools/promtool ]; then
	exit 0
fi
if ! command -v apt-get >/dev/null; then
	echo "The tests need promtool, which comes with Prometheus, on the PATH." >&2
	exit 1
fi

echo "Fetching promtool, which the tests need."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# One unreachable source fails the update, though the package may be had from another.
apt-get update -qq || true
# Newer releases have the tool in a package of its own.
(cd "$scratch" && { apt-get download -qq promtool 2>/dev/null || apt-get download -qq prometheus; } && dpkg-deb -x ./*.deb .)
mkdir -p .tools
cp "$scratch/usr/bin/promtool" .tools/
