# Shown at de1d3e55 by an independent tester (a model) of load.
# It rests on a race or a load, so a run may miss.
"""R80, P81: the cluster catches up once a fault has ended. This is the known window-trap (journal 268), on real processes.

Every sync takes 10 ms more, or 20 with "slower". 4,000 jobs make 5,000 conditional commits a second. Both gateways are
killed, and started 4 s later. From then on the cluster carries a third of that. "control" leaves the restart out, and
"patient" adds --queue-delay 300ms. Needs strace.

Cause: a gateway that is limited in its first five busy seconds never learns the usual delay
(internal/base/admission/usual.go), so its window stays at the floor of 48."""

import sys
import time

from lib import say, until, verdict
from lib_stress import SMALL, Load, small_publishes, split, watch, with_slow_syncs, workload

with_slow_syncs(20 if "slower" in sys.argv else 10)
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
    57,
    "--read-back",
    1000,
)
assert until(lambda: "timed part" in load.said(), 90) is not None, load.said()
watch(c, 10)
restarted = [] if "control" in sys.argv else c.names() if "all" in sys.argv else c.gateways
c.kill(*restarted)
time.sleep(4)
for n in restarted:
    c.start(n)
say("restarted:", restarted)
watch(c, 40)
r = load.report()
p99 = [round(s["groups"]["hot"]["p99_ms"]) for s in r["seconds"]]
say("p99 in ms, of every third second:", p99[::3])
assert r["wrong"] == 0
verdict(min(p99[42:50]) < 2000, f"28 to 36 s after the restart, the best second's p99 was {min(p99[42:50])} ms")
