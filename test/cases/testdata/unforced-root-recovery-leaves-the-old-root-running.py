# Shown at 5bd58ebb by an independent tester (a model) of recorded removals and recoveries.
# It rests on a race or a load, so a run may miss.
"""P1; old-disks.md, rule 4: ended eras stop. 7a9a7730 refuses "a recovery that would leave the old era running", but only a
namespace's.
docs/guarantees.md allows this for the root by omission, and the README's known issue names only `ns recover`.

Trigger: seven machines. Three of the root's five voters are cut off, and `root recover` goes through on the other side with
no --force.
The old root then acknowledges `ns create`, and the namespace a commit. Both are gone when the cut ends, with health `ok`.
Cause: salvage's checkRootLost has nothing like checkOldEraWouldStop, and since 689b68b4 three of seven machines are enough
holders.
"control" leaves the recovery out."""

import sys
import time

from lib import basic, brief, verdict
from lib_voters import CONTROL, call, cluster, say, touch

N = next((int(a) for a in sys.argv[1:] if a.isdigit()), 7)
c = cluster(N, "--down-after", "3s")
c.spaces(1)
key = c.js("key", "create", "former", "--admin")
time.sleep(5)
root = c.status()["root_replicas"]
far = root[:3]
near = root[3]


def at(n):
    return ["--endpoint", c.addr(n)]


say("root", root)
c.cut(far)
time.sleep(8)
recovered = not CONTROL and c.show("root", "recover", "--token-file", c.token, "--yes", *at(near)).returncode in (0, 3)
revoked = c.show("key", "rm", "former", *at(far[0])).returncode == 0
made = c.show("ns", "create", "late", *at(far[0])).returncode == 0
version = made and touch(c, far[0], "late", "precious")
say("version", version)
c.heal()
time.sleep(20)
status = c.http(near, "GET", "/v1/files/late/precious")[0]
health = brief(c)
c.auth = basic(key)
old = {n: call(c, n, "ListNodes")[0] for n in (near, far[0])}
verdict(
    not (version and status == 404 or revoked and 200 in old.values()),
    f"unforced recovery went through: {recovered}; afterwards a revocation was acknowledged: {revoked}, and the key gets {old}; "
    f"a commit got version {version}, and its file gives {status}; {health}",
)
