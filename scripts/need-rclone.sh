#!/bin/sh
# Puts rclone at .tools/rclone: Debian 12's if that can be had, since to build one takes five minutes of a core.
set -eu
cd "$(dirname "$0")/.."
[ ! -x .tools/rclone ] || exit 0

echo "Installing rclone into .tools."
mkdir -p .tools
unpacked=$(mktemp -d)
trap 'rm -rf "$unpacked"' EXIT
download() { (cd "$unpacked" && apt-get download -qq 'rclone=1.60.1*' 2>/dev/null); }
if command -v apt-get >/dev/null && { download || { apt-get update -qq || true; download; }; }; then
	dpkg-deb --extract "$unpacked"/rclone_*.deb "$unpacked"
	mv "$unpacked/usr/bin/rclone" .tools/rclone
else
	GOBIN="$PWD/.tools" go install github.com/rclone/rclone@v1.76.1
fi
