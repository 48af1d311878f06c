# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P1, P11, P15, P95: a node on an old or empty disk catches up before it votes, and a group that has lost a majority of its
disks stops.

Trigger: twelve nodes. Voter C is down. A and B acknowledge a commit, and crash. A returns empty, B on an image from just
before the commit, and C as it was. B and C go on without the commit and give its number again, although the notaries have a
note of it. Cause: internal/metadata/consensus/roster.go `witnesses` drops the voter whose disk is lost, so probe.go `review`
misses nobody and never asks the notaries. "control" leaves B's disk as it is."""

import time

from lib import groups
from lib_voters import CONTROL, cluster, commit_just_after_images, judge, restore

c = cluster(12)
(ns,) = c.spaces(1)
A, B, C = groups(c)[ns]
via = next(n for n in c.names() if n not in (A, B, C))
time.sleep(3)
c.kill(C)
path, version = commit_just_after_images(c, via, ns, [B], [A, B])
c.kill(A, B)
c.wipe(A)
if not CONTROL:
    restore(c, B)
for n in (A, B, C):
    c.start(n)
judge(c, via, ns, path, version)
