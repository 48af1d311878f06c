"""The processes, their disks, and the network between them."""
import contextlib
import fcntl
import json
import os
import re
import select
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from wire import now

FIRST_GROUP = 61000  # Each node runs under a group ID of its own, by which nft knows who dialled.


def together(*jobs):
    with ThreadPoolExecutor(max(len(jobs), 1)) as pool:
        return list(pool.map(lambda job: job(), jobs))


def tries(seconds, pause=.2):
    until = now() + seconds
    yield
    while now() < until:
        yield time.sleep(pause)


class Disk:
    """An ext4 file system in a file, mounted in this run's mount namespace alone. What was not synced is only in its page cache."""
    FREEZE, THAW, SHUT_DOWN, WITHOUT_FLUSHING = 0xC0045877, 0xC0045878, 0x8004587D, 2

    def __init__(self, path):
        self.path, self.file = path, path.with_suffix(".ext4")
        path.mkdir()
        with open(self.file, "wb") as file:
            file.truncate(8 << 30)
        subprocess.run(["mkfs.ext4", "-q", "-N", "100000", "-E", "lazy_itable_init=1,lazy_journal_init=1", self.file], check=True)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop,discard,noinit_itable,commit=600", self.file, self.path], check=True)

    def unmount(self):
        assert any(not subprocess.run(["umount", self.path], stderr=subprocess.DEVNULL).returncode for _ in tries(30)), f"{self.path} is busy"

    def order(self, request, argument=0):
        fd = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(fd, request, struct.pack("I", argument))
        finally:
            os.close(fd)

    def lose_power(self):
        """Its node must have been killed."""
        (canary := self.path / "canary").write_bytes(unsynced := os.urandom(16))
        self.order(self.SHUT_DOWN, self.WITHOUT_FLUSHING)
        self.unmount()
        self.mount()
        assert not canary.exists() or canary.read_bytes() != unsynced, "a loss of power kept a write that was not synced"

    @contextlib.contextmanager
    def frozen(self):
        self.order(self.FREEZE)
        try:
            yield
        finally:
            self.order(self.THAW)


class Node:
    """A child process, signalled through a pidfd, so that no signal can reach any other."""

    def __init__(self, entry, endpoint, group, ends, disk=None):
        self.name, self.dir, self.command, self.metrics = entry["name"], Path(entry["dir"]), entry["command"], entry["metrics"]
        self.zone, self.url, self.port = self.command[self.command.index("--zone") + 1], endpoint, urllib.parse.urlsplit(endpoint).port
        self.image, self.log = self.dir.with_suffix(".image"), self.dir.with_suffix(".log")
        self.group, self.ends, self.fd, self.child, self.removed = group, ends, None, None, False
        self.build = None  # another binary, for its next start
        if disk:
            self.disk, self.dir = disk, disk.path / self.name
            self.dir.mkdir()

    def __repr__(self):
        return self.name

    def gone(self, wait=0):
        return self.fd is None or bool(select.select([self.fd], [], [], wait)[0])

    def send(self, sig):
        if not self.gone():
            signal.pidfd_send_signal(self.fd, sig)

    def stop(self, sig=signal.SIGKILL):
        if self.fd is None:
            return
        how = "asked" if not self.gone() else "removed" if self.removed else "by itself"
        self.send(sig)
        if not self.gone(30):
            how = "hung"
            self.send(signal.SIGQUIT)  # which logs its stacks
        self.watcher.join()
        status, output = self.child.wait(), self.log.read_bytes()[self.log_began:].decode(errors="replace")
        self.ends.append(self.life | {"how": how, "sent": int(sig), "may_end": self.removed, "status": status,
                                      "signal": signal.strsignal(-status) if status < 0 else None, "log": output[-1500:]})
        self.fd = os.close(self.fd)

    def watch(self, life):
        """Notes when the process ends, which may be long before anybody looks. It leaves the status for `stop`."""
        os.waitid(os.P_PID, life["pid"], os.WEXITED | os.WNOWAIT)
        life.update(t0=now(), clock=time.strftime("%T"))

    def start(self, *flags):
        if self.fd is None:
            with open(self.log, "ab") as log:
                self.log_began = log.tell()
                self.child = subprocess.Popen([*self.command, "--dir", self.dir, "--listen", f"127.0.0.1:{self.port}", *flags],
                                              executable=self.build, stdout=log, stderr=log, group=self.group)
            self.fd, self.life = os.pidfd_open(self.child.pid), {"node": self.name, "pid": self.child.pid, "began": now()}
            self.watcher = threading.Thread(target=self.watch, args=(self.life,), daemon=True)
            self.watcher.start()

    def revive(self):
        """Has it run, whatever became of it. One that was removed joins again with an empty disk."""
        if self.fd is not None and self.gone():
            self.stop()
            if self.removed:
                self.wipe()
        self.send(signal.SIGCONT)
        self.start()

    def take_image(self):
        """Of a stopped node, or of a running one, which is frozen meanwhile."""
        self.send(signal.SIGSTOP)
        time.sleep(.2)
        shutil.rmtree(self.image, ignore_errors=True)
        shutil.copytree(self.dir, self.image)
        self.send(signal.SIGCONT)

    def wipe(self):
        shutil.rmtree(self.dir)
        self.dir.mkdir()
        self.removed = False
        self.sync()

    def roll_back(self):
        self.restore(self.image)
        shutil.rmtree(self.image)

    def restore(self, image, part=""):
        """Replaces the directory, or one file or folder in it, with the image's."""
        if (image / part).is_dir():
            shutil.rmtree(self.dir / part)
            shutil.copytree(image / part, self.dir / part)
        else:
            shutil.copy(image / part, self.dir / part)
        self.sync()

    def sync(self):
        """No later loss of power may undo what the operator did."""
        subprocess.run(["sync", "--file-system", self.dir], check=True)

    def become(self, other):
        """Makes this a copy of another node, at an address of its own."""
        self.command = other.command
        shutil.copytree(other.dir, self.dir)

    def schedule(self, cores, nice):
        for thread in Path(f"/proc/{self.child.pid}/task").glob("*") if not self.gone() else []:
            try:
                os.sched_setaffinity(int(thread.name), cores)
                os.setpriority(os.PRIO_PROCESS, int(thread.name), nice)
            except ProcessLookupError:
                pass


def describe(varve, folder, size, flags, ends):
    """Runs `varve dev` once, for its token and its commands. Returns cluster.json, the nodes by name on empty disks, and a spare address."""
    with open(folder / "dev.log", "wb") as log:
        dev = subprocess.Popen([varve, "dev", "--nodes", str(size), "--dir", folder, "--port", "20000", "--", *flags], stdout=log, stderr=log)
    try:
        any((folder / "cluster.json").exists() for _ in tries(60))
        config = json.loads((folder / "cluster.json").read_text())
    finally:
        dev.terminate()
        dev.wait()
    nodes = {}
    for i, entry in enumerate(config["nodes"]):
        shutil.rmtree(entry["dir"])
        nodes[entry["name"]] = Node(entry, config["endpoints"][i], FIRST_GROUP + i, ends, Disk(Path(entry["dir"])))
    twin = Node(config["nodes"][0] | {"name": "twin", "dir": folder / "twin"}, "https://127.0.0.1:20100", FIRST_GROUP + size, ends)
    return config, nodes, twin


class Network:
    """Cuts links between nodes, in this network namespace alone. Clients always reach every node.

    A connection is marked by every packet of its dialler's, so that one which the kernel has lost track of escapes no cut. Make this before any node starts.
    """

    def __init__(self, nodes, twin):
        self.nodes, ports = nodes, ",".join(str(node.port) for node in [*nodes, twin])
        marks = "\n".join(f"tcp dport {{{ports}}} meta skgid {node.group} ct mark set {node.group}" for node in [*nodes, twin])
        self.nft(f"""table ip varve {{
            chain dial {{ type filter hook output priority 0; tcp flags syn / syn,ack ct mark set 0\n{marks}\n}}
            chain cut {{ type filter hook input priority 0; }}
        }}""")

    @staticmethod
    def nft(script):
        return subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True, stdout=subprocess.PIPE).stdout

    def rules(self, dialers, targets, directions, how):
        marks, ports = ",".join(str(n.group) for n in dialers), ",".join(str(n.port) for n in targets)
        action = {"silent": "counter drop", "reset": "counter reject with tcp reset", "lossy": "numgen random mod 100 < 25 counter drop"}[how]
        return "".join(f"add rule ip varve cut ct mark {{{marks}}} tcp {end} {{{ports}}} {action}\n" for end in directions)

    def rest(self, side):
        return [node for node in self.nodes if node not in side]

    def cut(self, side, others=None, how="silent"):
        """Nothing passes between the two sides."""
        self.nft(self.between(side, others or self.rest(side), how))

    def between(self, side, others, how="silent"):
        return self.rules(side, others, ["dport", "sport"], how) + self.rules(others, side, ["dport", "sport"], how)

    def cut_dials(self, dialers, targets, how="silent"):
        """Connections that the dialers made or make to the targets are dead. Those made the other way work."""
        self.nft(self.rules(dialers, targets, ["dport", "sport"], how))

    def cut_packets(self, senders, receivers):
        """No packet gets from the senders to the receivers, whoever dialled."""
        self.nft(self.rules(senders, receivers, ["dport"], "silent") + self.rules(receivers, senders, ["sport"], "silent"))

    def mend(self):
        """Ends all cuts, and returns how many packets they took."""
        taken = sum(map(int, re.findall(r"packets (\d+)", self.nft("list chain ip varve cut"))))
        self.nft("flush chain ip varve cut")
        return taken

    def prove(self):
        """Shows, by dialling under the nodes' own group IDs, that a cut stops just what it should."""
        a, b, c = self.nodes[:3]

        def reaches(dialer, target):
            dial = f"import socket; socket.create_connection(('127.0.0.1', {target.port}), .5)"
            return not subprocess.run([sys.executable, "-S", "-c", dial], group=dialer and dialer.group, stderr=subprocess.DEVNULL).returncode
        pairs = [(a, b), (b, a), (a, c), (None, a), (None, b)]
        for cut, want in [(lambda: self.cut([a], [b]), "..+++"), (lambda: self.cut_dials([a], [b]), ".++++"), (lambda: None, "+++++")]:
            cut()
            got = "".join(".+"[ok] for ok in together(*[lambda pair=pair: reaches(*pair) for pair in pairs]))
            self.mend()
            assert got == want, f"a cut does not bite as it should: {pairs} gave {got}, not {want}"
