# Shown at de1d3e55 by an independent tester (a model) of blocks and upkeep.
# It rests on a race or a load, so a run may miss.
"""P41: lost shards are rebuilt with no operator. P45, R47: `status` names what is degraded, and its margin is never too high.

Trigger: a store comes back from a crash with a damaged ext4: fifteen of its twenty large shards are gone, and ONE other has a
rotten inode, so that a stat of it fails with "Bad message".

Cause: serveLacks (internal/storage/store/lacks.go) fails the whole question if one name gives an error other than "no such
file" (holds in list.go), and does not count that shard as a fault. The inventory check then drops the store (askStore in
internal/upkeep/repair/inventory.go), and meets the same name each time that it begins again. So none of the lost shards is
reported or rebuilt, with health ok, until each is read or the scrub comes by, in up to 14 days.

"control" leaves the rotten inode out."""

import os
import sys

from lib import brief, until, verdict
from lib_blocks import OnExt4

c = OnExt4(["--lease-life", "10s"])
c.must("ns", "create", "tiles", "--stripe", "7+3")
for i in range(20):
    assert c.http("n1", "PUT", f"/v1/files/tiles/f{i}", os.urandom(3 << 20))[0] == 200
c.kill(c.sick)
shards = sorted(c.large_shards(c.sick), key=lambda f: [int(x, 16) for x in os.path.basename(f).split("-")])
for f in shards[5:]:
    os.remove(f)
if "control" not in sys.argv:
    c.rot_inode(shards[2])
c.start(c.sick)
took = until(lambda: c.repaired() >= 15, 120, 2)
c.show("status", cut=420)
c.show("audit", "tiles")
verdict(took is not None, f"{c.repaired():.0f} of the 15 lost shards were rebuilt in {took or 120} s, and health is {brief(c)}")
