# Shown at de1d3e55 by an independent tester (a model) of the command line and mirrors.
"""P21, P93, P176; docs/operating.md: a snapshot of format 1 that is named like a day "keeps its name, which in that namespace
means the snapshot".

Trigger: after a mirror of c3c69dd, the export of docs/citing.md, `get -r varve://tiles@2027-06-01 DIR --manifest FILE`, is
`not_found`: "tiles has no snapshot". A snapshot whose name only has a date's shape, such as 2027-30-06, is listed and cited,
but its address is `invalid` in every command. "control" uses other names.

Cause: exportManifest (internal/cli/export.go) wants names.MayTakeWrites; names.parseBase (internal/base/names/refs.go)
refuses a day that does not exist."""

from lib import verdict
from lib_commands import CONTROL, COPIES, sites

src, dst = sites(old="c3c69dd")
names = ["june-01", "june-30"] if CONTROL else ["2027-06-01", "2027-30-06"]
src.must("ns", "create", "tiles", *COPIES)
src.must("put", "-", "varve://tiles/f", input="cited")
for name in names:
    src.must("snapshot", "create", "varve://tiles", name)
    src.must("cat", f"varve://tiles@{name}/f")
dst.must("mirror", "create", "tiles", "--from", src.cfg, "--once", "--removed-snapshots=")
dst.show("snapshot", "ls", "tiles")
codes = [
    dst.show("get", "-r", f"varve://tiles@{names[0]}", dst.dir + "/copy", "--manifest", dst.dir + "/manifest").returncode,
    dst.show("cat", f"varve://tiles@{names[1]}/f").returncode,
]
verdict(codes == [0, 0], f"the export of {names[0]} exited {codes[0]}, and a read of {names[1]} exited {codes[1]}")
