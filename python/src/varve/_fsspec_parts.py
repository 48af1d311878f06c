"""The file system's open files and its transaction."""

import atexit
import io
import os
import sys
import tempfile
import threading
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from types import FrameType
from typing import Any

import fsspec.spec
import fsspec.transaction
from fsspec.compression import compr

from ._publish import commit_options
from ._sources import SPOOL_BYTES
from ._unwinding import Circumstances, check_noticeable, warn_unfinished
from ._watch import Watch, may_be_a_destructor
from .address import Address
from .client import Client
from .errors import Denied, Invalid
from .reader import Download, look_up
from .transactions import OnConflict, Transaction


def describe(address: Address, file: Any) -> dict[str, Any]:
    name = f"{address.host}/{file.path}".rstrip("/")
    if file.is_folder:
        return folder(name)
    return {"name": name, "type": "file", "size": file.size, "version": file.version, "mtime": file.modified}


def folder(name: str) -> dict[str, Any]:
    return {"name": name, "type": "directory", "size": 0}


class FileToRead(fsspec.spec.AbstractBufferedFile):
    """It keeps the contents that the file had when it was opened."""

    DEFAULT_BLOCK_SIZE = 1 << 20

    def __init__(self, fs: Any, path: str, address: Address, **options: Any) -> None:
        self.closed = True  # If the file is not found, there is nothing to close.
        file, self._found = look_up(fs.client._session, address)
        super().__init__(fs, path, "rb", **{**options, "size": file.size})
        self.details = {**describe(address, file), "name": path}

    def __reduce__(self) -> tuple[Any, ...]:
        # A worker must get the same contents, and not whatever is newest by then.
        address = self._found.address
        return _reopen, (self.fs, f"{address.host}/{address.path}", self._found.etag, self.size, self.blocksize, self.loc)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return b"".join(Download(self.fs.client._session, self._found, start, min(end, self.size)).chunks())


def _reopen(fs: Any, path: str, etag: str, size: int, block_size: int, position: int) -> Any:
    file = fs.open(path, block_size=block_size)
    # A branch or a transaction has no version to stay at. It is the reads that then fail, as the first process's do.
    file._found = replace(file._found, etag=etag)
    file.size = file.cache.size = size
    file.seek(position)
    return file


class FileToWrite(io.BufferedIOBase):
    """It gathers its bytes locally, so a writer may seek and an upload can be repeated, and publishes them when it is closed.

    A wrapper closes it in the same way after an exception as without one. So it looks for itself whether one is being
    handled that was not when it was opened, and then publishes nothing. A finalizer's `close` does not count. A file that
    is only dropped is published if its watch has seen that no exception came.
    """

    def __init__(self, path: str, mode: str, publish: Callable[[Any], None], deferred: bool) -> None:
        self.path, self.mode, self._deferred, self._pid = path, mode, deferred, os.getpid()
        self._publish: Callable[[Any], None] | None = publish
        self._spool = tempfile.SpooledTemporaryFile(SPOOL_BYTES)  # noqa: SIM115
        self._opened, self._fatal = Circumstances(), getattr(sys, "last_value", None)
        self._watch = Watch()
        #: The instruction that has last dropped a wrapper. A `close` from there is that wrapper's.
        self._wrapper_dropped: tuple[int, int] | None = None
        #: Whether it was discarded for want of a `close`.
        self.dropped = False
        #: What its writer holds, if that is a wrapper with a buffer of its own.
        self.wrapper: Callable[[], Any] | None = None
        _open_files.add(self)

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        if self.closed:
            raise Invalid("the file is closed")
        self._watch.note_write()
        try:
            count = self._spool.write(data)
            self._spool.flush()  # Or a forked child would write its copy of the buffer too.
        except OSError:
            self.discard()  # A wrapper whose last flush fails closes it all the same.
            raise
        return count

    def flush(self) -> None:
        self._opened.note_flush(sys._getframe().f_back)
        super().flush()

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def __exit__(self, kind: type[BaseException] | None, exception: BaseException | None, _: object) -> None:
        if kind is None and not self.closed and self._opened.dropped():
            return
        if kind is None:
            self._close()
        elif not self.closed:
            self.discard()
            check_noticeable(exception, self.path)
        else:
            self.discard()

    def __del__(self) -> None:
        if self.closed:
            self.discard()
        # The collector has cleared its weak references, and may not yet have come to a wrapper that holds its last bytes.
        elif self not in _open_files or self._pid != os.getpid():
            self._give_up()
        else:
            self._opened.judge_drop(self._watch, sys._getframe(), self._settle)

    def _settle(self, whole: bool) -> None:
        if not self.closed:
            (self._close if whole else self._give_up)()

    def _dealloc_warn(self, _: object) -> None:
        """Python's own wrappers call this when they are dropped, before they flush and close it."""
        self._wrapper_dropped = _place(_caller())

    def _give_up(self) -> None:
        self.discard()
        self.dropped = True
        if self._pid == os.getpid():  # A forked child has only let go of its parent's file.
            warn_unfinished(self.path)

    def close(self) -> None:
        caller, dropped_at, self._wrapper_dropped = _caller(), self._wrapper_dropped, None
        if not self.closed and (dropped_at == _place(caller) or self._opened.dropped()):
            return  # It is left to its own block, its writer, or its own finalizer.
        if not self.closed and (exception := self._opened.exception()) is not None:
            self.discard()
            check_noticeable(exception, self.path)
            # From a `with` block it goes on as it would have. One who closes the file in a handler must not think it saved.
            raise exception
        if not self.closed and self._watch.sees_all() and may_be_a_destructor(caller):
            self._watch.decide(caller, self._settle)
            if self.closed:
                raise Invalid(f"{self.path} was not published, since it may be a destructor that closes it, after an exception")
        else:
            self._close()

    def _close(self) -> None:
        self._watch.end()
        super().close()
        if not self._deferred:
            self.commit()

    def commit(self) -> None:
        try:
            if not self.closed and self.wrapper and (wrapper := self.wrapper()) is not None:
                wrapper.close()
            if self._publish is not None:
                self._spool.seek(0)
                self._publish(self._spool)
        finally:
            self.discard()

    def discard(self) -> None:
        self._watch.end()
        self._publish = None
        self._spool.close()
        super().close()


def _caller() -> FrameType | None:
    frame: FrameType | None = sys._getframe()
    while frame is not None and frame.f_globals is globals():
        frame = frame.f_back
    return frame


def _place(frame: FrameType | None) -> tuple[int, int]:
    return (id(frame), frame.f_lasti) if frame else (0, 0)


_open_files: "weakref.WeakSet[FileToWrite]" = weakref.WeakSet()


@atexit.register
def _drop_files_if_dying() -> None:
    """Another handler may be about to close them, although Python is ending because of an exception."""
    for file in list(_open_files):
        if not file.closed and getattr(sys, "last_value", None) is not file._fatal:
            file._give_up()


class Compressed(io.BufferedIOBase):
    """A compressor that closes the file beneath it, as fsspec's do not. So its writer hears if that cannot be published."""

    def __init__(self, compressor: Any, file: FileToWrite) -> None:
        self._compressor, self._file = compressor, file

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return int(self._compressor.write(data))

    def tell(self) -> int:
        return int(self._compressor.tell())

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()

    def _dealloc_warn(self, wrapper: object) -> None:
        self._file._dealloc_warn(wrapper)

    def close(self) -> None:
        super().close()
        if self._file.closed:
            with suppress(Invalid):
                self._compressor.close()
            return
        try:
            self._compressor.close()
        finally:
            self._file.close()


class _Codec:
    """Stands in for one of fsspec's, since `fsspec.open` applies those itself. It leaves any other file system's files alone."""

    def __init__(self, plain: Callable[..., Any]) -> None:
        self._plain = plain

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        compressor = self._plain(*arguments, **options)
        return Compressed(compressor, arguments[0]) if arguments and isinstance(arguments[0], FileToWrite) else compressor


def adapt_compressors() -> None:
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _Codec):
            compr[name] = _Codec(codec)


class FileSystemTransaction(fsspec.transaction.Transaction):
    """fsspec's transaction as one commit. Reads in it see its writes, over the version at which it first met their namespace."""

    def __init__(self, fs: Any, **_: Any) -> None:
        super().__init__(fs)
        self._client: Client = fs.client
        self._lock, self._pid = threading.Lock(), os.getpid()
        self._open: dict[str, Transaction | None] = {}
        self._written: Transaction | None = None
        self._renewals, self._started = ExitStack(), False
        #: These go into the commit.
        self.message = self.key = ""
        self.on_conflict: OnConflict = ""
        #: The version that it made, if it wrote anything.
        self.version: int | None = None

    def start(self) -> None:
        if self._started:
            raise Invalid("transactions cannot be nested, since the end of the inner one would commit a part of the outer")
        self._started, self._pid = True, os.getpid()
        super().start()

    def locate(self, address: Address, write: bool) -> Address:
        if self._pid != os.getpid():
            # The parent commits only what it knows to have been written.
            txn = self._open.get(address.namespace)
            if write and (txn is None or txn is not self._written):
                raise Invalid(
                    "a forked child can write into fs.transaction only once its parent has; give it a txn.url(…) instead"
                )
            return address if txn is None else replace(address, ref=txn.ref)
        with self._lock:
            if address.namespace not in self._open or write and self._open[address.namespace] is None:
                self._open[address.namespace] = self._begin(address.namespace, write)
            txn = self._open[address.namespace]
            if write and self._written not in (None, txn):
                raise Invalid("a transaction can write to only one namespace, since commits to two are not atomic")
            self._written = txn if write else self._written
            return address if txn is None else replace(address, ref=txn.ref)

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
        with self._renewals:
            unclosed = [file.path for file in self.files if commit and (file.dropped or not file.closed)]
            super().complete(commit and not unclosed)
            if unclosed:
                raise Invalid(f"nothing was committed, since {unclosed[0]} was not closed, and may not be whole")
            for txn in filter(None, self._open.values()):
                if txn is not self._written or not commit:
                    txn.abandon()
            if self._written is not None:
                self._written._options = commit_options(self.message, "", self.key, None)
                self._written._on_conflict = self.on_conflict
        self.version = self._written.version if self._written else None
