#!/bin/sh
# Puts the oldest fsspec that the Python library allows, and the newest, at .tools/fsspec-VERSION.
set -eu
cd "$(dirname "$0")/.."

scripts/need-python.sh test/python/testdata/requirements.txt
exec 9>.tools/python.lock
flock 9
for version in 2024.12.0 2027.1.0; do
	[ -d .tools/fsspec-$version ] ||
		.tools/python/bin/python -m pip install --quiet --disable-pip-version-check --no-deps --target .tools/fsspec-$version fsspec==$version
done
