# Shown at de1d3e55 by an independent tester (a model) of suspected losses.
"""P21, and docs/python.md: a file's content may be any open binary file.

Trigger: no fault. A job with one thread unpacks a sound .tar.gz of 32 MiB in one commit: fs.pipe({path:
tar.extractfile(member), ...}). The call raises tarfile.ReadError or the like, as if the archive were broken. Nothing is
published.

Cause: from 32 MiB on (_resume.py), `workers` threads read the sources, four by default under fsspec. _item (_sources.py)
gives each file object a lock of its own, but an archive's members share one handle, which each seeks and then reads.

"control" has workers=1."""

import os
import tarfile

from lib import say, tree, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start(3, ["--small-cluster", "3", "--reserve-bytes", "16MiB"])
import fsspec

fs = fsspec.filesystem("varve", **({"workers": 1} if CONTROL else {}))
client.create_namespace("tiles")
folder = tree(c.dir + "/scenes", 256, 128 << 10)
with tarfile.open(c.dir + "/scenes.tar.gz", "w:gz", compresslevel=1) as tar:
    tar.add(folder, "")
for run in range(6):
    with tarfile.open(c.dir + "/scenes.tar.gz") as tar:
        outcome = attempt(lambda: fs.pipe({f"tiles/{run}/{m.name}": tar.extractfile(m) for m in tar.getmembers() if m.isfile()}))
    right = sum(
        attempt(lambda: client.read(f"tiles/{run}/{name}")) == open(f"{folder}/{name}", "rb").read()
        for name in os.listdir(folder)
    )
    say(repr(outcome), right)
    if right < 256:
        break
verdict(right == 256, f"fs.pipe gave {outcome!r}, and {right} of 256 files were published with their bytes")
