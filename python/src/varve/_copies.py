"""The copies that fsspec's caches keep. Threads and processes share them, and fsspec takes no lock.

A lock would make downloads wait for each other, and a finalizer could wait for its own thread. So a reader whose copy goes
tries again. And the writes of each path are counted, so that one who was overtaken brings no copy.
"""

import atexit
import errno
import hashlib
import os
import shutil
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial, wraps
from typing import Any

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression, open_local
from fsspec.implementations import cached
from fsspec.implementations.cached import LocalTempFile, SimpleCacheFileSystem, WholeFileCacheFileSystem

from ._patterns import check_no_folder_read
from .errors import Invalid

# Each needs another failed or overtaken write in just that moment. An error that outlasts them has some other cause.
_ATTEMPTS = 20


def varve_beneath(fs: Any) -> Any:
    """Other layers, such as `dir::`, may lie between. It is None for any other file system."""
    while fs is not None and getattr(type(fs), "protocol", None) != "varve":  # A cache may give that of what it wraps.
        fs = getattr(fs, "fs", None)
    return fs


def remove(local: str) -> None:
    with suppress(FileNotFoundError):
        os.remove(local)


def name_beside(copy: str) -> str:
    """It ends as the copy's does, since those who write to a file by its name go by its extension."""
    folder, name = os.path.split(copy)
    return os.path.join(folder, f"varve-{os.urandom(16).hex()}-{name[-48:]}")


def count_writes(copy: str) -> int:
    try:
        return os.path.getsize(_tally(copy))
    except FileNotFoundError:
        return 0


def install(fs: Any, local: str, copy: str, writes: int) -> None:
    """Makes a file that has been published the copy. If others were published since `writes`, any may be the newest."""
    brought = False
    # The cache may have been cleared, or be full, or the tally be another user's. The write has been applied all the same.
    with suppress(OSError):
        with open(_tally(copy), "ab") as tally:
            tally.write(b".")
        shutil.rmtree(_porch(copy), ignore_errors=True)
        brought = _bring(local, copy, writes + 1)
    if not brought:
        remove(copy)
    remove(local)
    _keep_unless_overtaken(fs, copy, writes + 1)


def _bring(local: str, copy: str, writes: int) -> bool:
    """Renames a file to the copy, unless there have been more writes. If it fails, the file may be gone.

    It waits in the porch while they are counted. A write that comes after that empties the porch, so the rename fails.
    """
    if count_writes(copy) != writes:
        return False
    waiting = os.path.join(porch := _porch(copy), os.urandom(16).hex())
    try:
        with suppress(FileExistsError):
            os.mkdir(porch)
        os.replace(local, waiting)
        if current := count_writes(copy) == writes:
            os.replace(waiting, copy)
        return current
    except (FileNotFoundError, PermissionError):
        return False
    finally:
        with suppress(OSError):
            remove(waiting)
            os.rmdir(porch)


def _keep_unless_overtaken(fs: Any, copy: str, writes: int) -> None:
    _free_retired(copy)
    if count_writes(copy) != writes:
        remove(copy)
    elif (varve := varve_beneath(fs))._intrans:  # What it holds may never be committed.
        varve.transaction.at_end(partial(remove, copy))


def _tally(copy: str) -> str:
    """A file with one byte for each write, since appends need no lock."""
    folder, name = os.path.split(copy)
    return os.path.join(folder, "varve-writes-" + hashlib.sha256(os.fsencode(name)).hexdigest()[:32])


def _porch(copy: str) -> str:
    return _tally(copy) + "-porch"


def _retire(copy: str) -> None:
    """Makes it no copy any more, but leaves its name, which `open_local` may have given out. A second name marks that file."""
    try:
        os.link(copy, mark := name_beside(copy))
        os.replace(mark, _retired(copy))
        remove(mark)  # It stays if both are one file.
    except FileNotFoundError:
        pass
    except OSError:
        remove(copy)


def _is_retired(copy: str) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samefile(_retired(copy), copy)
    return False


def _retired(copy: str) -> str:
    return _tally(copy) + "-retired"


def _free_retired(copy: str) -> None:
    with suppress(OSError):
        if os.stat(_retired(copy)).st_nlink == 1:
            remove(_retired(copy))


def _copy_of(cache: Any, path: str) -> str:
    return os.path.join(cache.storage[-1], str(cache._mapper(path)))


@dataclass
class _Looks:
    """What one attempt at a read has looked for."""

    copies: set[str] = field(default_factory=set)
    #: Those that it had to fetch, with the count of writes before that.
    fetched: dict[str, int] = field(default_factory=dict)
    #: For a cache that checks its files: whether the path still has the file that it had before the download.
    unchanged: dict[str, Callable[[], bool]] = field(default_factory=dict)
    #: Whether to fetch a file again if it has not.
    patient: bool = False
    last_missed: bool = False
    #: Whether the reader looks again after its download, where fsspec would just open the copy.
    looks_again: bool = False
    #: Downloads that were overtaken, by the copy that they were to be. All the call's attempts may read them, and nobody else.
    aside: dict[str, str] = field(default_factory=dict)

    def explain(self, error: object) -> bool:
        """Whether it comes of a copy that has gone. fsspec looks twice, and takes the second answer for a name."""
        if isinstance(error, FileNotFoundError):
            return error.filename is not None and os.path.abspath(error.filename) in self.copies
        return isinstance(error, TypeError) and self.last_missed

    def place(self, copy: str, download: str) -> None:
        # Or it would pass for the newer file that another reader has noted, and this reader would never be done.
        current = copy not in self.unchanged or self.unchanged[copy]()
        if not current and self.patient:
            if not self.looks_again and _is_retired(copy):
                remove(copy)  # It would be opened next.
            return remove(download)
        with suppress(FileNotFoundError):
            ours = os.stat(download)
            if current and _bring(download, copy, self.fetched[copy]):
                return
            if os.path.samestat(ours, os.stat(download)):  # If it has gone, the next download may have its name.
                os.replace(download, aside := name_beside(copy))
                self.aside[copy] = aside
                if self.looks_again:
                    return _retire(copy)
        remove(copy)  # It may be one that has expired.


_thread = threading.local()


def placing(local: Any) -> Callable[[str], None] | None:
    """What is to give a download its name, if it is a cache's copy."""
    looks, copy = getattr(_thread, "looks", None), os.path.abspath(local)
    return partial(looks.place, copy) if looks is not None and copy in looks.fetched else None


def source_of(copy: str) -> str:
    """What a writer who goes on from the copy is to begin with."""
    looks = getattr(_thread, "looks", None)
    if looks is None or os.path.exists(copy) and not _is_retired(copy):
        return copy
    if os.path.abspath(copy) not in looks.aside:
        raise FileNotFoundError(errno.ENOENT, "the cache has no copy", copy)
    return str(looks.aside[os.path.abspath(copy)])


def written_in_transaction(cache: Any, path: str) -> Any:
    """The newest whole file that the cache's transaction has for a path. It is no copy yet, since others would read that."""
    for file in reversed(list(cache.transaction.files)) if cache._intrans else ():
        notes = vars(file).get("_varve")
        if notes and file.path == path and file.closed and not file.autocommit and notes.exception is None and not notes.refused:
            return file
    return None


def _key_of(cache: Any, path: str) -> Any:
    with suppress(FileNotFoundError):
        return cache.fs.ukey(path)
    return None


def _noting(look: Callable[[Any, str], Any]) -> Callable[[Any, str], Any]:
    @wraps(look)
    def check_file(cache: Any, path: str) -> Any:
        found = look(cache, path)
        if (looks := getattr(_thread, "looks", None)) is not None and varve_beneath(cache):
            looks.copies.add(copy := os.path.abspath(_copy_of(cache, path := cache._strip_protocol(path))))
            if found and _is_retired(copy):
                found = None
            if own := written_in_transaction(cache, path):
                looks.copies.add(os.path.abspath(found := own.fn))
            if not found and (aside := looks.aside.get(copy)):  # Or busy writers could overtake every attempt.
                detail = {"original": path, "fn": aside, "blocks": True}
                found = aside if isinstance(cache, SimpleCacheFileSystem) else (detail, aside)
            looks.last_missed = not found
            if not found:
                looks.fetched.setdefault(copy, count_writes(copy))
                # A neighbour's copy, which nothing says is old, stays one.
                if not isinstance(cache, SimpleCacheFileSystem) and (cache.check_files or cache._metadata.check_file(path, None)):
                    _retire(copy)  # It would pass for the new one, which `filecache::` notes before it has it.
                if cache.check_files and copy not in looks.unchanged:
                    key = _key_of(cache, path)
                    looks.unchanged[copy] = lambda: bool(_key_of(cache, path) == key)
        return found

    return check_file


def repeating(read: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(read)
    def repeated(cache: Any, *arguments: Any, **options: Any) -> Any:
        if not varve_beneath(cache):
            return read(cache, *arguments, **options)
        aside: dict[str, str] = {}
        try:
            return _repeat(cache, partial(read, cache, *arguments, **options), aside)
        finally:
            for local in aside.values():
                if any(frame.f_code is open_local.__code__ for frame, _ in traceback.walk_stack(sys._getframe())):
                    atexit.register(remove, local)  # Its name is given out.
                else:
                    remove(local)

    return repeated


def _repeat(cache: Any, read: Callable[[], Any], aside: dict[str, str]) -> Any:
    outer = getattr(_thread, "looks", None)
    for left in reversed(range(_ATTEMPTS)):
        looks = _thread.looks = _Looks(aside=aside, patient=left >= _ATTEMPTS - 2)
        try:
            result = read()
            # `cat_ranges` returns its errors.
            if not (left and isinstance(result, list) and any(map(looks.explain, result))):
                return result
        except (TypeError, FileNotFoundError) as error:
            if not (left and looks.explain(error)):
                raise
        finally:
            _thread.looks = outer
            for copy, writes in looks.fetched.items():
                _keep_unless_overtaken(cache, copy, writes)


_cat_ranges_plainly = SimpleCacheFileSystem.cat_ranges


def _opening(open_plainly: Callable[..., Any]) -> Callable[..., Any]:
    """Releases of fsspec differ in when they fetch a file, and how. None passes `autocommit` on."""

    @wraps(open_plainly)
    def open_copy(cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
        if not varve_beneath(cache):
            return open_plainly(cache, path, mode, **options)
        copy, found = _copy_of(cache, path := cache._strip_protocol(path)), None
        if ("r" in mode or "a" in mode) and not (found := cache._check_file(path)):
            if "r" in mode or cache.fs.isfile(path):
                _thread.looks.looks_again = True
                _fetch(cache, path, copy)
                found = cache._check_file(path)
            else:
                remove(copy)  # It may have one that has expired.
        if "r" in mode and "+" not in mode:
            return _read_copy(path, found or source_of(copy), mode)
        autocommit = options.pop("autocommit", True) and not cache._intrans
        options = {name: value for name, value in options.items() if name not in ("block_size", "cache_options")}
        return LocalTempFile(cache, path, mode=mode, fn=copy, autocommit=autocommit, **options)

    return open_copy


def _read_copy(path: str, found: Any, mode: str) -> Any:
    detail, local = found if isinstance(found, tuple) else ({"blocks": True}, found)
    if detail["blocks"] is not True:
        raise Invalid(f"the cache has only some blocks of {path}; give each kind of cache a folder of its own")
    file: Any = open(local, mode)  # noqa: SIM115
    file.original = path
    return file


def _fetch(cache: Any, path: str, copy: str) -> None:
    cache._mkcache()
    cache._cache_size = None
    cache._make_local_details(path)
    if cache.compression and (place := placing(copy)):
        try:
            with open(local := name_beside(copy), "wb") as out, cache.fs.open(path, "rb") as packed:
                plain = compr[get_compression(path, cache.compression)](packed, mode="rb")
                while data := plain.read(5 << 20):
                    out.write(data)
            place(local)
        finally:
            remove(local)
    else:
        cache.fs.get_file(path, copy, callback=vars(cache).get("callback", DEFAULT_CALLBACK))
    cache.save_cache()


def _getting(get_plainly: Callable[..., None]) -> Callable[..., None]:
    """fsspec would rename each download to the copy itself, even one that a write has overtaken."""

    def get(fs: Any, *arguments: Any, **options: Any) -> None:
        (fs.get if varve_beneath(fs) else partial(get_plainly, fs))(*arguments, **options)

    return get


def _cat_ranges(cache: Any, paths: Any, *arguments: Any, **options: Any) -> Any:
    """fsspec's own keeps a second copy for a path that is given as a URL, which no write would replace."""
    if varve_beneath(cache) and isinstance(paths, list | tuple):
        for path in paths:
            check_no_folder_read(path)
        paths = [cache._strip_protocol(path) for path in paths]
    return _cat_ranges_plainly(cache, paths, *arguments, **options)


WholeFileCacheFileSystem._open = repeating(_opening(WholeFileCacheFileSystem._open))
SimpleCacheFileSystem._open = repeating(_opening(SimpleCacheFileSystem._open))
WholeFileCacheFileSystem.cat = repeating(WholeFileCacheFileSystem.cat)
SimpleCacheFileSystem.cat_ranges = repeating(_cat_ranges)
WholeFileCacheFileSystem._check_file = _noting(WholeFileCacheFileSystem._check_file)
SimpleCacheFileSystem._check_file = _noting(SimpleCacheFileSystem._check_file)
if hasattr(cached, "_atomic_get"):  # Since fsspec 2027.1.0.
    cached._atomic_get = _getting(cached._atomic_get)
