"""Shared by the cases about blocks: the JSON methods of the HTTP API, and what a namespace's blocks are stored as."""

import atexit
import glob
import json
import os
import re
import subprocess

from lib import Cluster, brief, until


def sh(*a):
    return subprocess.run(a, check=True, capture_output=True, text=True).stdout


class Apart(Cluster):
    """n1 to n5 have the metadata and the gateways, and the other nodes only shards."""

    def __init__(self, stores, flags=(), **more):
        super().__init__(
            nodes=5 + stores,
            flags=["--table-memory", "256MiB", *flags],
            extra=lambda n: ["--roles", "gateway,meta" if int(n[1:]) <= 5 else "store"],
            **more,
        )

    def configure(self):
        super().configure()
        config = json.load(open(self.cfg))
        config["endpoints"] = config["endpoints"][:5]
        with open(self.cfg, "w") as f:
            json.dump(config, f)


class OnExt4(Apart):
    """Ten stores, of which `sick` has an ext4 of its own."""

    sick = "n6"

    def __init__(self, flags):
        super().__init__(10, flags + ["--reserve-bytes", "16MiB"], found=False)
        self.image, self.folder = self.dir + "/disk.img", f"{self.dir}/{self.sick}"
        os.mkdir(self.folder)
        sh("truncate", "-s", "1G", self.image)
        sh("mkfs.ext4", "-q", "-b", "4096", self.image)
        sh("mount", "-o", "loop", self.image, self.folder)
        atexit.register(lambda: (self.kill(self.sick), subprocess.run(["umount", self.folder])))
        for n in self.names():
            self.start(n)
        assert until(lambda: self.run("init", self.addr("n1"), "--token-file", self.token).returncode == 0, 30) is not None
        self.configure()
        assert until(lambda: self.status().get("nodes_up") == 15 and brief(self)[0] == "ok", 120) is not None

    def large_shards(self, n):
        return glob.glob(f"{self.dir}/{n}/store/large/*")

    def repaired(self):
        return sum(self.metric(n, "varve_repaired_shards_total") for n in self.names()[:5])

    def rot_inode(self, path):
        """Changes four bytes of a file's inode, on the disk of the stopped node."""
        sh("umount", self.folder)
        block, offset = re.search(
            r"block (\d+), offset (\w+)", sh("debugfs", "-R", "imap " + path[len(self.folder) :], self.image)
        ).groups()
        with open(self.image, "r+b") as f:
            f.seek(int(block) * 4096 + int(offset, 16) + 8)
            f.write(b"rot!")
        sh("mount", "-o", "loop", self.image, self.folder)
