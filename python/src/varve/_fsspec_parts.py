"""The file system's open files and its transaction."""

import io
import os
import tempfile
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from typing import Any

import fsspec.spec
import fsspec.transaction

from ._publish import commit_options
from ._sources import SPOOL_BYTES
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
        return _reopen, (self.fs, f"{address.host}/{address.path}", self.blocksize, self.loc)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return b"".join(Download(self.fs.client._session, self._found, start, min(end, self.size)).chunks())


def _reopen(fs: Any, path: str, block_size: int, position: int) -> Any:
    file = fs.open(path, block_size=block_size)
    file.seek(position)
    return file


class FileToWrite(io.BufferedIOBase):
    """It gathers its bytes locally, so a writer may seek and an upload can be repeated, and publishes them when it is closed."""

    def __init__(self, path: str, mode: str, publish: Callable[[Any], None], deferred: bool) -> None:
        self.path, self.mode, self._deferred, self._pid = path, mode, deferred, os.getpid()
        self._publish: Callable[[Any], None] | None = publish
        self._spool = tempfile.SpooledTemporaryFile(SPOOL_BYTES)  # noqa: SIM115

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        if self.closed:
            raise Invalid("the file is closed")
        return self._spool.write(data)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is None:
            self.close()
        else:
            self.discard()

    def __del__(self) -> None:
        # fsspec's compressors never close the file beneath them. A forked child must not publish its parent's half.
        if self._pid == os.getpid():
            self.close()

    def close(self) -> None:
        super().close()
        if not self._deferred:
            self.commit()

    def commit(self) -> None:
        try:
            if self._publish is not None:
                self._spool.seek(0)
                self._publish(self._spool)
        finally:
            self.discard()

    def discard(self) -> None:
        self._publish = None
        self._spool.close()
        super().close()


class FileSystemTransaction(fsspec.transaction.Transaction):
    """fsspec's transaction as one commit. Reads in it see its writes, over the version at which it first met their namespace."""

    def __init__(self, fs: Any, **_: Any) -> None:
        super().__init__(fs)
        self._client: Client = fs.client
        self._lock, self._pid = threading.Lock(), os.getpid()
        self._open: dict[str, Transaction | None] = {}
        self._written: Transaction | None = None
        self._renewals = ExitStack()
        #: These go into the commit.
        self.message = self.key = ""
        self.on_conflict: OnConflict = ""
        #: The version that it made, if it wrote anything.
        self.version: int | None = None

    def locate(self, address: Address, write: bool) -> Address:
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
            super().complete(commit)
            for txn in filter(None, self._open.values()):
                if txn is not self._written or not commit:
                    txn.abandon()
            if self._written is not None:
                self._written._options = commit_options(self.message, "", self.key, None)
                self._written._on_conflict = self.on_conflict
        self.version = self._written.version if self._written else None
