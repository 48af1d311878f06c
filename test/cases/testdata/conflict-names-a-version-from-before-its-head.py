# Shown at de1d3e55 by an independent tester (a model) of the record of clients' requests.
# It rests on a race or a load, so a run may miss.
"""P21, and Error in varve.proto: in a conflict, each path has "its present version", and `head` is the newest version.

Trigger, with no fault: a commit with a conditional delete is spilled, as one of over 1,000 changes is, or a small one whose
copy has been overtaken. Another job writes the path after the spill has begun. The conflict then pairs the present head with
the version that the path had at the spill's base. Here the condition even holds at that head, and from before the change was
sent.

Cause: planFor (internal/metadata/namespace/stage.go) plans a spill's piece at its base, `take` checks a delete's condition
there, and plan.verdict (plan.go) stamps the error with the present header's head. `fail` keeps it, and nothing plans it
again. "control" sends 900 files before the delete in place of 1,100, so that the commit is not spilled."""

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


def put(text):
    return int(json.loads(c.http("n2", "PUT", "/v1/files/lab-00/lock", text)[1])["version"])


def body():
    yield b"".join(empty_file(f"tiles/{i}") for i in range(900 if "control" in sys.argv else 1100))
    time.sleep(1.5)
    version = put(b"second")
    say("another job has written lock, as version", version)
    yield part(field(1, field(1, b"lock") + field(4, b"") + b"\x30" + varint(version))) + part(field(4, b""))


say("lock is at version", put(b"first"))
status, reply = c.http("n1", "POST", "/v1/publish/lab-00?bytes=0", body())
if status == 200:
    verdict(True, "the delete's condition held, and the commit was applied")
say(status, reply.decode())
error = json.loads(reply)["error"]
if error["code"] != "conflict":
    verdict(error["code"] == "unavailable", "the commit ended in " + error["code"])
true = json.loads(
    c.http("n1", "POST", "/v1/Stat", json.dumps({"namespace": "lab-00", "ref": "v" + error["head"], "path": "lock"}))[1]
)["file"]["version"]
verdict(
    true == error["paths"][0]["version"],
    f"the conflict has head {error['head']} and lock at version {error['paths'][0]['version']}; at that head lock is at "
    f"version {true}",
)
