# Shown at de1d3e55 by an independent tester (a model) of load.
# It rests on a race or a load, so a run may miss.
"""R71: a refusal for a quota comes early by under 1% of what is left for each gateway that writes.

Nine jobs each put 10 MiB on a condition that fails, through three gateways, under a quota of 100 MiB. No fault. With
"dropped" they instead break off after three bytes. All have ended, and one byte is stored. Yet a put of 20 MiB is `full` for
a minute, so `varve put` exits 5. "control" leaves the nine out.

Cause: an upload of up to 16 MiB takes its room from its gateway's shared lease. What a failed one has taken stays in that
lease's budget in the log, even if nothing was written (internal/storage/leases/leases.go, Return, is local), and
namespace/quota.go counts every budget until its lease ends."""

import os
import socket
import sys
import time

from lib import Cluster, say, until, verdict
from lib_stress import SMALL, MiB, usage

c = Cluster(10, SMALL)
c.must("ns", "create", "tiles", "--quota", "100MiB")
assert c.http("n1", "PUT", "/v1/files/tiles/done", b"x")[0] == 200
for i in range(0 if "control" in sys.argv else 9):
    if "dropped" in sys.argv:
        s = socket.create_connection(("127.0.0.1", c.number(f"n{i + 1}")))
        s.sendall(
            f"PUT /v1/files/tiles/f HTTP/1.1\r\nHost: 127.0.0.1\r\n"
            f"Authorization: {c.auth}\r\nContent-Length: {10 * MiB}\r\n\r\nabc".encode()
        )
        time.sleep(0.3)
        s.close()
    else:
        assert c.http(f"n{i % 3 + 1}", "PUT", "/v1/files/tiles/done?if_absent", os.urandom(10 * MiB))[0] == 409
time.sleep(1)
say(usage(c, "tiles"))
open(c.dir + "/f", "wb").write(os.urandom(20 * MiB))
began = time.time()
first = c.show("put", c.dir + "/f", "varve://tiles/f", cut=220)
assert first.returncode == 0 or "full" in first.stderr
until(lambda: c.run("put", c.dir + "/f", "varve://tiles/f").returncode == 0, 120)
verdict(
    first.returncode == 0,
    f"with one byte of 100 MiB stored, a put of 20 MiB exited {first.returncode}, and got in after {time.time() - began:.0f} s",
)
