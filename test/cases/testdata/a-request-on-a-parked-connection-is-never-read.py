# Shown at de1d3e55 by an independent tester (a model) of the doors.
# It rests on a race or a load, so a run may miss.
"""P35: no call hangs; a running gateway answers within 75 s.

Trigger: a quiet gateway has 32 or more kept connections, and so parks them. One request comes in two packets, and another
just behind it on a second connection. The race is a few microseconds wide, so strace delays some of the gateway's system
calls by up to 3 ms, as a short-handed machine would. strace is taken off as soon as a request is left waiting. It still gets
no answer, while new connections are served, until another parked one speaks. Cause: await
(internal/base/socket/poller_linux.go:118). If a reader has taken the bytes that rang the bell, the bell stays armed. The next
event then rings before raw.Read resets Go's readiness, and EPOLL_CTL_MOD does not ring again for what is ready already.
Nothing polls after the MOD. "control" keeps 24 connections, so none is parked. Needs strace."""

import random
import select
import subprocess
import time

from lib import Cluster, say, verdict
from lib_doors import CONTROL, SMALL, connect, create, raw

c = Cluster(3, SMALL)
create(c, "tiles")
assert c.http("n1", "PUT", "/v1/files/tiles/a", b"hello")[0] == 200
request = raw("POST", "/v1/Stat", b'{"namespace": "tiles", "path": "a"}', c.auth)
quick = raw("POST", "/v1/Stat", b"{}", c.auth)  # The gateway refuses this by itself.
socks = [connect(c.addr("n1")) for _ in range(24 if CONTROL else 40)]
for _ in range(8):
    for s in socks:
        s.sendall(quick)
        s.recv(9999)
    time.sleep(0.03)
slow = subprocess.Popen(
    [
        "strace",
        "-qq",
        "-f",
        "-o",
        "/dev/null",
        "-p",
        str(c.procs["n1"].pid),
        "-e",
        "trace=epoll_pwait,recvfrom",
        "-e",
        "inject=epoll_pwait:delay_exit=3000:when=1+2",
        "-e",
        "inject=recvfrom:delay_enter=1500",
    ],
    stderr=subprocess.DEVNULL,
)
c.others.append(slow)
time.sleep(1)
assert slow.poll() is None


def answered(s, seconds):
    return bool(select.select([s], [], [], seconds)[0]) and bool(s.recv(9999))


end, rounds, left = time.time() + 100, 0, []
while not left and time.time() < end:
    rounds += 1
    a, b = socks[1 + rounds % 11 * 2 :][:2]
    a.send(quick[:-2])
    time.sleep(random.uniform(0.0031, 0.0042))
    a.send(quick[-2:])
    time.sleep(random.uniform(0.0035, 0.0072))
    b.send(request)
    left = [s for s in (a, b) if not answered(s, 5)]
slow.terminate()
slow.wait()
if not left:
    verdict(True, f"all of {2 * rounds} requests were answered")
say("round", rounds, "has no answer; strace is off; a new connection gets", c.http("n1", "GET", "/v1/files/tiles/a"))
if answered(left[0], 76):
    verdict(True, "it was answered within 75 s")
began = time.time()
socks[0].sendall(quick)
freed = answered(left[0], 5)
verdict(
    False,
    "a request had no answer for 80 s from a sound gateway"
    + (f", and got it {time.time() - began:.3f} s after another connection spoke" if freed else ""),
)
