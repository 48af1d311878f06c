"""fsspec's caches keep a file themselves, and upload it with an ordinary `put`, however its writing has ended.

They offer no hook. So their file is made to note how it was closed, which changes nothing for any other file system.
And it is given a name of its own, since all who use a path would share one. Only a whole file becomes the cache's copy.
"""

import hashlib
import os
import shutil
import sys
import weakref
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from fsspec.implementations.cached import LocalTempFile, WholeFileCacheFileSystem, WriteCachedTransaction

from ._unwinding import check_noticeable, releases_exception, warn_of_failure, warn_unfinished
from .errors import Invalid


@dataclass
class _Notes:
    #: The name of the cache's copy of the path.
    copy: str
    #: The digest of what it appends to, or changes.
    base: bytes | None = None
    #: Whether the path must have no file.
    new: bool = False
    #: What was being handled when it was opened. A handler may write a whole file of its own.
    handled: BaseException | None = field(default_factory=lambda: sys.exc_info()[1])
    #: What has cut it short.
    exception: BaseException | None = None
    dropped: bool = False
    #: Whether a finalizer is closing it, so that nobody would hear of a failure.
    unheard: bool = False
    #: Removes the writer's file when the writer goes.
    sweep: Any = None
    appended: bool = False

    def __reduce__(self) -> Any:
        return _Notes, (self.copy, self.base, self.new)

    def note_end(self) -> None:
        exception = sys.exc_info()[1]
        self.exception = None if exception is self.handled else exception


_files: "weakref.WeakValueDictionary[str, Any]" = weakref.WeakValueDictionary()
_open_plainly, _close_plainly, _commit_plainly = LocalTempFile.__init__, LocalTempFile.close, LocalTempFile.commit
_reduce_plainly, _complete_plainly = LocalTempFile.__reduce__, WriteCachedTransaction.complete
_open_many_plainly, _commit_many_plainly = WholeFileCacheFileSystem.open_many, WholeFileCacheFileSystem.commit_many


def _open(file: Any, fs: Any, path: str, *arguments: Any, **options: Any) -> None:
    # Only the caches give `fn` by name. One that is unpickled goes on with its file, and brings its notes.
    if "fn" not in options or not _is_for_varve(fs):
        _open_plainly(file, fs, path, *arguments, **options)
        return
    notes, mode = _Notes(options["fn"]), options.get("mode", "wb")
    local = _name_beside(notes.copy)
    notes.sweep = weakref.finalize(file, _sweep, local, os.getpid())
    notes.sweep.atexit = False  # Python closes its files later than that.
    if "a" in mode or "r" in mode:
        with suppress(FileNotFoundError):
            shutil.copyfile(notes.copy, local)
    _open_plainly(file, fs, path, *arguments, **{**options, "fn": local})
    if "w" not in mode:
        notes.base, notes.new = _digest_local(local), "x" in mode
    file._varve, _files[local] = notes, file
    if "r" in mode and not file.autocommit:  # fsspec takes the mode r+ for a reader's, and leaves it out of the transaction.
        fs.transaction.files.append(file)


def _name_beside(copy: str) -> str:
    """It ends as the copy's does, since those who write to a file by its name go by its extension."""
    folder, name = os.path.split(copy)
    return os.path.join(folder, f"varve-{os.urandom(16).hex()}-{name[-48:]}")


def _sweep(local: str, pid: int) -> None:
    if pid == os.getpid():  # A forked child must not remove its parent's.
        _remove(local)


def _remove(local: str) -> None:
    with suppress(FileNotFoundError):
        os.remove(local)


def _reduce(file: Any) -> Any:
    if not (notes := vars(file).get("_varve")):
        return _reduce_plainly(file)
    if notes.sweep:  # Whoever unpickles it needs the file.
        notes.sweep.detach()
    return *_reduce_plainly(file), {"_varve": notes}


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
    if not file.autocommit and notes.exception is None and not notes.dropped:  # The cache's transaction reads its own writes.
        os.replace(shutil.copyfile(file.fn, _name_beside(notes.copy)), notes.copy)


def _commit(file: Any) -> None:
    if not (notes := vars(file).get("_varve")):
        _commit_plainly(file)
        return
    if file.fn == notes.copy:
        return  # It has been published. The transaction of `filecache::` asks again.
    _files[file.fn] = file
    try:
        _commit_plainly(file)
    except BaseException:
        _remove(notes.copy)  # It may be old.
        raise
    if file.closed:
        with suppress(FileNotFoundError):  # The cache has been cleared.
            os.replace(file.fn, notes.copy)
        file.fn = notes.copy


def _open_many(cache: Any, files: Any, **options: Any) -> Any:
    if "r" in files.mode and "+" in files.mode and _is_for_varve(cache):  # It would change its copies, and never upload them.
        return [cache._open(file.path, files.mode, **options) for file in files]
    if "r" not in files.mode and cache._intrans and cache.transaction_type is WriteCachedTransaction and _is_for_varve(cache):
        # It would upload them whatever became of its transaction.
        opened = [cache._open(file.path, files.mode, **options) for file in files]
        cache.transaction.files.extend(opened)
        return opened
    return _open_many_plainly(cache, files, **options)


def _commit_many(cache: Any, files: Any) -> None:
    """One that was closed early has been published. To upload it again would undo what others have written since."""
    if files and hasattr(files[0], "_varve") and not files[0].autocommit:  # They are the transaction's to upload.
        for file in files:
            file.close()
        return
    _commit_many_plainly(cache, [file for file in files if not hasattr(file, "_varve") or file.fn != file._varve.copy])


def _complete(transaction: Any, commit: bool = True) -> None:
    ours, committed = [file._varve for file in transaction.files if hasattr(file, "_varve")], False
    try:
        _complete_plainly(transaction, commit)
        committed = commit
    finally:
        if ours and not committed:
            for notes in ours:
                notes.dropped = True
                _remove(notes.copy)  # Or the cache would serve it as the file.
            if transaction.fs is not None:  # Or the cache would stay in it, and never upload what is written later.
                _complete_plainly(transaction, False)


LocalTempFile.__init__, LocalTempFile.close, LocalTempFile._dealloc_warn = _open, _close, _dealloc_warn
LocalTempFile.commit, LocalTempFile.__reduce__, WriteCachedTransaction.complete = _commit, _reduce, _complete
WholeFileCacheFileSystem.open_many, WholeFileCacheFileSystem.commit_many = _open_many, _commit_many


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
    new: bool
    #: Whether it has been published already, just as it is. Those of `open_files` are uploaded twice.
    done: bool
    note_published: Callable[[], None]
    forget_copy: Callable[[], None]


def appended_to(local: str) -> Append | None:
    if (file := _files.get(local)) is None or (notes := file._varve).base is None:
        return None
    if not file.closed:
        file.fh.flush()
    now = _digest_local(local)

    def note_published() -> None:
        notes.base, notes.appended, notes.new = now, True, False

    return Append(notes.base, notes.new, notes.appended and now == notes.base, note_published, lambda: _remove(notes.copy))


def check_whole(local: str, path: str) -> None:
    """Raises if a local file is one that a cache was writing, and that was cut short."""
    if (file := _files.get(local)) is None:
        return
    notes = file._varve
    if not file.closed:  # Those of `open_files` are uploaded first, without what they still buffer, and again when closed.
        notes.note_end()
        notes.dropped |= not file.autocommit  # It is the end of the cache's transaction.
        file.fh.flush()
    if notes.exception is None and not notes.dropped:
        return
    os.remove(local)
    if notes.dropped or notes.exception is None:
        warn_unfinished(path)
        raise Invalid(f"{path} was not published, since its writer did not close it")
    check_noticeable(notes.exception, path)
    raise notes.exception
