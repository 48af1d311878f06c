"""Shared by the cases about the doors: keys, kept connections, and small clusters."""

import collections
import http.client
import json
import os
import random
import socket
import sys
import threading
import time

from lib import Cluster, groups, say, until, verdict

SMALL = ["--table-memory", "128MiB"]
CONTROL = "control" in sys.argv


def key(c, name, *rights):
    return c.js("key", "create", name, *rights)


class Kept:
    """One connection that is kept alive, as every library keeps its own."""

    def __init__(self, addr, auth=None, timeout=90):
        self.addr, self.auth, self.timeout, self.conn = addr, auth, timeout, None

    def ask(self, method, path, body=None, headers=None, auth=...):
        if headers is None:
            headers = {}
        auth = self.auth if auth is ... else auth
        self.conn = self.conn or http.client.HTTPConnection(self.addr, timeout=self.timeout)
        try:
            self.conn.request(method, path, body, ({"Authorization": auth} if auth else {}) | headers)
            r = self.conn.getresponse()
            self.headers = r.headers
            return r.status, r.read()
        except (OSError, http.client.HTTPException) as e:
            self.conn.close()
            self.conn = None
            return 0, repr(e).encode()

    def call(self, method, _auth=..., **fields):
        status, body = self.ask("POST", "/v1/" + method, json.dumps(fields).encode(), auth=_auth)
        try:
            return status, json.loads(body)
        except ValueError:
            return status, {"raw": body[:300]}


def admin(c):
    return json.load(open(c.cfg))


SETTINGS = {"copies": {"data": 1, "parity": 1}, "stripe": {"data": 2, "parity": 1}}


def create(c, name, **settings):
    status, answer = Kept(c.addr("n1"), c.auth).call("CreateNamespace", name=name, settings=SETTINGS | settings)
    assert status == 200, answer
    return answer


def rss(c, n):
    return c.proc(n, "status", "VmRSS") >> 10 if n in c.alive() else 0


def raw(method, path, body=b"", auth=None, more=""):
    return (
        f"{method} {path} HTTP/1.1\r\nHost: localhost\r\n"
        + (f"Authorization: {auth}\r\n" if auth else "")
        + f"{more}Content-Length: {len(body)}\r\n\r\n"
    ).encode() + body


def connect(addr):
    host, port = addr.split(":")
    s = socket.create_connection((host, int(port)))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return s


def two_homes():
    """Six nodes, "busy" and "neighbour" on the same three, and "far" on the others. All share the cores, so "far" shows what
    the machine alone costs."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])  # So that the load means the same on any machine.
    c = Cluster(6, SMALL, zones="abc")
    names = [f"lab-{i}" for i in range(6)]
    until(lambda: len(c.status().get("nodes", [])) == 6, 10)
    time.sleep(3)
    for n in names:
        create(c, n, block_size=4096)
        assert c.http("n1", "PUT", f"/v1/files/{n}/small", b"hello")[0] == 200
    g = {n: set(r) for n, r in groups(c).items()}
    for busy in names:
        same, far = [n for n in names if n != busy and g[n] == g[busy]], [n for n in names if not g[n] & g[busy]]
        if same and far:
            return c, busy, same[0], far[0], sorted(g[far[0]])
    raise AssertionError(g)


def beside(c, via, request, jobs, seconds, watched, watch_via):
    """Has so many jobs repeat a request, heeding each time to retry, while a small file is read in each watched namespace.
    Returns, for each of those, its reads' (seconds, status, body)."""
    import asyncio

    end, seen, answers = time.time() + seconds, {ns: [] for ns in watched}, collections.Counter()

    def watch(ns):
        kept = Kept(c.addr(watch_via), c.auth)
        while time.time() < end:
            began = time.time()
            status, body = kept.ask("GET", f"/v1/files/{ns}/small")
            seen[ns].append((time.time() - began, status, body))
            time.sleep(0.1)

    async def job():
        await asyncio.sleep(random.random())
        r, w = await asyncio.open_connection(*c.addr(via).split(":"))
        while time.time() < end:
            w.write(request)
            head = (await r.readuntil(b"\r\n\r\n")).decode()
            h = dict(row.split(": ", 1) for row in head.split("\r\n")[1:-2])
            await r.readexactly(int(h["Content-Length"]))
            answers[head[9:12]] += 1
            await asyncio.sleep(int(h.get("Retry-After", 0)))

    async def run():
        await asyncio.wait([asyncio.create_task(job()) for _ in range(jobs)], timeout=seconds)

    ts = [threading.Thread(target=watch, args=(ns,)) for ns in watched]
    for t in ts:
        t.start()
    asyncio.run(run())
    for t in ts:
        t.join()
    say(jobs, "jobs got", dict(answers))
    for ns, reads in seen.items():
        times = sorted(t for t, _, _ in reads)
        say(
            ns,
            f"{len(reads)} reads, median {times[len(times) // 2]:.3f} s, slowest {times[-1]:.1f} s, failed "
            f"{sum(s != 200 for _, s, _ in reads)}",
            next((b[:200] for _, s, b in reads if s != 200), ""),
        )
    return seen


def judge_neighbour(seen, neighbour, far):
    failed, mean = (
        sum(s != 200 for _, s, _ in seen[neighbour]),
        {ns: sum(t for t, _, _ in seen[ns]) / len(seen[ns]) for ns in seen},
    )
    verdict(
        not failed and mean[neighbour] < max(0.8, 4 * mean[far]),
        f"in a quiet namespace, {failed} of {len(seen[neighbour])} reads of 5 bytes failed, and they "
        f"took {mean[neighbour]:.2f} s on average; on other nodes of the same cores, {mean[far]:.2f} s",
    )
