# Shown at de1d3e55 by an independent tester (a model) of the operator's tools.
# It rests on a race or a load, so a run may miss.
"""R45, P21: where no store could have a backup, as in a cluster of three, a survivor is recovered without --force.

Trigger: a cluster of three has once replaced a machine by the manual's steps (add the new one, drain the old one, `node rm`).
Later it loses two nodes. `ns recover` is refused, for a "newer backup" on a node that was one of the replicas. Cause: while
the record says LACK_OF_STORES, its `former` keepers are never dropped (keepRecords in internal/backup/listing.go), and
backups.check (internal/fleet/salvage/backups.go) looks at silent ones before it looks at that lack. "control" leaves the
replacement out."""

import time

from lib import DEV, Cluster, brief, say, until, verdict
from lib_operator import CONTROL, SMALL, at, line

c = Cluster(nodes=3, flags=DEV + SMALL, zones="abc")
c.must("ns", "create", "tiles", "--protection", "replicated", "--copies", "3")
c.must("put", "-", "varve://tiles/a", input="a")
if not CONTROL:
    c.n = 4
    c.start("n4")
    until(lambda: c.ready("n4"), 30)
    time.sleep(3)
    c.must("node", "drain", "n1")
    c.must("node", "rm", "n1", *at(c, "n2"))
assert until(lambda: brief(c)[0] == "ok", 60) is not None
time.sleep(5)
say("backup:", line(c.must("status"), "backup"))
c.kill(*[n for n in c.alive() if n != "n2"])
time.sleep(3)
assert c.show("root", "recover", "--token-file", c.token, "--yes", "--force").returncode == 0
r = c.show("ns", "recover", "tiles", "--yes")
verdict(r.returncode == 0, (r.stdout + r.stderr).splitlines()[0])
