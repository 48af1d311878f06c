"""The copies that fsspec's caches keep. Threads and processes share them, and fsspec takes no lock.

A lock would make downloads wait for each other, and a finalizer could wait for its own thread. So a reader whose copy goes
tries again. And the writes of each path are counted, so that one who was overtaken takes back the copy that it has brought.
"""

import hashlib
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial, wraps
from typing import Any

from fsspec.implementations.cached import LocalTempFile, SimpleCacheFileSystem, WholeFileCacheFileSystem

# Each needs another failed or overtaken write in just that moment. An error that outlasts them has some other cause.
_ATTEMPTS = 20


def varve_beneath(fs: Any) -> Any:
    """Other layers, such as `dir::`, may lie between. It is None for any other file system."""
    while fs is not None and getattr(fs, "protocol", None) != "varve":
        fs = getattr(fs, "fs", None)
    return fs


def remove(local: str) -> None:
    with suppress(FileNotFoundError):
        os.remove(local)


def count_writes(copy: str) -> int:
    try:
        return os.path.getsize(_tally(copy))
    except FileNotFoundError:
        return 0


def install(fs: Any, local: str, copy: str, writes: int) -> None:
    """Makes a file that has been published the copy. If others were published since `writes`, any may be the newest."""
    with suppress(FileNotFoundError):  # The cache has been cleared.
        with open(_tally(copy), "ab") as tally:
            tally.write(b".")
        if count_writes(copy) == writes + 1:
            os.replace(local, copy)
    remove(local)
    _keep_unless_overtaken(fs, copy, writes + 1)


def _keep_unless_overtaken(fs: Any, copy: str, writes: int) -> None:
    if count_writes(copy) != writes:
        remove(copy)
    elif (varve := varve_beneath(fs))._intrans:  # What it holds may never be committed.
        varve.transaction.at_end(partial(remove, copy))


def _tally(copy: str) -> str:
    """A file with one byte for each write, since appends need no lock."""
    folder, name = os.path.split(copy)
    return os.path.join(folder, "varve-writes-" + hashlib.sha256(os.fsencode(name)).hexdigest()[:32])


def _copy_of(cache: Any, path: str) -> str:
    return os.path.join(cache.storage[-1], str(cache._mapper(path)))


@dataclass
class _Looks:
    """What one attempt at a read has looked for."""

    copies: set[str] = field(default_factory=set)
    #: Those that it had to fetch, with the count of writes before that.
    fetched: dict[str, int] = field(default_factory=dict)
    last_missed: bool = False

    def explain(self, error: object) -> bool:
        """Whether it comes of a copy that has gone. fsspec looks twice, and takes the second answer for a name."""
        if isinstance(error, FileNotFoundError):
            return error.filename is not None and os.path.abspath(error.filename) in self.copies
        return isinstance(error, TypeError) and self.last_missed


_thread = threading.local()


def _noting(look: Callable[[Any, str], Any]) -> Callable[[Any, str], Any]:
    @wraps(look)
    def check_file(cache: Any, path: str) -> Any:
        found = look(cache, path)
        if (looks := getattr(_thread, "looks", None)) is not None and varve_beneath(cache):
            copy, looks.last_missed = _copy_of(cache, cache._strip_protocol(path)), not found
            looks.copies.add(os.path.abspath(copy))
            if not found:
                looks.fetched.setdefault(copy, count_writes(copy))
        return found

    return check_file


def repeating(read: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(read)
    def repeated(cache: Any, *arguments: Any, **options: Any) -> Any:
        if not varve_beneath(cache):
            return read(cache, *arguments, **options)
        outer = getattr(_thread, "looks", None)
        for left in reversed(range(_ATTEMPTS)):
            looks = _thread.looks = _Looks()
            try:
                result = read(cache, *arguments, **options)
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

    return repeated


_open_plainly = WholeFileCacheFileSystem._open


def _open(cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    """`filecache::` wants a copy even for an append to a file that is not there."""
    path = cache._strip_protocol(path)
    if "a" not in mode or not varve_beneath(cache) or cache._check_file(path) or cache.fs.exists(path):
        return _open_plainly(cache, path, mode, **options)
    remove(copy := _copy_of(cache, path))  # It may have one that has expired.
    options = {name: value for name, value in options.items() if name not in ("autocommit", "block_size", "cache_options")}
    return LocalTempFile(cache, path, mode=mode, fn=copy, **options)


WholeFileCacheFileSystem._open = repeating(_open)
SimpleCacheFileSystem._open = repeating(SimpleCacheFileSystem._open)
WholeFileCacheFileSystem.cat = repeating(WholeFileCacheFileSystem.cat)
SimpleCacheFileSystem.cat_ranges = repeating(SimpleCacheFileSystem.cat_ranges)
WholeFileCacheFileSystem._check_file = _noting(WholeFileCacheFileSystem._check_file)
SimpleCacheFileSystem._check_file = _noting(SimpleCacheFileSystem._check_file)
