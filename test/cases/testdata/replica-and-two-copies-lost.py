# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P2, the brief: an acknowledged version reads in full, with no operator, after the loss of one replica together with two of
three copies.

Trigger: six nodes in three zones, three copies. One of a namespace's voters and two nodes that hold none of its replicas die
together. Its other two voters and the root's majority are up. The newest files never read again, and after --trust-for (20 s
here, an hour by default) nor does the numbered version. Cause: that of majority-without-notaries.py. The two were most of the
group's three notaries, and to name others needs their note too (internal/metadata/consensus/naming.go `notarySets`).
"control" lets the voter die 15 s after the other two."""

import itertools
import subprocess
import time

from lib import brief, groups, until, verdict
from lib_voters import BINARY, CONTROL, cluster, touch

trust = (
    ["--trust-for", "20s"]
    if "--trust-for" in subprocess.run([BINARY, "serve", "--help"], capture_output=True, text=True).stdout
    else []
)
c = cluster(6, *trust, zones="abc")
(ns,) = c.spaces(1)
voters, root = groups(c)[ns], set(c.status()["root_replicas"])
time.sleep(3)
version = touch(c, "n1", ns, "empty")
assert version  # It needs no store, so only the group can be in its way.
others = [n for n in c.names() if n not in voters]
voter, *stores = dead = min(
    ([v, *two] for v in voters for two in itertools.combinations(others, 2)), key=lambda ns: len(root & set(ns))
)
via = next(n for n in voters if n != voter)
if CONTROL:
    c.kill(*stores)
    time.sleep(15)
    c.kill(voter)
else:
    c.kill(*dead)


def reads(ref):
    try:
        return c.http(via, "GET", f"/v1/files/{ns}{ref}/empty")[0]
    except OSError:
        return 0


took = until(lambda: reads("") == 200, 90)
verdict(
    took is not None,
    f"the newest version read after {took} s"
    if took is not None
    else f"90 s after {dead} died, the newest version gives {reads('')} and v{version} gives {reads(f'@v{version}')}; "
    f"status: {brief(c, '--endpoint', c.addr(via))}",
)
