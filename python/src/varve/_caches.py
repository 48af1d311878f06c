"""fsspec's caches keep a file themselves, and upload it with an ordinary `put`, however its writing has ended.

They offer no hook. So their file is made to note how it was closed, which changes nothing for any other file system.
"""

import hashlib
import os
import sys
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from fsspec.implementations.cached import LocalTempFile

from ._unwinding import check_noticeable, releases_exception, warn_of_failure, warn_unfinished
from .errors import Invalid


@dataclass
class _Notes:
    #: What was being handled when it was opened. A handler may write a whole file of its own.
    handled: BaseException | None
    #: What has cut it short.
    exception: BaseException | None = None
    dropped: bool = False
    #: Whether a finalizer is closing it, so that nobody would hear of a failure.
    unheard: bool = False
    uploaded: bool = False
    #: The digest of what it appends to, or changes.
    base: bytes | None = None
    appended: bool = False

    def note_end(self) -> None:
        exception = sys.exc_info()[1]
        self.exception = None if exception is self.handled else exception


_files: "weakref.WeakValueDictionary[str, Any]" = weakref.WeakValueDictionary()
_open_plainly, _close_plainly = LocalTempFile.__init__, LocalTempFile.close


def _open(file: Any, *arguments: Any, **options: Any) -> None:
    _open_plainly(file, *arguments, **options)
    if not _is_for_varve(file.fs):
        return
    file._varve, _files[file.fn] = _Notes(sys.exc_info()[1]), file
    # One that is unpickled has the mode r+ too, but goes on with a new file. Only the caches give `fn` by name.
    if "a" in file.mode or "r" in file.mode and "fn" in options:
        file._varve.base = _digest_local(file.fn)


def _is_for_varve(fs: Any) -> bool:
    """Other layers, such as `dir::`, may lie between."""
    while fs is not None and getattr(fs, "protocol", None) != "varve":
        fs = getattr(fs, "fs", None)
    return fs is not None


def _dealloc_warn(file: Any, wrapper: object) -> None:
    """Python's own wrappers call this when they are dropped, before they close the file."""
    if notes := vars(file).get("_varve"):
        notes.dropped, notes.unheard = releases_exception(), True
    file.fh._dealloc_warn(wrapper)


def _close(file: Any) -> None:
    if not (notes := vars(file).get("_varve")) or file.closed:
        _close_plainly(file)
        return
    notes.note_end()
    _files[file.fn] = file
    with warn_of_failure(file.path, notes.unheard and not notes.dropped):
        _close_plainly(file)


LocalTempFile.__init__, LocalTempFile.close, LocalTempFile._dealloc_warn = _open, _close, _dealloc_warn


def digest(file: Any) -> bytes:
    summed = hashlib.sha256()
    while chunk := file.read(1 << 20):
        summed.update(chunk)
    return summed.digest()


def _digest_local(local: str) -> bytes:
    with open(local, "rb") as file:
        return digest(file)


@dataclass
class Append:
    """A local file that goes on from the cache's copy. That copy may be old, or never have been fetched."""

    base: bytes
    #: Whether it has been published already, just as it is. Those of `open_files` are uploaded twice.
    done: bool
    note_published: Callable[[], None]


def appended_to(local: str) -> Append | None:
    if (file := _files.get(local)) is None or (notes := file._varve).base is None:
        return None
    if not file.closed:
        file.fh.flush()
    now = _digest_local(local)

    def note_published() -> None:
        notes.base, notes.appended = now, True

    return Append(notes.base, notes.appended and now == notes.base, note_published)


def check_whole(local: str, path: str) -> bool:
    """Raises if a local file is one that a cache was writing, and that was cut short. Returns whether it must be new."""
    if (file := _files.pop(local, None)) is None:
        return False
    notes = file._varve
    if not file.closed:  # Those of `open_files` are uploaded first, without what they still buffer, and again when closed.
        notes.note_end()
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
