"""A gateway's stand-in, which passes requests on to a real one, and spoils those that it is told to."""

import http.client
import json
import re
import threading
from collections import defaultdict, deque
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Proxy(ThreadingHTTPServer):
    def __init__(self, gateway):
        super().__init__(("127.0.0.1", 0), Request)
        self.gateway, self.url = gateway.partition("://")[2], f"http://127.0.0.1:{self.server_port}"
        #: By route, such as "publish" or "Settle": what is done to the next requests, and then to all the rest.
        self.next, self.always = defaultdict(deque), {}
        self.routes, self.held, self.file_bytes = [], [], 0
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        pass  # Clients hang up on it.


class Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_POST(self):
        proxy, route = self.server, self.path.split("/")[2]
        self.body = self.read_body()
        proxy.routes.append(route)
        (proxy.next[route].popleft() if proxy.next[route] else proxy.always.get(route, pass_on))(self)

    do_GET = do_HEAD = do_POST

    def read_body(self):
        if "Transfer-Encoding" not in self.headers:
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        chunks = []
        while chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]:
            chunks.append(chunk)
        return b"".join(chunks)

    def forward(self):
        # A gateway takes plain HTTP from loopback.
        connection = http.client.HTTPConnection(self.server.gateway)
        headers = {name: value for name, value in self.headers.items() if name not in ("Transfer-Encoding", "Expect")}
        connection.request(self.command, self.path, self.body, headers)
        with connection.getresponse() as response:
            reply = response.status, dict(response.headers), response.read()
        connection.close()
        return reply

    def answer(self, status, headers, body):
        self.server.file_bytes += len(body) if self.command == "GET" else 0
        if self.path == "/v1/ReadFiles":
            self.server.file_bytes += sum(len(data) * 3 // 4 for data in re.findall(rb'"data": *"([^"]*)"', body))
        self.send_response_only(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


def pass_on(request):
    request.answer(*request.forward())


def lose_request(request):
    request.close_connection = True


def lose_reply(request):
    request.forward()
    request.close_connection = True


def hold(request):
    """Keeps the request, for the test to deliver late."""
    request.server.held.append(request)
    request.close_connection = True


def cut_reply(request):
    status, headers, body = request.forward()
    request.answer(status, headers, body[: len(body) // 2])
    request.close_connection = True


def error_page(request):
    request.forward()
    request.answer(503, {"Content-Type": "text/html"}, b"<h1>Service Unavailable</h1>")


def refuse(code, after_applying=False, **fields):
    error = {"code": code, "message": "so says the test", "paths": [], "head": "0", "retry_after_ms": 0}
    error |= {"settled": False, "stale_request": False, "in_progress": False, **fields}

    def fault(request):
        if after_applying:
            request.forward()
        request.answer(500, {"Content-Type": "application/json"}, json.dumps({"error": error}).encode())

    return fault
