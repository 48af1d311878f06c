# Shown at 4c9bd6bd by an independent tester (a model) of the fixes to the doors and clients.
# It rests on a race or a load, so a run may miss.
"""P124 (any command with a --key can be repeated blindly, also at a full quota), P18 and row 24. de1d3e55 admits it (C6); the
fix in 3c47b0d3 misses these.

Trigger, with no fault: a keyed write takes over half of a quota, and is repeated, as after a lost reply. The repeat is
`full`, which means "nothing was applied": 1. `dump | varve put - … --key` of 40 MiB (one of 2.5 MB is replayed). 2. Python's
put. 3. Python's publish of small files.

Cause: Client.askKey (client/skip.go) gives up on a source that can be read only once. The Python library has no such question
at all. "control" has no quota."""

import os

import varve

from lib import say, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start(3)
wrong = []
for ns, quota in ("pipe", "60MiB"), ("put", "3MiB"), ("publish", "3MiB"):
    c.must("ns", "create", ns, "--protection", "replicated", "--copies", "2", *([] if CONTROL else ["--quota", quota]))
dump, one, many = os.urandom(40 << 20), os.urandom(2_500_000), [varve.Put(f"f{i}", os.urandom(50_000)) for i in range(50)]
put = ["put", "-", "varve://pipe/dump", "--key", "job-1"]
c.must(*put, input=dump)
if c.show(*put, input=dump).returncode:
    wrong.append("varve put -")
for name, write in (
    ("put", lambda: client.put("put/a", one, key="job-1")),
    ("publish", lambda: client.publish("publish", many, key="job-1")),
):
    first, again = write(), attempt(write)
    say(name, first, repr(again)[:120])
    if getattr(again, "version", None) != first.version:
        wrong.append("Python's " + name)
verdict(not wrong, f"applied, but the repeat was refused: {wrong}")
