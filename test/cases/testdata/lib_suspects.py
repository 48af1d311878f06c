"""Shared by the cases about backups, notaries and keys: clusters with chosen roles, and an ext4 whose disk fails chosen
writes."""

import sys

from lib import Cluster, until

CONTROL = "control" in sys.argv


def single(*flags):
    c = Cluster(1, ["--single-voter", "--reserve-bytes", "16MiB", *flags], found=False)
    c.start("n1")
    assert until(lambda: c.run("init", c.addr("n1"), "--token-file", c.token, "--force").returncode == 0, 30) is not None
    c.configure()
    assert (
        until(lambda: c.run("ns", "create", "tiles", "--protection", "replicated", "--copies", "1").returncode == 0, 30)
        is not None
    )
    return c


def ask(c, via, auth, method, path, body=None, timeout=10):
    try:
        return c.http(via, method, path, body, timeout, {"Authorization": auth})
    except OSError as e:
        return 0, repr(e).encode()
