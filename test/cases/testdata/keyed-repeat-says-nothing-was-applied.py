# Shown at de1d3e55 by an independent tester (a model) of the command line and mirrors.
"""P124; docs/guide.md: a script that gives a write a --key "can then repeat it blindly, after any error", and it prints the
version that the key made.

Trigger: the very same command line is run twice, as after a lost reply. 1. `cp -r` from another namespace, or from a branch,
whose folder another job writes to in between: exit 2, "use a new key", "Nothing was applied". Within a namespace it is
replayed. 2. `revert` of a snapshot's commit, which is removed in between: exit 4, "Nothing was applied". `rollback` and `cp`
are replayed there. "control" leaves out what happens in between.

Cause: 1. copyAcross (internal/cli/change.go) works its puts out from the source's newest version, and gives no KeyDigest, as
`sync` and `revert` do. 2. revertCommand (internal/cli/revert.go) asks MayChange of the ref before it asks about the key."""

import json

from lib import DEV, Cluster, verdict
from lib_commands import CONTROL, COPIES, SMALL

c = Cluster(3, DEV + SMALL)
wrong = []
for ns in ("incoming", "tiles"):
    c.must("ns", "create", ns, *COPIES)
    c.must("put", "-", f"varve://{ns}/june/a", input=ns)


def twice(command, between):
    first = c.js(*command)
    if not CONTROL:
        c.must(*between, input="more")
    again = c.show(*command, "--json")
    if again.returncode or json.loads(again.stdout)["version"] != first["version"]:
        wrong.append(f"{command[0]} made version {first['version']}, and its repeat exited {again.returncode}")


twice(["cp", "-r", "varve://incoming/june", "varve://tiles/june", "--key", "job-1"], ["put", "-", "varve://incoming/june/b"])
c.must("snapshot", "create", "varve://tiles", "mistake")
twice(["revert", "varve://tiles@mistake", "--key", "job-2"], ["snapshot", "rm", "tiles", "mistake", "--yes"])
verdict(not wrong, "; ".join(wrong) or "each repeat printed its version")
