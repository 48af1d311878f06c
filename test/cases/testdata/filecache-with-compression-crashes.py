# Shown at de1d3e55 by an independent tester (a model) of Python and fsspec.
"""P21, and docs/limits.md, which describes the caches' option `compression`: no error without a code.

With fsspec 2027.1.0, the first open of a file through `filecache::` with that option ends in UnboundLocalError.

Cause: _copies.py:245-265 replaces fsspec's _get_cached_file_before_open, and returns nothing. That release wants (detail,
name) back. The project's own test_unfinished_copies.py and test_overtaken_copies.py each have two failures with it.
pyproject.toml allows it, and the tests pin 2026.9.0.

"control" leaves the option out."""

import gzip
import sys

from lib import verdict
from lib_connectors import CONTROL, attempt, start

c, client = start()
sys.path.insert(0, ".tools/fsspec-2027.1.0")
import fsspec

client.create_namespace("tiles")
client.put("tiles/a.gz", packed := gzip.compress(b"data"))
cache = fsspec.filesystem(
    "filecache", target_protocol="varve", compression=None if CONTROL else "infer", cache_storage=c.dir + "/cache"
)
got = attempt(lambda: cache.open("tiles/a.gz").read())
verdict(got == (packed if CONTROL else b"data"), f"with fsspec {fsspec.__version__} the read gave {got!r}")
