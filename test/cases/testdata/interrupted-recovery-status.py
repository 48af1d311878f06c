# Shown at de1d3e55 by an independent tester (a model) of the operator's tools.
# It rests on a race or a load, so a run may miss.
"""P45, R46, R47: `status` names a group that serves nobody, at level `error`, and its margin is never too high.

Trigger: `ns recover` ends `unknown` half way, since one more node dies under it. Then all nodes return with their disks. The
namespace refuses everything until the command is run again, but `status` has no GROUP_NO_MAJORITY and no error, and nothing
says to run it. Cause: addGroups (internal/fleet/admin/status.go) counts retired replicas as present: it asks Map.Lost, and
neither Map.Retired nor Map.BetweenEras. "control" leaves the command out."""

import threading

from lib import Cluster, brief, groups, until, verdict
from lib_operator import CONTROL, SMALL, at, lose

c = Cluster(nodes=12, flags=["--down-after", "3s"] + SMALL)
c.spaces(1)
dead, via = lose(c, "lab-00", 2)
spare = next(n for n in c.alive() if n not in c.status()["root_replicas"] + groups(c)["lab-00"] + [via])
if not CONTROL:
    threading.Timer(0.6, c.kill, [spare]).start()
    assert "not finished" in c.show("ns", "recover", "lab-00", "--yes", "--force", *at(c, via)).stderr, "the set-up has failed"
for n in c.names():
    if n not in c.alive():
        c.start(n)
serves = until(lambda: c.writes("lab-00", via), 30) is not None
c.show("cat", "varve://lab-00/first")
c.show("status", cut=2000)
health, codes = brief(c)
c.show("ns", "recover", "lab-00", "--yes")
verdict(
    serves or health == "error", f"the namespace {'serves' if serves else 'refuses everything'}, and status says {health} {codes}"
)
