# Shown at de1d3e55 by an independent tester (a model) of Python and fsspec.
# It rests on a race or a load, so a run may miss.
"""P77 and P14: "One read, listing or open file stays at one version", and no read sees part of a commit.

Another process moves a folder of 20 files between data/incoming and data/ready, in one commit each time, and in the same
commit swaps the sizes of two files. Every version has 24 files, and the same number of bytes. One fs.walk lists 4 or 44 files
with no error. One fs.du gives a total that no version had, or a FileNotFoundError for a folder that is in every version.

Cause: walk (filesystem.py:155) is fsspec's, which calls ls for each folder at the newest version, and passes over a folder
that has gone. du is fsspec's too: one find, and then an info for each file, at the newest version.

"control" leaves the writer out."""

import collections
import subprocess
import sys

from lib import say, until, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start()
import fsspec

client.create_namespace("tiles")
fs = fsspec.filesystem("varve")
fs.pipe(
    {f"tiles/data/incoming/batch/{i}": b"x" * 10 for i in range(20)}
    | {
        "tiles/data/incoming/keep": b"",
        "tiles/data/ready/keep": b"",
        "tiles/data/sizes/a": b"x" * 1000,
        "tiles/data/sizes/b": b"",
    }
)
WRITER = """
import varve
client, sides, sizes = varve.Client(), ["data/incoming/batch/", "data/ready/batch/"], [0, 1000]
for _ in range(20000):
    client.publish("tiles", [varve.Copy(*sides, recursive=True, move=True),
        varve.Put("data/sizes/a", b"x" * sizes[0]), varve.Put("data/sizes/b", b"x" * sizes[1])])
    sides.reverse(); sizes.reverse()
"""
if not CONTROL:
    c.others.append(subprocess.Popen([sys.executable, "-c", WRITER]))
    assert until(lambda: client.namespace("tiles").head > 3, 60) is not None
calls = {
    "find": (24, lambda: len(fs.find("tiles/data"))),
    "walk": (24, lambda: sum(len(files) for _, _, files in fs.walk("tiles/data"))),
    "du of sizes": (1000, lambda: fs.du("tiles/data/sizes")),
    "du of data": (1200, lambda: fs.du("tiles/data")),
}
wrong = {}
for name, (true, call) in calls.items():
    answers = collections.Counter(a if isinstance(a, int) else type(a).__name__ for a in (attempt(call) for _ in range(150)))
    say(name, "is", true, "in every version, and gave", dict(answers))
    if set(answers) != {true}:
        wrong[name] = 150 - answers[true]
verdict(not wrong, f"answers, of 150 each, that are true of no version: {wrong}")
