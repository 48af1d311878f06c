# Shown at 64c0ebd1 by an independent tester (a model) of the fixes to the gateway, stores and metadata.
# It rests on a race or a load, so a run may miss.
"""Row 37, P42, P38, P11: one bad file "costs only what that file held". docs/design/storage.md: "A rotten inode counts as a
file that is gone ... and all else goes on".

Trigger: on one store's ext4, four bytes rot in the inode of ONE file of its index, which holds nothing that cannot be
rebuilt. The node exits at every start, and a 7+3 file that has lost three disks, and whose seven other shards are sound, does
not read. An argument names another file, as a glob. A sweep saw a node exit also for store/index/LOCK, store/lock,
store/segments/MADE, meta/log/*.log, meta/log/*.spare, meta/tables/{*.sst,*.log,LOCK}, meta.end, formats, lock, ledger, and
identity beside its spare.

Cause: lossyFS (internal/storage/store/inodes.go) covers only Stat, Open and Remove, in segments, large and temp. Elsewhere
such a name can be neither opened nor unlinked, so the index cannot be cleared for its rebuilding. Its folder could be
renamed.

"control" deletes that file instead, which loses just as much."""

import glob
import os
import sys
import time

from lib import DEV, say, until, verdict
from lib_blocks import OnExt4

c = OnExt4(DEV + ["--repair-after", "10m"])
sick = c.sick
pattern = next((a for a in sys.argv[1:] if a != "control"), "store/index/MANIFEST*")
c.must("ns", "create", "tiles", "--stripe", "7+3")
data = os.urandom(4 << 20)
c.must("put", "-", "varve://tiles/a.tif", input=data)
c.term(sick)
path = sorted(glob.glob(f"{c.folder}/{pattern}"))[-1]
os.remove(path) if "control" in sys.argv else c.rot_inode(path)
for _attempt in range(3):
    c.start(sick)
    until(lambda: c.ready(sick) or sick not in c.alive(), 20)
    time.sleep(2)
    if sick in c.alive():
        break
    say("it exits with", c.procs[sick].returncode, c.log(sick, 1))
c.kill("n7", "n8", "n9")
r = c.run("cat", "varve://tiles/a.tif", "--retry-for", "5s", input=b"")
say("cat: exit", r.returncode, r.stderr[:300])
verdict(
    sick in c.alive() and r.stdout == data,
    f"the node {'runs' if sick in c.alive() else 'exited at three starts of three'}, and a file with seven sound shards of "
    f"7+3 {'reads' if r.stdout == data else 'does not read'}",
)
