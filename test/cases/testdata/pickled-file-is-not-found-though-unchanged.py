# Shown at de1d3e55 by an independent tester (a model) of Python and fsspec.
"""P21 and P78: no not_found for what exists, and fsspec's files for reading can be pickled.

In a namespace with --keep-versions, a file is opened at the newest version, and OTHER files are committed. The open file
still reads. Its pickled copy, as a worker of dask or multiprocessing gets it, raises NotFound: "version 1 has expired",
although the file has not changed, and the caller named no version.

Cause: _fsspec_parts.py:78-88 reopens it at the version's number, and forgets Found.newest, by which the original looks at the
newest version (reader.py:72).

"control" leaves the other commits out."""

import pickle

from lib import until, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start()
import fsspec

client.create_namespace("tiles", keep_versions=2)
fs = fsspec.filesystem("varve")
fs.pipe("tiles/a", b"data")
file = fs.open("tiles/a")
if not CONTROL:
    for i in range(5):
        fs.pipe("tiles/other", b"%d" % i)
    assert until(lambda: client.namespace("tiles").oldest > 1, 60) is not None
copy, own = attempt(lambda: pickle.loads(pickle.dumps(file)).read()), file.read()
verdict(copy == own, f"the open file reads {own}, and its pickled copy {copy!r}")
