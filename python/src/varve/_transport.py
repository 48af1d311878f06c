"""Single attempts: a request to one gateway, which gives a reply or raises a Failure."""

import base64
import json
import ssl
import weakref
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from http.client import HTTPResponse
from typing import Any

from ._connection import BROKEN, Connection
from ._gateways import Failure, Gateways
from ._same import HEADER, Same
from .config import Config
from .errors import Invalid

JSON, PROTOBUF = "application/json", "application/protobuf"

_MOST_IDLE = 64
_CLUSTER = "Varve-Cluster"


class Transport:
    """One process's connections. Threads share them without a lock, since a deque's ends are atomic."""

    def __init__(self, config: Config) -> None:
        self.gateways = Gateways(config)
        self._config = config
        self._idle: defaultdict[str, deque[Connection]] = defaultdict(deque)
        self._headers = {"User-Agent": "varve-python", "Varve-Knows": "folder-snapshots"}
        if config.cluster_id:
            self._headers[_CLUSTER] = config.cluster_id
        if config.access_key or config.secret_key:
            self._headers["Authorization"] = (
                "Basic " + base64.b64encode(f"{config.access_key}:{config.secret_key}".encode()).decode()
            )
        try:
            secure = any(url.startswith("https://") for url in self.gateways.listed)
            self._tls = ssl.create_default_context(cadata=config._authorities() if config.ca_file else None) if secure else None
        except OSError as error:
            raise Invalid(f"cannot read the config's ca_file {config.ca_file}: {error}") from None
        weakref.finalize(self, _close_all, self._idle)

    @property
    def cluster_id(self) -> str:
        return self._headers.get(_CLUSTER, "")

    def close(self) -> None:
        _close_all(self._idle)

    @contextmanager
    def exchange(self, url: str, namespace: str) -> Iterator["Exchange"]:
        """Lends a connection. It is kept for another request only if this one was sent, and its reply read, to the end."""
        exchange = Exchange(self._connect(url), self._headers, self.gateways, namespace)
        try:
            yield exchange
        finally:
            if exchange.finished() and len(self._idle[url]) < _MOST_IDLE:
                self._idle[url].append(exchange.connection)
            else:
                exchange.connection.close()

    def call(self, url: str, namespace: str, method: str, request: Mapping[str, Any], same: Same | None = None) -> dict[str, Any]:
        body, same = json.dumps(request).encode(), same or Same()
        with self.exchange(url, namespace) as exchange:
            headers = {"Content-Type": JSON, "Content-Length": str(len(body)), **same.headers()}
            exchange.start("POST", "/v1/" + method, headers, body)
            data = exchange.read_all(response := exchange.reply(), JSON)
        same.hear(response.getheader(HEADER))
        try:
            return dict(json.loads(data))
        except (ValueError, TypeError):
            raise Failure.silence(url, "its reply is not Varve's") from None

    def _connect(self, url: str) -> Connection:
        with suppress(IndexError):
            while not (connection := self._idle[url].pop()).reusable():
                connection.close()
            return connection
        try:
            return Connection(url, self._config, self._tls)
        except BROKEN as error:
            failure = Failure.silence(url, error, doubt=False)
            if isinstance(error, ssl.SSLCertVerificationError):
                authority = self._config.ca_file or "the system's authorities"
                failure.distrust = (
                    f"the certificate of {url} is not trusted by {authority} ({error.verify_message}); set the config's ca_file, "
                    "or VARVE_CA_FILE, to the cluster's authority, and use a name that the certificate has"
                )
        try:
            raise failure
        finally:
            del failure


def _close_all(idle: Mapping[str, deque[Connection]]) -> None:
    for connections in list(idle.values()):
        with suppress(IndexError):
            while True:
                connections.pop().close()


class Exchange:
    """One request and its reply. Only its own trouble becomes a Failure, never that of a local file or a callback."""

    def __init__(self, connection: Connection, headers: dict[str, str], gateways: Gateways, namespace: str) -> None:
        self.connection, self._headers, self._gateways, self._namespace = connection, headers, gateways, namespace
        self._response: HTTPResponse | None = None
        #: Set while the gateway has had only a part of the request.
        self.cut_short = False

    def finished(self) -> bool:
        response = self._response
        return response is not None and response.length == 0 and not response.will_close and not self.cut_short

    @contextmanager
    def guard(self) -> Iterator[None]:
        try:
            yield
        except BROKEN as error:
            raise Failure.silence(self.connection.url, error) from None

    def start(self, method: str, target: str, headers: Mapping[str, str], body: bytes = b"") -> None:
        self.cut_short = True
        # A gateway may refuse and hang up before it has the body. Its reason can still be read.
        with self.guard(), suppress(ConnectionError, ssl.SSLError):
            self.connection.start(method, target, {**self._headers, **headers}, body)
            self.cut_short = False

    def reply(self) -> HTTPResponse:
        """Returns a success, with its body unread. What is not Varve's word, such as a proxy's error page, leaves doubt."""
        with self.guard():
            response = self._response = self.connection.reply()
        # An address may come to be another cluster's, so all later requests say which one they are meant for.
        if (cluster := response.getheader(_CLUSTER)) and self._headers.setdefault(_CLUSTER, cluster) != cluster:
            raise Failure.silence(self.connection.url, f"it is of cluster {cluster}, and not of {self._headers[_CLUSTER]}")
        self._gateways.hear(self._namespace, response.getheader("Varve-Gateways"))
        if response.status // 100 == 2:
            return response
        try:
            failure = Failure.refusal(response.status, json.loads(self.read_all(response, JSON))["error"])
        except (ValueError, KeyError, TypeError):
            failure = self._foreign(response)
        try:
            raise failure from None
        finally:
            del failure  # A cycle would keep the callers' frames, and so their unclosed files, until the collector runs.

    def read_all(self, response: HTTPResponse, content_type: str) -> bytes:
        # If only the connection's end marks the body's, a part would pass for the whole.
        given = response.getheader("Content-Type", "").partition(";")[0].strip().lower()
        if given != content_type or response.length is None and not response.chunked:
            raise self._foreign(response)
        with self.guard():
            return response.read()

    def _foreign(self, response: HTTPResponse) -> Failure:
        return Failure.silence(self.connection.url, f"its reply ({response.status} {response.reason}) is not Varve's")
