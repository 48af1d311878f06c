# Shown at de1d3e55 by an independent tester (a model) of the record of clients' requests.
# It rests on a race or a load, so a run may miss.
"""P21 and P38: no `invalid` for a good request; a fault may cost time, but no right answer.

Trigger: a publish of over 1,000 files is under way while its namespace has no majority for over a minute. It goes on sending,
and ends when all is well again. It is refused as `invalid` (400): "the request ID is from the future", though it gave no ID.

Cause: sendOwn (internal/gateway/commit/pieces.go) reads the namespace's clock once, at the first piece, and bears the IDs of
all later pieces on that plus real time. Logged time leaves outages out, so those IDs are then over farFutureMs ahead
(namespace/requests.go), and OwnFailure hands the refusal of the gateway's own ID to the client. "control" has an outage of 20
s."""

import json
import sys
import time

from lib import Cluster, say, verdict

c = Cluster(3, ["--small-cluster", "3", "--table-memory", "256MiB"])
c.spaces(1)


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(k, b):
    return varint(k << 3 | 2) + varint(len(b)) + b


def part(b):
    return varint(len(b)) + b


def empty_file(path):
    return part(field(1, field(1, path.encode()) + field(3, b""))) + part(b"\x1d\0\0\0\0")


def wait(seconds):
    for _ in range(seconds):
        time.sleep(1)
        yield empty_file(f"slow/{time.time()}")


def body():
    yield b"".join(empty_file(f"tiles/{i}") for i in range(1100))
    yield from wait(2)
    c.cut(["n1"])
    c.cut(["n2"])
    say("two voters are cut off")
    yield from wait(20 if "control" in sys.argv else 90)
    c.heal()
    yield from wait(10)
    assert c.writes("lab-00", "n3", 20)
    say("the namespace takes writes again")
    yield part(field(4, b""))


status, reply = c.http("n3", "POST", "/v1/publish/lab-00?bytes=0", body())
verdict(
    status in (200, 503),
    f"the publish ended in {status}: " + ("it was applied" if status == 200 else json.loads(reply)["error"]["message"]),
)
