"""`fsspec.open_files` takes every name of a list that has a [ or a ? for a pattern, and passes over one that matches nothing."""

import sys
from glob import escape, has_magic
from types import FrameType
from typing import Any

import fsspec.core
from fsspec.implementations.cached import CachingFileSystem

from ._copies import varve_beneath
from ._options import two_colons
from ._patterns import Reach, pattern_of, unescaped

_expand_plainly, _unchain_plainly = fsspec.core.expand_paths_if_needed, fsspec.core._un_chain


def _unchain(*arguments: Any, **options: Any) -> Any:
    """Of a list's later URLs the file system would never hear the rest."""
    chain = _unchain_plainly(*arguments, **options)
    if any(protocol == "varve" for _, protocol, _ in chain[:-1]):
        raise two_colons()
    return chain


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


def pattern_meant(fs: Any, path: str) -> str:
    """For `glob`. One string with a * comes straight to that, from a function which is running before this library is loaded."""
    frame: FrameType | None = sys._getframe(2)
    while frame is not None and frame.f_globals.get("__name__", "").startswith("fsspec."):
        if frame.f_code is fsspec.core.get_fs_token_paths.__code__:
            return pattern_of(fs, path, Reach.BESIDE_A_STAR) or escape(path)
        frame = frame.f_back
    return path


fsspec.core.expand_paths_if_needed, fsspec.core._un_chain = _expand, _unchain
