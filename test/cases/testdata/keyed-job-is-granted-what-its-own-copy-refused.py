# Shown at b0af9a14 by an independent tester (a model) of the last fixes.
"""P18, P124: a keyed job that is run again is refused the writes that its first run was, and gets that run's version.

Trigger, with no fault: the first run's base has expired. The job copies or moves a folder, and is refused an `--if-absent`
write to a file there. The repeat is granted that write, and its commit is `invalid`.
Cause: every path that a repeat takes again from its first run is excused. "control" keeps 100 versions."""

import sys

from lib import Cluster, until, verdict

CONTROL = "control" in sys.argv
JOBS = {
    "copies": ["cp -r @/stage/ @/final/", "rm -r @/stage/", "put - @/final/a --if-absent"],
    "moves": ["mv -r @/stage/ @/final/", "mv @/o @/final/a --if-absent"],
}
c = Cluster(3, ["--table-memory", "128MiB", "--small-cluster", "3"])


def job(ns: str) -> list[int]:
    ref = f"varve://{ns}@" + c.must("txn", "begin", ns, "--key", "job", "-q").strip().split("@")[-1]
    steps = [*JOBS[ns], "txn commit @ --key job"]
    return [c.show(*step.replace("@", ref).split(), input="new").returncode for step in steps]


def both_runs(ns: str) -> tuple[list[int], list[int]]:
    c.must("ns", "create", ns, "--keep-versions", "100" if CONTROL else "1")
    for path in "stage/a", "o":
        c.must("put", "-", f"varve://{ns}/{path}", input=path)
    first = job(ns)
    assert CONTROL or until(lambda: c.run("ls", f"varve://{ns}@v2").returncode == 4, 60) is not None
    return first, job(ns)


runs = {ns: both_runs(ns) for ns in JOBS}
verdict(all(first == again for first, again in runs.values()), f"exits of the first run and of its repeat: {runs}")
