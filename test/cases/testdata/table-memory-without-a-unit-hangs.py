# Shown at de1d3e55 by an independent tester (a model) of the state machine.
# It rests on a race or a load, so a run may miss.
"""P35: nodes never deadlock. A setting that cannot work should be refused at the start.

The nodes restart with `--table-memory 16`, by an operator who means GiB. They take it as 16 bytes and run, but never apply
another entry, so the root and every namespace stop. Neither a log nor `status` names the setting. It is right to refuse it,
or to work.

Cause: under 32 bytes, generationBytes is 0 in newWriter (internal/metadata/tables/writer.go), so awaitRoom's `unsavedBytes >=
0` holds for ever. The node's check of its settings (internal/node/config.go) refuses only a negative size.

"control" gives 16GiB."""

import sys

from lib import DEV, Cluster, brief, say, until, verdict

c = Cluster(nodes=4, flags=DEV, extra=lambda n: ["--table-memory", "256MiB"])
c.spaces(1, "--protection", "replicated", "--copies", "3")
c.term(*c.names())
c.extra = lambda n: ["--table-memory", "16GiB" if "control" in sys.argv else "16"]
for n in c.names():
    c.start(n)
ended = until(lambda: not c.alive() or c.writes("lab-00", "n1"), 45)
say(c.log("n1", 3))
verdict(
    ended is not None,
    "the setting is refused"
    if not c.alive()
    else "a write succeeds"
    if ended is not None
    else f"all nodes run, and take no write in 45 s: {brief(c)}",
)
