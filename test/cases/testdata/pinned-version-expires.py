# Shown at de1d3e55 by an independent tester (a model) of Python and fsspec.
# It rests on a race or a load, so a run may miss.
"""P77: a pinned version does not expire. R1: a lost message may cost time, and nothing else.

Inside `with client.pinned(...)`, in a living process and a sound cluster, a read ends in NotFound: "version 1 has expired".
Either trigger is enough: - One renewal of the hold is lost on its way, as when a firewall forgets a connection. The client
waits 40 s (answer_timeout, config.py:34) for a gateway that answers its probes, and the hold lasts 30 s (client.py:318;
transactions.py:216-224). - The owner sets --keep-versions after the block has begun. In a namespace that has no limit yet,
pinned takes no hold at all (client.py:316-320).

"control" leaves both out."""

import dataclasses
import socket
import threading
import time

from lib import say, verdict
from lib_connectors import CONTROL, attempt, start

c, direct = start()
import varve

direct.create_namespace("lost-renewal", keep_versions=2)
direct.create_namespace("later-limit", keep_versions=2 if CONTROL else 0)

link, lost = socket.create_server(("127.0.0.1", 0)), threading.Event()


def carry(a, b):
    try:
        while piece := a.recv(1 << 16):
            if piece.startswith(b"POST /v1/RenewTransaction") and not CONTROL and not lost.is_set():
                lost.set()
                say("one renewal is lost")
            else:
                b.sendall(piece)
    except OSError:
        pass
    attempt(lambda: b.shutdown(socket.SHUT_RDWR))


def serve():
    for _ in range(10000):
        a, b = link.accept()[0], socket.create_connection(("127.0.0.1", c.number("n1")))
        for ends in ((a, b), (b, a)):
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
behind = varve.Client(dataclasses.replace(direct.config, endpoints=[f"http://127.0.0.1:{link.getsockname()[1]}"]))

SPACES = "lost-renewal", "later-limit"
for ns in SPACES:
    direct.put(ns + "/a", b"pinned")
with behind.pinned("lost-renewal/a") as one, direct.pinned("later-limit/a") as other:
    if not CONTROL:
        c.must("ns", "set", "later-limit", "--keep-versions", "2", "--yes")
    for i in range(45):
        for ns in SPACES:
            direct.put(ns + "/a", b"%d" % i)
        time.sleep(1)
    got = {ns: attempt(lambda: direct.read(url)) for ns, url in zip(SPACES, (one, other), strict=False)}
verdict(set(got.values()) == {b"pinned"}, f"inside the block, the reads gave {got}")
