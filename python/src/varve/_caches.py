"""fsspec's caches keep a file themselves, and upload it with an ordinary `put`, however its writing has ended.

They offer no hook. So their file is made to note how it was closed, which changes nothing for any other file system.
And it is given a name of its own, since all who use a path would share one. Only a whole file becomes the cache's copy.
"""

import hashlib
import os
import shutil
import weakref
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
    WriteCachedTransaction,
)
from fsspec.implementations.dirfs import DirFileSystem

from ._copies import count_writes, install, name_beside, remove, repeating, source_of, varve_beneath, written_in_transaction
from ._file_to_write import Text, adapt_compressors, text_options
from ._options import condition_of, refuse_conditions
from ._patterns import check_no_folder_read, name_as_meant
from ._unwinding import HandedOver
from ._writers import Writer
from .address import Address
from .errors import Invalid


@dataclass
class _Notes:
    #: The name of the cache's copy of the path.
    copy: str
    #: The digest of what it appends to, or changes.
    base: bytes | None = None
    #: Whether the path must have no file.
    new: bool = False
    #: How many writes of the path the cache had seen when it was opened.
    writes: int = 0
    #: The branch that had its ref's name when it was opened.
    branch: Address | None = None
    #: What has cut it short.
    exception: BaseException | None = None
    #: Whether it is never to be published.
    refused: bool = False
    #: Whether its writer has asked for that, so that the others of its transaction go on without it.
    discarded: bool = False
    appended: bool = False
    #: Whether the local file goes with this object: it was made for it, and has not been pickled.
    owned: bool = False
    #: The path's file in the cache's transaction, if that was closed before this one was opened.
    follows: Any = None

    def __reduce__(self) -> Any:
        return _Notes, (self.copy, self.base, self.new, self.writes, self.branch)


_files: "weakref.WeakValueDictionary[str, Any]" = weakref.WeakValueDictionary()
_open_plainly, _close_plainly, _commit_plainly = LocalTempFile.__init__, LocalTempFile.close, LocalTempFile.commit
_reduce_plainly, _complete_plainly = LocalTempFile.__reduce__, WriteCachedTransaction.complete
_open_many_plainly, _commit_many_plainly = WholeFileCacheFileSystem.open_many, WholeFileCacheFileSystem.commit_many
_discard_plainly, _start_plainly = LocalTempFile.discard, WriteCachedTransaction.start
_start_transaction_plainly, _wrap_plainly = SimpleCacheFileSystem.start_transaction, CachingFileSystem.open


def _open(file: Any, fs: Any, path: str, *arguments: Any, **options: Any) -> None:
    # Only the caches give `fn` by name. One that is unpickled goes on with its file, and brings its notes.
    if "fn" not in options or not varve_beneath(fs):
        _open_plainly(file, fs, path, *arguments, **options)
        return
    notes, mode = _Notes(options["fn"], writes=count_writes(options["fn"]), owned=True), options.get("mode", "wb")
    local, notes.branch = name_beside(notes.copy), _branch_at(fs, path)
    if not options.get("autocommit", True):
        if fs._intrans and getattr(fs.transaction, "_varve_pid", os.getpid()) != os.getpid():
            raise Invalid("the cache's transaction would never commit a forked child's file; give the child a txn.url(…)")
        if fs._intrans:  # It uploads its files without their options.
            refuse_conditions(options)
        notes.follows = written_in_transaction(fs, path)
    try:
        if "a" in mode or "r" in mode:
            with suppress(*() if "r" in mode else (FileNotFoundError,)):
                shutil.copyfile(notes.follows.fn if notes.follows else source_of(notes.copy), local)
        _open_plainly(file, fs, path, *arguments, **{**options, "fn": local})
    except BaseException:
        remove(local)
        raise
    if "w" not in mode:
        notes.base, notes.new = _digest_local(local), "x" in mode
    _adopt(file, notes)
    if "r" in mode and not file.autocommit:  # fsspec takes the mode r+ for a reader's, and leaves it out of the transaction.
        fs.transaction.files.append(file)
    if (beneath := varve_beneath(fs))._intrans and file.autocommit and (transaction := beneath._transaction) is not None:
        transaction.files.append(_Within(file))


def _wrap(cache: Any, path: Any, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
    if "b" in mode or "r" in mode or not varve_beneath(cache):
        return _wrap_plainly(cache, path, mode, *arguments, **options)
    text = text_options(options)
    return Text(_wrap_plainly(cache, path, mode.replace("t", "") + "b", *arguments, **options), **text)


def _branch_at(fs: Any, path: str) -> Address | None:
    while fs is not varve_beneath(fs):
        fs, path = fs.fs, fs._join(path) if isinstance(fs, DirFileSystem) else path
    at = Address.parse(fs._strip_protocol(path))
    return fs.client._bound(at) if at.named else None


class _Within:
    """A cache's file in the transaction of the file system beneath. Its `close` writes it there, so must come before the end."""

    def __init__(self, file: Any) -> None:
        self._file, self.path = file, file.path

    @property
    def closed(self) -> bool:
        return bool(self._file.closed)

    def commit(self) -> None:
        pass

    def discard(self) -> None:
        self._file._varve.refused |= not self.closed
        self._file._varve_writer.end()


def _adopt(file: Any, notes: _Notes) -> None:
    file._varve, file._varve_writer, _files[file.fn] = notes, Writer(file.path), file
    adapt_compressors()


def _finalize(file: Any) -> None:
    if notes := vars(file).get("_varve"):
        if notes.owned and file.fn != notes.copy and file._varve_writer.pid == os.getpid():
            remove(file.fn)
        file._varve_writer.drop()


def _reduce(file: Any) -> Any:
    if not (notes := vars(file).get("_varve")):
        return _reduce_plainly(file)
    notes.owned = False
    file._varve_writer.end()  # Whoever unpickles it is its writer.
    return *_reduce_plainly(file), notes, None, None, _adopt


def _dealloc_warn(file: Any, wrapper: object) -> None:
    if "_varve" in vars(file):
        file._varve_writer.note_wrapper_dropped()
    else:
        file.fh._dealloc_warn(wrapper)


def _close(file: Any) -> None:
    if not (notes := vars(file).get("_varve")):
        _close_plainly(file)
        return
    if file.closed:
        file._varve_writer.refuse_repeat()
        return
    if not file._varve_writer.is_closing():
        return
    notes.exception, _files[file.fn] = file._varve_writer.exception(), file
    try:
        _close_plainly(file)
    finally:
        file._varve_writer.end()
    if not file.autocommit and notes.exception is None and not notes.refused:
        _supersede(file)


def _supersede(file: Any) -> None:
    """A commit takes a path once. So a file that goes on from an earlier one, or replaces it, takes its place and condition."""
    notes, files = file._varve, file.fs.transaction.files
    earlier, notes.follows = notes.follows, None
    if earlier is None or earlier not in files or notes.new or earlier._varve.exception is not None or earlier._varve.refused:
        return
    if notes.base in (None, _digest_local(earlier.fn)):
        notes.base, notes.new = earlier._varve.base, earlier._varve.new
        files.remove(earlier)


def _discard(file: Any) -> None:
    if not (notes := vars(file).get("_varve")):
        _discard_plainly(file)
        return
    file._varve_writer.end()
    notes.refused = notes.discarded = file.closed = True
    with suppress(OSError):
        file.fh.close()
    if file.fn != notes.copy:
        remove(file.fn)


def _commit(file: Any) -> None:
    if not (notes := vars(file).get("_varve")):
        _commit_plainly(file)
        return
    if file.fn == notes.copy or notes.discarded:
        return  # It has been published, or given up.
    notes.refused |= not file.closed
    _files[file.fn] = file
    try:
        with file._varve_writer.publishing():
            file.fs.put([file.fn], [file.path], **file.kwargs)
    except BaseException:
        remove(notes.copy)  # It may be old.
        raise
    install(file.fs, file.fn, notes.copy, notes.writes)
    file.fn = notes.copy


def _open_many(cache: Any, files: Any, **options: Any) -> Any:
    for file in files if varve_beneath(cache) else ():
        check_no_folder_read(file.path)
    # It would change its copies, and never upload them. And it notes which files they are only after their download.
    if "r" in files.mode and ("+" in files.mode or cache.check_files) and varve_beneath(cache):
        return [cache._open(file.path, files.mode, **options) for file in files]
    if "r" not in files.mode and cache._intrans and cache.transaction_type is WriteCachedTransaction and varve_beneath(cache):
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
    _commit_many_plainly(cache, list(filter(_is_due, files)))


def _is_due(file: Any) -> bool:
    return not hasattr(file, "_varve") or file.fn != file._varve.copy and not file._varve.discarded


def _check_unused(transaction: Any) -> None:
    """To start again would drop the files that it has, and leave the cache to serve them."""
    if any(hasattr(file, "_varve") for file in transaction.files):
        raise Invalid("transactions cannot be nested, and one is open already")


def _start(transaction: Any) -> None:
    _check_unused(transaction)
    _start_plainly(transaction)
    transaction._varve_pid = os.getpid()


def _start_transaction(cache: Any) -> Any:
    if cache._intrans:
        _check_unused(cache.transaction)
    transaction = _start_transaction_plainly(cache)
    transaction._varve_pid = os.getpid()
    return transaction


def _complete(transaction: Any, commit: bool = True) -> None:
    transaction.files = deque(filter(_is_due, transaction.files))
    ours, committed = [file for file in transaction.files if hasattr(file, "_varve")], False
    try:
        _complete_plainly(transaction, commit)
        committed = commit
    finally:
        if ours and not committed:
            for file in ours:
                file._varve.refused = True
                file._varve_writer.end()
                remove(file._varve.copy)  # It may be old.
            if transaction.fs is not None:  # Or the cache would stay in it, and never upload what is written later.
                _complete_plainly(transaction, False)
    for file in ours if committed else ():
        install(file.fs, file.fn, file._varve.copy, file._varve.writes)
        file.fn = file._varve.copy


def _creating(pipe_file: Callable[..., Any]) -> Callable[..., Any]:
    """In the mode `create` one cache just overwrites, and the other looks first and then does. One drops all options."""

    def pipe_or_create(cache: Any, path: str, value: Any = None, mode: str = "overwrite", **options: Any) -> Any:
        if mode == "overwrite" and not options or not varve_beneath(cache):
            return pipe_file(cache, path, value, mode=mode, **options)
        with cache.open(path, "xb" if condition_of(mode) else "wb", **options) as file:
            file.write(value)

    return pipe_or_create


def _asking_beneath(name: str) -> Callable[..., bool]:
    """fsspec's own `exists`, `isfile` and `isdir` take any failure for "no"."""
    ask_plainly = getattr(CachingFileSystem, name)

    def ask(cache: Any, path: str, **options: Any) -> bool:
        if not varve_beneath(cache):
            return bool(ask_plainly(cache, path, **options))
        return bool(getattr(cache.fs, name)(name_as_meant(cache, path)) or cache._intrans and ask_plainly(cache, path))

    return ask


CachingFileSystem.exists, CachingFileSystem.isfile, CachingFileSystem.isdir = map(_asking_beneath, ("exists", "isfile", "isdir"))
LocalTempFile.__init__, LocalTempFile.close, LocalTempFile._dealloc_warn = _open, HandedOver(_close), _dealloc_warn
LocalTempFile.commit, LocalTempFile.__reduce__, WriteCachedTransaction.complete = _commit, _reduce, _complete
WholeFileCacheFileSystem.open_many, WholeFileCacheFileSystem.commit_many = repeating(_open_many), _commit_many
WholeFileCacheFileSystem.pipe_file = _creating(WholeFileCacheFileSystem.pipe_file)
SimpleCacheFileSystem.pipe_file = _creating(SimpleCacheFileSystem.pipe_file)
WriteCachedTransaction.start, SimpleCacheFileSystem.start_transaction = _start, _start_transaction
LocalTempFile.__del__, LocalTempFile.discard, CachingFileSystem.open = _finalize, _discard, _wrap


def is_cache_s_file(local: object) -> bool:
    return local in _files


def branch_meant_by(local: str) -> Address | None:
    return None if (file := _files.get(local)) is None else file._varve.branch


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

    return Append(notes.base, notes.new, notes.appended and now == notes.base, note_published, lambda: remove(notes.copy))


def check_whole(local: str, path: str) -> None:
    """Raises if a local file is one that a cache was writing, and that was cut short."""
    if (file := _files.get(local)) is None:
        return
    notes, writer = file._varve, file._varve_writer
    if not file.closed:  # Those of `open_files` are uploaded first, without what they still buffer, and again when closed.
        notes.exception = writer.exception()
        notes.refused |= not file.autocommit  # It is the end of the cache's transaction.
        file.fh.flush()
    if notes.exception is None and not notes.refused:
        return
    if writer.pid == os.getpid():
        remove(local)
    writer.cut_short(notes.exception)
    if notes.refused or notes.exception is None:
        raise Invalid(f"{path} was not published, since its writer did not close it")
    raise notes.exception
