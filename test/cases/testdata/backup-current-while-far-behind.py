# Shown at de1d3e55 by an independent tester (a model) of the operator's tools.
# It rests on a race or a load, so a run may miss.
"""R31, P45: `status` says `backup current` only when a recovery would lose at most 2 s.

Trigger: a namespace's replicas cannot reach the stores that may keep its backup, so that falls behind while commits go on, as
`status` rightly says. Then the replicas' machines go down. Just when the operator must choose between waiting for them and
`ns recover`, `status` changes to `backup current`, and BACKUP_BEHIND ends. The recovery needs no --force, and loses all the
commits of the stall. Cause: the lag is only in the memory of the namespace's leader (Source.count in
internal/backup/figures.go). `status` takes the largest lag that any node reports (addRepair in
internal/fleet/admin/figures.go), and prints none as "current" (describeBackup in internal/cli/status_screen.go). "control"
leaves the stall out."""

import os
import time

from lib import Cluster, brief, groups, say, until, verdict
from lib_operator import CONTROL, SMALL, api, at, line, marked_down

c = Cluster(nodes=12, flags=SMALL)
c.must("ns", "create", "tiles")
replicas = groups(c)["tiles"]
others = [n for n in c.names() if n not in replicas]


def backup(via):
    return line(c.must("status", *at(c, via)), "backup")


def commit():
    return api(c, replicas[0], "Commit", {"namespace": "tiles", "changes": [{"path": f"done-{time.time():f}", "put": {}}]})


commit()
time.sleep(5)


def keeps(n):
    return os.path.isdir(d := f"{c.dir}/{n}/store/backup") and os.listdir(d)


if not CONTROL:
    cut = []
    for _ in range(60):
        # Each store that takes the backup over is cut off from the replicas in turn. Others hear it, so it stays up.
        if new := [n for n in others if keeps(n) and n not in cut]:
            c.cut(replicas, new)
            cut += new
        if len(cut) == 6:
            break
        commit()
        time.sleep(1)
    say("the replicas", replicas, "cannot reach", cut)
acked, began = {}, time.time()
while time.time() - began < 40:
    if "version" in (r := commit()):
        acked[int(r["version"])] = time.time()
    time.sleep(0.2)
say("before the loss: backup", backup(replicas[0]), brief(c, *at(c, replicas[0])))
c.kill(*replicas)
c.heal()
via = others[-1]
if until(lambda: marked_down(c, via, replicas), 40) is None:
    c.show("root", "recover", "--token-file", c.token, "--yes", "--force")
said = backup(via)
c.show("status", *at(c, via))
r = c.js("ns", "recover", "tiles", "--yes", "--retry-for", "1m")
say(r)
lost = [t for v, t in acked.items() if v > r.get("last_version", v)]
span = max(lost) - min(lost) if lost else 0
verdict(
    said != "current" or span <= 2,
    f"status said `backup {said}`, and the recovery lost {len(lost)} acknowledged commits, of {span:.0f} s",
)
