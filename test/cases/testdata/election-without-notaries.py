# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P36, P38: a namespace whose voters are all up and connected goes on within 30 s.

Trigger: three meta nodes, which are the voters of 150 namespaces, and three stores, which are their notaries. The stores die.
At that moment the namespaces' leader is cut off for a second, with a commit under way in each. Then all three voters are
connected again, for good. Cause: with no notary an election needs every vote, so only the old leader's longer log can win.
But a pre-vote needs only a majority, so the other two keep beginning terms, and each term doubles all three time-outs
(internal/metadata/consensus/health.go `electionClockRuns`). "control" leaves the stores running."""

import random
import subprocess
import time

from lib import say, until, verdict
from lib_voters import CONTROL, call, cluster, each, touch

meta, stores = ["n1", "n2", "n3"], ["n4", "n5", "n6"]
c = cluster(6, zones="abc", extra=lambda n: ["--roles", "store"] if n in stores else [], found=False)
for n in c.names():
    c.start(n)
assert (
    until(
        lambda: subprocess.run([c.binary, "init", c.addr("n1"), "--token-file", c.token], capture_output=True).returncode == 0, 30
    )
    is not None
)
c.n = 3
c.configure()
c.n = 6
assert until(lambda: (lambda s: s.get("nodes_up") == 6 and len(s["root_replicas"]) == 3)(c.status()), 90) is not None
spaces = c.spaces(150)
time.sleep(5)
leader = max(meta, key=lambda n: c.metric(n, "varve_namespaces_led"))
say(leader, "leads", c.metric(leader, "varve_namespaces_led"))
assert all(each(lambda ns: touch(c, leader, ns, "before"), spaces).values())
if not CONTROL:
    c.kill(*stores)
c.cut([leader], [n for n in meta if n != leader])
each(lambda ns: touch(c, leader, ns, "under-way", 1.1), spaces)
c.heal()
took = each(lambda ns: until(lambda: call(c, random.choice(meta), "List", namespace=ns)[0] == 200, 120, 1), spaces)
late = sorted(t or 120 for t in took.values() if t is None or t > 30)
verdict(
    not late,
    f"with every voter up and connected, {len(late)} of 150 namespaces had no leader for over 30 s: {late or max(took.values())}"
    + (" (120: still none)" if 120 in late else ""),
)
