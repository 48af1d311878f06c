# Shown at de1d3e55 by an independent tester (a model) of public bug reports.
"""P21 (no `conflict` whose condition held), R96.

Trigger: fsspec 2025.10.0 or 2024.12.0, which python/pyproject.toml allows. The only writer appends to a file through
`simplecache`. It gets `Conflict`, and so does every repeat, so a job that tries again on a conflict never ends. No fault.

Cause: those releases do not fetch a file before an append. python/src/varve/_caches.py `_open` takes the absent copy for an
empty file, and filesystem.py `put_file` finds that the digests differ. It needs: pip install --no-deps --target
.tools/fsspec-2025.10.0 fsspec==2025.10.0 "control" uses the fsspec that is installed."""

import sys

from lib import verdict
from lib_reports import CONTROL, start

if not CONTROL:
    sys.path.insert(0, ".tools/fsspec-2025.10.0")
import fsspec
import varve

assert CONTROL or fsspec.__version__ == "2025.10.0"
c = start()
client = varve.Client()
client.put("lab/log", b"one ")
cache = fsspec.filesystem("simplecache", target_protocol="varve", cache_storage=c.dir + "/cache")
conflicts = 0
for _ in range(10):
    try:
        with cache.open("lab/log", "ab") as file:
            file.write(b"two")
        break
    except varve.Conflict:
        conflicts += 1
verdict(
    not conflicts and client.read("lab/log") == b"one two",
    f"with fsspec {fsspec.__version__}, the only writer got {conflicts} conflicts",
)
