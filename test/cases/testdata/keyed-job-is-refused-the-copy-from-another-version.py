# Shown at b0af9a14 by an independent tester (a model) of the last fixes.
"""P18, P21, P124: a keyed job that is run again is refused only the writes that its first run was.

Trigger, with no fault: the first run's base has expired. The job copies `conf` from v2, and then tries to copy it from v1,
which has none. Snapshots keep both. It goes on and commits. The repeat's first copy is `not_found`, though v2 has the file.
Cause: digestOfWrite drops a source's number, so the copy that was granted is taken for the one that was refused.
"control" keeps 100 versions."""

import json
import sys

from lib import Cluster, until, verdict

CONTROL = "control" in sys.argv
c = Cluster(3, ["--table-memory", "128MiB", "--small-cluster", "3"])


def snapshot(name: str) -> None:
    status, body = c.http("n1", "POST", "/v1/CreateSnapshot", json.dumps({"namespace": "lab", "name": name}))
    assert status == 200, body


def job() -> list[int]:
    ref = "varve://lab@" + c.must("txn", "begin", "lab", "--key", "job", "-q").strip().split("@")[-1]
    steps = [f"cp varve://lab@v2/conf {ref}/run/conf", f"cp varve://lab@v1/conf {ref}/run/conf", f"txn commit {ref} --key job"]
    return [c.show(*step.split()).returncode for step in steps]


c.must("ns", "create", "lab", "--keep-versions", "100" if CONTROL else "1")
c.must("put", "-", "varve://lab/other", input="x")
snapshot("site")
c.must("put", "-", "varve://lab/conf", input="conf")
snapshot("defaults")
c.must("put", "-", "varve://lab/other", input="y")
first = job()
assert first == [0, 4, 0]
assert CONTROL or until(lambda: c.run("ls", "varve://lab@v3").returncode == 4, 60) is not None
again = job()
verdict(again == first, f"two copies and the commit exit {first} in the first run, and {again} in its repeat")
