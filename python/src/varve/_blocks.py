"""fsspec's `blockcache::` keeps one sparse file for a path, and fills its holes from whatever file has that path by then.

So here each block is a file of its own, named by the contents that it is of. None is ever changed, and any may go at any time.
"""

import hashlib
import os
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from fsspec.caching import BaseCache
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.cached import CachingFileSystem

from ._copies import name_beside, remove, varve_beneath
from ._fsspec_parts import FileToRead

_PREFIX = "varve-blocks-"

_open_plainly, _pop_plainly = CachingFileSystem._open, CachingFileSystem.pop_from_cache
_clear_expired_plainly = CachingFileSystem.clear_expired_cache


class _BlocksOnDisk(BaseCache):
    """It looks in all its folders, and adds to the last."""

    def __init__(self, blocksize: int, fetcher: Callable[[int, int], bytes], size: int, folders: list[Path]) -> None:
        super().__init__(blocksize, fetcher, size)
        self._folders = folders

    def _fetch(self, start: int, end: int) -> bytes:
        end, step = min(end, self.size), self.blocksize
        firsts = range(start - start % step, end, step) if start < end else ()
        return b"".join(self._from_block(first, max(start - first, 0), min(end - first, step)) for first in firsts)

    def _from_block(self, first: int, start: int, end: int) -> bytes:
        last = min(first + self.blocksize, self.size)
        name = f"{first}-{last}"
        for folder in self._folders:
            with suppress(OSError), open(folder / name, "rb") as kept:
                if kept.seek(0, os.SEEK_END) == last - first:
                    kept.seek(start)
                    return kept.read(end - start)
        block: bytes = self.fetcher(first, last)
        with suppress(OSError):  # A cache that is full, or is being cleared, costs only time.
            _keep(block, self._folders[-1] / name)
        return block[start:end]


def _keep(block: bytes, place: Path) -> None:
    place.parent.mkdir(parents=True, exist_ok=True)
    try:
        with open(draft := name_beside(str(place)), "wb") as out:
            out.write(block)
            out.flush()
            os.fsync(out.fileno())
        os.replace(draft, place)
    finally:
        remove(draft)


def _folders_of(cache: Any, path: str) -> list[Path]:
    name = _PREFIX + hashlib.sha256(os.fsencode(cache._strip_protocol(path))).hexdigest()[:32]
    return [Path(storage, name) for storage in cache.storage]


def _open(cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    if not varve_beneath(cache):
        return _open_plainly(cache, path, mode, **options)
    file = cache.fs.open(cache._strip_protocol(path), mode, **options)
    if isinstance(file, FileToRead):
        contents = hashlib.sha256(file.etag.encode()).hexdigest()[:32]
        folders = [folder / contents for folder in _folders_of(cache, path)]
        with suppress(OSError):
            cache._mkcache()
            for earlier in set(folders[-1].parent.iterdir()) - {folders[-1]}:
                shutil.rmtree(earlier)
        cache._cache_size = None
        file.use_cache(partial(_BlocksOnDisk, folders=folders))
    return compr[get_compression(path, cache.compression)](file, mode="rb") if cache.compression and "r" in mode else file


def _pop(cache: Any, path: str) -> None:
    _pop_plainly(cache, path)
    if varve_beneath(cache):
        shutil.rmtree(_folders_of(cache, path)[-1], ignore_errors=True)


def _clear_expired(cache: Any, expiry_time: float | None = None) -> None:
    seconds = cache.expiry or float("inf") if expiry_time is None else expiry_time
    kept = False
    for folder in Path(cache.storage[-1]).glob(_PREFIX + "*") if varve_beneath(cache) else ():
        with suppress(FileNotFoundError):
            if time.time() - folder.stat().st_mtime > seconds:
                shutil.rmtree(folder, ignore_errors=True)
            else:
                kept = True
    # fsspec empties a cache in which it knows of no file.
    if not kept or cache._metadata.cached_files[-1]:
        _clear_expired_plainly(cache, expiry_time)


CachingFileSystem._open, CachingFileSystem.pop_from_cache, CachingFileSystem.clear_expired_cache = _open, _pop, _clear_expired
