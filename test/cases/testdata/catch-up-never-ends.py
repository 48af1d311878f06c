# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P36, P38, P39: when faults end every namespace goes on with no operator, also after the loss of one disk while another node
crashed and returned.

Trigger: three meta nodes and a store, which is their notary. Voter C is down while the log is trimmed, so it returns in need
of a snapshot. That has 120 MB, and C's link 100 Mbit/s (with the argument "large", 800 MB, no limit and the default log).
While it is on its way, the store's disk dies and is replaced. Now all four nodes are up and connected, and the namespace
never serves again. With "dead", the store just stays down: one node is away, and it is no voter. With "one-zone", all nodes
are in one zone, and it is enough that the store's disk is replaced at any time while C is down. Cause: without its notary the
leader can commit nothing until C has caught up. After 2 s of that it steps down (internal/metadata/consensus/backing.go
`tickBacking`), which cancels C's snapshot (replica.go `steppedDown`). So does each next leader, and no snapshot that takes
over 2 s ever arrives. "control" leaves the store alone."""

import sys
import time

from lib import brief, nft, say, until, verdict
from lib_voters import CONTROL, cluster, fill, touch

large, early = "large" in sys.argv, "one-zone" in sys.argv
c = cluster(
    4,
    *([] if large else ["--max-log-bytes", "16MiB"]),
    zones="a" if early else "abcd",
    extra=lambda n: ["--roles", "store,gateway"] if n == "n4" else [],
)
(ns,) = c.spaces(1)
time.sleep(2)
C = min(["n1", "n2", "n3"], key=lambda n: c.metric(n, "varve_namespaces_led"))
via = "n1" if C != "n1" else "n2"
c.kill(C)
fill(c, via, ns, 400 if large else 60)
until(lambda: c.status().get("nodes_up") == 3, 30)
say("the namespace is filled")


def lose_the_store():
    if CONTROL:
        return
    c.kill("n4")
    if "dead" not in sys.argv:
        c.wipe("n4")
        c.start("n4")


if not large:
    nft(f"add rule ip c{c.port} cuts tcp dport {c.number(C)} meta length gt 1500 limit rate over 12 mbytes/second drop")
if early:
    lose_the_store()
c.start(C)
if not early:
    until(lambda: c.status().get("nodes_up") == 4, 30, 0.05)
    time.sleep(0.3)
    lose_the_store()


def elections():
    return sum(c.metric(n, "varve_elections_total") for n in c.alive())


before = elections()
took = until(lambda: touch(c, via, ns, "after"), 120)


def arrived():
    return any("a snapshot has arrived" in row and "group=1 " not in row for row in open(f"{c.dir}/{C}.log"))


say("seconds more until the snapshot arrived:", until(arrived, 1 if took is None else 90))
c.show("status", cut=1500)
verdict(
    took is not None,
    f"a commit succeeded after {took} s"
    if took is not None
    else f"with {c.alive()} up and connected, the namespace took no commit for 120 s, "
    f"and {elections() - before:.0f} leaders were elected; status: {brief(c)}",
)
