#!/bin/sh
# Puts the oldest fsspec that the Python library allows, and the newest, at .tools/fsspec-VERSION.
# What single tests need besides goes to .tools/for-TEST.
set -eu
cd "$(dirname "$0")/.."

scripts/need-python.sh test/python/testdata/requirements.txt
exec 9>.tools/python.lock
flock 9
for version in 2024.12.0 2027.1.0; do
	[ -d .tools/fsspec-$version ] ||
		.tools/python/bin/python -m pip install --quiet --disable-pip-version-check --no-deps --target .tools/fsspec-$version fsspec==$version
done
for name in dask_tasks zarr_2_over_s3fs; do
	[ -d .tools/for-$name ] ||
		.tools/python/bin/python -m pip install --quiet --disable-pip-version-check --no-deps --target .tools/for-$name \
			--requirement test/python/testdata/$name.txt
done
