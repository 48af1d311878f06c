# First shown by an independent tester (a model) of the fixes to the clients.
"""P23: the move of a folder takes effect at one moment.

Trigger, with no fault: an S3 tool has made s/, s/a and the empty folder s/e/, and `fs.mv` moves s in a transaction with a key.

Cause: there each listed file moves by itself, as in de1d3e55, and no listing has folder markers."""

import fsspec

from lib import verdict
from lib_connectors import start
from lib_reports import CONTROL, boto

c, client = start(3, ["--small-cluster", "3"])
c.key, c.secret = client.config.access_key, client.config.secret_key
door, fs, listed = boto(c), fsspec.filesystem("varve"), {}
for namespace, key in ("plain", ""), ("keyed", "" if CONTROL else "job"):
    c.must("ns", "create", namespace)
    for name in "s/", "s/a", "s/e/":
        door.put_object(Bucket=namespace, Key=name, Body=b"")
    with fs.transaction as txn:
        txn.key = key
        fs.mv(f"{namespace}/s", f"{namespace}/d", recursive=True)
    listed[namespace] = [each["Key"] for each in door.list_objects_v2(Bucket=namespace)["Contents"]]
assert listed["plain"] == ["d/", "d/a", "d/e/"], listed
verdict(listed["keyed"] == listed["plain"], f"S3 lists {listed}")
