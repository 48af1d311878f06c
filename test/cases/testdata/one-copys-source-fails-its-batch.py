# Shown at de1d3e55 by an independent tester (a model) of blocks and upkeep.
# It rests on a race or a load, so a run may miss.
"""P97: each commit of a batch has its own conditions and outcome. P21: an error is true.

Trigger: the stores' syncs take 0.3 s, as on busy hard disks (strace delays them). Some jobs put small files. Others copy a
file out of a snapshot, which is removed meanwhile.

Cause: a batch that has waited over 0.1 s asks again about the sources of all its members together (entry.propose in
internal/gateway/commit/entry.go, evidence in confirm.go). If one member's snapshot has gone, the whole entry is dropped
(renew in internal/metadata/route/evidence.go). The puts beside it, whose bytes are sound on stores that are all up, are told
that "its bytes could not be confirmed again".

"control" removes no snapshot."""

import collections
import json
import os
import subprocess
import sys
import threading
import time

from lib import say, verdict
from lib_blocks import Apart, api, in_threads

c = Apart(4)
c.must("ns", "create", "tiles", "--protection", "replicated")
c.must("put", "-", "varve://tiles/source", input="hello")
c.others += [
    subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            str(c.procs[n].pid),
            "-e",
            "trace=fdatasync",
            "-e",
            "inject=fdatasync:delay_exit=300000",
        ],
        stderr=subprocess.DEVNULL,
    )
    for n in c.names()[5:]
]
time.sleep(1)
stop, answers, snapshot = threading.Event(), collections.Counter(), ["s0"]
assert api(c, "n2", "CreateSnapshot", namespace="tiles", name="s0")[0] == 200


def putter(i):
    while not stop.is_set():
        status, body = c.http("n1", "PUT", f"/v1/files/tiles/f{i}", os.urandom(1000))
        answers[status if status == 200 else json.loads(body)["error"]["message"]] += 1


def copier(i):
    while not stop.is_set():
        api(
            c, "n1", "Commit", namespace="tiles", changes=[{"path": f"c{i}", "copy": {"from": "source", "from_ref": snapshot[0]}}]
        )
        time.sleep(0.01)


jobs = in_threads(*[lambda i=i: putter(i) for i in range(16)], *[lambda i=i: copier(i) for i in range(4)])
for i in range(1, 30):
    time.sleep(0.5)
    assert api(c, "n2", "CreateSnapshot", namespace="tiles", name=f"s{i}")[0] == 200
    snapshot[0] = f"s{i}"
    if "control" not in sys.argv:
        api(c, "n2", "DeleteSnapshot", namespace="tiles", name=f"s{i - 1}")
stop.set()
for t in jobs:
    t.join()
say("puts:", dict(answers))
failed = sum(n for answer, n in answers.items() if "could not be confirmed" in str(answer))
verdict(not failed, f"{failed} of {sum(answers.values())} plain puts failed for another commit's source")
