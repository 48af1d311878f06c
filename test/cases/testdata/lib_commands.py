"""Shared by the cases about mirrors and the command line: two sites, calls of the HTTP API, and a proxy that can delay or
hold requests."""

import json
import os
import subprocess
import sys
import threading

from lib import DEV, PORT, Cluster, until

CONTROL = "control" in sys.argv
SMALL = ["--table-memory", "256MiB", "--reserve-bytes", "16MiB"]
COPIES = ["--protection", "replicated", "--copies", "2"]


def release(commit):
    return os.path.abspath(f".tools/old/{commit}/varve")


class Format1(Cluster):
    """A cluster of c3c69dd, which has neither tokens nor keys."""

    def __init__(self, nodes, flags, port):
        super().__init__(nodes, flags, port, found=False)
        self.binary, self.auth = release("c3c69dd"), ""
        for n in self.names():
            self.start(n)
        assert (
            until(lambda: subprocess.run([self.binary, "init", self.addr("n1")], capture_output=True).returncode == 0, 30)
            is not None
        )
        json.dump({"endpoints": ["http://" + self.addr(n) for n in self.names()]}, open(self.cfg, "w"))
        assert until(lambda: self.status().get("nodes_up") == nodes, 60) is not None, self.status()

    def start(self, n):
        cmd = [
            self.binary,
            "serve",
            "--dir",
            f"{self.dir}/{n}",
            "--listen",
            self.addr(n),
            "--name",
            n,
            "--zone",
            self.zone(n),
            "--join",
            ",".join(self.addr(f"n{i}") for i in (1, 2, 3)),
            *self.flags,
        ]
        self.procs[n] = subprocess.Popen(
            cmd,
            stdin=subprocess.DEVNULL,
            stdout=open(f"{self.dir}/{n}.log", "ab"),
            stderr=subprocess.STDOUT,
            group=self.number(n),
        )


def sites(source=3, mirror=3, flags=DEV, old=None):
    """Starts the source's cluster, of the release `old` if one is named, and the mirror's."""
    out = {}

    def first():
        if old == "c3c69dd":
            out[0] = Format1(source, [*flags, *SMALL[2:]], PORT)
        elif old:
            out[0] = Cluster(source, [*flags, *SMALL[2:]], binary=release(old))
        else:
            out[0] = Cluster(source, [*flags, *SMALL])

    t = threading.Thread(target=first)
    t.start()
    to = Cluster(mirror, [*flags, *SMALL], port=PORT + 100)
    t.join()
    return out[0], to
