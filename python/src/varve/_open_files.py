"""`fsspec.open_files` takes every name of a list that has a [ or a ? for a pattern, and passes over one that matches nothing."""

from glob import has_magic
from typing import Any

import fsspec.core
from fsspec.implementations.cached import CachingFileSystem

from ._copies import varve_beneath
from ._patterns import Reach, pattern_of, unescaped

_expand_plainly = fsspec.core.expand_paths_if_needed


def _expand(paths: Any, mode: str, num: int, fs: Any, name_function: Any) -> Any:
    if "w" in mode or "x" in mode or not varve_beneath(fs):
        return _expand_plainly(paths, mode, num, fs, name_function)
    while isinstance(fs, CachingFileSystem):
        fs = fs.fs
    reach = Reach.BESIDE_A_STAR if "r" in mode and "+" not in mode else Reach.NOTHING
    return [name for path in paths for name in _names_for(fs, path, reach)]


def _names_for(fs: Any, path: str, reach: Reach) -> list[str]:
    if not has_magic(path) or (pattern := pattern_of(fs, path, reach)) is None or fs.exists(path):
        return [path]
    return [name] if (name := unescaped(pattern)) else list(fs.glob(pattern))


fsspec.core.expand_paths_if_needed = _expand
