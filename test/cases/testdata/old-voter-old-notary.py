# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P1, P94, R23: an old disk on a minority of a group loses no commit, whoever is silent or cut off.

Trigger: four nodes, so voters A, B and C have one notary. C is down. A and B acknowledge a commit. A is then cut off, with
its disk whole. B and the notary return on images from just before the commit, and C as it was. B and C go on without it, and
give its number again. Cause: internal/metadata/consensus/passover.go `mayPassOver` goes by one notary's word
(notary_quorum.go, a plain set). "control" leaves the notary's disk as it is: the group then waits, and has the commit once
the cut ends."""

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
path, version = commit_just_after_images(c, A, ns, [B, notary], [B, notary])
c.kill(B, notary)
c.cut([A])
restore(c, *([B] if CONTROL else [B, notary]))
for n in (B, C, notary):
    c.start(n)
mend = threading.Timer(25, c.heal)
mend.daemon = True
mend.start()
judge(c, C, ns, path, version, 70)
