# Shown at de1d3e55 by an independent tester (a model) of Python and fsspec.
"""R97 and P21: files stream in bounded memory, and an error is true.

fs.cp of a folder to another namespace keeps a connection open, and a buffer, for each file whose size is a multiple of 256
KiB and above that, as uncompressed Zarr chunks and raw tiles are. With the usual limit of 1,024 open files, a copy of 1,100
tiles of 512 KiB ends in Unavailable on a sound cluster.

Cause: filesystem.py:329 keeps each source open until the call ends. A section is read only up to its last byte
(_sources.py:47), so the download's generator stays at its last yield (reader.py:96), and never gives its connection back.

"control" makes each file one byte longer."""

import os
import resource

from lib import brief, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start()
import fsspec

fs = fsspec.filesystem("varve")
FILES = 1100
for ns in ("drafts", "tiles"):
    client.create_namespace(ns)
for first in range(0, FILES, 50):
    fs.pipe({f"drafts/raw/{i}": os.urandom((512 << 10) + CONTROL) for i in range(first, first + 50)})
soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard))
error = attempt(lambda: fs.cp("drafts/raw", "tiles/raw", recursive=True))
resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
grown = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before >> 10
verdict(
    error is None and len(fs.find("tiles/raw")) == FILES,
    f"the copy gave {error!r}; memory grew by {grown} MiB; health is {brief(c)}",
)
