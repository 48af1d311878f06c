"""Reading a file. A read stays on the same contents from its first byte to its last, whichever gateways serve it."""

import io
import os
import re
from collections.abc import Callable, Generator
from dataclasses import dataclass, field, replace
from http.client import HTTPResponse
from typing import Any, TypeVar
from urllib.parse import quote

from ._connection import CHUNK_BYTES, SMALL_BYTES
from ._gateways import Failure
from ._same import HEADER, same_for
from ._session import Session
from ._streams import Stream, joined
from .address import Address
from .errors import Conflict, Invalid, NotFound, Unavailable
from .records import Blocks, File, blocks_of

T = TypeVar("T")

_CONTENT_RANGE = re.compile(r"bytes (\d+)-\d+/(\d+)")


@dataclass(frozen=True)
class Found:
    """Where some contents were seen. Any number of threads or processes may read ranges of them."""

    address: Address
    etag: str
    #: The caller named no version, and the address was pinned for it.
    newest: bool
    #: Empty unless the file was looked up.
    blocks: Blocks = field(default=(), repr=False)


def look_up(session: Session, address: Address) -> tuple[File, Found]:
    request = {"namespace": address.namespace, "ref": address.ref, "path": address.path}
    reply = session.query(address.namespace, "Stat", request, same_for(session.config, address))
    file = File._decode(reply["file"])
    return file, Found(address.pin(int(reply["at"])), file.etag, not address.ref, blocks_of(reply))


class Download:
    """The bytes from `start` up to `end`, which are clipped to the file. A negative start counts from its end."""

    def __init__(self, session: Session, what: Address | Found, start: int = 0, end: int | None = None) -> None:
        self._session, self._start, self._end = session, start, end
        self._found = what if isinstance(what, Found) else Found(what, "", False)

    def read(self) -> bytes:
        return joined(self.chunks())

    def chunks(self, expected_bytes: int = 0) -> Generator[bytes, None, None]:
        large = (expected_bytes if self._end is None else self._end - self._start) > SMALL_BYTES
        attempts = self._session.attempts(None if large else self._found.address.namespace)
        while self._end is None or self._start < self._end:
            try:
                for chunk in self._attempt(attempts.next()):
                    attempts.progressed()
                    yield chunk
                attempts.record(None)
                return
            except Failure as failure:
                attempts.record(failure)
                if failure.status == 416:
                    return
                try:
                    if not failure.passing:
                        self._look_elsewhere(failure)
                    else:
                        attempts.wait(failure)
                except Failure as last:
                    raise last.unapplied() from None

    def _look_elsewhere(self, failure: Failure) -> None:
        """One who asked for no version should hear of no expired one: the newest may well have the same contents."""
        found = self._found
        if not found.newest or not isinstance(failure.error, NotFound | Conflict):
            raise failure
        if not found.address.ref:
            raise Unavailable(f"{found.address} was replaced, and its version expired, while it was being read; read it again")
        self._found = replace(found, address=replace(found.address, ref=""))

    def _attempt(self, url: str) -> Generator[bytes, None, None]:
        address = self._found.address
        same = same_for(self._session.config, address)
        with self._session.transport.exchange(url, address.namespace) as exchange:
            exchange.start("GET", f"/v1/files/{address.host}/{_escape(address.path)}", self._headers() | same.headers())
            response = exchange.reply()
            same.hear(response.getheader(HEADER))
            left, chunk = self._accept(url, response), b""
            while left:
                with exchange.guard():
                    chunk = response.read(CHUNK_BYTES)
                if not chunk:
                    # A gateway that fails in the middle of a body cannot say why, but the next one can.
                    raise Failure.silence(url, "its reply broke off")
                self._start, left = self._start + len(chunk), left - len(chunk)
                if left:
                    yield chunk
        # The connection is free by now, since one who knows the size need not ask for more.
        if chunk:
            yield chunk

    def _headers(self) -> dict[str, str]:
        headers = {"If-Match": f'"{self._found.etag}"'} if self._found.etag else {}
        if self._start < 0:
            headers["Range"] = f"bytes={self._start}"
        elif self._start or self._end is not None:
            headers["Range"] = f"bytes={self._start}-{'' if self._end is None else self._end - 1}"
        return headers

    def _accept(self, url: str, response: HTTPResponse) -> int:
        """Checks that the reply announces the very bytes that were asked for, and returns how many they are."""
        at, etag = response.getheader("Varve-At", ""), response.getheader("Etag", "").strip('"')
        if not at.isdecimal() or not etag or response.length is None or self._found.etag not in ("", etag):
            raise Failure.silence(url, "its reply lacks the headers of the file")
        part = _CONTENT_RANGE.fullmatch(response.getheader("Content-Range", ""))
        if response.status != (206 if part else 200):
            raise Failure.silence(url, "its reply does not say which range it has")
        offset, size = map(int, part.groups()) if part else (0, response.length)
        start, end, _ = slice(self._start, self._end).indices(size)
        if (offset, response.length) != (start, end - start):
            raise Failure.silence(url, "it sent another range than was asked for")
        self._start, self._end = start, end
        if not self._found.etag:
            self._found = Found(self._found.address.pin(int(at)), etag, not self._found.address.ref)
        return end - start


def _escape(path: str) -> str:
    try:
        return quote(path)
    except UnicodeEncodeError:
        raise Invalid(f"{path!r} is not UTF-8") from None


def stream_of(session: Session, found: Found, size: int) -> Stream:
    return Stream(lambda start, end: Download(session, found, start, end).chunks(), size)


class Reader(io.RawIOBase):
    """A file as it was when it was opened. It asks for little after a seek, and streams once it is read on."""

    def __init__(self, session: Session, address: Address) -> None:
        self._position = 0
        self._stream: Stream | None = None
        self.file, found = look_up(session, address)
        self.blocks, self._stream = found.blocks, stream_of(session, found, self.file.size)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        position = offset + (0, self._position, self.file.size)[whence]
        if position < 0:
            raise Invalid(f"cannot seek to {position}")
        self._position = position
        return position

    def readinto(self, buffer: Any) -> int:
        into = memoryview(buffer).cast("B")
        # A buffered reader asks for the end of a long read by itself. And most who begin at the start go on.
        expected = len(into) + (io.DEFAULT_BUFFER_SIZE if self._position else SMALL_BYTES)
        taken = self._open_stream().take(self._position, len(into), expected)
        into[: len(taken)] = taken
        self._position += len(taken)
        return len(taken)

    def readall(self) -> bytes:
        data = self._open_stream().read(self._position, max(self._position, self.file.size))
        self._position += len(data)
        return data

    def _open_stream(self) -> Stream:
        if self._stream is None:
            raise Invalid("the file is closed")
        return self._stream

    def close(self) -> None:
        if self._stream is not None:
            self._stream.hang_up()
        self._stream = None
        super().close()


def staying_on_failure(read: Callable[..., T]) -> Callable[..., T]:
    """A read of several steps drops what it has gathered if one fails. So it goes back, or its repeat would skip that."""

    def read_or_stay(file: Any, /, *arguments: Any, **options: Any) -> T:
        start = file.tell()
        try:
            return read(file, *arguments, **options)
        except BaseException:
            if not file.closed:
                file.seek(start)
            raise

    return read_or_stay


class BufferedReader(io.BufferedReader):
    read = staying_on_failure(io.BufferedReader.read)
    readinto = staying_on_failure(io.BufferedReader.readinto)
    readline = staying_on_failure(io.BufferedReader.readline)
    readlines = staying_on_failure(io.BufferedReader.readlines)
