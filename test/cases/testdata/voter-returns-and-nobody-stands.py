# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P36, P96, R26: a group that waits for a voter goes on when that returns, and one whose voters are connected does so within
30 s.

Trigger: three meta nodes and a store, which is their groups' notary. One voter and the store are down for 100 s, while
clients go on trying. `status` says GROUP_WAITING and names the voter, so the operator starts it. All three voters are now up,
and the groups have no leader for up to two minutes. Cause: the two voters win each pre-vote and no election, so each term
doubles their time-out, up to 64 to 128 s (internal/metadata/consensus/health.go `electionClockRuns`). Nothing resets it when
a voter returns, the candidate never asks that voter for its vote, and the voter's own log is too short to win. "control"
keeps them down for 3 s."""

import time

from lib import brief, say, until, verdict
from lib_voters import CONTROL, cluster, each, touch

c = cluster(4, extra=lambda n: ["--roles", "store,gateway"] if n == "n4" else [])
spaces = c.spaces(10)
time.sleep(3)
away = min(["n1", "n2", "n3"], key=lambda n: c.metric(n, "varve_namespaces_led"))
via = "n1" if away != "n1" else "n2"
c.kill(away, "n4")
each(lambda ns: until(lambda: touch(c, via, ns, "during", 3), 3 if CONTROL else 100), spaces)
say(brief(c, "--endpoint", c.addr(via)))
c.start(away)
took = each(lambda ns: until(lambda: touch(c, via, ns, "after"), 140), spaces)
waits = sorted(140 if t is None else t for t in took.values())
verdict(waits[-1] <= 30, f"seconds from the last voter's return to each namespace's first commit: {waits}")
