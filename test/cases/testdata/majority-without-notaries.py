# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""The brief, P36: a namespace refuses writes and fresh reads only when its group has lost its majority.

Trigger: twelve nodes. A cut leaves two of a namespace's three voters with two other nodes. For as long as it lasts, neither
side takes a commit or answers a fresh read. The commit here is of an empty file, so it needs no store. Cause:
internal/metadata/consensus/backing.go counts a majority only once five of the wide set have noted it (notary_quorum.go
`CanNote`). "control" cuts off the third voter alone."""

import time

from lib import groups, say, until, verdict
from lib_voters import CONTROL, call, cluster, touch

c = cluster(12)
(ns,) = c.spaces(1)
A, B, C = groups(c)[ns]
others = [n for n in c.names() if n not in (A, B, C)]
time.sleep(3)
assert until(lambda: touch(c, A, ns, "before"), 120) is not None
c.cut([C] if CONTROL else [A, B, *others[:2]])
took = until(lambda: touch(c, A, ns, "during") and call(c, A, "List", namespace=ns)[0] == 200, 60)
last = call(c, A, "List", namespace=ns)
c.heal()
say("after the cut, a commit took", until(lambda: touch(c, A, ns, "after"), 150), "s")
verdict(
    took is not None,
    f"two connected voters of three went on after {took} s"
    if took is not None
    else f"two connected voters of three refused for 60 s: {last}",
)
