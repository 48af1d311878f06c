"""fsspec's caches keep a file themselves, and upload it with an ordinary `put`, however its writing has ended.

They offer no hook. So their file is made to note how it was closed, which changes nothing for any other file system.
"""

import os
import sys
import weakref
from dataclasses import dataclass
from typing import Any

from fsspec.implementations.cached import LocalTempFile

from ._unwinding import Circumstances, check_noticeable, warn_unfinished
from .errors import Invalid


@dataclass
class _Notes:
    opened: Circumstances
    #: What has cut it short.
    exception: BaseException | None = None
    dropped: bool = False
    uploaded: bool = False


_files: "weakref.WeakValueDictionary[str, Any]" = weakref.WeakValueDictionary()
_open_plainly, _close_plainly = LocalTempFile.__init__, LocalTempFile.close


def _open(file: Any, *arguments: Any, **options: Any) -> None:
    _open_plainly(file, *arguments, **options)
    file._varve, _files[file.fn] = _Notes(Circumstances()), file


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
        _files[file.fn] = file  # The collector clears weak references before it runs finalizers.
    _close_plainly(file)


LocalTempFile.__init__, LocalTempFile.flush, LocalTempFile.close = _open, _flush, _close
LocalTempFile._dealloc_warn = _dealloc_warn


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
