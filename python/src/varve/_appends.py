"""An append names the blocks that its file has, and sends only what is new.

Each would so add a block, and a log of 100,000 lines would take as many reads. So the short blocks at a file's end are joined as
the digits of a counter carry: eight of about one length become one. A byte is stored again once for each eightfold of its
block's length, until that is a MiB, and a file ends in at most about fifty short blocks (journal 423).
"""

import io
import os
from collections.abc import Callable
from typing import IO, Any

from .errors import Conflict, NotFound
from .reader import BufferedReader, Reader

_CARRY = 8
#: A block of this length is never joined to another.
_LONG_BYTES = 1 << 20


def _rank(size: int) -> int:
    return (size.bit_length() - 1) // (_CARRY.bit_length() - 1)


def blocks_kept(sizes: list[int], added: int, long_bytes: int = _LONG_BYTES) -> int:
    """Returns how many of a file's first blocks stay as they are. The others become one with the added bytes."""
    kept, tail = len(sizes), added
    while tail:
        first, equals = kept, 1
        while first and sizes[first - 1] < long_bytes and _rank(sizes[first - 1]) == _rank(tail):
            first, equals = first - 1, equals + 1
        if equals < _CARRY:
            # A shorter block would be shut in behind the tail, and never be joined.
            shut_in = kept and sizes[kept - 1] < long_bytes and _rank(sizes[kept - 1]) < _rank(tail)
            if not shut_in:
                break
            first = kept - 1
        kept, tail = first, tail + sum(sizes[first:kept])
    return kept


class Appended(io.RawIOBase):
    """A stored file followed by local bytes. The stored ones are fetched only if they are read."""

    def __init__(self, old: Reader, added: IO[bytes], block_bytes: Callable[[], int]) -> None:
        self._old, self._blocks, self._added, self._block_bytes = BufferedReader(old), old.blocks, added, block_bytes
        self._path, self._old_bytes = old.file.path, old.file.size
        self._position = self._old_bytes

    def known(self) -> dict[int, tuple[str, int]]:
        """The blocks that need not be sent, by their offsets."""
        sizes, added = [size for _, size in self._blocks], self._added.seek(0, os.SEEK_END)
        kept = blocks_kept(sizes, added)
        if kept < len(sizes):  # In a namespace of small blocks, a full one is long.
            kept = blocks_kept(sizes, added, min(_LONG_BYTES, self._block_bytes()))
        known, offset = {}, 0
        for block in self._blocks[:kept]:
            known[offset], offset = block, offset + block[1]
        return known

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        position = offset + (0, self._position, self._old_bytes + self._added.seek(0, os.SEEK_END))[whence]
        if position < 0:
            raise ValueError(f"cannot seek to {position}")
        self._position = position
        return position

    def read(self, size: int = -1) -> bytes:
        data = self._read_old(size) if self._position < self._old_bytes else b""
        if size < 0 or len(data) < size:
            self._added.seek(self._position + len(data) - self._old_bytes)
            data += self._added.read(size - len(data) if size >= 0 else -1)
        self._position += len(data)
        return data

    def _read_old(self, size: int) -> bytes:
        self._old.seek(self._position)
        try:
            return bytes(self._old.read(size if size >= 0 else self._old_bytes))
        except NotFound as gone:
            raise Conflict(f"{self._path} has gone since it was opened for appending ({gone}); nothing was applied") from None

    def write(self, data: Any) -> int:
        self._added.seek(0, os.SEEK_END)
        written = self._added.write(data)
        self.seek(0, os.SEEK_END)
        return written

    def flush(self) -> None:
        if not self._added.closed:
            self._added.flush()

    def close(self) -> None:
        super().close()
        self._old.close()
        self._added.close()
