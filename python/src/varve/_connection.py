"""One HTTP/1.1 connection. It never sends anything twice by itself, so its user knows what may have arrived."""

import http.client
import io
import socket
import ssl
import time
from collections.abc import Callable, Mapping
from contextlib import closing
from typing import Any, cast
from urllib.parse import urlsplit

from .config import Config

#: What a connection raises when it breaks.
BROKEN = (OSError, http.client.HTTPException)

CHUNK_BYTES = 256 << 10
#: Up to this much goes in one write, to the namespace's own gateways.
SMALL_BYTES = 1 << 20

# Shorter than a gateway's own limit: a write into a connection that is being closed is in doubt.
_IDLE_SECONDS = 50


class Connection:
    def __init__(self, url: str, config: Config, tls: ssl.SSLContext | None) -> None:
        self.url, self._config, self._tls, self._parts = url, config, tls, urlsplit(url)
        self._early, self._used = b"", time.monotonic()
        secure = self._parts.scheme == "https"
        place = (self._parts.hostname, self._parts.port or (443 if secure else 80))
        self._socket = socket.create_connection(place, config.silence_timeout / 2)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if secure:
            assert tls is not None
            self._socket.settimeout(config.silence_timeout)
            self._socket = tls.wrap_socket(self._socket, server_hostname=self._parts.hostname)
        self._socket.settimeout(config.silence_timeout / 2)

    def close(self) -> None:
        """Sends nothing, so a forked child may close what its parent still uses."""
        self._socket.close()

    def reusable(self) -> bool:
        return time.monotonic() - self._used < _IDLE_SECONDS and not self.has_news()

    def has_news(self) -> bool:
        """Reports, without waiting, whether the gateway has spoken or hung up."""
        self._socket.settimeout(0)
        try:
            self._early += self._socket.recv(4096)
        except (BlockingIOError, ssl.SSLWantReadError):
            return bool(self._early)
        except OSError:
            pass
        finally:
            self._socket.settimeout(self._config.silence_timeout / 2)
        return True

    def start(self, method: str, target: str, headers: Mapping[str, str], body: bytes = b"") -> None:
        lines = [f"{method} {self._parts.path}{target} HTTP/1.1", f"Host: {self._parts.netloc}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        self._used, self._replies = time.monotonic(), _Replies(_Incoming(self))
        self.send("\r\n".join([*lines, "", ""]).encode("ascii") + body)

    def send(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._patiently(self._socket.send, rest) :]

    def await_consent(self) -> bool:
        """Waits for "100 Continue". If something else comes, that is the reply."""
        if not self._replies.peek().startswith(b"HTTP/1.1 100"):
            return False
        while self._replies.readline().strip():
            pass
        return True

    def reply(self) -> http.client.HTTPResponse:
        response = _Response(cast(socket.socket, self._replies))
        response.begin()
        return response

    def receive(self, buffer: memoryview) -> int:
        if not self._early:
            return self._patiently(self._socket.recv_into, buffer)
        count = min(len(buffer), len(self._early))
        buffer[:count], self._early = self._early[:count], self._early[count:]
        return count

    def _patiently(self, move: Callable[[memoryview], int], data: memoryview) -> int:
        # No one time-out would do: a paused gateway should be left soon, and one that is at work should not.
        since = time.monotonic()
        while True:
            try:
                return move(data)
            except TimeoutError:
                if time.monotonic() - since > self._config.answer_timeout:
                    raise TimeoutError("it is alive, but has stalled") from None
            if not self._alive():
                raise TimeoutError("it shows no sign of life")

    def _alive(self) -> bool:
        try:
            with closing(Connection(self.url, self._config, self._tls)) as probe:
                probe.start("HEAD", "/v1/", {})
                return bool(probe._socket.recv(1))
        except OSError:
            return False


class _Response(http.client.HTTPResponse):
    """The library reads headers as it would an e-mail's, which is half of a small request's cost. So this reads the usual head
    itself: one that has come whole, gives a length, and repeats no name. Any other is left to the library."""

    _plain: dict[str, str] | None = None

    def begin(self) -> None:
        head, whole, _ = self.fp.peek().partition(b"\r\n\r\n")
        first, *lines = head.decode("latin-1").split("\r\n")
        headers = {name.lower(): value.strip() for name, _, value in (line.partition(": ") for line in lines)}
        length = headers.get("content-length", "")
        plain = whole and first.startswith(("HTTP/1.1 200 ", "HTTP/1.1 206 ")) and len(headers) == len(lines)
        if not (plain and length.isdecimal()) or "transfer-encoding" in headers or "connection" in headers:
            return super().begin()
        self.fp.read(len(head) + len(whole))
        self._plain, self.status, self.reason, self.length = headers, int(first[9:12]), first[13:], int(length)
        self.chunked = self.will_close = False

    def getheader(self, name: str, default: Any = None) -> Any:
        return super().getheader(name, default) if self._plain is None else self._plain.get(name.lower(), default)


class _Incoming(io.RawIOBase):
    """A connection's bytes, as a file that can be closed without closing it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._connection.receive(memoryview(buffer))


class _Replies(io.BufferedReader):
    """Stands in for the socket that an HTTPResponse asks for a file."""

    def makefile(self, _mode: str) -> "_Replies":
        return self

    def readline(self, size: int | None = -1, /) -> bytes:
        """An HTTPResponse would take the end of the stream for the end of the headers."""
        line = super().readline(size)
        if not line.endswith(b"\n") and len(line) != size:
            raise http.client.RemoteDisconnected("it hung up before its reply was whole")
        return line
