# Shown at de1d3e55 by an independent tester (a model) of suspected losses.
# It rests on a race or a load, so a run may miss.
"""P89: "a node refuses a directory of another format and changes nothing in it".

Trigger: one bit rots in the file `formats` of a cluster's single node, and the release before this one (f68191e, format 4.10)
is started on the folder by mistake. It opens the folder and writes in it.

Cause: checkFormats (internal/node/formats.go) writes a damaged record anew with its own build's format. This build does the
same, so it will open the next format's folders. No change can mend f68191e, but this build could keep the format in a second
place that it trips over.

"control" leaves the file sound."""

import glob
import hashlib
import os
import sys
import time

from lib import say, tree, until, verdict
from lib_operator import OLD
from lib_suspects import CONTROL, single

c = single()
c.must("put", "-r", tree(c.dir + "/in", 3000, 100), "varve://tiles/in/")
c.must("snapshot", "create", "tiles", "paper")
time.sleep(3)
c.kill("n1") if "crash" in sys.argv else c.term("n1")
if not CONTROL:
    data = bytearray(open(c.dir + "/n1/formats", "rb").read())
    data[-1] ^= 1
    open(c.dir + "/n1/formats", "wb").write(data)


def contents():
    return {
        f: hashlib.sha256(open(f, "rb").read()).digest()
        for f in glob.glob(c.dir + "/n1/**", recursive=True)
        if os.path.isfile(f) and not f.endswith("/formats")
    }


before = contents()
c.flags.remove("--single-voter")
c.start("n1", OLD)
c.flags.append("--single-voter")
until(lambda: not c.alive(), 15)
ran = bool(c.alive())
say(c.log("n1", 12))
if ran:
    c.show("verify", "varve://tiles@paper", "--retry-for", "3s", binary=OLD)
c.term("n1")
after = contents()
changed = [f[len(c.dir) :] for f in before if after.get(f) != before[f]]
say("changed or deleted:", changed)
c.start("n1")
until(lambda: c.ready("n1"), 20)
whole = c.show("verify", "varve://tiles@paper").returncode == 0
say(c.log("n1", 4))
verdict(
    whole and not changed,
    f"the old build {'ran' if ran else 'exited'}, and changed {len(changed)} files; with the right build again, the snapshot "
    f"{'reads' if whole else 'does not read'}",
)
