# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P36, R21, P127: when one zone is lost, reads and writes go on, and no group has a majority in it, unless TOO_FEW_ZONES had
said so.

Trigger: twelve nodes in three zones, 60 namespaces, health ok. `varve node drain` empties a node, and meanwhile its zone
loses power. A replica's successor is chosen in the same zone, and votes before the old one leaves. A group that is caught
between the two has four voters, two of them in the lost zone. It has no majority until the zone returns; if that is gone for
good, it needs `ns recover`. Cause: internal/fleet/replicas/draft.go `best` leaves the departing replica out of the crowding,
and plan.go `cull` dismisses it only after the promotion has gone to the root and back. "control" loses the zone once the
drain has ended."""

import os
import subprocess
import time

from lib import brief, groups, say, until, verdict
from lib_voters import CONTROL, cluster, each, touch

c = cluster(12, zones="abc")
spaces = c.spaces(60)
time.sleep(3)
assert brief(c) == ("ok", []), brief(c)


def holds(n):
    return sum(n in voters for voters in groups(c).values())


for _attempt in range(1 if CONTROL else 4):
    drained = max(c.names(), key=holds)
    zone = [n for n in c.names() if c.zone(n) == c.zone(drained)]
    via = next(n for n in c.names() if n not in zone)
    had = holds(drained)
    drain = subprocess.Popen(
        [c.binary, "node", "drain", drained],
        env=os.environ | {"VARVE_CONFIG": c.cfg},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    c.others.append(drain)
    if CONTROL:
        drain.wait(120)
        time.sleep(2)
    else:
        until(lambda: holds(drained) < had * 3 // 4, 30, 0.01)
    c.kill(*zone)
    say(f"zone {c.zone(drained)} was lost while {drained}, with {had} replicas, was drained")
    took = each(lambda ns: until(lambda: touch(c, via, ns, "after"), 60), spaces)
    stuck = sorted(ns for ns in spaces if took[ns] is None)
    if stuck:
        c.show("status", "--endpoint", c.addr(via), cut=2000)
        verdict(
            False,
            f"60 s after the loss of {zone}, {len(stuck)} of 60 namespaces take no commit: "
            f"{ {ns: groups(c)[ns] for ns in stuck[:3]} }",
        )
    drain.kill()
    for n in zone:
        c.start(n)
    until(lambda: c.run("node", "drain", "--cancel", drained).returncode == 0, 30)
    until(lambda: brief(c)[0] == "ok", 40)
verdict(True, f"every namespace went on within {max(took.values())} s")
