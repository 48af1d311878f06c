# Shown at de1d3e55 by an independent tester (a model) of the operator's tools.
# It rests on a race or a load, so a run may miss.
"""P40: `ok-to-stop` exits 0 only if, without those nodes, every group keeps a working majority.

Trigger: the link between a namespace's two followers is broken. Nothing uses it, so health is `ok`. `ok-to-stop` allows the
leader to stop, and the namespace then serves nobody for as long as that is away. Cause: keepsMajority
(internal/fleet/admin/replicas.go) asks only whether the gateway and the present leader reach the voters that stay, not
whether those reach each other. "control" leaves the link whole."""

import time

from lib import Cluster, brief, say, until, verdict
from lib_operator import CONTROL, SMALL, at

c = Cluster(nodes=10, flags=SMALL)
c.spaces(1)
time.sleep(5)
ns = c.js("ns", "show", "lab-00")
leader = ns["leader"]
a, b = [n for n in ns["replicas"] if n != leader]
via = next(n for n in c.names()[::-1] if n not in ns["replicas"])
if not CONTROL:
    c.cut([a], [b])
time.sleep(12)
say(brief(c, *at(c, via)))
if c.show("node", "ok-to-stop", leader, *at(c, via)).returncode != 0:
    verdict(True, "it is refused")
c.term(leader)
took = until(lambda: c.writes("lab-00", via), 45)
say(brief(c, *at(c, via)))
verdict(
    took is not None,
    "ok-to-stop said yes, and the namespace took " + ("no write in 45 s" if took is None else f"a write after {took} s"),
)
