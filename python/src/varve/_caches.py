"""fsspec's caches keep a file themselves, and upload it with an ordinary `put`, however its writing has ended.

They offer no hook. So their file is made to note how it was closed, which changes nothing for any other file system.
"""

import hashlib
import os
import sys
import weakref
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from fsspec.implementations.cached import LocalTempFile

from ._unwinding import Circumstances, check_noticeable, warn_unfinished
from ._watch import Watch
from .errors import Invalid


@dataclass
class _Notes:
    opened: Circumstances
    #: Only a file that is on its way to Varve has one.
    watch: Watch | None
    #: What has cut it short.
    exception: BaseException | None = None
    dropped: bool = False
    uploaded: bool = False
    #: The digest of what it appends to.
    base: bytes | None = None


_files: "weakref.WeakValueDictionary[str, Any]" = weakref.WeakValueDictionary()
_open_plainly, _close_plainly = LocalTempFile.__init__, LocalTempFile.close


def _open(file: Any, *arguments: Any, **options: Any) -> None:
    _open_plainly(file, *arguments, **options)
    file._varve, _files[file.fn] = _Notes(Circumstances(), _watch_over(file)), file
    if "a" in file.mode and _is_for_varve(file):
        file._varve.base = _digest_local(file.fn)


def _is_for_varve(file: Any) -> bool:
    return "varve" in (getattr(fs, "protocol", None) for fs in (file.fs, getattr(file.fs, "fs", None)))


def _watch_over(file: Any) -> Watch | None:
    if not _is_for_varve(file):
        return None
    weakref.finalize(file, (watch := Watch()).end)
    return watch


def _dealloc_warn(file: Any, wrapper: object) -> None:
    """Python's own wrappers call this when they are dropped, before they close the file."""
    if notes := vars(file).get("_varve"):
        notes.dropped = True
    file.fh._dealloc_warn(wrapper)


def _flush(file: Any) -> None:
    if notes := vars(file).get("_varve"):
        notes.opened.note_flush(sys._getframe().f_back)
    file.fh.flush()


def _close(file: Any) -> None:
    if (notes := vars(file).get("_varve")) and not file.closed:
        notes.exception = notes.opened.exception()
        notes.dropped |= notes.opened.dropped()
        collected = _files.get(file.fn) is not file  # The collector clears weak references before it runs finalizers.
        _files[file.fn] = file
        if notes.dropped and notes.watch and file.autocommit and not collected:
            notes.opened.judge_drop(notes.watch, sys._getframe().f_back, lambda whole: _settle(file, whole))
        else:
            _finish(file, notes.dropped)
    else:
        _close_plainly(file)


def _settle(file: Any, whole: bool) -> None:
    with suppress(*() if whole else (Invalid,)):  # It has warned, and the writer is to hear its own exception.
        _finish(file, not whole)


def _finish(file: Any, cut_short: bool) -> None:
    file._varve.dropped = cut_short
    if file._varve.watch:
        file._varve.watch.end()
    _close_plainly(file)


LocalTempFile.__init__, LocalTempFile.flush, LocalTempFile.close = _open, _flush, _close
LocalTempFile._dealloc_warn = _dealloc_warn


def digest(file: Any) -> bytes:
    summed = hashlib.sha256()
    while chunk := file.read(1 << 20):
        summed.update(chunk)
    return summed.digest()


def _digest_local(local: str) -> bytes:
    with open(local, "rb") as file:
        return digest(file)


def appended_to(local: str) -> bytes | None:
    """The digest of the cache's copy, if a local file is an append to that. The copy may be old, or never have been fetched."""
    if (file := _files.get(local)) is None or (base := file._varve.base) is None:
        return None
    if not file.closed:  # It will be uploaded again.
        file.fh.flush()
        file._varve.base = _digest_local(local)
    return bytes(base)


def check_whole(local: str, path: str) -> bool:
    """Raises if a local file is one that a cache was writing, and that was cut short. Returns whether it must be new."""
    if (file := _files.pop(local, None)) is None:
        return False
    notes = file._varve
    if not file.closed:  # Those of `open_files` are uploaded first, without what they still buffer, and again when closed.
        notes.exception = notes.opened.exception()
        notes.dropped |= not file.autocommit  # It is the end of the cache's transaction.
        file.fh.flush()
    if notes.exception is None and not notes.dropped:
        again, notes.uploaded = notes.uploaded, True
        return "x" in file.mode and not again
    os.remove(local)  # Or the cache would serve it as the file.
    if notes.dropped or notes.exception is None:
        warn_unfinished(path)
        raise Invalid(f"{path} was not published, since its writer did not close it")
    check_noticeable(notes.exception, path)
    raise notes.exception
