# Shown at 5bd58ebb by an independent tester (a model) of recorded removals and recoveries.
# It rests on a race or a load, so a run may miss.
"""old-disks.md, rule 2 (binding): a waiting majority serves snapshots and numbered versions "without time limit if ... the
notaries confirm the log".

Trigger: seven machines. A namespace's three voters lose power, and two return. The group waits, the root runs, and six
machines confirm every 5 s that nothing was removed.
Once --trust-for has passed (an hour; here 20 s), its snapshots and numbered versions stop reading all the same.
Cause: host/query.go askIn calls checkWord for a read in recovery too, and only a leader's word renews that. A round of
hasEveryRemoval does not.
"control" reads before --trust-for has passed."""

import time

from lib import brief, groups, until, verdict
from lib_voters import CONTROL, cluster, each, say

c = cluster(7, *([] if CONTROL else ["--trust-for", "20s"]))
c.spaces(8)
root = c.status()["root_replicas"]
ns, voters = next((ns, v) for ns, v in groups(c).items() if len(set(v) & set(root)) <= 2)
c.must("snapshot", "create", ns, "keep")
time.sleep(5)
via = next(n for n in c.names() if n not in voters)
say("voters", voters, "root", root)
c.kill(*voters)
c.start(voters[0])
c.start(voters[1])
began = time.time()


def read(ref):
    try:
        return c.http(via, "GET", f"/v1/files/{ns}@{ref}/first", timeout=15)
    except OSError:
        return 0, b""


assert until(lambda: read("keep")[0] == 200, 15) is not None
say("the snapshot reads")
time.sleep(began + 25 - time.time())
got = {}
took = until(lambda: got.update(each(read, ["keep", "v1"])) or all(r[0] == 200 for r in got.values()), 15)
verdict(
    took is not None,
    f"{time.time() - began:.0f} s after the restart, the snapshot gives {got['keep'][0]} and v1 {got['v1'][0]} "
    f"{got['keep'][1][:160]}; {brief(c, '--endpoint', c.addr(via))}",
)
