# Shown at de1d3e55 by an independent tester (a model) of suspected losses.
"""P77, and `client.pinned`: it "gives the address at the present version ... for reads that must agree with each other" (also
docs/python.md).

Trigger: no fault. The address names a branch. `pinned` gives it back as it is, with no error or warning, and no document says
so. Two reads inside the block then see the two sides of one atomic write.

Cause: python/src/varve/client.py `pinned` takes any name for a snapshot's, which cannot change.

"control" pins the namespace itself. A refusal to pin a branch passes."""

from lib import say, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start(3, ["--small-cluster", "3", "--reserve-bytes", "16MiB"])
import varve

client.create_namespace("tiles")
client.put("tiles/first", b"1")
client.create_branch("tiles", "work")
at = "tiles" if CONTROL else "tiles@work"


def write(data):
    client.publish(at, [varve.Put("cube/a", data), varve.Put("cube/b", data)])


def read():
    with client.pinned(at + "/cube") as url:
        say("pinned:", url)
        a = client.read(url + "/a")
        write(b"new")
        return a, client.read(url + "/b")


write(b"old")
got = attempt(read)
verdict(
    got == (b"old", b"old") or isinstance(got, varve.VarveError) and not CONTROL,
    f"two files that are always written together read as {got!r}",
)
