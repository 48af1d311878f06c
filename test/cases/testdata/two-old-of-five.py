# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P1, P94: old disks on a minority of a group (two of five) lose no commit, whoever is silent or cut off.

Trigger: five nodes, and a namespace with --replicas 5. D and E are down. A, B and C acknowledge a commit. A is then cut off,
with its disk whole. B and C return on images from just before the commit, and D and E as they were. The four go on without
it, and give its number again. Cause: internal/fleet/rollback/notary_choice.go `choosePlain` makes five voters their own
notaries, so the notes go back with the logs. "control" leaves C's disk as it is."""

import threading
import time

from lib import groups
from lib_voters import CONTROL, cluster, commit_just_after_images, judge, restore

c = cluster(5)
(ns,) = c.spaces(1, "--replicas", "5")
A, B, C, D, E = groups(c)[ns]
time.sleep(3)
c.kill(D, E)
path, version = commit_just_after_images(c, A, ns, [B, C], [B, C])
c.kill(B, C)
c.cut([A])
restore(c, *([B] if CONTROL else [B, C]))
for n in (B, C, D, E):
    c.start(n)
mend = threading.Timer(25, c.heal)
mend.daemon = True
mend.start()
judge(c, D, ns, path, version, 70)
