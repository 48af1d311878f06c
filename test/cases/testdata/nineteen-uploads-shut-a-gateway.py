# Shown at de1d3e55 by an independent tester (a model) of load.
# It rests on a race or a load, so a run may miss.
"""P83, P115, P56, P81: a newcomer finds memory at a gateway, slow senders keep nobody out of it, and a healthy load is never
refused.

Three labs, each with its own key and namespace, have 14, 4 and 1 uploads under way through one gateway, at a steady MiB a
second each. All settings are the defaults, there is no fault, and the gateway is nearly idle. A fourth lab's `varve put` of 4
MiB is then `overloaded`, and exits 5, for as long as those last. "control" leaves the third lab out. With "singly", nineteen
labs have one upload each.

Cause: an upload holds 3.25 MiB of admit.Limits.LargeUploads, which has 64, from its first byte to its last
(internal/gateway/upload/room.go, takeMemory). Shares.take (internal/base/admission/shares.go) keeps nothing back from a flow
that holds nothing, or that is left a third of what it holds, which can be less than one upload. Unlike a large block's
buffer, the intake has no spool, and only senders of under 64 KiB a second are dropped."""

import os
import select
import sys
import time

from lib import say, verdict
from lib_stress import SMALL, MiB, lab, rss, split, steady_upload

LABS = [14, 4] if "control" in sys.argv else [1] * 19 if "singly" in sys.argv else [14, 4, 1]
c = split(5, 1, 10, SMALL)
lab(c, "newcomer")
open(c.dir + "/f", "wb").write(os.urandom(4 * MiB))
uploads = []
for i, count in enumerate(LABS):
    key = lab(c, f"lab-{i}")
    uploads += [steady_upload(c, key, f"lab-{i}/{j}", 200 * MiB, MiB) for j in range(count)]
    time.sleep(0.3)
time.sleep(10)
cpu, began = c.metric("n6", "process_cpu_seconds_total"), time.time()
exits = [c.show("put", c.dir + "/f", "varve://newcomer/f", cfg=c.dir + "/newcomer.json").returncode for _ in range(2)]
say(
    f"the gateway used {(c.metric('n6', 'process_cpu_seconds_total') - cpu) / (time.time() - began):.2f} cores and "
    f"{rss(c)['n6']} MiB; {len(select.select(uploads, [], [], 0)[0])} of the {len(uploads)} uploads have ended"
)
verdict(exits == [0, 0], f"beside {len(uploads)} uploads of other labs, a put of 4 MiB exited {exits}")
