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
from typing import Any

import fsspec.spec
import fsspec.transaction
from fsspec.compression import compr

from ._publish import commit_options
from ._sources import SPOOL_BYTES
from ._unwinding import check_noticeable, ends_compressor, releases_exception, warn_if_unheard, warn_still_open, warn_unfinished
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
    handled that was not when it was opened, and then publishes nothing.
    """

    def __init__(self, path: str, mode: str, publish: Callable[[Any], None], deferred: bool) -> None:
        self.path, self.mode, self._deferred, self._pid = path, mode, deferred, os.getpid()
        self._publish: Callable[[Any], None] | None = publish
        self._spool = tempfile.SpooledTemporaryFile(SPOOL_BYTES)  # noqa: SIM115
        self._handled, self._fatal = sys.exc_info()[1], getattr(sys, "last_value", None)
        #: Whether it is worth publishing if it is only dropped: it was last used while all was well.
        self._sound = False
        #: Whether a compressor has written its end, so that a later exception has not cut it short.
        self._ended = False
        #: Whether it was discarded for want of a `close`.
        self.dropped = False
        #: Whether a finalizer is closing it, so that nobody would hear of a failure.
        self._unheard = False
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
        try:
            if self.mode == "ab":
                self._spool.seek(0, os.SEEK_END)
            count = self._spool.write(data)
            self._spool.flush()  # Or a forked child would write its copy of the buffer too.
        except OSError:
            self.discard()  # A wrapper whose last flush fails closes it all the same.
            raise
        self._sound, self._ended = self._exception() is None, ends_compressor(sys._getframe().f_back)
        return count

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def __exit__(self, kind: type[BaseException] | None, exception: BaseException | None, _: object) -> None:
        if kind is None:
            self._close()
        elif not self.closed:
            self.discard()
            check_noticeable(exception, self.path)
        else:
            self.discard()

    def __del__(self) -> None:
        # The compressors of fsspec's OpenFile never close the file beneath them. One that is collected before its wrapper
        # lacks what that still holds.
        self._sound &= self.wrapper is None
        self._dealloc_warn(self)
        self._close()

    def _dealloc_warn(self, dropped: object) -> None:
        """Python's own wrappers call this when they are dropped, before they flush and close it."""
        if self.closed:
            return
        self._unheard = True
        if self._pid != os.getpid():  # A forked child must not publish its parent's half.
            self.discard()
        elif dropped is self and not self._sound or self._exception() or not self._ended and releases_exception():
            self._give_up()

    def _exception(self) -> BaseException | None:
        exception = sys.exc_info()[1]
        return None if exception is self._handled else exception

    def _give_up(self) -> None:
        self.discard()
        self.dropped = True
        warn_unfinished(self.path)

    def close(self) -> None:
        if not self.closed and (exception := self._exception()) is not None:
            self.discard()
            check_noticeable(exception, self.path)
            # From a `with` block it goes on as it would have. One who closes the file in a handler must not think it saved.
            raise exception
        # No writer calls anything just as it leaves a handler. It is a destructor, such as that of one of pyarrow's streams.
        if not self.closed and not self._ended and releases_exception():
            self._give_up()
        self._close()

    def _close(self) -> None:
        super().close()
        if not self._deferred:
            with warn_if_unheard(self.path, self._unheard and self._publish is not None):
                try:
                    self.commit()
                except BaseException:
                    self.dropped |= self._unheard  # Or a transaction would commit the rest without it.
                    raise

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
        self._publish = self._handled = None
        self._spool.close()
        super().close()


_open_files: "weakref.WeakSet[FileToWrite]" = weakref.WeakSet()


@atexit.register
def _drop_files_if_dying() -> None:
    """Python is about to close them, even if it is ending because of an exception."""
    with ExitStack() as each:  # Warnings may be errors, and the first must not leave the other files to be published.
        for file in list(_open_files):
            if not file.closed and getattr(sys, "last_value", None) is not file._fatal:
                each.callback(file._give_up)
            elif not file.closed and file._pid == os.getpid():
                each.callback(warn_still_open, file.path)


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
        self._renewals, self._started, self._ending = ExitStack(), False, False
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

    def at_end(self, callback: Callable[[], None]) -> None:
        self._renewals.callback(callback)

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
            if self._ending and write:
                raise Invalid("another thread has just ended fs.transaction; nothing was applied")
            if self._ending:
                return address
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
        with self._lock:
            self._ending = True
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
