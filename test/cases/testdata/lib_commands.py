"""Shared by the cases about mirrors and the command line: two sites, calls of the HTTP API, and a proxy that can delay or
hold requests."""

import json
import os
import socket
import socketserver
import subprocess
import sys
import threading
import urllib.parse

from lib import DEV, PORT, VARVE, Cluster, say, until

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


def api(c, method, via=None, **request):
    status, body = c.http(via or c.alive()[0], "POST", "/v1/" + method, json.dumps(request), timeout=90)
    return json.loads(body)


def must_api(c, method, **request):
    r = api(c, method, **request)
    assert "error" not in r, (method, r)
    return r


def start_mirror(to, config, ns, *more):
    p = subprocess.Popen(
        [VARVE, "mirror", "create", ns, "--from", config, "--once", *more],
        env=os.environ | {"VARVE_CONFIG": to.cfg},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    to.others.append(p)
    return p


def ended(p, limit=200):
    out = p.communicate(timeout=limit)[0]
    say(f"mirror create -> exit {p.returncode}:", out.strip()[:900])
    return p.returncode, out


class Link:
    """An HTTP proxy before one gateway, as a slow line between two sites is. `before(method, path, body)` may wait. `config`
    leads through it."""

    def __init__(self, c, before, port, node="n1"):
        class Handler(socketserver.StreamRequestHandler):
            def handle(h):
                try:
                    up = socket.create_connection(("127.0.0.1", c.number(node)))
                    for sock in (up, h.connection):
                        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

                    def back():
                        try:
                            while data := up.recv(1 << 16):
                                h.connection.sendall(data)
                            h.connection.shutdown(socket.SHUT_RDWR)
                        except OSError:
                            pass

                    threading.Thread(target=back, daemon=True).start()
                    while head := h.rfile.readline():
                        method, path = head.decode().split()[:2]
                        size = 0
                        while (line := h.rfile.readline()).strip():
                            head += line
                            if line.lower().startswith(b"content-length:"):
                                size = int(line[15:])
                        body = h.rfile.read(size)
                        before(method, urllib.parse.unquote(path), body)
                        up.sendall(head + b"\r\n" + body)
                    up.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        class Server(socketserver.ThreadingTCPServer):
            daemon_threads = allow_reuse_address = True
            request_queue_size = 512

        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
        config = json.load(open(c.cfg)) | {"endpoints": [f"http://127.0.0.1:{port}"], "only_endpoints": True}
        self.config = f"{c.dir}/link-{port}.json"
        json.dump(config, open(self.config, "w"))
