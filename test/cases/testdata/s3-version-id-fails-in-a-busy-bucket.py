# Shown at de1d3e55 by an independent tester (a model) of the record of clients' requests.
# It rests on a race or a load, so a run may miss.
"""R92, P5 and P81: an object's version that retention keeps can be read by its ID, and a healthy load is never refused.

Trigger, with no fault: a namespace with retention takes steady commits. An object that is older than the retention is
overwritten, so its old version is kept, and ListObjectVersions lists it. GetObject with that VersionId, the usual way to undo
an overwrite through S3, gets 503 "versions expire faster than the oldest can be read".

Cause: openVersion (internal/doors/s3/versions.go) looks for such an object only at the oldest version that is kept, which is
the very one that expires next: one round asks for its number, and a second reads at it. It gives up after five such pairs.
"control" stops the other writers before the reads."""

import http.client
import json
import multiprocessing
import os
import sys
import threading
import time

import boto3
import botocore.config
import botocore.exceptions

from lib import Cluster, brief, say, until, verdict

c = Cluster(3, ["--small-cluster", "3", "--table-memory", "256MiB"])
c.spaces(1, "--keep-versions", "30000")
s3 = boto3.client(
    "s3",
    endpoint_url="http://" + c.addr("n1"),
    region_name="us-east-1",
    aws_access_key_id=json.load(open(c.cfg))["access_key"],
    aws_secret_access_key=json.load(open(c.cfg))["secret_key"],
    config=botocore.config.Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}),
)
old = s3.put_object(Bucket="lab-00", Key="model.bin", Body=b"the good one")["VersionId"]
stop = multiprocessing.get_context("fork").Event()


def writer(k):
    links = [http.client.HTTPConnection(c.addr(f"n{1 + k}"), timeout=30) for _ in range(32)]

    def go(i):
        for _ in range(10**5):
            links[i].request("PUT", f"/v1/files/lab-00/tiles/{k}-{i}", os.urandom(100), {"Authorization": c.auth})
            links[i].getresponse().read()
            if stop.is_set():
                return

    ts = [threading.Thread(target=go, args=(i,)) for i in range(len(links))]
    for t in ts:
        t.start()
    for t in ts:
        t.join()
    os._exit(0)


for k in range(3):
    multiprocessing.get_context("fork").Process(target=writer, args=(k,), daemon=True).start()


def describe(what):
    return int(json.loads(c.http("n1", "POST", "/v1/GetNamespace", '{"name": "lab-00"}')[1])[what])


took = until(lambda: describe("oldest") > 100, 240)
assert took
say("about", int(30000 / took), "commits a second")
replaced = int(s3.put_object(Bucket="lab-00", Key="model.bin", Body=b"a mistake")["VersionId"][1:])
if "control" in sys.argv:
    stop.set()
    time.sleep(2)
say("listed:", [v["VersionId"] for v in s3.list_object_versions(Bucket="lab-00", Prefix="model.bin")["Versions"]])
reads, failures = 0, []
while reads < 60 and describe("oldest") < replaced - 10000:
    reads += 1
    try:
        assert s3.get_object(Bucket="lab-00", Key="model.bin", VersionId=old)["Body"].read() == b"the good one"
    except botocore.exceptions.ClientError as e:
        failures.append(str(e))
health = brief(c)
stop.set()
time.sleep(2)
assert reads > 3
verdict(not failures, f"{len(failures)} of {reads} reads of the kept version {old} failed, with health {health}: {failures[:1]}")
