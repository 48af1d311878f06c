# Shown at de1d3e55 by an independent tester (a model) of the command line and mirrors.
"""P32, R66: commands exit as documented, and a write to an unfinished mirror is a `conflict`.

Trigger: `varve branch rm` in an unfinished mirror exits 0 with "has been merged, and is gone already". The branch was not
merged, and is still there. "control" finishes the mirror first.

Cause: removeBranch (internal/cli/branch.go) takes every `conflict` for news of a merge."""

import threading

from lib import PORT, verdict
from lib_commands import CONTROL, COPIES, Link, ended, sites, start_mirror

src, dst = sites()
src.must("ns", "create", "tiles", *COPIES)
src.must("branch", "create", "varve://tiles", "draft")
src.must("put", "-", "varve://tiles@draft/f", input="x")
reached, go = threading.Event(), threading.Event()


def slow_line(method, path, body):
    if b"draft" in body or "@draft" in path:
        reached.set()
        go.wait(10)


p = start_mirror(dst, Link(src, slow_line, PORT + 90).config, "tiles")
reached.wait(30)
if CONTROL:
    go.set()
    p.wait(60)
code = dst.show("branch", "rm", "varve://tiles@draft").returncode
go.set()
ended(p)
left = [b["name"] for b in dst.js("branch", "ls", "tiles")]
verdict(code != 0 or not left, f"branch rm exited {code}, and the branches are {left}")
