# Shown at 4c9bd6bd by an independent tester (a model) of the fixes to the doors and clients.
# It rests on a race or a load, so a run may miss.
"""R92, R88, P27 (row 25). de1d3e55 has it too; the fix of delete-marker-is-dated-after-the-put-that-follows covers only files
that were never written again.

Trigger, with no fault: a job clears its folder and writes it again within a second. Later the files are overwritten by
mistake, which is why anybody restores. `rclone copy --s3-version-at`, for any moment between the two, leaves all those files
out, and exits 0.

Cause: inSeconds (internal/doors/s3/list.go) makes the marker and the next version tie. rclone breaks a tie only by IsLatest,
and else takes the marker for the later. Milliseconds on both would order them. (Amazon's listing is believed to have whole
seconds too.) "control" lets the second end between the deletion and the write."""

import datetime
import os
import time

from lib import same, say, tree, verdict
from lib_reports import CONTROL, boto, rclone, start

c = start()
s3 = boto(c)
old, good, bad = (tree(f"{c.dir}/t{i}", 5, 100, i) for i in range(3))
c.must("put", "-", "varve://lab/notes", input="stays")
c.must("put", "-r", old, "varve://lab/out/")
for _ in range(10):
    time.sleep(1.05 - time.time() % 1)
    second = int(time.time())
    c.must("rm", "-r", "varve://lab/out/")
    if CONTROL:
        time.sleep(1.1)
    c.must("put", "-r", good, "varve://lab/out/")
    if CONTROL or int(time.time()) == second:
        break
time.sleep(2)
moment = datetime.datetime.now(datetime.UTC).isoformat()
time.sleep(2)
c.must("put", "-r", bad, "varve://lab/out/")
listed = s3.list_object_versions(Bucket="lab", Prefix="out/f0000")
say([(k, v["VersionId"], str(v["LastModified"])) for k in ("Versions", "DeleteMarkers") for v in listed[k]])
r = rclone("copy", "--s3-version-at", moment, "v:lab", c.dir + "/restored")
assert r.returncode == 0, r
got = sum(len(files) for _, _, files in os.walk(c.dir + "/restored"))
verdict(got == 6 and same(good, c.dir + "/restored/out"), f"rclone restored {got} of 6 files, and exited 0")
