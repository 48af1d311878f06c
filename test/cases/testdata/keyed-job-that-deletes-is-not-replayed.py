# Shown by the author (a model) of the fix to repeated jobs.
"""R95 and P18: a job with a key that is run again gets the first run's version.

Trigger, with no fault: the job deletes a file, and the version before its commit has expired when it runs again. It gets
NoSuchFile.

Cause: a repeat begins at that version only while it is retained (baseOf in internal/metadata/namespace/transactions.go).
"control" keeps all versions."""

from lib import until, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start()
client.create_namespace("tiles", keep_versions=0 if CONTROL else 1)
client.put("tiles/draft", b"draft")


def run():
    with client.transaction("tiles", key="job") as txn:
        txn.delete("draft")
    return txn.version


first = run()
assert CONTROL or until(lambda: attempt(lambda: client.read("tiles@v1/draft")) != b"draft", 60) is not None
again = attempt(run)
verdict(again == first, f"the repeat of version {first} got {again!r}")
