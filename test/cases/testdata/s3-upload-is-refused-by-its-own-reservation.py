# Shown at de1d3e55 by an independent tester (a model) of load.
"""P82: a transaction gets the staging room that it reserved ("Its uploads then find room until it has used that",
docs/operating.md).

A job begins a transaction with --size 90MiB under a quota of 100 MiB, and writes one file of 40 MiB to its bucket with
boto3's upload_file. No fault. That is InsufficientStorage, however often it is tried, since its own reservation is in the
way. With "cap" a hard cap takes the quota's place. "control" sends the same file with put_object.

Cause: a part's lease is for the multipart upload, which is a transaction of its own that has reserved nothing
(internal/metadata/namespace/leases.go, reserve: ForTransaction). staging.go, unreserved, does not follow Upload.Transaction
to the one that has the room."""

import io
import os
import sys
import time

from lib import Cluster, say, verdict
from lib_stress import SMALL, MiB, call, s3_client, usage

c = Cluster(10, SMALL)
c.must("ns", "create", "tiles", *(["--max-staged", "100MiB", "--hard-cap"] if "cap" in sys.argv else ["--quota", "100MiB"]))
status, begun = call(c, "n1", "BeginTransaction", namespace="tiles", bytes=90 * MiB)
assert status == 200, begun
s3, bucket, data, refusal = s3_client(c), "tiles--" + begun["transaction"], os.urandom(40 * MiB), None
for _attempt in range(3):
    try:
        if "control" in sys.argv:
            s3.put_object(Bucket=bucket, Key="model", Body=data)
        else:
            s3.upload_fileobj(io.BytesIO(data), bucket, "model")
        verdict(True, "40 MiB went into a transaction that had reserved 90")
    except Exception as e:
        refusal = str(e)
        say(usage(c, "tiles"), refusal[:330])
        time.sleep(2)
verdict(False, "a transaction that had reserved 90 MiB was refused its first 40: " + refusal[:250])
