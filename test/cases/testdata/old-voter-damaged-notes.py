# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P1, P11, P94, R23: a node with a damaged disk catches up before it answers, and one old voter of three loses no commit.

Trigger: four nodes, so voters A, B and C have one notary. C is down. A and B acknowledge a commit. A is then cut off, with
its disk whole. B returns on an image from just before the commit. The notary restarts with one bit flipped in the newer of
its two files of notes (or, with the argument "missing", without those files). It sees the damage, logs a warning, and answers
as if it had noted nothing more. B and C go on without the commit, and give its number again. Cause:
internal/metadata/consensus/notary.go `load` passes over a file that is missing or fails its checksum, and `take` answers all
the same. "control" leaves the notes as they are: the group then waits, and has the commit once the cut ends."""

import os
import sys
import threading
import time

from lib import groups
from lib_voters import CONTROL, cluster, commit_just_after_images, judge, restore

c = cluster(4)
(ns,) = c.spaces(1)
A, B, C = groups(c)[ns]
(notary,) = set(c.names()) - {A, B, C}
time.sleep(3)
c.kill(C)
path, version = commit_just_after_images(c, A, ns, [B], [B, notary])
c.kill(B, notary)
c.cut([A])
restore(c, B)
files = [f for f in (f"{c.dir}/{notary}/notes-{i}" for i in (0, 1)) if os.path.exists(f) and not CONTROL]
if "missing" in sys.argv:
    for f in files:
        os.remove(f)
elif files:
    newer = max(files, key=lambda f: int.from_bytes(open(f, "rb").read(16)[8:], "little"))
    data = bytearray(open(newer, "rb").read())
    data[20] ^= 1
    open(newer, "wb").write(data)
for n in (B, C, notary):
    c.start(n)
mend = threading.Timer(25, c.heal)
mend.daemon = True
mend.start()
judge(c, C, ns, path, version, 70)
