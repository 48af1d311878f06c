# Shown at de1d3e55 by an independent tester (a model) of the notaries' rules.
# It rests on a race or a load, so a run may miss.
"""P1, P11, P15: two old disks lose no commit, whoever is silent.

Trigger: twelve nodes, all up. Voters A, B and C all take a commit, so no notary hears of it. They crash. B and C return on
images from just before it, and A stays down with its disk whole. B and C ask the notaries, go on without the commit, and give
its number again. Cause: internal/metadata/consensus/backing.go `back` needs no note when every voter has answered. "control"
leaves C's disk as it is."""

import time

from lib import groups
from lib_voters import CONTROL, cluster, commit_just_after_images, judge, restore

c = cluster(12)
(ns,) = c.spaces(1)
A, B, C = groups(c)[ns]
via = next(n for n in c.names() if n not in (A, B, C))
time.sleep(3)
path, version = commit_just_after_images(c, via, ns, [B, C], [A, B, C])
c.kill(A, B, C)
restore(c, *([B] if CONTROL else [B, C]))
for n in (B, C):
    c.start(n)
judge(c, via, ns, path, version)
