# Shown at de1d3e55 by an independent tester (a model) of the operator's tools.
# It rests on a race or a load, so a run may miss.
"""R39, R2: the shards of lost commits stay on the stores for a week, and past the faults that are covered Varve erases
nothing more.

Trigger: a job writes into a transaction, and works on until its upload's lease has ended. Its commit is acknowledged in the
last second before the namespace loses its replicas. After `ns recover` the job's bytes go to the trash at once, and are
erased after --trash-for (an hour by default, 2 s here). Cause: the backup has the transaction as open, with its packs, and
endAllButBranches (internal/metadata/namespace/era.go) discards it. Only `judge` asks `quarantined`: addGarbage (garbage.go)
hands the shards on as Dropped. Nor does FirstLease reach back to the leases of that transaction's packs. "control" commits
right after the upload."""

import glob
import os
import time

from lib import brief, groups, say, until, verdict
from lib_suspects import CONTROL, marked, with_roles
from lib_voters import call, put

c = with_roles(
    ["gateway,meta"] * 7 + ["store"] * 2, ["--down-after", "3s", "--trash-for", "2s", "--lease-life", "10s"], zones="abcdefghi"
)
c.must("ns", "create", "tiles", "--copies", "2", "--protection", "replicated")
voters = groups(c)["tiles"]
via = voters[0]
data = os.urandom(8 << 20)


def copies():
    def has(f):
        try:
            return data[5000:5032] in open(f, "rb").read()
        except OSError:
            return False

    return sum(any(map(has, glob.glob(f"{c.dir}/{n}/store/**", recursive=True))) for n in ("n8", "n9"))


txn = c.must("txn", "begin", "tiles", "-q").strip()
c.must("put", "-", f"varve://tiles@{txn}/model", input=data)
if not CONTROL:
    time.sleep(22)
    put(c, via, "tiles", "tick", b"")
time.sleep(3)


def size():
    return sum(map(os.path.getsize, glob.glob(f"{c.dir}/n*/store/backup/*")))


put(c, via, "tiles", "tick", b"")
was = size()
until(lambda: size() != was, 3, 0.005)  # The backup has just had its turn.
version = int(call(c, via, "CommitTransaction", namespace="tiles", transaction=txn)[1]["version"])
c.kill(*voters)
say("version", version, "was acknowledged")
assert copies() == 2
if until(lambda: marked(c, voters, False) and "ROOT_UNAVAILABLE" not in brief(c)[1], 15) is None:
    c.show("root", "recover", "--token-file", c.token, "--yes", "--force")
assert c.show("ns", "recover", "tiles", "--yes", "--retry-for", "1m").returncode == 0
gone = until(lambda: copies() == 0, 40, 1)
verdict(
    gone is None,
    "the lost commit's bytes stay on the stores"
    if gone is None
    else f"both copies of the lost commit's bytes were erased {gone} s after the recovery",
)
