"""A change with its bytes, in a form that can be read again for each attempt."""

import io
import mmap
import os
import shutil
import stat
import tempfile
import threading
import weakref
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import IO, Any, NoReturn

import google_crc32c

from ._appends import Appended
from ._connection import CHUNK_BYTES
from .changes import Change, Put
from .errors import Invalid, VarveError
from .reader import Reader

SPOOL_BYTES = 16 << 20

_RESIZED, _CHANGED = "its size changed while it was being read", "it changed while it was being read"

#: The streams that failed writes have read, by their ids, for as long as they live.
_spent: dict[int, object] = {}
#: Those that any write has taken bytes from, since its transaction may fail later. A pipe can also be opened anew.
_drained: "weakref.WeakSet[Any]" = weakref.WeakSet()
_drained_pipes: deque[tuple[int, int]] = deque(maxlen=4096)


@dataclass
class _Opened:
    """An open file may be given for several paths. And several may share one position, as the members of an archive do."""

    #: By its id: it or its spool, and the lock on its position.
    files: dict[int, tuple[Any, threading.Lock]] = field(default_factory=dict)
    shared: threading.Lock = field(default_factory=threading.Lock)


@dataclass(slots=True)
class Item:
    change: Change
    size: int = 0
    #: Yields the bytes from an offset on. Threads may call it at once.
    read: Callable[[int], Iterable[bytes]] = lambda _: ()
    #: The blocks that need not be sent: the SHA-256 and size of each, by its offset, in order.
    known: dict[int, tuple[str, int]] = field(default_factory=dict)
    #: It is a part of a file, which goes on beyond it.
    is_section: bool = False
    #: Its known blocks are those of the file that it adds to, and need not be cut as a new file's would.
    appends: bool = False

    def chunks(self, start: int = 0, end: int | None = None) -> Iterator[bytes]:
        end = self.size if end is None else end
        try:
            for chunk in self.read(start):
                yield chunk[: end - start]
                if (start := start + len(chunk)) >= end and (end < self.size or self.is_section):
                    return
                if start > end:
                    break
            if start != end:
                raise OSError(_RESIZED)
        except OSError as error:
            _raise_unreadable(self.change, error)

    def section(self, start: int, size: int) -> "Item":
        return Item(Put(self.change.path, b"", content_type=""), size, lambda at: self.read(start + at), is_section=True)

    def unsent_bytes(self) -> int:
        return self.size - sum([size for _, size in self.known.values()]) if self.known else self.size


@contextmanager
def prepare(changes: Iterable[Change]) -> Iterator[list[Item]]:
    with ExitStack() as spools:
        items = []
        opened = _Opened()
        for change in changes:
            try:
                items.append(_item(change, change.content, spools, opened) if isinstance(change, Put) else Item(change))
            except OSError as error:
                _raise_unreadable(change, error)
        yield items


def _raise_unreadable(change: Change, error: OSError) -> NoReturn:
    if isinstance(error, VarveError):
        raise  # By its name, this frame and the error would hold each other.
    raise Invalid(f"cannot read the source of {change.path!r}: {error}") from error


def _item(put: Put, content: Any, spools: ExitStack, opened: _Opened) -> Item:
    if isinstance(content, str):
        raise TypeError(f"the content of {put.path!r} is a str: encode it, or give a local file as a Path")
    if isinstance(content, Appended):
        read = partial(_file_chunks, content, lock=threading.Lock(), seen=None)
        return Item(put, content.seek(0, os.SEEK_END), read, content.known(), appends=True)
    if isinstance(content, os.PathLike):
        status = os.stat(content)
        if stat.S_ISREG(status.st_mode):
            return _held(Item(put, status.st_size, partial(_path_chunks, os.fspath(content), status)))
        content = spools.enter_context(open(content, "rb"))  # noqa: SIM115
    if not hasattr(content, "read"):
        view = memoryview(content)
        flat = view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())
        item = Item(
            put, len(flat), lambda start: (bytes(flat[at : at + CHUNK_BYTES]) for at in range(start, len(flat), CHUNK_BYTES))
        )
        return item if isinstance(flat.obj, bytes) else _held(item)  # An array may be a mapped file.
    given = id(content)
    if not _seekable(content):
        spools.enter_context(_spent_on_failure(put, content))
        # A pipe can be read only once, and a retry needs it again.
        spool = spools.enter_context(tempfile.SpooledTemporaryFile(SPOOL_BYTES))  # noqa: SIM115
        shutil.copyfileobj(content, spool)
        if (_note_drained(content, spool.tell()) | bool(opened.files.pop(given, None))) and not spool.tell():
            raise Invalid(f"the stream of {put.path!r} was given before, and is used up; give its bytes, or b'' if it is empty")
        spool.seek(0)
        content = spool
    alone = isinstance(getattr(content, "raw", content), io.FileIO | io.BytesIO | tempfile.SpooledTemporaryFile | Reader)
    content, lock = opened.files.setdefault(given, (content, threading.Lock() if alone else opened.shared))
    start = content.tell()
    spools.enter_context(_rewound_on_failure(content, start))
    content.seek(0, os.SEEK_END)
    seen = os.fstat(content.fileno()) if isinstance(getattr(content, "raw", content), io.FileIO) else None
    item = Item(put, max(content.tell() - start, 0), lambda at: _file_chunks(content, start + at, lock, seen))
    if content is put.content and _note_drained(content, item.size) and start and not item.size:
        raise Invalid(f"the file of {put.path!r} was given before, and is at its end; seek to its start, or give b''")
    in_memory = isinstance(getattr(put.content, "raw", put.content), mmap.mmap | io.BytesIO | tempfile.SpooledTemporaryFile)
    item = _held(item) if seen or in_memory else item
    content.seek(start)  # For its next path, unless the caller moves it.
    return item


@contextmanager
def _rewound_on_failure(file: Any, start: int) -> Iterator[None]:
    """Or a caller who repeats the write would publish only the file's end, or nothing."""
    try:
        yield
    except BaseException:
        with suppress(Exception):
            file.seek(start)
        raise


@contextmanager
def _spent_on_failure(put: Put, stream: Any) -> Iterator[None]:
    """A stream cannot be rewound, so a repeat of the write with it is refused."""
    if id(stream) in _spent:
        raise Invalid(f"the stream of {put.path!r} was used up by a write that failed; open it anew, or give a file")
    try:
        yield
    except BaseException:
        key = id(stream)
        try:
            _spent[key] = weakref.ref(stream, lambda _: _spent.pop(key, None))
        except TypeError:
            _spent[key] = stream
        raise


def _note_drained(stream: Any, size: int) -> bool:
    """Returns whether a write has taken bytes from it before."""
    before = False
    with suppress(TypeError):
        before = stream in _drained
        if size:
            _drained.add(stream)
    with suppress(AttributeError, OSError, ValueError):
        if stat.S_ISFIFO((status := os.fstat(stream.fileno())).st_mode):
            before |= (status.st_dev, status.st_ino) in _drained_pipes
            if size:
                _drained_pipes.append((status.st_dev, status.st_ino))
    return before


def _held(item: Item) -> Item:
    """Reads it once now, and holds every later reading to that. Each byte is read again, to be hashed or sent, and if
    the two readings agree, the source had just those bytes between them."""
    sums = array("L", map(google_crc32c.value, item.chunks()))

    def read(start: int) -> Iterator[bytes]:
        first, skipped = divmod(start, CHUNK_BYTES)
        for index, chunk in enumerate(item.read(start - skipped), first):
            if index >= len(sums) or len(chunk) != min(CHUNK_BYTES, item.size - index * CHUNK_BYTES):
                raise OSError(_RESIZED)
            if google_crc32c.value(chunk) != sums[index]:
                raise OSError(_CHANGED)
            yield chunk[skipped:]
            skipped = 0

    return Item(item.change, item.size, read)


def _seekable(file: Any) -> bool:
    return bool(file.seekable()) if hasattr(file, "seekable") else isinstance(file, tempfile.SpooledTemporaryFile | mmap.mmap)


def _path_chunks(path: str, seen: os.stat_result, start: int) -> Iterator[bytes]:
    """It needs no buffer, and no read to find the end. For a small file those would cost more than all the rest."""
    fd = os.open(path, os.O_RDONLY | getattr(os, "O_BINARY", 0))
    try:
        if start:
            os.lseek(fd, start, os.SEEK_SET)
        while True:
            # One byte more than is due shows a file whose size says nothing, as in /proc.
            due = min(CHUNK_BYTES, seen.st_size - start)
            chunk = os.read(fd, min(CHUNK_BYTES, due + 1))
            while len(chunk) < due and (more := os.read(fd, due - len(chunk))):
                chunk += more
            _check_unchanged(fd, seen)
            if chunk:
                yield chunk
            if len(chunk) < CHUNK_BYTES:
                return
            start += CHUNK_BYTES
    finally:
        os.close(fd)


def _file_chunks(file: IO[bytes] | Appended, start: int, lock: threading.Lock, seen: os.stat_result | None) -> Iterator[bytes]:
    while True:
        with lock:
            file.seek(start)
            chunk = bytes(file.read(CHUNK_BYTES))
        if seen is not None and stat.S_ISREG(seen.st_mode):
            _check_unchanged(file.fileno(), seen)
        if not chunk:
            return
        start += len(chunk)
        yield chunk


def _check_unchanged(fd: int, seen: os.stat_result) -> None:
    """A file on a disk must stay as it was seen. That finds a writer which has paused, and so leaves two readings alike."""
    if (now := os.fstat(fd)).st_size != seen.st_size:
        raise OSError(_RESIZED)
    if now.st_mtime_ns != seen.st_mtime_ns:
        raise OSError(_CHANGED)
