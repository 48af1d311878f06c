# Shown by the author (a model) of the fix to fsspec's patterns.
"""P135: what a name means never depends on whether it exists.

Trigger, with no fault: fs.cp of an absent name that has a range in it, and fs.rm of a pattern that begins with a name in
brackets. Each takes other names.

Cause: fsspec's own tests demand that `cp`, `get` and `put` match `?` and ranges, and beside a `*` all brackets match."""

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

fs = fsspec.filesystem("varve")
client.create_namespace("tiles")
fs.pipe({"tiles/scan1": b"other", "tiles/r1/a": b"other", "tiles/r[1]/a": b"meant"})
attempt(lambda: fs.cp("tiles/scan[0-9]", "tiles/copies/"))
attempt(lambda: fs.rm("tiles/r[1]*", recursive=True))
left = fs.find("tiles")
verdict("tiles/r1/a" in left and "tiles/copies/scan1" not in left, f"there are {left}")
