# Shown at 64c0ebd1 by an independent tester (a model) of the fixes to the gateway, stores and metadata.
# It rests on a race or a load, so a run may miss.
"""Row 28, R71: a refusal for a quota comes early by under 1% of what is left for each gateway that writes.

Trigger: no fault. Ten jobs, through three gateways, each publish ten EQUAL tiles of 1 MB, as of open sea, under a quota of
100 MiB. All succeed and have ended, and 1 MB is stored. Yet about 90 MB stay "set aside for uploads" until the shared leases
end, and a put of 20 MiB exits 5. So it goes with any file whose blocks repeat.

Cause: an upload takes its whole size from the shared lease, and then writes equal blocks once (firstSight,
internal/gateway/upload/upload.go). What it left out is not published, nor returned (DropBudget knows only leftBytes), nor
told as Waste (Close does that only after a failure, and then leaves these bytes out too).

"control" publishes the same hundred files one at a time."""

import base64
import os
import sys
import time

from lib import Cluster, verdict
from lib_stress import SMALL, MiB, call, usage

OLD = {"binary": os.path.abspath(".tools/old/de1d3e55/varve")} if "old" in sys.argv else {}
c = Cluster(10, SMALL, **OLD)
c.must("ns", "create", "tiles", "--quota", "100MiB")
sea = base64.b64encode(os.urandom(10**6)).decode()
for job in range(10):
    changes = [{"path": f"{job}/{i}", "put": {"content": sea}} for i in range(10)]
    for some in [[one] for one in changes] if "control" in sys.argv else [changes]:
        status, reply = call(c, f"n{job % 3 + 1}", "Commit", namespace="tiles", changes=some)
        assert status == 200, reply
time.sleep(1)
now = usage(c, "tiles")
open(c.dir + "/f", "wb").write(os.urandom(20 * MiB))
r = c.show("put", c.dir + "/f", "varve://tiles/f", cut=220)
assert r.returncode == 0 or "full" in r.stderr
verdict(
    r.returncode == 0,
    f"with {now['stored']} of 100 MiB stored and no upload under way, {now['staged']} MiB are staged, and a put of 20 MiB "
    f"exited {r.returncode}",
)
