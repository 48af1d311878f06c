"""The file system's entries, its files for reading, and its transaction."""

import os
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from typing import Any

import fsspec.caching
import fsspec.spec
import fsspec.transaction

from ._held import HeldFiles, just_ended
from ._publish import commit_options
from .address import Address
from .client import Client
from .errors import Denied, Invalid
from .reader import Download, Found, look_up, staying_on_failure, stream_of
from .records import File
from .transactions import OnConflict, Transaction

#: What a copy of the file system needs of its transaction: that of each namespace, and the one which is written to.
Shared = tuple[dict[str, Transaction | None], Transaction | None]


def describe(address: Address, file: File) -> dict[str, Any]:
    name = f"{address.host}/{file.path}".rstrip("/")
    if file.is_folder:
        return folder(name)
    entry = {"name": name, "type": "file", "size": file.size, "version": file.version, "mtime": file.modified}
    # Programs that keep copies of files look for it under the name that s3fs gives it, or gcsfs.
    entry["ETag"] = entry["etag"] = _tag_of(file)
    return entry


def _tag_of(file: File) -> str:
    """It changes with each write. The file's own etag would not do: listings lack it, and `filecache::` makes its `info` of one.

    The time tells apart two clusters that have the same names and numbers, as those of a test that is run again do.
    """
    version, written = file._stamp
    return f"{version}:{written}:{file.modified.timestamp() if file.modified else 0}"


def folder(name: str) -> dict[str, Any]:
    return {"name": name, "type": "directory", "size": 0}


class _RecentBlocks(fsspec.caching.BaseCache):
    """Keeps the last few blocks that small reads have touched. DuckDB reads one open file out of order, from many threads
    at once, and fsspec's own read-ahead would fetch a megabyte for each of them."""

    _KEPT_BYTES, _LEAST_KEPT = 4 << 20, 4
    #: The end of a file is a block by itself, since many readers want only its footer.
    _TAIL_BYTES = 64 << 10

    def __init__(self, blocksize: int, fetcher: Callable[[int, int], bytes], size: int, most_bytes: int | None = None) -> None:
        # A file that is kept whole may as well come in few requests.
        super().__init__(min(blocksize, most_bytes) if most_bytes and size > self._KEPT_BYTES else blocksize, fetcher, size)
        self._blocks: dict[int, bytes] = {}  # By their starts, the last used last.
        self._fetched_end = 0
        self._locks: dict[int, threading.Lock] = {}  # By process, since a fork would copy one that is held.

    def _fetch(self, start: int, end: int) -> bytes:
        end, data = min(end, self.size), b""
        with self._locks.setdefault(os.getpid(), threading.Lock()):
            while start < end and (part := self._from_one_block(start, end)):
                data, start = data + part, start + len(part)
        if start < end:
            self._fetched_end = end
            data += self.fetcher(start, end)
        return data

    def _from_one_block(self, start: int, end: int) -> bytes:
        """Returns nothing if the range is long, and is best fetched as it is."""
        first = next((at for at, block in reversed(self._blocks.items()) if at <= start < at + len(block)), None)
        if first is not None:
            block = self._blocks.pop(first)
        elif end - start >= self.blocksize:
            return b""
        else:
            first, self._fetched_end = self._block_around(start)
            block = self.fetcher(first, self._fetched_end)
        self._blocks[first] = block
        if len(self._blocks) > max(self._LEAST_KEPT, self._KEPT_BYTES // self.blocksize):
            del self._blocks[next(iter(self._blocks))]
        return block[start - first : end - first]

    def _block_around(self, start: int) -> tuple[int, int]:
        """A reader who reads on gets the very next bytes, so that its stream goes on."""
        if self.size <= self.blocksize:
            return 0, self.size
        if start == self._fetched_end and start % self.blocksize:
            return start, min(start + self.blocksize, self.size)
        tail = max(self.size - self._TAIL_BYTES, 0)
        first = start - start % self.blocksize
        return (tail, self.size) if start >= tail else (first, min(first + self.blocksize, tail))


class FileToRead(fsspec.spec.AbstractBufferedFile):
    """It keeps the contents that the file had when it was opened."""

    DEFAULT_BLOCK_SIZE = 1 << 20
    #: What a small read of a large file fetches, unless the caller has named a block size.
    _HOP_BYTES = 128 << 10

    def __init__(self, fs: Any, path: str, address: Address, seen: tuple[File, Found] | None = None, **options: Any) -> None:
        self.closed = True  # If the file is not found, there is nothing to close.
        self._address, (self._file, self._found) = address, seen or look_up(fs.client._session, address)
        self._stream, self._streaming = stream_of(fs.client._session, self._found, self._file.size), threading.Lock()
        named_size = options.get("block_size") not in (None, "default", self.DEFAULT_BLOCK_SIZE)
        recent_blocks = partial(_RecentBlocks, most_bytes=None if named_size else self._HOP_BYTES)
        kind, settings = options.pop("cache_type", "parts"), options.pop("cache_options", None) or {}
        # The caches that fsspec makes may read by the path, and that of "parts" comes filled with what was read so.
        super().__init__(fs, path, "rb", **{**options, "cache_type": "none", "size": self._file.size})
        self.use_cache(recent_blocks if kind == "parts" else partial(fsspec.caching.caches[kind], **settings))
        self.details, self.etag = {**describe(address, self._file), "name": path}, self._file.etag

    def use_cache(self, make: Callable[..., Any]) -> None:
        self._make_cache, self.cache = make, make(self.blocksize, self._fetch_range, self.size)
        self._spoilt = False

    def read(self, length: int | None = -1) -> Any:
        if self._spoilt and not self.closed:
            self.use_cache(self._make_cache)
        try:
            return super().read(-1 if length is None else min(length, max(self.size - self.loc, 0)))
        except BaseException:
            self._spoilt = True  # Some of fsspec's caches note a range before they have it.
            raise

    readuntil = staying_on_failure(fsspec.spec.AbstractBufferedFile.readuntil)

    def __reduce__(self) -> tuple[Any, ...]:
        # A worker must get the same contents, and not whatever is newest by then.
        return _reopen, (self.fs, self.path, self._address, (self._file, self._found), self.blocksize, self.loc)

    def _fetch_range(self, start: int, end: int) -> bytes:
        """One thread at a time has the stream. The others do not wait for it."""
        end = max(start, min(end, self.size))
        if not self._streaming.acquire(blocking=False):
            return Download(self.fs.client._session, self._found, start, end).read()
        try:
            return self._stream.read(start, end)
        finally:
            self._streaming.release()

    def close(self) -> None:
        if not self.closed and self._streaming.acquire(blocking=False):
            self._stream.hang_up()
        super().close()


def _reopen(fs: Any, path: str, address: Address, seen: tuple[File, Found], block_size: int, position: int) -> FileToRead:
    file = FileToRead(fs, path, address, seen, block_size=block_size)
    file.seek(position)
    return file


class FileSystemTransaction(fsspec.transaction.Transaction):
    """fsspec's transaction as one commit. Reads in it see its writes, over the version at which it first met their namespace.

    Or it is one write of whole files into a branch or another transaction, which are held back until its end.
    """

    def __init__(self, fs: Any, **_: Any) -> None:
        super().__init__(fs)
        self._client: Client = fs.client
        self._lock, self._pid = threading.Lock(), os.getpid()
        self._open: dict[str, Transaction | None] = {}
        self._written: Transaction | None = None
        self._held: HeldFiles | None = None
        self._told_the_key: set[str] = set()
        self._renewals, self._started, self._ending = ExitStack(), False, False
        #: These go into the commit. Set the key before the first write, so that a repeat finds what the first run did.
        self.message = self.key = ""
        self.on_conflict: OnConflict = ""
        #: The version that it made, if it wrote anything.
        self.version: int | None = None

    def start(self) -> None:
        if self._started:
            raise Invalid("transactions cannot be nested, since the end of the inner one would commit a part of the outer")
        self._started, self._pid = True, os.getpid()
        super().start()

    def share(self) -> Shared:
        with self._lock:
            return dict(self._open), self._written

    def join(self, shared: Shared) -> None:
        """Makes it a guest in another's, just as a forked child is."""
        self.start()
        (self._open, self._written), self._pid = shared, 0

    def at_end(self, callback: Callable[[], None]) -> None:
        """A guest will not see the end, and so does not wait for it."""
        if self._pid == os.getpid():
            self._renewals.callback(callback)
        else:
            callback()

    def locate(self, address: Address, write: bool) -> Address:
        if address.ref:
            if write:
                raise _outliving(address)
            if self._held is not None and self._held.to.host == address.host:
                self._held.check_unwritten(address.path)
            return address
        if self._pid != os.getpid():
            # The parent commits only what it knows to have been written.
            txn = self._open.get(address.namespace)
            if write and (txn is None or txn is not self._written):
                raise Invalid(
                    "a forked child or a pickled copy can write into fs.transaction only once its parent has; "
                    "give it a txn.url(…) instead"
                )
            return address if txn is None else replace(address, ref=txn.ref)
        if write:
            self.expect_write(address)
        with self._lock:
            if self._ending and write:
                raise just_ended()
            if self._ending:
                return address
            if address.namespace not in self._open or write and self._open[address.namespace] is None:
                self._open[address.namespace] = self._begin(address.namespace, write)
            txn = self._open[address.namespace]
            if write and (self._written not in (None, txn) or self._held is not None):
                raise _second_place()
            self._written = txn if write else self._written
            return address if txn is None else replace(address, ref=txn.ref)

    def hold(self, address: Address) -> HeldFiles:
        """Returns what takes a file for a branch or another transaction."""
        if self._pid != os.getpid():  # A guest will not see the end.
            raise _outliving(address)
        with self._lock:
            if self._ending:
                raise just_ended()
            if self._written is not None or self._held is not None and self._held.to.host != address.host:
                raise _second_place()
            if self._held is None:
                self._held = HeldFiles(address.with_path(""))
                self._renewals.callback(self._held.close)
            return self._held

    def expect_write(self, address: Address) -> None:
        """Takes a repeat back to where its first run began. Where it only reads, the key may be another job's."""
        with self._lock:
            namespace = address.namespace
            if not self.key or address.ref or namespace in self._told_the_key:
                return
            if self._written is not None or self._ending or self._pid != os.getpid():
                return
            keyed, plain = self._client.transaction(namespace, key=self.key), self._open.get(namespace)
            self._told_the_key.add(namespace)
            # A first run keeps the transaction that it has read from, which its workers may have been given too.
            if plain is not None and (keyed.base or 0) >= (plain.base or 0):
                return keyed.abandon()
            self._open[namespace] = self._renewals.enter_context(keyed)
            if plain is not None:
                self._renewals.callback(plain.abandon)  # A file that is open may still be read from it.

    def _begin(self, namespace: str, write: bool) -> Transaction | None:
        # It begins at the first read, or a write that depends on that read could undo somebody else's.
        with suppress(*() if write else (Denied,)):
            return self._renewals.enter_context(self._client.transaction(namespace))
        return None

    def complete(self, commit: bool = True) -> None:
        fs = self.fs
        try:
            if self._pid == os.getpid():
                self._finish(commit)
        finally:
            if fs is not None:
                fs._intrans, fs._transaction = False, None

    def _finish(self, commit: bool) -> None:
        with self._lock:
            self._ending = True
        fs = self.fs
        with self._renewals:
            unclosed = [file.path for file in self.files if commit and not file.closed]
            super().complete(commit and not unclosed)
            if unclosed:
                raise Invalid(f"nothing was committed, since {unclosed[0]} was not closed, and may not be whole")
            for txn in filter(None, self._open.values()):
                if txn is not self._written or not commit:
                    txn.abandon()
            if self._written is not None:
                self._written._options = commit_options(self.message, "", self.key, None)
                self._written._on_conflict = self.on_conflict
            if commit and self._held is not None:
                self._write_held(fs, self._held)
        self.version = self._written.version if self._written else None

    def _write_held(self, fs: Any, held: HeldFiles) -> None:
        if self.message or self.key or self.on_conflict:
            raise Invalid(
                f"a write to {held.to.host} is no commit, so give the message, the key and on_conflict to the commit of that; "
                "nothing was applied"
            )
        if puts := held.end():
            fs._publish(held.to, puts)


def _outliving(address: Address) -> Invalid:
    return Invalid(f"this write to {address.host} would outlive an abort of fs.transaction; make it outside the block")


def _second_place() -> Invalid:
    return Invalid("fs.transaction can write to only one namespace, branch or transaction, since writes to two are not atomic")
