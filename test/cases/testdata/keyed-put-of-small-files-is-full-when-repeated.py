# Shown at de1d3e55 by an independent tester (a model) of the command line and mirrors.
"""P124: any command with a --key can be repeated blindly, also at a full quota. docs/known-issues.md (repeat-is-full) says
that `varve put --key` is spared. It is not.

Trigger: `put -r --key` of files under 64 KiB takes most of a quota. Its repeat exits 5, `full`, "Nothing was applied". So
does one with --send-all. "control" puts the same bytes as one large file.

Cause: put (internal/cli/put.go) never calls askKey, as sync does. It escapes the quota only where it skips blocks, and files
below minHashedBytes (client/skip.go) are always sent."""

from lib import DEV, Cluster, tree, verdict
from lib_commands import CONTROL, COPIES, SMALL

c = Cluster(3, DEV + SMALL)
c.must("ns", "create", "tiles", *COPIES, "--quota", "3MiB")
put = [
    "put",
    "-r",
    tree(c.dir + "/work", *((1, 2_500_000) if CONTROL else (50, 50_000))),
    "varve://tiles/june/",
    "--key",
    "job-1",
]
c.must(*put)
code = c.show(*put).returncode
verdict(code == 0, f"the put made version 1, and its repeat exited {code}")
