# Shown at 98cdf4aa by an independent tester (a model) of the fixes to consensus, recovery and keys.
# It rests on a race or a load, so a run may miss.
"""P95 ("A disk that a group needs is not replaced, and nothing on it changes"), P1, rows 13 and 26 (no advice that can lose
data comes first).

Trigger: two voters are started on old images by mistake, as in two-old-voters. The group waits, and `status` and the manual
say "put a newer disk back". The operator does so. That disk, the only one with the acknowledged commit, is taken for an OLD
one: the node joins as a new incarnation, and sets its replicas aside. The group still waits, and `ns recover`, which is all
that is left, loses the commit.

Cause: the image has run meanwhile, and moved the node's counter past the real disk's (internal/fleet/rollback). And NeededBy
and NeededNow (checkSuccession in internal/fleet/membership/greet.go) count the two other voters as a majority, although they
are LacksCommits. "control" starts that node on its newer disk in the first place. "ledger" removes the file of that name from
the disk, which nothing here advises."""

import os
import sys
import time

from lib import groups, say, until, verdict
from lib_voters import CONTROL, cluster, commit_just_after_images, restore

c = cluster(10)
(ns,) = c.spaces(1)
A, B, C = groups(c)[ns]
via = next(n for n in c.names() if n not in (A, B, C))
time.sleep(3)
c.kill(C)
path, version = commit_just_after_images(c, via, ns, [A, B], [A, B])
c.kill(A, B)
restore(c, B)
folder = f"{c.dir}/{A}"
if not CONTROL:
    os.rename(folder, folder + ".newer")
    os.rename(folder + ".image", folder)
for n in (A, B, C):
    c.start(n)


def read():
    try:
        return c.http(via, "GET", f"/v1/files/{ns}/{path}", timeout=3)[0]
    except OSError:
        return 0


if not CONTROL:
    assert (
        until(lambda: "put a newer disk back, or give those commits up" in " ".join(c.run("status").stdout.split()), 40)
        is not None
    )
    time.sleep(5)
    c.term(A)
    c.wipe(A)
    os.rename(folder + ".newer", folder)
    if "ledger" in sys.argv:
        os.remove(folder + "/ledger")
    c.start(A)
served = until(lambda: read() == 200, 15) is not None
aside = [f for f in os.listdir(folder) if "former" in f]
if not served:
    say(c.log(A, 5))
    c.show("ns", "recover", ns, "--yes")
verdict(
    served and not aside,
    f"with the newer disk back the group {'serves' if served else 'still waited'}; set aside: {aside}; version {version}'s "
    f"file now gets {read()}",
)
