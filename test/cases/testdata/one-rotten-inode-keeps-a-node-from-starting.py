# Shown at de1d3e55 by an independent tester (a model) of suspected losses.
# It rests on a race or a load, so a run may miss.
"""P42, P38, P11, R50: rot is found and mended with no operator, a node with a damaged disk catches up, and even a dead disk
"serves what still reads".

Trigger: on one store's ext4, four bytes rot in the inode of ONE segment. The kernel answers "Bad message" for that name, and
all else on the disk works. The node then exits at every start. All its other shards are out of reach, and so are its replicas
if it has any. The name cannot be deleted either, so only fsck or an empty disk brings it back. Here a 7+3 file that has lost
three disks, and whose seven other shards are all sound, does not read.

Cause: openAccounts (internal/storage/store/replay.go) returns any error of a segment's Stat, and the node does not start
without its store. A segment that is missing, or whose bytes cannot be read, is borne.

"control" deletes that segment's file instead, which loses just as much."""

import glob
import os
import sys
import time

from lib import DEV, say, until, verdict
from lib_blocks import OnExt4

c = OnExt4(DEV + ["--repair-after", "10m"])
sick = c.sick
c.must("ns", "create", "tiles", "--stripe", "7+3")
data = os.urandom(4 << 20)
c.must("put", "-", "varve://tiles/a.tif", input=data)
for i in range(30):
    c.must("put", "-", f"varve://tiles/small/{i}", input=os.urandom(1000))
c.term(sick)
segments = sorted(glob.glob(f"{c.folder}/store/segments/*.segment"))
say("segments:", [f[len(c.folder) :] for f in segments])
os.remove(segments[0]) if "control" in sys.argv else c.rot_inode(segments[0])
for _attempt in range(3):
    c.start(sick)
    until(lambda: c.ready(sick) or sick not in c.alive(), 20)
    time.sleep(2)
    if sick in c.alive():
        break
    say("it exits with", c.procs[sick].returncode, c.log(sick, 1))
say("its large shard still reads:", [len(open(f, "rb").read()) for f in c.large_shards(sick)])
c.kill("n7", "n8", "n9")
r = c.run("cat", "varve://tiles/a.tif", input=b"")
say("cat: exit", r.returncode, r.stderr[:300])
verdict(
    sick in c.alive() and r.stdout == data,
    f"the node {'runs' if sick in c.alive() else 'exited at three starts of three'}, and a file with seven sound shards of "
    f"7+3 {'reads' if r.stdout == data else 'does not read'}",
)
