"""Reading many small files, with one request for hundreds of them."""

import binascii
import hashlib
import io
import json
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from ._gateways import Failure
from ._same import same_for
from ._session import Message, Session
from .address import Address
from .errors import Damaged, Unavailable, VarveError
from .records import File

T = TypeVar("T")

SMALL_FILE_BYTES = 256 << 10
# A batch is small enough that a folder of a thousand files keeps several workers busy.
_BATCH_FILES, _BATCH_BYTES = 256, 2 << 20
# What one request may name.
_MOST_PATHS, _MOST_PATH_BYTES = 1000, 60_000
_KEPT_BYTES = 64 << 20


class Content(NamedTuple):
    """A whole file, whose bytes have been checked against its hashes."""

    file: File
    data: bytes

    @staticmethod
    def decode(file: Message, data: bytes) -> "Content":
        return Content(File._decode(file), data)


def in_batches(files: Iterable[T], size_of: Callable[[T], int]) -> Iterator[list[T]]:
    batch: list[T] = []
    size = 0
    for file in files:
        batch.append(file)
        if (size := size + size_of(file)) >= _BATCH_BYTES or len(batch) == _BATCH_FILES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def in_requests(paths: Sequence[str]) -> Iterator[Sequence[str]]:
    """Halves a list of paths until each part fits."""
    if len(paths) <= 1 or len(paths) <= _MOST_PATHS and len(json.dumps(paths)) <= _MOST_PATH_BYTES:
        yield paths
    else:
        yield from in_requests(paths[: len(paths) // 2])
        yield from in_requests(paths[len(paths) // 2 :])


def read_files(session: Session, at: Address, paths: Sequence[str], take: Callable[[Message, bytes], T]) -> list[T | VarveError]:
    """Reads paths at a ref that does not move. A file that is absent, damaged or large gives its error."""
    contents: list[T | VarveError] = []
    same = same_for(session.config, at)
    while asked := next(in_requests(paths[len(contents) :])):
        reply = session.query(at.namespace, "ReadFiles", {"namespace": at.namespace, "ref": at.ref, "paths": asked}, same)
        try:
            entries = reply["contents"]
            contents += [_checked(at, path, entry, take) for path, entry in zip(asked[: len(entries) or 1], entries, strict=True)]
        except (AttributeError, KeyError, OverflowError, TypeError, ValueError):
            raise Unavailable(f"the reply to a read of {at.host} is not Varve's") from None
    return contents


def _checked(at: Address, path: str, entry: Message, take: Callable[[Message, bytes], T]) -> T | VarveError:
    if "error" in entry:
        return Failure.refusal(0, entry["error"]).error
    file, data, end = entry["file"], binascii.a2b_base64(entry["data"]), 0
    "".join(file["metadata"].values())  # It takes only strings.
    if file["path"] != path:
        raise ValueError(path)
    sound = True
    for block in file["blocks"]:
        start, end = end, end + int(block["size"])
        sound &= hashlib.sha256(data[start:end]).hexdigest() == block["sha256"]
    if sound and end == len(data) == int(file["size"]):
        return take(file, data)
    return Damaged(f"the bytes that arrived for {at.with_path(path)} do not have their hash")


class ReadAhead:
    """Serves a caller that takes files one by one, in an order that is known beforehand. It keeps the last few batches."""

    def __init__(self, session: Session, at: Address, sizes: dict[str, int]) -> None:
        self._session, self._at, self._lock = session, at, threading.Lock()
        small = (path for path, size in sizes.items() if size <= SMALL_FILE_BYTES)
        self._batches = {path: batch for batch in in_batches(small, sizes.__getitem__) if len(batch) > 1 for path in batch}
        self._newer: dict[str, Content] = {}
        self._older: dict[str, Content] = {}
        self._newer_bytes = 0

    def take(self, path: str) -> Content | None:
        """Returns None for a file that must be read by itself, which also tells what is wrong with it, if anything is."""
        with self._lock:
            if path in self._batches and path not in self._newer and path not in self._older:
                self._fetch(self._batches[path])
            return self._newer.get(path) or self._older.get(path)

    def _fetch(self, batch: list[str]) -> None:
        if self._newer_bytes > _KEPT_BYTES // 2:
            self._older, self._newer, self._newer_bytes = self._newer, {}, 0
        with suppress(VarveError):
            for path, content in zip(batch, read_files(self._session, self._at, batch, Content.decode), strict=True):
                if isinstance(content, Content):
                    self._newer[path] = content
                    self._newer_bytes += len(content.data) + 1024
        for path in batch:
            if path not in self._newer:
                self._batches.pop(path, None)


class Refetched(io.RawIOBase):
    """A small file whose bytes are fetched when they are read, so that a copy of very many need not hold them all."""

    def __init__(self, size: int, fetch: Callable[[], bytes]) -> None:
        self._size, self._fetch, self._position = size, fetch, 0

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def read(self, size: int = -1) -> Any:
        data = self._fetch()[self._position :][: size if size >= 0 else None] if self._position < self._size else b""
        self._position += len(data)
        return data
