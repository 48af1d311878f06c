# Shown at 5bd58ebb by an independent tester (a model) of recorded removals and recoveries.
# It rests on a race or a load, so a run may miss.
"""docs/guarantees.md, design/metadata.md#notaries, old-disks.md: a group that waits after a restart still reads its snapshots
and numbered versions, if three of six or fewer machines answer.

Trigger: four machines, each with a meta node and a store under one --machine; the stores joined first. A power cut, from
which one machine does not return. Nothing reads.
Cause: consensus/removals.go LastRemoval wants two answers from peers of the replica's set, but asks only Map.Machines(), the
first member of each machine.
The set has the voters, and any node of other machines, so the two lists hardly meet. It compares nodes where it means
machines. (With the argument `6` it passed.)
"control" runs one node with all roles on each machine."""

import subprocess
import sys
import time

from lib import VARVE, brief, groups, until, verdict
from lib_voters import CONTROL, LEAN, Cluster, each, say

M = next((int(a) for a in sys.argv[1:] if a.isdigit()), 4)


def machine(n):
    return (int(n[1:]) - 1) % M


def roles(n):
    return "meta,gateway,store" if CONTROL else "meta,gateway" if int(n[1:]) <= M else "store"


c = Cluster(
    M if CONTROL else 2 * M,
    [*LEAN, "--small-cluster", str(M)],
    found=False,
    zones="abcdabcd"[:M],
    extra=lambda n: ["--machine", f"m{machine(n)}", "--roles", roles(n)],
)
c.start("n1")
assert (
    until(
        lambda: (
            subprocess.run([VARVE, "init", c.addr("n1"), "--force", "--token-file", c.token], capture_output=True).returncode == 0
        ),
        30,
    )
    is not None
)
c.configure()
for batch in c.names()[M:], c.names()[1:M]:
    for n in batch:
        c.start(n)
    assert until(lambda: c.status().get("nodes_up") == len(c.procs), 60) is not None
assert until(lambda: brief(c)[0] == "ok", 60) is not None, brief(c)
(ns,) = c.spaces(1)
c.must("snapshot", "create", ns, "keep")
time.sleep(8)
voters = groups(c)[ns]
dead = "n1" if "n1" in voters else voters[0]
via = next(n for n in voters if n != dead)
say("voters", voters, "dead", dead)
c.kill(*c.names())
for n in c.names():
    if machine(n) != machine(dead):
        c.start(n)


def read(ref):
    try:
        return c.http(via, "GET", f"/v1/files/{ns}@{ref}/first", timeout=15)
    except OSError:
        return 0, b""


got = {}
took = until(lambda: got.update(each(read, ["keep", "v1"])) or all(r[0] == 200 for r in got.values()), 35)
verdict(
    took is not None,
    f"the snapshot and v1 read after {took} s"
    if took is not None
    else f"35 s after the power cut, with two voters and three of four machines up: "
    f"{got['keep'][0]}, {got['v1'][0]} {got['keep'][1][:200]}; "
    f"{brief(c, '--endpoint', c.addr(via))}",
)
