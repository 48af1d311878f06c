#!/bin/sh
# Puts the browser's build of geotiff.js under .tools, for the test of web viewers. That is skipped on a machine without npm.
set -eu
cd "$(dirname "$0")/.."
version=3.0.5
if [ -f ".tools/geotiff-$version.js" ] || ! command -v npm >/dev/null; then
	exit 0
fi
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
npm pack --silent --pack-destination "$work" "geotiff@$version" >/dev/null
tar -xzf "$work/geotiff-$version.tgz" -C "$work" package/dist-browser/geotiff.js
mkdir -p .tools
mv "$work/package/dist-browser/geotiff.js" ".tools/geotiff-$version.js"
