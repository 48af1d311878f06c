# Shown at de1d3e55 by an independent tester (a model) of the operator's tools.
# It rests on a race or a load, so a run may miss.
"""P141, R40, P11, P13, P1: old replicas that return change nothing, and a node that returns with an old disk catches up
before it votes or answers.

Trigger: a namespace's three nodes are dead, and it is recovered from its backup, with no --force. Nothing of the old group
runs then, and there is never a cut. Later the site's power is cycled, which brings those three back to life, and they boot
some seconds before the others. They serve the era that has ended: a fresh read misses acknowledged commits, and a write is
acknowledged and then lost. Cause: a restarted replica ends its recovery once its fellow voters have answered
(internal/metadata/consensus), and never asks the root, its notaries or its keepers, all of whom know that its era is over.
The gateway opens once any one watcher has answered (Informed in internal/fleet/rollback/informed.go). "control" boots the
others first. "removed" also has `node rm` remove the three after the recovery."""

import sys
import time

from lib import PORT, Cluster, brief, until, verdict
from lib_operator import CONTROL, SMALL, lose

for attempt in range(4):  # One of the three must be a watcher of another, as it is in most layouts.
    c = Cluster(nodes=12, port=PORT + 100 * attempt, flags=["--down-after", "3s"] + SMALL)
    c.must("ns", "create", "tiles")
    c.must("put", "-", "varve://tiles/a", "--protection", "erasure", input="old")
    time.sleep(3)
    old, _ = lose(c, "tiles", 3)
    others = c.alive()
    assert c.show("ns", "recover", "tiles", "--yes", "--retry-for", "1m").returncode == 0
    if "removed" in sys.argv:
        assert c.show("node", "rm", *old).returncode == 0
    c.must("put", "-", "varve://tiles/b", input="after the recovery")
    time.sleep(3)
    c.kill(*others)
    first, second = (others, old) if CONTROL else (old, others)
    for n in first:
        c.start(n)
    time.sleep(5)
    listed = c.show("ls", "varve://tiles", "--retry-for", "5s")
    put = c.show("put", "-", "varve://tiles/c", "--retry-for", "8s", input="after the power cut")
    for n in second:
        c.start(n)
    until(lambda: brief(c)[0] == "ok", 60)
    got = c.show("cat", "varve://tiles/c")
    stale, lost = listed.returncode == 0 and "b" not in listed.stdout.split(), put.returncode == 0 and got.returncode != 0
    c.close()
    if stale or lost or CONTROL:
        break
verdict(not stale and not lost, f"a fresh read missed an acknowledged commit: {stale}; an acknowledged write is lost: {lost}")
