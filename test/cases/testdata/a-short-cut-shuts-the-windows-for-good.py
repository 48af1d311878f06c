# Shown at de1d3e55 by an independent tester (a model) of load.
# It rests on a race or a load, so a run may miss.
"""R80, P81: the cluster catches up once a fault has ended, and a healthy load is never refused.

Every sync takes 20 ms more. 4,000 jobs make 5,000 conditional commits a second in one namespace, on under two cores. The
leader's zone is cut off for 5 s. From then on the cluster carries a fifth of that, and refuses the rest, with health ok. No
gateway has restarted. "control" leaves the cut out, and "patient" adds --queue-delay 300ms. With "faster" the syncs take 10
ms and the cut 25 s: the windows are then shut only during the cut, and it passes. Needs strace. Run it alone: beside other
busy clusters a hiccup can shut the windows with no cut, and then the control fails too.

Cause: a window aims at 75 ms at most (internal/base/admission/usual.go, leastAim), or a quarter above the fastest answer
(window.go, adjust). Where commits take longer with no queue, it shrinks to its floor of 48, and is lifted only once nothing
has waited for a second, which the backlog prevents."""

import sys

from lib import brief, groups, say, until, verdict
from lib_stress import SMALL, Load, small_publishes, split, watch, with_slow_syncs, workload

with_slow_syncs(10 if "faster" in sys.argv else 20)
c = split(5, 2, 10, [*SMALL, *(["--queue-delay", "300ms"] if "patient" in sys.argv else [])])
load = Load(
    c,
    workload(
        c,
        namespaces=1,
        preload={"files_per_namespace": 20000, "size": {"fixed": 200}},
        groups=[small_publishes("hot", 0, 4000, 5000)],
    ),
    "--duration",
    67,
    "--read-back",
    1000,
)
assert until(lambda: "timed part" in load.said(), 90) is not None, load.said()
watch(c, 15)
zone = c.zone(next(c.js("ns", "show", ns)["leader"] for ns in groups(c) if ns.endswith("-0")))
if "control" not in sys.argv:
    c.cut([n for n in c.names() if c.zone(n) == zone])
    say(f"the leader's zone, {zone}, is cut off")
watch(c, 25 if "faster" in sys.argv else 5)
c.heal()
say("healed")
watch(c, 25 if "faster" in sys.argv else 45)
say(brief(c))
r = load.report()
carried = sum(s["commits_per_s"] for s in r["seconds"][55:65]) / 10
assert r["wrong"] == 0
verdict(carried > 4500, f"at the end the cluster carried {carried:.0f} of 5,000 commits a second")
