# Shown at de1d3e55 by an independent tester (a model) of public bug reports.
# It rests on a race or a load, so a run may miss.
"""R92, R88, P27: versions can be listed, rclone works unchanged, and the history is true.

Trigger: a file is deleted and then written again within one second, as a job does that clears its output folder first. No
fault. ListObjectVersions then dates the delete marker AFTER the version that followed it. S3's SDKs get markers and versions
as two lists, and tools merge them by date. So `rclone --s3-version-at`, for any later moment, takes the file for deleted: a
restore leaves it out, and exits 0. S3 gives both the same precision, and rclone breaks the tie by IsLatest.

Cause: internal/doors/s3/versions.go `listVersions` gives both one time, in milliseconds (list.go:136). versitygw's
ObjectVersion writes it in whole seconds, and the SDK's DeleteMarkerEntry, which has no MarshalXML, with its milliseconds.
"control" lets the second end between the deletion and the write."""

import datetime
import os
import time

from lib import same, say, tree, verdict
from lib_reports import CONTROL, boto, rclone, start

c = start()
s3 = boto(c)
old, new = tree(c.dir + "/old", 5, 100, 1), tree(c.dir + "/new", 5, 100, 2)
c.must("put", "-", "varve://lab/notes", input="stays")
c.must("put", "-r", old, "varve://lab/out/")
for _ in range(10):
    time.sleep(1.05 - time.time() % 1)
    second = int(time.time())
    c.must("rm", "-r", "varve://lab/out/")
    if CONTROL:
        time.sleep(1.1)
    c.must("put", "-r", new, "varve://lab/out/")
    if CONTROL or int(time.time()) == second:
        break
time.sleep(2)
listed = s3.list_object_versions(Bucket="lab", Prefix="out/f0000")
put, marker = listed["Versions"][0], listed["DeleteMarkers"][0]
say(
    "deleted by",
    marker["VersionId"],
    "at",
    marker["LastModified"],
    "; written again by",
    put["VersionId"],
    "at",
    put["LastModified"],
)
r = rclone("copy", "--s3-version-at", datetime.datetime.now(datetime.UTC).isoformat(), "v:lab", c.dir + "/restored")
got = sum(len(files) for _, _, files in os.walk(c.dir + "/restored"))
assert r.returncode == 0, r
verdict(
    marker["LastModified"] <= put["LastModified"] and got == 6 and same(new, c.dir + "/restored/out"),
    f"rclone restored {got} of 6 files as of now, and exited 0",
)
