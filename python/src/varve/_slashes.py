"""`fsspec.open` and fsspec's layers drop a final slash, so what meant a folder would come to mean the file of its name."""

import re
import sys
from collections.abc import Callable
from functools import wraps
from typing import Any

import fsspec.core
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.utils import glob_translate, stringify_path

from . import _caches  # noqa: F401 (its `open` comes beneath this one)
from ._copies import varve_beneath
from ._patterns import (
    FolderName,
    check_no_folder_meant,
    check_no_folder_piped,
    check_no_folder_read,
    is_one,
    means_folder,
    no_folder,
)

_gather_plainly, _open_plainly = fsspec.core.OpenFiles.__init__, CachingFileSystem.open
_join_plainly, _list_plainly = DirFileSystem._join, SimpleCacheFileSystem.ls


def _writes(mode: str) -> bool:
    return "r" not in mode or "+" in mode


def _gather(files: Any, *arguments: Any, **options: Any) -> None:
    """Only `open_files` still has the URLs as they were given, and it may have been running before this library was loaded."""
    _gather_plainly(files, *arguments, **options)
    caller = sys._getframe(1)
    if caller.f_code is not fsspec.core.open_files.__code__ or not varve_beneath(files.fs):
        return
    urls = caller.f_locals["urlpath"]
    links = [link for url in ([urls] if is_one(urls) else urls) for link in stringify_path(url).split("::")]
    folders = {link.split("://", 1)[-1].rstrip("/"): link for link in links if means_folder(link)}
    # A writer's star stands for a number, and its folder may have been taken for one of numbered files.
    patterns = [] if _writes(files.mode) else [glob_translate(name) for name in folders if "*" in name]
    for file in files:
        if file.path not in folders and not any(re.match(pattern, file.path) for pattern in patterns):
            continue
        if _writes(files.mode):
            check_no_folder_meant(folders[file.path])
        # Programs open a folder only to learn its file system and its path. So a read is refused when it comes.
        file.path = FolderName(file.path)


def _open(cache: Any, path: Any, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
    if varve_beneath(cache):
        check = check_no_folder_meant if _writes(mode) else check_no_folder_read
        check(path)
    return _open_plainly(cache, path, mode, *arguments, **options)


def _checking(pipe: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(pipe)
    def check_and_pipe(cache: Any, path: Any, *arguments: Any, **options: Any) -> Any:
        if varve_beneath(cache):
            check_no_folder_piped(path)
        return pipe(cache, path, *arguments, **options)

    return check_and_pipe


def _list(cache: Any, path: Any, detail: bool = True, **options: Any) -> Any:
    found = _list_plainly(cache, path, detail, **options)
    names = [entry["name"] for entry in found] if detail else found
    if varve_beneath(cache) and means_folder(path) and names == [cache._strip_protocol(path)]:
        raise no_folder(path)
    return found


def _join(layer: Any, path: Any) -> Any:
    """From 2027 on, fsspec's own keeps it too."""
    joined = _join_plainly(layer, path)
    return f"{joined}/" if is_one(path) and means_folder(path) and not means_folder(joined) and varve_beneath(layer) else joined


fsspec.core.OpenFiles.__init__, CachingFileSystem.open = _gather, _open
CachingFileSystem.pipe, SimpleCacheFileSystem.pipe = _checking(CachingFileSystem.pipe), _checking(SimpleCacheFileSystem.pipe)
DirFileSystem._join, SimpleCacheFileSystem.ls = _join, _list
