"""Shared by the cases about voters and notaries. The argument `release=COMMIT` runs a case on .tools/old/COMMIT/varve."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from lib import VARVE, Cluster, say, until

CONTROL = "control" in sys.argv
BINARY = next((os.path.abspath(f".tools/old/{a[8:]}/varve") for a in sys.argv if a.startswith("release=")), VARVE)
LEAN = (
    ["--table-memory", "128MiB"]
    if "--table-memory" in subprocess.run([BINARY, "serve", "--help"], capture_output=True, text=True).stdout
    else []
)
LEAN += ["--reserve-bytes", "16MiB"]


def cluster(nodes, *flags, **more):
    return Cluster(nodes, [*LEAN, *(["--small-cluster", str(nodes)] if nodes < 10 else []), *flags], binary=BINARY, **more)


def call(c, via, method, timeout=10, **body):
    """Returns the status and the reply, or 0 and {} if there was none."""
    try:
        status, reply = c.http(via, "POST", "/v1/" + method, json.dumps(body), timeout, {"Content-Type": "application/json"})
    except OSError:
        return 0, {}
    try:
        return status, json.loads(reply)
    except ValueError:
        return status, {"text": reply[:200]}


def touch(c, via, ns, path, timeout=10):
    """Commits an empty file, which needs no store. Returns its version, or None."""
    status, reply = call(c, via, "Commit", timeout, namespace=ns, changes=[{"path": path, "put": {"content": ""}}])
    return int(reply["version"]) if status == 200 else None


def put(c, via, ns, path, data, timeout=10):
    try:
        status, reply = c.http(via, "PUT", f"/v1/files/{ns}/{path}", data, timeout)
    except OSError:
        return None
    return int(json.loads(reply)["version"]) if status < 300 else None


def each(f, items):
    out = {}
    ts = [threading.Thread(target=lambda x=x: out.__setitem__(x, f(x))) for x in items]
    for t in ts:
        t.start()
    for t in ts:
        t.join()
    return out


def pause(c, *ns):
    c.kill(*ns, sig=signal.SIGSTOP)


def resume(c, *ns):
    c.kill(*ns, sig=signal.SIGCONT)


def image(c, *ns):
    """What a snapshot of each machine's disk would hold. The nodes are frozen while it is taken."""
    for n in ns:
        shutil.rmtree(f"{c.dir}/{n}.image", ignore_errors=True)
    pause(c, *ns)
    time.sleep(0.01)
    for p in [subprocess.Popen(["cp", "-a", "--sparse=always", f"{c.dir}/{n}", f"{c.dir}/{n}.image"]) for n in ns]:
        assert p.wait() == 0
    resume(c, *ns)


def restore(c, *ns):
    for n in ns:
        c.wipe(n)
        os.rename(f"{c.dir}/{n}.image", f"{c.dir}/{n}")


def ledger(c, n):
    return open(f"{c.dir}/{n}/ledger", "rb").read()


def commit_just_after_images(c, via, ns, imaged, stop):
    """Takes images, has one more file acknowledged, and freezes the nodes of `stop`, all within one step of their counters
    (a second), so that no watcher can tell the images from the disks. Returns the file's path and version."""
    for attempt in range(30):
        before = {n: ledger(c, n) for n in imaged}
        put(c, via, ns, "earlier", os.urandom(20))
        until(lambda: all(ledger(c, n) != before[n] for n in imaged), 2, 0.005)
        image(c, *imaged)
        t = time.time()
        path = f"precious-{attempt}"
        version = put(c, via, ns, path, b"acknowledged")
        pause(c, *stop)
        time.sleep(0.01)
        if version and all(ledger(c, n) == ledger(c, n + ".image") for n in imaged):
            say(f"{path} was acknowledged as version {version}, {time.time() - t:.2f} s after the images of {imaged}")
            return path, version
        resume(c, *stop)
        time.sleep(random.random() * 2)
    raise SystemExit("set-up: no commit fell within a second of the images")
