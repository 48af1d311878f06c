# Shown at de1d3e55 by an independent tester (a model) of the doors.
# It rests on a race or a load, so a run may miss.
"""P54, P66, R78: a node's memory stays bounded under any load, it keeps to --gateway-memory, and a door holds 48 MiB of
replies.

Trigger: a key that may write makes 1,000 commits with the longest message, of characters that JSON escapes. Then 100 of its
jobs ask for Log with "limit": 1000. GOMEMLIMIT has Go collect at once, so what the gateway then holds is not garbage. Cause:
a page of the log has no bound in bytes (internal/metadata/namespace/history.go, log), so it is 16 MB, and 98 MB in JSON. The
door encodes a reply before it asks for room (internal/doors/api/api.go, methodUpTo: encode, then replies.Send), and after the
read has left admission's window. So any number are encoded at once, only to be refused. "control" asks for pages of 10."""

import json
import os
import selectors
import threading
import time

from lib import Cluster, basic, groups, verdict
from lib_doors import CONTROL, SMALL, Kept, connect, create, key, raw, rss

os.environ["GOMEMLIMIT"] = "512MiB"
MOST = 1024
c = Cluster(4, SMALL + ["--gateway-memory", "256MiB"])
create(c, "tiles")
auth = basic(key(c, "writer", "--write", "tiles"))
via = next(n for n in c.names() if n not in groups(c)["tiles"])


def fill():
    kept = Kept(c.addr(via), auth)
    for _ in range(125):
        kept.call("Commit", namespace="tiles", options={"message": "\1" * 16384}, changes=[{"path": "m", "put": {}}])


ts = [threading.Thread(target=fill) for _ in range(8)]
for t in ts:
    t.start()
for t in ts:
    t.join()
request = raw("POST", "/v1/Log", json.dumps({"namespace": "tiles", "limit": 10 if CONTROL else 1000}).encode(), auth)
waiting, before, end = selectors.DefaultSelector(), rss(c, via), time.time() + 30
while time.time() < end and 0 < rss(c, via) < 4 * MOST:
    if len(waiting.get_map()) < 100:
        s = connect(c.addr(via))
        s.sendall(request)
        waiting.register(s, selectors.EVENT_READ)
    for ready, _ in waiting.select(0):
        waiting.unregister(ready.fileobj)
        ready.fileobj.close()
    time.sleep(0.06)
peak = c.proc(via, "status", "VmHWM") >> 10
verdict(
    peak < MOST,
    f"a gateway with no replica of the namespace, and with 256 MiB for requests and 128 for tables, went from {before} to "
    f"{peak} MiB",
)
