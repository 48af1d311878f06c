#!/bin/sh
# Makes the virtual environment .tools/python, and installs into it what a file of pinned requirements lists.
# Tests that need other packages bring a file of their own, and share the environment.
#
#   scripts/need-python.sh test/s3/testdata/requirements.txt
set -eu
cd "$(dirname "$0")/.."
mkdir -p .tools
exec 9>.tools/python.lock
flock 9

home=.tools/python
installed=$home/installed-$(cksum <"$1" | cut -d' ' -f1)
if [ -e "$installed" ] && $home/bin/python -c ''; then
	exit 0
fi
if ! python3 -c 'import ensurepip' 2>/dev/null; then
	if [ "$(id -u)" -ne 0 ] || ! command -v apt-get >/dev/null; then
		echo "The tests need Python 3.11 or later, with venv. On Debian or Ubuntu: sudo apt-get install python3-venv" >&2
		exit 1
	fi
	apt-get update -qq || true
	DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends python3-venv
fi

echo "Installing $1 into $home."
python3 -m venv $home
$home/bin/pip install --quiet --disable-pip-version-check --requirement "$1"
touch "$installed"
