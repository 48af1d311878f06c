# Shown at de1d3e55 by an independent tester (a model) of blocks and upkeep.
# It rests on a race or a load, so a run may miss.
"""P102: "Lack of room kills no node and marks no disk dead. The node waits it out, and goes on by itself." Also P45, P48 and
R46.

Trigger: for two seconds the syncs of two stores of ten fail with ENOSPC, which is how a full thin volume, NFS or a file
system that copies on write reports it. strace injects the error into the unchanged processes. Then there is room again.

Cause: disk.sync (internal/storage/store/disk.go) calls fail for any error. That ends all writing and erasing until the store
is opened again, but for lack of room it does not mark the disk dead, and nothing opens the store again. So the stores refuse
shards for good, `status` calls them STORE_FULL although they are nearly empty, and large writes stay `full` until an operator
thinks of restarting them.

"control" makes the writes fail with ENOSPC instead, from which the stores do recover."""

import collections
import os
import shutil
import subprocess
import sys
import time

from lib import DEV, brief, say, until, verdict
from lib_blocks import Apart

c = Apart(10, DEV)
sick = ["n6", "n7"]
c.must("ns", "create", "tiles")


def put():
    return c.http("n1", "PUT", "/v1/files/tiles/f?protection=erasure", os.urandom(300_000))


assert put()[0] == 200
calls = "pwrite64" if "control" in sys.argv else "fsync,fdatasync"
tracers = [
    subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            f"{c.dir}/{n}.trace",
            "-p",
            str(c.procs[n].pid),
            "-e",
            "trace=" + calls,
            "-e",
            f"inject={calls}:error=ENOSPC",
        ]
    )
    for n in sick
]
c.others += tracers
time.sleep(1)
began = time.time()
say("without room:", dict(collections.Counter(put()[0] for _ in range(200) if time.time() < began + 2)))
for t in tracers:
    t.terminate()
    t.wait()
say("failed calls:", [open(f"{c.dir}/{n}.trace").read().count("INJECTED") for n in sick], "; there is room again")
took = until(lambda: put()[0] == 200 and brief(c)[0] == "ok", 120, 2)
say("a put:", put())
c.show("status", cut=1200)
say(c.log(sick[0], 2))
say("free on that disk:", shutil.disk_usage(c.dir).free >> 30, "GiB")
verdict(
    took is not None,
    f"writes go on and health is ok {took} s after the room came back"
    if took is not None
    else f"two minutes after the room came back, writes are refused and health is {brief(c)}",
)
