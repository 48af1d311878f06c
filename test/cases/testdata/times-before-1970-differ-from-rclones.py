# Shown at de1d3e55 by an independent tester (a model) of public bug reports.
"""P80 (times are kept), and docs/guide.md ("the metadata `mtime` ... which rclone reads too").

Trigger: a file whose time is before 1970, and has a fraction of a second, goes up by `varve put` and down by rclone, or the
other way. No fault. It comes back up to 2 s off.

Cause: internal/cli/attributes.go `with` and `attributesIn`, and python/src/varve/_trees.py alike, write the floored second
and a positive fraction, so -1.25 s is "-2.750000000". rclone reads and writes a plain decimal. "control" uses a time after
1970."""

import os

from lib import verdict
from lib_reports import CONTROL, rclone, start

c = start()
local, when = c.dir + "/f", 315_619_200_250_000_000 * (1 if CONTROL else -1)
open(local, "w").write("x")
os.utime(local, ns=(0, when))
c.must("put", local, "varve://lab/ours")
assert rclone("copyto", "v:lab/ours", c.dir + "/one").returncode == 0
assert rclone("copyto", local, "v:lab/theirs").returncode == 0
c.must("get", "varve://lab/theirs", c.dir + "/two")
off = [(os.stat(f"{c.dir}/{name}").st_mtime_ns - when) / 1e9 for name in ("one", "two")]
verdict(off == [0, 0], f"the time came back {off[0]} s off through rclone, and {off[1]} s off from rclone")
