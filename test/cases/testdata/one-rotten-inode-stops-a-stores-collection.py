# Shown at de1d3e55 by an independent tester (a model) of blocks and upkeep.
# It rests on a race or a load, so a run may miss.
"""P48: garbage goes by itself, the trash too. P42, P43: rot is found and mended, and at rest an audit is clean.

Trigger: on one store's ext4, a few bytes rot in the inode of ONE large shard's file. The kernel then answers every stat, open
and unlink of that name with "Bad message", and all else on the disk works. Scrubbing finds the shard, and it is rebuilt
elsewhere. Then another namespace's files are deleted, and their versions expire.

Cause: the rotten shard goes to the trash and cannot be unlinked. PurgeConfirmed (internal/storage/store/purge.go) stops at
the first lot that gives an error, and begins with the same lot the next time, so nothing that replicas order erased ever
goes. List (list.go) fails for the same one name, which ends the sweep and the audit. The disk is not marked dead, since the
probe writes well. So expiry, re-coding and compaction never again free a byte there, with health ok, until the store is full.

"control" rots the file's bytes instead of its inode."""

import os
import sys
import time

from lib import DEV, brief, say, until, verdict
from lib_blocks import OnExt4

c = OnExt4(DEV + ["--scrub-every", "10s"])
sick, shards = c.sick, c.large_shards


def megabytes():
    return {n: sum(os.path.getsize(f) for f in shards(n) if os.path.exists(f)) >> 20 for n in c.names()[5:]}


c.must("ns", "create", "tiles", "--stripe", "7+3")
c.must("ns", "create", "scratch", "--stripe", "7+3")
data = os.urandom(4 << 20)
c.must("put", "-", "varve://tiles/a.tif", input=data)
(rotten,) = shards(sick)
for i in range(8):
    c.must("put", "-", f"varve://scratch/old/f{i}", input=os.urandom(14 << 20))

c.term(sick)
if "control" in sys.argv:
    with open(rotten, "r+b") as f:
        f.seek(100_000)
        f.write(b"rot!")
else:
    c.rot_inode(rotten)
c.start(sick)
say("the shard is rebuilt after", until(lambda: c.repaired() > 0, 60), "s")
time.sleep(15)
say("MiB of shards before:", megabytes())
c.must("ns", "set", "scratch", "--keep-versions", "1", "--yes")
c.show("rm", "-r", "varve://scratch/old/")
took = until(lambda: max(megabytes().values()) < 3, 90, 2)
say("MiB of shards after: ", megabytes())
c.show("status", cut=700)
audit = c.show("audit", "tiles")
say(c.log(sick, 2))
assert c.must("cat", "varve://tiles/a.tif", input=b"") == data
verdict(
    took is not None,
    f"the expired files' shards went after {took} s"
    if took is not None
    else f"90 s after the files expired, with --trash-for 3s, "
    f"{sick} still has their {megabytes()[sick]} MiB, and health is {brief(c)}",
)
