# Shown at de1d3e55 by an independent tester (a model) of load.
# It rests on a race or a load, so a run may miss.
"""P56, P115, P81: slow uploads keep no other writer from working, and overload is refused before its bytes are taken.
docs/limits.md: beside slow senders, other uploads "wait 8 s once, and go by way of its disk".

Three labs each upload one file of 60 MiB through one gateway, at a steady half MiB a second. All settings are the defaults,
and there is no fault. A fourth lab's put of 64 MiB goes to the gateway's disk, which has room, and is then `overloaded` all
the same. Meanwhile reads of 8 MiB take up to 8 s, or fail. "control" has two such labs.

Cause: Limits.Filling lets senders have 288 MiB by their exact sizes (internal/gateway/upload/room.go, startFilling), but the
pool rounds each up (base/block/buffers.go, roundUp): three take 288 of its 390 MiB for large buffers, and a full block needs
104. spool.go, spooledBlock, waits for that at the head of the queue that downloads' slices share."""

import os
import select
import sys
import threading
import time

from lib import verdict
from lib_stress import SMALL, MiB, lab, split, steady_upload

c = split(5, 1, 10, SMALL)
lab(c, "newcomer")
lab(c, "reader")
open(c.dir + "/f", "wb").write(os.urandom(64 * MiB))
data = os.urandom(8 * MiB)
assert c.http("n6", "PUT", "/v1/files/reader/f", data)[0] == 200
uploads = [
    steady_upload(c, lab(c, f"lab-{i}"), f"lab-{i}/f", 60 * MiB, MiB // 2) for i in range(2 if "control" in sys.argv else 3)
]
time.sleep(4)
reads, over = [], threading.Event()


def read():
    while not over.wait(0.3):
        began = time.time()
        try:
            good = c.http("n6", "GET", "/v1/files/reader/f") == (200, data)
        except OSError:
            good = False
        reads.append((round(time.time() - began, 2), good))


reader = threading.Thread(target=read)
reader.start()
put = c.show("put", c.dir + "/f", "varve://newcomer/f", cfg=c.dir + "/newcomer.json")
over.set()
reader.join()
assert not select.select(uploads, [], [], 0)[0], "the slow uploads have ended"
verdict(
    put.returncode == 0,
    f"beside {len(uploads)} slow uploads, a put of 64 MiB exited {put.returncode}; the slowest of {len(reads)} reads took "
    f"{max(reads)[0]} s, and {sum(not good for _, good in reads)} failed",
)
