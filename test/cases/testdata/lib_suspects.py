"""Shared by the cases about backups, notaries and keys: clusters with chosen roles, and an ext4 whose disk fails chosen
writes."""

import json
import subprocess
import sys
import time

from lib import Cluster, basic, groups, until

CONTROL = "control" in sys.argv
LEAN = ["--table-memory", "128MiB", "--reserve-bytes", "16MiB"]


def sh(*a):
    return subprocess.run(a, check=True, capture_output=True, text=True).stdout


def at(c, n):
    return ["--endpoint", "https://" + c.addr(n)]


def with_roles(roles, flags=(), before=lambda c: None, zones="abcd"):
    """One node for each entry of `roles`. The config names only the gateways."""
    c = Cluster(len(roles), [*LEAN, *flags], found=False, zones=zones, extra=lambda n: ["--roles", roles[int(n[1:]) - 1]])
    before(c)
    for n in c.names():
        c.start(n)
    assert until(lambda: c.run("init", c.addr("n1"), "--token-file", c.token).returncode == 0, 30) is not None
    assert until(lambda: all(map(c.ready, c.names())), 60) is not None
    c.must(
        "config",
        c.cfg,
        "--token-file",
        c.token,
        "--endpoint",
        ",".join(c.addr(n) for n, r in zip(c.names(), roles, strict=False) if "gateway" in r),
    )
    c.auth = basic(json.load(open(c.cfg)))
    voters = min(5, sum("meta" in r for r in roles) - 1 | 1)
    assert until(lambda: (lambda s: s.get("nodes_up") == c.n and len(s["root_replicas"]) >= voters)(c.status()), 90) is not None
    return c


def apart_from_the_root(c, *flags):
    """Makes a namespace whose replicas the root can do without."""
    for name in [f"tiles-{i}" for i in range(12)]:
        c.must("ns", "create", name, *flags)
        voters = groups(c)[name]
        if len(set(voters) & set(c.status()["root_replicas"])) < 3:
            time.sleep(3)
            return name, voters
    raise SystemExit("set-up: every namespace lies on the root's nodes")


def marked(c, nodes, up):
    return {n["name"] for n in c.status().get("nodes", []) if n["up"] == up} >= set(nodes)


def ask(c, via, auth, method, path, body=None, timeout=10):
    try:
        return c.http(via, method, path, body, timeout, {"Authorization": auth})
    except OSError as e:
        return 0, repr(e).encode()


def remove(c, via, auth, ns, path):
    """The status of a commit that deletes one file."""
    return ask(c, via, auth, "POST", "/v1/Commit", json.dumps({"namespace": ns, "changes": [{"path": path, "delete": {}}]}))[0]
