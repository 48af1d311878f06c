#!/usr/bin/env python3
# Shown at b0af9a14 by an independent tester (a model) of the last fixes. Both jobs replay at aca8f4ba, and neither at 57c086af.
"""P18, P124: a keyed job that is run again is refused the writes that its first run was, and gets that run's version.

Trigger, with no fault: the first run's base has expired. The job copies a folder and removes the source, and is refused a `put --if-absent` there. Or it moves a folder, and is
refused a `mv --if-absent` into it. The repeat is granted that write, and its commit is `invalid`. Nothing is applied twice.
Cause: excuses() excuses every retaken path, and noteRefusal notes such a refusal only for a file that was moved, and a write that is no move. "control" keeps 100 versions."""
from lib import *
CONTROL = "control" in sys.argv; c = Cluster(3, "--table-memory 128MiB --small-cluster 3".split()); wrong = {}
JOBS = {"copies": ["cp -r @/stage/ @/final/", "rm -r @/stage/", "put - @/final/a --if-absent"], "moves": ["mv -r @/stage/ @/final/", "mv @/o @/final/a --if-absent"]}
def job(ns):
    ref = f"varve://{ns}@" + c.must("txn", "begin", ns, "--key", "job", "-q").strip().split("@")[-1]
    return [c.run(*s.replace("@", ref).split(), input="d").returncode for s in JOBS[ns] + ["txn commit @ --key job"]]
for ns in JOBS:
    c.must("ns", "create", ns, "--keep-versions", "100" if CONTROL else "1")
    for p in "stage/a", "o": c.must("put", "-", f"varve://{ns}/{p}", input=p)
    first = job(ns); assert CONTROL or until(lambda: c.run("ls", f"varve://{ns}@v2").returncode == 4, 60) is not None
    if (again := job(ns)) != first: wrong[ns] = first, again
verdict(not wrong, f"exits of the first run and of its repeat differ: {wrong}")
