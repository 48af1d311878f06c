"""How much an open file asks for at a time. A reader who hops about wants little, and one who reads on wants one long reply."""

import io
import os
from collections.abc import Callable, Generator, Iterator
from itertools import islice

#: Gives the bytes from a start up to an end.
Fetch = Callable[[int, int], Generator[bytes, None, None]]

# Each request of a reader who reads on is so many times what it has had since its last hop,
# and from _STEADY_BYTES on all the rest.
_GROWTH, _STEADY_BYTES = 8, 4 << 20
# To read past this much costs less than a new connection, which is the price of leaving a reply unread.
_SKIPPED_BYTES = 1 << 20
_FEW_PARTS = 16


def joined(parts: Iterator[bytes | memoryview]) -> bytes:
    """`join` would hold a large file twice, and memory that is new costs more than the download does."""
    first = list(islice(parts, _FEW_PARTS))
    if len(first) < _FEW_PARTS:
        return b"".join(first)
    whole = io.BytesIO()
    whole.writelines(first)
    whole.writelines(parts)
    return whole.getvalue()  # That is no copy.


class Stream:
    """Reads a file from any position, and keeps its reply open while the reads follow each other. It is for one thread."""

    def __init__(self, fetch: Fetch, size: int) -> None:
        self._fetch, self._size, self._pid = fetch, size, os.getpid()
        self._chunks: Generator[bytes, None, None] | None = None
        #: What has come and was not taken. It begins at `_position`, and the reply goes on to `_reply_end`.
        self._rest = memoryview(b"")
        self._position = self._reply_end = self._run_start = 0

    def take(self, start: int, most: int, expected: int) -> memoryview:
        """Returns up to `most` bytes, and none only at the file's end. `expected` is how many the caller is sure to want."""
        if start >= self._size or not most:
            return memoryview(b"")
        self._go_to(start)
        if self._position == self._reply_end:
            self._ask(expected)
        return self._next(most)

    def read(self, start: int, end: int) -> bytes:
        return joined(self._parts(start, end))

    def _parts(self, start: int, end: int) -> Iterator[memoryview]:
        while part := self.take(start, end - start, end - start):
            yield part
            start += len(part)

    def _go_to(self, start: int) -> None:
        if self._pid != os.getpid():
            self.hang_up()
        if self._position < start <= min(self._reply_end, self._position + _SKIPPED_BYTES):
            while self._position < start:
                self._next(start - self._position)
        elif start != self._position:
            self._drain()
            self.hang_up()
            self._position = self._reply_end = self._run_start = start

    def _drain(self) -> None:
        if self._chunks is not None and self._reply_end - self._position - len(self._rest) <= _SKIPPED_BYTES:
            try:
                for _ in self._chunks:
                    pass
            except Exception:  # Nobody has asked for these bytes, so their failure is nobody's.
                return

    def _ask(self, expected: int) -> None:
        run = self._position - self._run_start
        length = self._size if run >= _STEADY_BYTES else max(expected, _GROWTH * run)
        self._reply_end = min(self._position + length, self._size)
        self._chunks = self._fetch(self._position, self._reply_end)

    def _next(self, most: int) -> memoryview:
        if not self._rest:
            assert self._chunks is not None
            try:
                self._rest = memoryview(next(self._chunks))
            except BaseException:
                self.hang_up()  # So the next read asks again.
                raise
        taken, self._rest = self._rest[:most], self._rest[most:]
        self._position += len(taken)
        if self._position == self._reply_end:
            self._finish_reply()
        return taken

    def _finish_reply(self) -> None:
        """A download notes its gateway's success only at its end."""
        if self._chunks is not None:
            next(self._chunks, None)
        self.hang_up()  # Even an empty view keeps its chunk in memory.

    def hang_up(self) -> None:
        if self._chunks is not None:
            self._chunks.close()
        self._chunks, self._rest, self._reply_end, self._pid = None, memoryview(b""), self._position, os.getpid()
