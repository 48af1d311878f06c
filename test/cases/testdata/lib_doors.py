"""Shared by the cases about the doors: keys, kept connections, and small clusters."""

import http.client
import json
import socket
import sys

SMALL = ["--table-memory", "128MiB"]
CONTROL = "control" in sys.argv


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


SETTINGS = {"copies": {"data": 1, "parity": 1}, "stripe": {"data": 2, "parity": 1}}


def create(c, name, **settings):
    status, answer = Kept(c.addr("n1"), c.auth).call("CreateNamespace", name=name, settings=SETTINGS | settings)
    assert status == 200, answer
    return answer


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
