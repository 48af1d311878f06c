#!/bin/sh
# What the scripts of test/cases need, beside the tools of the promise check.
set -eu
cd "$(dirname "$0")/.."

scripts/need-promise-check.sh
scripts/need-python.sh test/s3/testdata/requirements.txt
scripts/need-rclone.sh
scripts/need-old-builds.sh
install() { .tools/python/bin/python -m pip install --quiet --disable-pip-version-check --upgrade --target "$@"; }
[ -d .tools/zarr-2 ] || install .tools/zarr-2 --no-deps zarr==2.18.3 numcodecs==0.13.1 asciitree==1.0.0 fasteners==0.20
[ -d .tools/s3fs ] || install .tools/s3fs --no-warn-conflicts s3fs==2026.9.0 aiobotocore==3.10.0
install .tools/varve-client --no-deps --no-index --no-build-isolation ./python
