# Shown at de1d3e55 by an independent tester (a model) of load.
"""P53, R73, R75 and the brief's third failure: what is uploaded and not committed does not pile up past a hard cap, and is
shown as staged.

Jobs write files of 16 MiB to their transactions' buckets with boto3's upload_file, which sends parts from 8 MiB on, and then
die. No fault. Nothing is ever refused, and `ns show` and `txn ls` say that nothing is staged. "control" sends the same files
with put_object, and is stopped at the cap.

Cause: the parts count in the multipart upload's own lease, which its completion ends (internal/metadata/namespace/uploads.go,
complete). The transaction that gets the file is charged only for a write's new packs (stage.go, hold), and a completion has
none."""

import io
import os
import sys

from lib import Cluster, say, verdict
from lib_stress import SMALL, MiB, call, s3_client, usage

CAP = 64
c = Cluster(10, SMALL)
c.must("ns", "create", "tiles", "--max-staged", f"{CAP}MiB", "--hard-cap")
s3, taken = s3_client(c), 0
try:
    for job in range(10):
        bucket = "tiles--" + call(c, "n1", "BeginTransaction", namespace="tiles")[1]["transaction"]
        for i in range(4):
            data = os.urandom(16 * MiB)
            if "control" in sys.argv:
                s3.put_object(Bucket=bucket, Key=f"{job}/{i}", Body=data)
            else:
                s3.upload_fileobj(io.BytesIO(data), bucket, f"{job}/{i}")
            taken += 16
except Exception as e:
    say("refused:", str(e)[:300])
    assert "InsufficientStorage" in str(e) or "SlowDown" in str(e), e
c.show("txn", "ls", "tiles")
now = usage(c, "tiles")
say(now)
verdict(
    taken <= CAP and now["staged"] >= taken,
    f"open transactions hold {taken} MiB under a hard cap of {CAP}, and {now['staged']} MiB are shown as staged",
)
