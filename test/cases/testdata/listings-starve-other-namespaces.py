# Shown at de1d3e55 by an independent tester (a model) of the doors.
# It rests on a race or a load, so a run may miss.
"""P81, P55: a hot namespace or key slows only itself, and overload is refused early.

Trigger: 300 jobs of one key that may only read list one folder of 10,000 files, with the page that a download or a sync asks
for. No fault. Then reads of 5 bytes in another lab's quiet namespace on the same meta nodes take seconds, and some fail: "a
replica is busy with other reads". Cause: a meta node has one first-come queue and 16 workers for all its groups
(internal/metadata/host/workers.go), with no share for a group or a key. The gateway's window counts requests and not their
cost, never falls below 48, refuses only behind 128 more, and lets any go on after 1 s (internal/base/admission: freePerFlow,
minLine, longestWait). "control" has the same jobs ask for pages of 10 files."""

import json

from lib import basic
from lib_doors import CONTROL, Kept, beside, judge_neighbour, key, raw, two_homes

c, busy, neighbour, far, others = two_homes()
kept = Kept(c.addr("n1"), c.auth)
for scene in range(10):
    changes = [
        {
            "path": f"2027/06/scene-{scene}/tile-{i:04}.tif",
            "put": {"content": "aGk=", "metadata": {"mtime": "1799486844", "lab": "7"}},
        }
        for i in range(1000)
    ]
    assert kept.call("Commit", namespace=busy, changes=changes)[0] == 200
asked = {"namespace": busy, "recursive": True, "blocks": True, "metadata": True, "limit": 10 if CONTROL else 10000}
request = raw(
    "POST", "/v1/List", json.dumps(asked).encode(), basic(key(c, "reader", "--read", busy)), "Accept: application/protobuf\r\n"
)
judge_neighbour(beside(c, others[1], request, 300, 25, [neighbour, far], others[2]), neighbour, far)
