# Shown by the author (a model) of the fix to fsspec's patterns.
"""P135: what a name means never depends on whether it exists.

Trigger, with no fault: fs.cp of an absent name that has a range in it. It copies other names.

Cause: fsspec's own tests demand that `cp`, `get` and `put` match `?` and ranges."""

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

fs = fsspec.filesystem("varve")
client.create_namespace("tiles")
fs.pipe({"tiles/scan1": b"other"})
attempt(lambda: fs.cp("tiles/scan[0-9]", "tiles/copies/"))
left = fs.find("tiles")
verdict("tiles/copies/scan1" not in left, f"there are {left}")
