#!/bin/sh
# Puts AWS's CRT at .tools/crt. It lies apart, since boto3 and the AWS command line sign and transfer through it wherever they find it.
set -eu
cd "$(dirname "$0")/.."

scripts/need-python.sh test/s3/testdata/requirements.txt
exec 9>.tools/python.lock
flock 9
[ -d .tools/crt ] || .tools/python/bin/python -m pip install --quiet --disable-pip-version-check --no-deps --target .tools/crt awscrt==0.38.3
