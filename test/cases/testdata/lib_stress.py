"""Shared by the cases about load: varve-lab's generator, and a probe of how a cluster is doing."""

import json
import os
import random
import subprocess
import tempfile
import time

from lib import LAB, VARVE, Cluster, say


def workload(c, name="slice", **changes):
    w = json.load(open(f"workloads/{name}.json")) | changes
    path = f"{c.dir}/workload-{random.getrandbits(32)}.json"
    json.dump(w, open(path, "w"))
    return path


class Load:
    def __init__(self, c, path, *flags, cfg=None):
        self.out = tempfile.mktemp(dir=c.dir)
        self.p = subprocess.Popen(
            [LAB, "load", path, "--config", cfg or c.cfg, "--json", *map(str, flags)],
            stdout=open(self.out, "w"),
            stderr=open(self.out + ".err", "w"),
        )
        c.others.append(self.p)

    def said(self):
        return open(self.out + ".err").read()

    def report(self, limit=600):
        self.p.wait(limit)
        return json.load(open(self.out))


def split(meta, gateways, stores, flags=(), extra=lambda n: [], **more):
    """A cluster whose nodes have one role each, and whose config lists just the gateways."""

    def role(n):
        return "meta" if int(n[1:]) <= meta else "gateway" if int(n[1:]) <= meta + gateways else "store"

    class Split(Cluster):
        def configure(self):
            super().configure()
            config = json.load(open(self.cfg))
            config["endpoints"] = config["endpoints"][meta : meta + gateways]
            json.dump(config, open(self.cfg, "w"))

    c = Split(meta + gateways + stores, flags=flags, extra=lambda n: ["--roles", role(n), *extra(n)], **more)
    c.metas, c.gateways, c.stores = ([n for n in c.names() if role(n) == r] for r in ("meta", "gateway", "store"))
    return c


def call(c, n, method, timeout=80, auth=None, **body):
    status, reply = c.http(n, "POST", "/v1/" + method, json.dumps(body), timeout, {"Authorization": auth} if auth else {})
    return status, json.loads(reply)


MiB = 1 << 20
SMALL = ["--table-memory", "128MiB", "--processors", "2"]


def usage(c, ns):
    """What `ns show` counts, in MiB."""
    shown = c.js("ns", "show", ns)
    return {k: round(shown[k + "_bytes"] / MiB, 1) for k in ("live", "stored", "staged", "uncapped", "raw")}


def with_slow_syncs(ms):
    """Has every sync of the nodes that are started from now on take so much longer, as on a hard disk."""
    start = Cluster.start

    def traced(s, n, binary=None, more=()):
        wrapper = s.dir + "/slow-syncs"
        if not os.path.exists(wrapper):
            with open(wrapper, "w") as f:
                f.write(
                    f"#!/bin/sh\nexec strace -D -f -qq -o /dev/null --seccomp-bpf -e trace=fsync,fdatasync -e signal=none -e "
                    f'inject=fsync,fdatasync:delay_exit={ms * 1000} "{VARVE}" "$@"\n'
                )
            os.chmod(wrapper, 0o755)
        start(s, n, wrapper, more)

    Cluster.start = traced


def small_publishes(name, namespace, jobs, rate):
    return {
        "name": name,
        "op": "publish",
        "jobs": jobs,
        "rate": rate,
        "namespace": {"fixed": namespace},
        "path": {"count": 20000, "depth": 3, "pick": {"uniform": True}},
        "files": {"fixed": 1},
        "size": {"fixed": 200},
        "condition": "paths",
    }


def metrics(c, n):
    try:
        return {
            row.rsplit(" ", 1)[0]: float(row.rsplit(" ", 1)[1])
            for row in c.http(n, "GET", "/metrics", timeout=2)[1].decode().splitlines()
            if row[0] != "#" and "_bucket" not in row
        }
    except OSError:
        return {}


def watch(c, seconds, step=5):
    """Says every few seconds what the gateways carry."""
    before, then = {n: metrics(c, n) for n in c.names()}, time.time()
    for _ in range(seconds // step):
        time.sleep(max(0, then + step - time.time()))
        now = time.time()
        after = {n: metrics(c, n) for n in c.names()}

        def rise(name, nodes=before):
            return sum(max(0, v - before[n].get(k, 0)) for n in nodes for k, v in after[n].items() if k.startswith(name)) / (
                now - then
            )

        writes = 'varve_request_seconds_count{op="write"'
        delay_ms = 1000 * rise('varve_request_seconds_sum{op="write"') / max(rise(writes), 1)
        say(
            f"{rise(writes):.0f} writes a second {[round(rise(writes, [g])) for g in c.gateways]}, "
            f"of {delay_ms:.0f} ms in the gateway; "
            f"{rise('varve_refusals_total'):.0f} refusals a second; {rise('process_cpu_seconds_total'):.1f} cores"
        )
        before, then = after, now
