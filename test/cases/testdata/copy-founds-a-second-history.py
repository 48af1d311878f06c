# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""R27, P1, P13, P15: a node that runs from a copy of its disk, while the original is only paused, gives no second vote.

Trigger: node B is paused, and a copy of its disk is started at another address. A namespace is then created on A, B and C,
while C cannot reach A or the copy. They acknowledge a commit. The original wakes, on C's side of a cut. It founds the same
replica a second time, and B and C elect a leader: the acknowledged file is not_found there, and its version is acknowledged
again for another commit. One of the two is lost for good. Cause: a founder that a running node makes skips recovery
(internal/fleet/rollback/directory.go `MayHaveHad`), so C never hears of the later start; and a new group asks no notary until
it has named some (internal/metadata/consensus/backing.go). "control" kills the original instead of waking it."""

import subprocess
import time

from lib import brief, groups, say, until, verdict
from lib_voters import CONTROL, call, cluster, pause, put, resume, touch

c = cluster(6, zones="abc")
root = c.status()["root_replicas"]
c.spaces(4)
homes = list(groups(c).values())
(B,) = set(c.names()) - set(root)
A, C = [n for n in next(home for home in homes if B in home) if n != B]
copy = "n7"
time.sleep(3)
pause(c, B)
subprocess.run(["cp", "-a", f"{c.dir}/{B}", f"{c.dir}/{copy}"], check=True)
c.cut([C], [A, copy])
c.cut([B], [n for n in [*c.names(), copy] if n not in (B, C)])
c.start(copy, more=["--name", B, "--zone", c.zone(B)])
assert until(lambda: c.ready(copy), 30) is not None
time.sleep(5)
for i in range(10):
    ns = f"new-{i}"
    until(lambda: c.run("ns", "create", ns, "--endpoint", c.addr(A)).returncode == 0, 20)
    if {x["name"]: set(x["replicas"]) for x in c.js("ns", "ls", "--endpoint", c.addr(A))}[ns] == {A, B, C}:
        break
else:
    raise SystemExit("set-up: no namespace was given to that home")
version = put(c, A, ns, "precious", b"acknowledged", 30)
assert version
say(f"{A} and the copy of {B} acknowledged precious as version {version} of {ns}")
time.sleep(2)
c.cut([B, C])
c.kill(B) if CONTROL else resume(c, B)
seen, second = [], []
until(lambda: seen.append(call(c, C, "List", 3, namespace=ns)) or seen[-1][0] == 200, 20)
until(lambda: second.append(touch(c, C, ns, "second", 3)) or second[-1], 10)
say("behind the cut:", seen[-1], "and a commit got version", second[-1])
if not CONTROL:
    c.kill(B)
c.heal()
time.sleep(10)
final = []
until(lambda: final.append(call(c, A, "List", namespace=ns)) or final[-1][0] == 200, 60)
paths = [f["path"] for f in final[-1][1].get("files", [])]
stale = seen[-1][0] == 200 and not seen[-1][1].get("files")
say("after the cut:", final[-1])
lost = [p for p, v in (("precious", version), ("second", second[-1])) if v and p not in paths]
verdict(
    not stale and not lost,
    f"a fresh read missed an acknowledged commit: {stale}; versions acknowledged: {version} and {second[-1]}; not listed "
    f"after the cut: {lost}; status: {brief(c, '--endpoint', c.addr(A))}",
)
