#!/bin/sh
# What the scripts of test/cases need, beside the tools of the promise check.
set -eu
cd "$(dirname "$0")/.."

scripts/need-promise-check.sh
scripts/need-python.sh test/s3/testdata/requirements.txt
scripts/need-rclone.sh
scripts/need-old-builds.sh
if ! command -v nginx >/dev/null; then
	echo "Installing nginx, which one case puts before a gateway."
	apt-get update -qq || true
	DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends nginx-light
fi
install() { .tools/python/bin/python -m pip install --quiet --disable-pip-version-check --no-deps --upgrade --target "$@"; }
for version in 2025.10.0 2027.1.0; do
	[ -d .tools/fsspec-$version ] || install .tools/fsspec-$version fsspec==$version
done
install .tools/varve-client --no-index --no-build-isolation ./python
