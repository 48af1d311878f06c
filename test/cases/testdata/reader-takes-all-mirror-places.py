# Shown at de1d3e55 by an independent tester (a model) of suspected losses.
# It rests on a race or a load, so a run may miss.
"""P192, P58: mirrors of one source have version numbers that none of the others gives. docs/limits.md admits this.

Trigger: no fault. A key that may only read asks for places for mirrors until there is none. That is for good: the key is
revoked, and the first true mirror still gets no place, so its numbers keep apart from those of the next only by chance.

Cause: BeginTransaction with `for_mirror` (internal/gateway/commit/imports.go) needs only the right to read, has no bound for
one key, and nothing gives a place back.

"control" takes ten places."""

import json
import threading
import time

from lib import basic, say, verdict
from lib_commands import CONTROL, COPIES, must_api, sites
from lib_suspects import ask

src, dst = sites()
src.must("ns", "create", "tiles", *COPIES)
src.must("put", "-", "varve://tiles/a", input="1")
auth = basic(src.js("key", "create", "reader", "--read", "tiles"))
taken = []
end = time.time() + 200


def call(method, **body):
    return json.loads(ask(src, "n1", auth, "POST", "/v1/" + method, json.dumps({"namespace": "tiles"} | body), 60)[1])


def take():
    while len(taken) < (10 if CONTROL else 12_000) and time.time() < end:
        begun = call("BeginTransaction", read_only=True, for_mirror=True, ttl_ms=1000)
        if begun.get("error", {}).get("code") == "overloaded":
            time.sleep(0.2)
            continue
        if begun.get("mirror_place") is None:
            return
        taken.append(begun["mirror_place"])
        call("AbortTransaction", ref=begun["transaction"])


began = time.time()
threads = [threading.Thread(target=take) for _ in range(1 if CONTROL else 16)]
for t in threads:
    t.start()
for t in threads:
    t.join()
say(f"the reader took {len(taken)} places in {time.time() - began:.0f} s")
src.must("key", "rm", "reader")
r = dst.show("mirror", "create", "tiles", "--from", src.cfg, "--once")
left = must_api(src, "BeginTransaction", namespace="tiles", read_only=True, for_mirror=True, ttl_ms=1000).get("mirror_place")
verdict(
    r.returncode == 0 and left is not None,
    f"after a reader took {len(taken)} places, the admin's mirror gets {'none' if left is None else 'one'}",
)
