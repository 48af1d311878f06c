# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P1, P11, P15, P95: a node on an old disk catches up before it votes, and no version's number is given twice.

Trigger: twelve nodes. Voter C is down. A and B acknowledge a commit, crash, and return on images from just before it. C
returns as it was. The three go on without the commit and give its number again, although the notaries have a note of it.
Cause: internal/metadata/consensus/probe.go `review` asks the notaries only if a voter is missing. "control" leaves A's disk
as it is."""

import time

from lib import groups
from lib_voters import CONTROL, cluster, commit_just_after_images, judge, restore

c = cluster(12)
(ns,) = c.spaces(1)
A, B, C = groups(c)[ns]
via = next(n for n in c.names() if n not in (A, B, C))
time.sleep(3)
c.kill(C)
path, version = commit_just_after_images(c, via, ns, [A, B], [A, B])
c.kill(A, B)
restore(c, *([B] if CONTROL else [A, B]))
for n in (A, B, C):
    c.start(n)
judge(c, via, ns, path, version)
