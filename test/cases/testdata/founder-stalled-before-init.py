# Shown at de1d3e55 by an independent tester (a model) of consensus.
# It rests on a race or a load, so a run may miss.
"""P50: only `init` founds a cluster, once; a wiped first node does not found a second.

Trigger: n1, which was started with no --join, returns on an empty disk, and its set-up script runs `varve init` again. The
process stalls from the moment that it listens until `init` has been sent. It founds a second cluster at the first one's
address, although its members are calling. Cause: internal/fleet/membership/found.go `lookAround` counts the wait for their
calls from the process's start, stall included. "control" leaves the stall out."""

import random
import socket
import subprocess
import threading
import time

from lib import say, until, verdict
from lib_voters import CONTROL, cluster, pause, resume

c = cluster(3)
first = c.status()["cluster_id"]


def listens():
    with socket.socket() as s:
        return s.connect_ex(("127.0.0.1", c.port)) == 0


for attempt in range(1, 13):
    c.kill("n1")
    until(lambda: c.js("status", "--endpoint", c.addr("n2")).get("nodes_up") == 2, 30)
    time.sleep(random.random())
    c.wipe("n1")
    c.procs["n1"] = subprocess.Popen(
        [
            c.binary,
            "serve",
            "--dir",
            c.dir + "/n1",
            "--listen",
            c.addr("n1"),
            "--name",
            "n1",
            "--zone",
            "a",
            "--token-file",
            c.token,
            *c.flags,
        ],
        stdout=open(c.dir + "/n1.log", "ab"),
        stderr=subprocess.STDOUT,
    )
    until(listens, 10, 0.001)
    c.ready("n1")
    if not CONTROL:
        pause(c, "n1")
        time.sleep(2 + 4 * random.random())
        threading.Timer(0.3, resume, [c, "n1"]).start()
    r = subprocess.run([c.binary, "init", c.addr("n1"), "--token-file", c.token], capture_output=True, text=True, timeout=60)
    say((r.stdout + r.stderr).strip()[:150])
    if r.returncode == 0:
        verdict(False, f"at attempt {attempt}, n1 of cluster {first} founded another: {r.stdout.strip()[:100]}")
    until(lambda: c.ready("n1"), 10)
verdict(True, "init was refused 12 times")
