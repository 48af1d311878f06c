"""Shared by the cases: real `varve serve` processes on loopback, with the product's default timers unless flags say otherwise."""

import atexit
import base64
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
BIN = os.environ["VARVE_BIN"]
if os.path.isfile(BIN):
    BIN = os.path.dirname(BIN)
VARVE, LAB, PORT = BIN + "/varve", BIN + "/varve-lab", int(os.environ.get("VARVE_PORT", 11000))
DEV = [
    "--down-after",
    "3s",
    "--lease-life",
    "10s",
    "--txn-ttl",
    "10s",
    "--trash-for",
    "3s",
    "--repair-after",
    "10s",
    "--replace-after",
    "5s",
    "--recode-after",
    "10s",
    "--scrub-every",
    "10m",
    "--compare-every",
    "1m",
]
T0 = time.time()
OWN_NETWORK = "VARVE_OWN_NETWORK" in os.environ  # cases_test.go sets it.
signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))


def say(*a):
    print("[%6.1f]" % (time.time() - T0), *a, flush=True)


def verdict(right, why):
    print(("RIGHT: " if right else "WRONG: ") + why, flush=True)
    sys.exit(0 if right else 1)


def until(f, limit, step=0.5):
    t = time.time()
    while time.time() - t < limit:
        if f():
            return round(time.time() - t, 1)
        time.sleep(step)


class Cluster:
    def __init__(self, nodes=12, flags=(), port=PORT, binary=VARVE, zones="abcd", extra=None, token=None, found=True):
        self.dir = tempfile.mkdtemp(prefix="varve-case-", dir=os.environ.get("VARVE_TMP"))
        self.port, self.flags, self.binary, self.zones, self.extra = port, list(flags), binary, zones, extra or (lambda i: [])
        self.procs, self.others, self.n, self.cfg, self.token = {}, [], nodes, self.dir + "/config.json", self.dir + "/token"
        atexit.register(self.close)
        if OWN_NETWORK:
            groups = ", ".join(f"{g} : {g}" for g in range(port, port + 100))
            nft(
                f"table ip c{port} "
                f"{{ chain dials {{ type filter hook output priority -1; "
                f"ct state new ct mark set meta skgid map {{ {groups} }}; }};"
                " chain cuts { type filter hook output priority 0; }; }"
            )
        shutil.copy(token, self.token) if token else subprocess.run(
            [binary, "token", self.token], check=True, capture_output=True
        )
        if not found:
            return
        for n in self.names():
            self.start(n)
        assert (
            until(
                lambda: (
                    subprocess.run([binary, "init", self.addr("n1"), "--token-file", self.token], capture_output=True).returncode
                    == 0
                ),
                30,
            )
            is not None
        )
        self.configure()
        assert (
            until(
                lambda: (
                    lambda st: (
                        st.get("nodes_up") == nodes and st["health"] == "ok" and len(st["root_replicas"]) >= min(5, nodes - 1 | 1)
                    )
                )(self.status()),
                150,
            )
            is not None
        ), self.status()

    def configure(self):
        for f in (self.cfg, self.dir + "/config.ca.pem"):
            if os.path.exists(f):
                os.remove(f)
        r = self.run("config", self.cfg, "--token-file", self.token, "--endpoint", ",".join(self.addr(n) for n in self.names()))
        assert r.returncode == 0, r
        c = json.load(open(self.cfg))
        self.auth = basic(c)

    def names(self):
        return [f"n{i}" for i in range(1, self.n + 1)]

    def addr(self, n):
        return f"127.0.0.1:{self.number(n)}"

    def zone(self, n):
        return self.zones[(int(n[1:]) - 1) % len(self.zones)]

    def start(self, n, binary=None, more=()):
        cmd = [
            binary or self.binary,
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
            "--token-file",
            self.token,
            *self.flags,
            *self.extra(n),
            *more,
        ]
        self.procs[n] = subprocess.Popen(
            cmd,
            stdin=subprocess.DEVNULL,
            stdout=open(f"{self.dir}/{n}.log", "ab"),
            stderr=subprocess.STDOUT,
            group=self.number(n),
        )  # A cut knows a node's sockets by its group.

    def number(self, n):
        return self.port + int(n[1:]) - 1

    def cut(self, side, others=None):
        """Drops all packets between two sets of nodes, until heal(). Clients still reach every node."""
        assert OWN_NETWORK, "a cut needs a network namespace of its own"
        pairs = [(self.number(a), self.number(b)) for a in side for b in others or self.procs if b not in side]
        pairs = ", ".join(f"{a} . {b}, {b} . {a}" for a, b in pairs)
        nft(f"add rule ip c{self.port} cuts meta l4proto tcp ct mark . ct original proto-dst {{ {pairs} }} drop")

    def heal(self):
        nft(f"flush chain ip c{self.port} cuts")

    def kill(self, *ns, sig=signal.SIGKILL):
        for n in ns:
            self.procs[n].send_signal(sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            for n in ns:
                self.procs[n].wait()

    def term(self, *ns):
        self.kill(*ns, sig=signal.SIGTERM)

    def wipe(self, n):
        shutil.rmtree(f"{self.dir}/{n}")

    def alive(self):
        return [n for n, p in self.procs.items() if p.poll() is None]

    def ready(self, n):
        try:
            return self.http(n, "GET", "/readyz", timeout=2)[0] == 200
        except OSError:
            return False

    def run(self, *a, input=None, timeout=300, binary=None, cfg=None):
        return subprocess.run(
            [binary or self.binary, *a],
            env=os.environ | {"VARVE_CONFIG": cfg or self.cfg},
            input=input,
            capture_output=True,
            timeout=timeout,
            text=not isinstance(input, bytes),
            errors=None if isinstance(input, bytes) else "replace",
        )

    def must(self, *a, **k):
        r = self.run(*a, **k)
        assert r.returncode == 0, (a, r.stdout, r.stderr)
        return r.stdout

    def show(self, *a, cut=900, **k):
        t = time.time()
        r = self.run(*a, **k)
        say("$ varve", *a, f"-> exit {r.returncode} in {time.time() - t:.1f}s:", str(r.stdout + r.stderr).strip()[:cut])
        return r

    def js(self, *a, **k):
        try:
            return json.loads(self.run(*a, "--json", **k).stdout)
        except ValueError:
            return {}

    def status(self):
        return self.js("status")

    def codes(self):
        return {p["code"]: p.get("names") or p.get("subjects") or p for p in self.status().get("problems", [])}

    def http(self, n, method, path, body=None, timeout=30, headers=None):
        if headers is None:
            headers = {}
        c = http.client.HTTPConnection(self.addr(n), timeout=timeout)
        try:
            c.request(method, path, body, {"Authorization": getattr(self, "auth", "")} | headers)
            r = c.getresponse()
            return r.status, r.read()
        except http.client.HTTPException as e:
            raise OSError(e) from e
        finally:
            c.close()

    def writes(self, ns, via, timeout=3):
        try:
            return self.http(via, "PUT", f"/v1/files/{ns}/probe", os.urandom(100), timeout)[0] < 300
        except OSError:
            return False

    def stopped(self, spaces, via, timeout=3):
        """The namespaces that take no small write now."""
        out = []
        ts = [threading.Thread(target=lambda ns=ns: self.writes(ns, via, timeout) or out.append(ns)) for ns in spaces]
        for t in ts:
            t.start()
        for t in ts:
            t.join()
        return sorted(out)

    def spaces(self, count, *flags):
        names = [f"lab-{i:02}" for i in range(count)]
        for ns in names:
            self.must("ns", "create", ns, *flags)
            self.must("put", "-", f"varve://{ns}/first", input="hello " + ns)
        return names

    def used(self, n, sub="store"):
        return int(subprocess.run(["du", "-sk", f"{self.dir}/{n}/{sub}"], capture_output=True, text=True).stdout.split()[0]) >> 10

    def metric(self, n, name):
        try:
            return sum(
                float(row.split()[-1])
                for row in self.http(n, "GET", "/metrics", timeout=3)[1].decode().splitlines()
                if row.startswith((name + " ", name + "{"))
            )
        except OSError:
            return 0

    def proc(self, n, file, key):
        return next(int(row.split()[1]) for row in open(f"/proc/{self.procs[n].pid}/{file}") if row.startswith(key))

    def log(self, n, k=5):
        return "\n".join(row[:500] for row in open(f"{self.dir}/{n}.log").read().splitlines()[-k:])

    def close(self):
        for p in [*self.procs.values(), *self.others]:
            if p.poll() is None:
                p.kill()
            p.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def basic(c):
    return "Basic " + base64.b64encode(f"{c['access_key']}:{c['secret_key']}".encode()).decode()


def tree(folder, files, size, seed=0):
    os.makedirs(folder, exist_ok=True)
    rng = random.Random(seed)
    for i in range(files):
        open(f"{folder}/f{i:04}", "wb").write(rng.randbytes(size))
    return folder


def same(a, b):
    return subprocess.run(["diff", "-rq", a, b], capture_output=True).returncode == 0


def groups(c):
    return {x["name"]: x["replicas"] for x in c.js("ns", "ls")}


def brief(c, *a):
    st = c.js("status", *a)
    return st.get("health"), [p["code"] for p in st.get("problems", [])]
