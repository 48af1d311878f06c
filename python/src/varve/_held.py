"""The files that an `fs.transaction` writes into a branch, or into another transaction.

Libraries such as PyTorch Lightning wrap each file that they save in one, wherever they have been told to save it. An abort could
not take a write out of a branch. So these files wait on this machine, and go there as one write when the block ends well.
"""

import os
import shutil
import tempfile
import threading
import weakref
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from ._sources import Item, prepare
from .address import Address
from .changes import Put
from .errors import Invalid

#: For each folder of held files, the process that owns it, and the branch or the transaction that they go to.
_folders: dict[str, tuple[int, str]] = {}


class HeldFiles:
    def __init__(self, to: Address) -> None:
        self.to = to
        self._folder, self._pid = tempfile.mkdtemp(prefix="varve-held-"), os.getpid()
        _folders[self._folder] = self._pid, to.host
        self._remove_folder = weakref.finalize(self, _remove, self._folder)
        self._puts: dict[str, Put] = {}
        self._lock, self._ended = threading.Lock(), False

    def add(self, puts: Sequence[Put]) -> None:
        """Takes all of them, or none. A file that replaces an earlier one takes over its condition."""
        if self._pid != os.getpid():
            raise Invalid(
                "a forked child cannot add to the files that its parent's fs.transaction holds back; nothing was applied"
            )
        if len({put.path for put in puts}) < len(puts):
            raise Invalid("one call cannot write a path twice; nothing was applied")
        with self._lock, prepare(puts) as items:
            if self._ended:
                raise just_ended()
            for put in puts:
                if put._has_condition:
                    self.check_unwritten(put.path)
            copies = [self._copy(item) for item in items]
            for put, copy in zip(puts, copies, strict=True):
                self._keep(replace(put, content=copy))

    def _copy(self, item: Item) -> Path:
        """The caller may change or delete its source as soon as its call returns."""
        with tempfile.NamedTemporaryFile(dir=self._folder, delete=False) as copy:
            for chunk in item.chunks():
                copy.write(chunk)
        return Path(copy.name)

    def _keep(self, put: Put) -> None:
        if earlier := self._puts.get(put.path):
            put = replace(put, if_version=earlier.if_version, if_etag=earlier.if_etag, if_seen=earlier.if_seen)
        self._puts[put.path] = put

    def check_unwritten(self, path: str) -> None:
        """The branch still has the old file. A job that read it, or appended to it, would undo its own write."""
        if path in self._puts:
            raise Invalid(f"{self.to.with_path(path)} is held back until fs.transaction ends, and cannot be looked at before")

    def end(self) -> list[Put]:
        """Takes no more, and returns those that it has. They can be read until `close`."""
        with self._lock:
            self._ended = True
            return list(self._puts.values())

    def close(self) -> None:
        self.end()
        self._remove_folder()


def _remove(folder: str) -> None:
    """A forked child comes here too when it ends, while its parent still needs the files."""
    owner, _ = _folders.pop(folder)
    if owner == os.getpid():
        shutil.rmtree(folder, ignore_errors=True)


def check_none_held(host: str) -> None:
    """A commit from within the block would make a version without files whose writes have succeeded."""
    if (os.getpid(), host) in list(_folders.values()):
        raise Invalid(f"nothing was committed, since fs.transaction holds back files for {host}; commit it after that block")


def just_ended() -> Invalid:
    return Invalid("another thread has just ended fs.transaction; nothing was applied")
