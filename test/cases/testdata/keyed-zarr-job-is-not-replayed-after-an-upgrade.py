# Shown at 4c9bd6bd by an independent tester (a model) of the fixes to the doors and clients.
"""R95 and P18 (a transaction with a key that is run again gets the first run's version, also for Zarr's mode="w"), P167 and
row 24. New: de1d3e55's library replays it, before and after.

Trigger, with no fault: a keyed job writes a Zarr array that has an empty chunk. The same job runs again after the nodes were
upgraded (finished or not), or, with the argument `library`, after only its Python library was. It is Invalid, "with other
paths or contents; use a new key", and a job that obeys applies twice. In a mixed cluster it goes by the gateway.

Cause: a key compares the changes that a transaction asked for. filesystem._claim_absent adds a Delete for each absent chunk,
which de1d3e55's library never sent, and which de1d3e55's gateway refuses since it has if_seen (0ae835db suppresses that). So
one job has two digests. "control" has no empty chunk."""

import os
import subprocess
import sys

from lib import VARVE, Cluster, until, verdict
from lib_commands import CONTROL, COPIES, SMALL, release

LIBRARY = "library" in sys.argv
c = Cluster(3, SMALL, binary=VARVE if LIBRARY else release("de1d3e55"))
c.must("ns", "create", "lab", *COPIES)
JOB = f"""
import varve, zarr
with varve.Client().transaction("lab", key="job-1") as t:
    mask = zarr.open_array(t.url("mask.zarr"), mode="w", shape=(4,), chunks=(2,), dtype="i1", fill_value=0)
    mask[:] = {[1, 1, 2, 2] if CONTROL else [1, 1, 0, 0]}
"""


def job(**env):
    return subprocess.run(
        [sys.executable, "-c", JOB], env=os.environ | {"VARVE_CONFIG": c.cfg} | env, capture_output=True, text=True
    )


if LIBRARY:
    subprocess.run(f"git archive de1d3e55 python/src | tar -xC {c.dir}", shell=True, check=True)
for _ in "first", "repeat":
    r = job(**{"PYTHONPATH": c.dir + "/python/src"} if LIBRARY else {})
    assert r.returncode == 0, r
for n in () if LIBRARY else c.names():
    c.term(n)
    c.start(n, VARVE)
    assert until(lambda: all(c.writes("lab", via) for via in c.names()), 60) is not None
r = job()
verdict(r.returncode == 0, f"the repeat after the upgrade: {r.stderr.splitlines()[-1:] or 'succeeded'}")
