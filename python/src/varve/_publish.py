"""A publish: changes, their bytes and the commit, in one request and in bounded memory."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any
from urllib.parse import quote, urlencode

import google_crc32c

from . import _wire
from ._connection import BROKEN, CHUNK_BYTES, SMALL_BYTES
from ._gateways import Failure
from ._labels import Labels, joined
from ._same import HEADER, same_for
from ._session import Message, Session, Write
from ._sources import Item
from ._transport import PROTOBUF, Exchange
from ._turns import Turns
from .address import Address
from .changes import Copy, Put, Restore
from .errors import Full, Unavailable
from .records import Outcome

# How long an upload trusts its own count of logged time. A stale ID would cost the whole upload again.
_CLOCK_SECONDS = 10


def commit_options(message: str, author: str, key: str, if_head: int | None, labels: Labels = None) -> Message:
    options = {"message": message, "author": author, "idempotency_key": key, "if_head": if_head, "labels": joined(labels)}
    return {name: value for name, value in options.items() if value not in ("", None, [])}


class Publish:
    """`count` is told of the files' bytes as they go, and of minus that many when an attempt starts over."""

    def __init__(
        self,
        session: Session,
        to: Address,
        items: Sequence[Item],
        options: Mapping[str, Any],
        count: Callable[[int], None],
        turns: Turns | None = None,
    ) -> None:
        self._session, self._to, self._options, self._count = session, to, options, count
        self._sent = self._furthest = 0
        self._turns = turns or Turns()
        self._key_ahead: dict[str, str] = {}
        self._take(items)

    def _take(self, items: Sequence[Item]) -> None:
        self._items, self._size = items, sum(item.unsent_bytes() for item in items)
        self._small = self._size + sum(len(item.change.path) + 64 + 80 * len(item.known) for item in items) <= SMALL_BYTES

    def run(self, protection: str, hold: bool = False) -> Outcome:
        """With `hold` the transaction keeps the blocks, and drops the changes."""
        self._query = {"protection": protection} | ({"hold": "true"} if hold else {})
        if self._to.ref:
            # Each attempt has a new ID. By this the gateway knows that its check of a large write is for the same one.
            self._options = {**self._options, "write_name": os.urandom(16)}
        try:
            return self._write()
        except Full:
            if not (key := self._options.get("idempotency_key")):
                raise
        # A first run may have taken the room. A gateway that is told the key ahead of the bytes needs none for a repeat.
        self._key_ahead = {"Varve-Key-Ahead": quote(key, safe="")}
        return self._write()

    def _write(self) -> Outcome:
        write = Write(self._session, self._to.namespace, self._advice(), spread=not self._small)
        return Outcome._decode(write.run(self._attempt_skipping))

    def _attempt_skipping(self, url: str, write: Write) -> Message:
        self._target = f"/v1/publish/{self._to.host}?" + urlencode({"bytes": self._size, **self._query})
        try:
            return self._attempt(url, write)
        except Failure as failure:
            # A gateway of an earlier release knows no append, and so gets the whole file.
            if "Put has an unknown field" in str(failure.error) and any(item.appends for item in self._items):
                failure.error, failure.send_bytes = Unavailable(str(failure.error)), True
            if failure.send_bytes:
                self._count(self._size - sum(item.size for item in self._items))
                self._take([replace(item, known={}, appends=False) for item in self._items])
            raise

    def _headers(self) -> dict[str, str]:
        return self._same() | self._key_ahead

    def _same(self) -> dict[str, str]:
        """A source at a pinned version must be that of the namespace which was pinned. And a branch must be the one meant."""
        headers: dict[str, str] = {}
        for ref in {item.change.source_ref for item in self._items if isinstance(item.change, Copy | Restore)}:
            headers |= same_for(self._session.config, replace(self._to, ref=ref)).headers()
        if self._to._branch_id:
            headers[HEADER] = f"{headers.get(HEADER, '')} {self._to.host}={self._to._branch_id}".lstrip()
        return headers

    def _advice(self) -> str:
        if self._to.ref:
            return "look at the paths in the transaction, or abort it; a put without a condition can simply be repeated"
        if self._options.get("idempotency_key"):
            return "repeat it with the same key, and it applies at most once"
        return "look at the paths before you repeat it; with an idempotency key, a write can simply be repeated"

    def _attempt(self, url: str, write: Write) -> Message:
        self._count(-self._sent)
        self._sent = 0
        body = b"".join(self._changes()) + _wire.commit_part(write.mint(), self._options) if self._small else b""
        with self._session.transport.exchange(url, self._to.namespace) as exchange:
            if self._small:
                exchange.start("POST", self._target, {"Content-Length": str(len(body)), **self._headers()}, body)
            else:
                self._stream(exchange, write)
            data = exchange.read_all(exchange.reply(), PROTOBUF)
            try:
                if not exchange.cut_short:
                    return _wire.outcome(data)
            except (IndexError, KeyError):
                pass
            raise Failure.silence(url, "its reply is not Varve's")

    def _stream(self, exchange: Exchange, write: Write) -> None:
        """Sends as much as the gateway will take. The ID comes last, since without its commit a body publishes nothing."""
        exchange.start("POST", self._target, {"Transfer-Encoding": "chunked", "Expect": "100-continue", **self._headers()})
        exchange.cut_short = True
        with exchange.guard():
            if not exchange.connection.await_consent():
                return
        pieces = self._changes()
        while len(pending := self._next_chunk(pieces)) >= CHUNK_BYTES:
            if not _send_chunk(exchange, pending):
                return
            # Failing at the same place could go on for ever, so only getting much further is progress.
            if self._sent > 2 * self._furthest:
                self._furthest = self._sent
                write.attempts.progressed()
        pending += _wire.commit_part(write.mint(_CLOCK_SECONDS), self._options)
        exchange.cut_short = not _send_chunk(exchange, pending, end=b"0\r\n\r\n")

    def _next_chunk(self, pieces: Iterator[bytes]) -> bytearray:
        chunk = bytearray()
        with self._turns.take(self._size // max(1, len(self._items))):
            for piece in pieces:
                chunk += piece
                if len(chunk) >= CHUNK_BYTES:
                    break
        return chunk

    def _changes(self) -> Iterator[bytes]:
        for item in self._items:
            yield _wire.change_part(item.change, item.size, item.appends)
            if not isinstance(item.change, Put):
                continue
            crc = start = 0
            for end, block in [*item.known.items(), (item.size, None)]:
                if start < end or not item.known:
                    yield _wire.data_part(end - start)
                    for chunk in item.chunks(start, end):
                        crc = google_crc32c.extend(crc, chunk)
                        yield chunk
                        self._sent += len(chunk)
                        self._count(len(chunk))
                if block:
                    yield _wire.known_part(*block)
                    start = end + block[1]
            yield _wire.end_part(crc)


def _send_chunk(exchange: Exchange, data: bytearray, end: bytes = b"") -> bool:
    """Returns false if the gateway has answered or hung up instead of taking it."""
    if exchange.connection.has_news():
        return False
    with exchange.guard():
        try:
            exchange.connection.send(b"".join((b"%x\r\n" % len(data), data, b"\r\n", end)))
        except BROKEN as error:
            if isinstance(error, TimeoutError):
                raise
            return False
    return True
