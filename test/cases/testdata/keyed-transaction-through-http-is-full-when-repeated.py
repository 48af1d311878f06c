# Shown by the author (a model) of the fix to keyed transactions at a full quota.
"""P18: a job with a key that is run again gets the first run's version.

Trigger, with no fault: the first run fills most of a quota, and the job writes into its transaction through plain HTTP, or S3.
The repeat's put is `full`.

Cause: a transaction stages the bytes that it is sent. Only a library can name stored blocks instead. "control" has room."""

import os

from lib import verdict
from lib_connectors import CONTROL, start

c, client = start()
client.create_namespace("tiles", quota_bytes=(16 if CONTROL else 4) << 20)
data, codes = os.urandom(3 << 20), []
for _ in range(2):
    txn = client.transaction("tiles", key="job")
    codes.append(c.http("n1", "PUT", f"/v1/files/tiles@{txn.ref}/a", data, 60)[0])
    if codes[-1] == 200:
        txn.commit()
assert codes[0] == 200
verdict(codes[1] == 200, f"the two runs' puts got {codes}")
