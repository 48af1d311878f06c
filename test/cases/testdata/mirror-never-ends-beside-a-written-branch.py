# Shown at de1d3e55 by an independent tester (a model) of the command line and mirrors.
# It rests on a race or a load, so a run may miss.
"""P178: "A source that is being written does not keep it from ending."

Trigger: one job appends a small file to a branch of 3,000 files five times a second, and the source is 50 ms away. Every run
of `mirror create` exits 3, so the whole namespace stays an unfinished mirror, which takes no write and cannot be finished
once its source is lost. "control" has the same job write to the newest version.

Cause: bringBranch (internal/mirror/named.go) reads the whole branch twice and wants both readings equal; `persist` gives up
after five more tries."""

import os
import threading
import time

from lib import PORT, tree, verdict
from lib_commands import CONTROL, COPIES, Link, ended, sites, start_mirror

src, dst = sites()
src.must("ns", "create", "tiles", *COPIES)
src.must("put", "-", "varve://tiles/first", input="hello")
src.must("branch", "create", "varve://tiles", "nightly")
src.must("put", "-r", tree(src.dir + "/work", 3000, 100), "varve://tiles@nightly/june/")
stop = threading.Event()


def job():
    for i in range(1500):
        if stop.wait(0.2):
            return
        src.http("n1", "PUT", f"/v1/files/tiles{'' if CONTROL else '@nightly'}/out/{i:05}", os.urandom(100))


threading.Thread(target=job, daemon=True).start()
link, codes = Link(src, lambda *a: time.sleep(0.05), PORT + 90), []
while len(codes) < 3 and 0 not in codes:
    codes.append(ended(start_mirror(dst, link.config, "tiles", "--retry-for", "1h"), 90)[0])
stop.set()
verdict(0 in codes, f"the runs exited {codes}")
