#!/bin/sh
# The tests of upgrades run earlier releases. This builds them from the repository's history, as .tools/old/COMMIT/varve.
set -eu
cd "$(dirname "$0")/.."

mkdir -p .tools/old
exec 9>.tools/old/lock
flock 9

# They wrote the data formats 1, 2.10, 3.10, 4.10, 5.10 at level 1, and 5.10 at level 2.
for commit in c3c69dd ac70e00 8a9f8f0 f68191e de1d3e55 120cca21; do
	built=$PWD/.tools/old/$commit
	if [ -x "$built/varve" ]; then
		continue
	fi
	if ! git cat-file -e "$commit^{commit}"; then
		echo "The tests of upgrades need commit $commit. In a shallow clone: git fetch --unshallow" >&2
		exit 1
	fi
	rm -rf "$built"
	mkdir -p "$built/source"
	git archive "$commit" | tar -x -C "$built/source"
	go build -C "$built/source" -buildvcs=false -o varve \
		-ldflags "-X github.com/tidewater-imaging/varve/internal/base/build.version=$commit" ./cmd/varve
	mv "$built/source/varve" "$built/varve"
	rm -rf "$built/source"
done
