# The first trigger was shown by an independent tester (a model) of the clients and connectors.
"""P18: a keyed job that is run again gets the first run's version.

Trigger, with no fault: the version that its first run began at has expired, and its `fs.transaction` (a) removes a file with
`recursive=True`, (b) moves by a pattern, or (c) reads first, and somebody commits between that and its first write.

Cause: in (a) and (b) fsspec's call is made into changes by what is there. In (c) the job goes on in the transaction that it has
read from, which does not know the key."""

import time

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

fs = fsspec.filesystem("varve")


def read_first(ns: str) -> None:
    fs.cat(f"{ns}/stage/a")
    client.put(f"{ns}/other", b"")
    fs.rm(f"{ns}/draft")


jobs = {
    "job-a": lambda ns: fs.rm(f"{ns}/draft", recursive=True),
    "job-b": lambda ns: fs.mv(f"{ns}/stage/*", f"{ns}/final/"),
    "job-c": read_first,
}


def run(ns: str) -> int:
    with fs.transaction as txn:
        txn.key = "job"
        jobs[ns](ns)
    return txn.version


wrong = {}
for ns in jobs:
    client.create_namespace(ns, keep_versions=1)
    fs.pipe({f"{ns}/draft": b"", f"{ns}/stage/a": b""})
    first = run(ns)
    while client.namespace(ns).oldest < first:
        time.sleep(0.1)
    if (again := attempt(lambda ns=ns: run(ns))) != first:
        wrong[ns] = again
verdict(not wrong, f"not replayed: {wrong}")
