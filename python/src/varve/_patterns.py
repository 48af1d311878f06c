"""What the paths of one of fsspec's bulk calls stand for. A name that exists is taken as it is, and only another as a pattern."""

import os
from glob import escape, has_magic
from typing import Any

from fsspec.implementations.local import trailing_sep
from fsspec.utils import other_paths

from .errors import Invalid, NoSuchFile


def pattern_of(fs: Any, path: str) -> str | None:
    """Returns None for a name. In a pattern, the folders that exist stand for themselves."""
    if not has_magic(path):
        return None
    parts = fs._strip_protocol(path).split("/")
    # A namespace's name cannot hold those characters, and a local path begins with an empty part.
    for end in () if has_magic(parts[0]) else range(len(parts), 0, -1):
        if has_magic(parts[end - 1]) and fs.exists(name := "/".join(parts[:end])):
            rest = parts[end:]
            return "/".join([escape(name), *rest]) if any(map(has_magic, rest)) else None
    return "/".join(parts)


def expand(fs: Any, paths: Any, recursive: bool, maxdepth: int | None) -> list[str]:
    if maxdepth is not None and maxdepth < 1:
        raise Invalid("maxdepth must be at least 1")
    found: set[str] = set()
    absent: set[str] = set()
    for path in map(fs._strip_protocol, [paths] if isinstance(paths, str | os.PathLike) else paths):
        pattern = pattern_of(fs, path)
        names = [path] if pattern is None else fs.glob(pattern, maxdepth=maxdepth)
        depth = maxdepth if pattern is None or maxdepth is None else maxdepth - 1
        found.update(names)
        for name in names if recursive and depth != 0 else ():
            found.update(inner := fs.find(name, maxdepth=depth, withdirs=True))
            if not inner and pattern is None:
                absent.add(name)
    # An absent name stays in, so that the call fails at it unless its `on_error` says otherwise.
    if found <= absent:
        raise NoSuchFile(f"there is nothing at {paths}")
    return sorted(found)


def pair(fs: Any, source: Any, to_fs: Any, to: Any, recursive: bool, maxdepth: int | None) -> tuple[list[Any], list[Any]]:
    """Says what goes where, by fsspec's rules. Given two lists, it takes no name for a pattern."""
    if isinstance(source, list) and isinstance(to, list):
        return source, to
    sources, single = expand(fs, source, recursive, maxdepth), isinstance(source, str)
    if single and (not recursive or maxdepth is not None):
        sources = [path for path in sources if not fs.isdir(path)]
    if not sources or isinstance(to, list):
        return sources, other_paths(sources, to) if sources else []
    to = os.fspath(to)
    if single and pattern_of(fs, source) is not None:
        into = len(sources) == 1
    else:
        into = single and not trailing_sep(source) and (trailing_sep(to) or to_fs.isdir(to))
    return sources, other_paths(sources, to_fs._strip_protocol(to), exists=into, flatten=not single)
