# Shown at de1d3e55 by an independent tester (a model) of load.
# It rests on a race or a load, so a run may miss.
"""P155, R72: a nearly full cluster refuses its largest namespaces first, and one with no quota may have fifteen bytes on the
disks for each that is free.

Sixteen jobs of one lab each upload a large file at the same time. They wait after every step until `status` shows the stores'
true room, so no report is late. No fault. None of them is refused, until the disks are so full that another lab, with a
quarter of the bytes, is told `full`, as one of the "largest". "control" sends the same bytes at the same pace as one upload:
that is refused in time, and the other lab writes on.

Cause: internal/gateway/upload/disk_share.go takes a namespace's size to be its packs that have rows, and this one upload's
bytes. All its other uploads under way are left out."""

import atexit
import os
import select
import socket
import subprocess
import sys
import time

from lib import OWN_NETWORK, Cluster, say, until, verdict
from lib_stress import (
    SMALL,
    MiB,
    split,
    usage,
)

JOBS, STORES, RESERVE = 1 if "control" in sys.argv else 16, [f"n{i}" for i in range(7, 16)], 16 * MiB
start = Cluster.start


def on_a_small_disk(s, n, **k):
    if n in STORES:
        d = f"{s.dir}/{n}"
        os.mkdir(d)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "tmpfs", d], check=True)
        atexit.register(subprocess.run, ["umount", "-l", d])
    start(s, n, **k)


assert OWN_NETWORK, "its mounts need a namespace of their own"
Cluster.start = on_a_small_disk
c = split(5, 1, 9, [*SMALL, "--reserve-bytes", str(RESERVE), "--down-after", "3s"], zones="abc")


def free():
    return sum(max(0, (v := os.statvfs(f"{c.dir}/{n}")).f_bavail * v.f_frsize - RESERVE) for n in STORES)


for ns in ("large", "small"):
    c.must("ns", "create", ns, "--block-size", "1MiB", "--protection", "erasure")
for i in range(10):
    assert c.http("n6", "PUT", f"/v1/files/small/{i}", os.urandom(28 * MiB))[0] == 200
empty, jobs, sent, refused = free(), [socket.create_connection(("127.0.0.1", c.number("n6")), 30) for _ in range(JOBS)], 0, None
for i, s in enumerate(jobs):
    s.sendall(
        f"PUT /v1/files/large/{i} HTTP/1.1\r\nHost: 127.0.0.1\r\n"
        f"Authorization: {c.auth}\r\nContent-Length: {1600 // JOBS * MiB}\r\n\r\n".encode()
    )
for _step in range(12):
    for _ in range(max(1, int(free() / 3 / MiB))):  # Half of the room that is left, with its parity.
        if select.select(jobs, [], [], 0)[0]:
            break
        try:
            jobs[sent % JOBS].sendall(os.urandom(MiB))
            sent += 1
        except OSError:
            break
    time.sleep(1)

    def answered():
        return select.select(jobs, [], [], 0)[0]

    assert until(lambda: answered() or abs(c.status()["free_bytes"] - free()) <= free() / 7, 45) is not None, (
        "the stores did not report"
    )
    room, held = free(), empty - free()
    if answered():
        try:
            refused = answered()[0].recv(4000).decode().split("\r\n\r\n")[-1][:200]
        except OSError as e:
            refused = repr(e)
    status, reply = c.http("n6", "PUT", "/v1/files/small/probe", os.urandom(100))
    say(
        f"free {room >> 20} MiB; large has {held >> 20} MiB on the disks, refused: {refused}; small has "
        f"{usage(c, 'small')['raw']:.0f}, and gets",
        status,
        reply[:200] if status != 200 else "",
    )
    if refused or status != 200:
        break
verdict(
    status == 200 and bool(refused),
    f"the large namespace has {held / max(room, 1):.0f} bytes for each that is free, and is "
    f"{'' if refused else 'not '}refused; 100 bytes to the small one get {status}",
)
