# Shown at de1d3e55 by an independent tester (a model) of the operator's tools.
# It rests on a race or a load, so a run may miss.
"""P102, P51: lack of room kills no node, which waits it out and goes on by itself; and a full disk is gone round.

Trigger: one disk of five has no room at all when the cluster goes from f68191e to this build. That node exits, "cannot start:
raise the format". The first start after the upgrade waits for every voter, so the root stays down, and every lab's key is
refused in every namespace. Cause: checkFormats (internal/node/formats.go) returns the error of a SaveRecord that needs a new
file, and Run (lives.go) ends on it. "control" restarts the same build on the same full disk."""

import atexit
import os
import subprocess
import time

from lib import DEV, VARVE, Cluster, brief, say, until, verdict
from lib_operator import CONTROL, OLD, SMALL

first = VARVE if CONTROL else OLD
c = Cluster(
    nodes=5,
    flags=DEV + ["--small-cluster", "5", "--reserve-bytes", "64MiB", "--max-log-bytes", "32MiB"],
    binary=first,
    found=False,
)
disk, lab = c.dir + "/n5", c.dir + "/lab.json"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
atexit.register(lambda: (c.kill(*c.alive()), subprocess.run(["umount", disk])))
for n in c.names():
    c.start(n)
assert (
    until(lambda: subprocess.run([first, "init", c.addr("n1"), "--token-file", c.token], capture_output=True).returncode == 0, 30)
    is not None
)
c.configure()
assert until(lambda: len(c.status().get("root_replicas", [])) == 5, 90) is not None
c.spaces(1)
c.must("key", "create", "lab", "--read", "lab-00", "--write-config", lab)
time.sleep(3)
c.term(*c.alive())
subprocess.run(["head", "-c", "300M", "/dev/zero"], stdout=open(disk + "/ballast", "wb"), stderr=subprocess.DEVNULL)
c.binary, c.flags = VARVE, c.flags + SMALL
for n in c.names():
    c.start(n)
time.sleep(15)
say("running:", c.alive(), brief(c))
say(c.log("n5", 1))
c.show("cat", "varve://lab-00/first", cfg=lab)
os.remove(disk + "/ballast")
say("the disk has room again")
reads = until(lambda: c.run("cat", "varve://lab-00/first", cfg=lab).returncode == 0, 20) is not None
verdict(reads and "n5" in c.alive(), f"the full node runs: {'n5' in c.alive()}; a lab's key reads: {reads}")
