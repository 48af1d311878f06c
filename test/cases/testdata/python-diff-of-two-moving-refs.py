# Shown by the author (a model) of the fix to Python's diff.
"""P21: one call is of one version, which is held.

Trigger, with no fault: Client.diff goes from `~1` to the newest, has several pages, and those versions expire meanwhile.

Cause: it holds a side only if the other does not move."""

import time

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
from varve import Put

client.create_namespace("tiles", keep_versions=2)
client.put("tiles/first", b"")
client.publish("tiles", [Put(f"d/{n}", b"") for n in range(1500)])
next(differences := client.diff("tiles@~1/"))
for _ in range(4):
    client.put("tiles/other", b"")
while client.namespace("tiles").oldest <= 2:
    time.sleep(0.1)
rest = attempt(lambda: len(list(differences)))
verdict(rest == 1499, f"the rest of the diff gave {rest!r}")
