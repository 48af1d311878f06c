"""What the paths of one of fsspec's bulk calls stand for.

fsspec takes any path with *, ? or [ for a pattern, but names hold those too. A name that is absent, as at a first write or
a repeated removal, must not come to mean its neighbours. So only a part of a path that has a * is a pattern.
"""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from glob import escape, has_magic
from typing import Any

from .errors import Invalid, NoSuchFile

#: fsspec's own tests of `cp`, `get` and `put` want these to match too. There they are "loose" patterns.
_LOOSE = re.compile(r"\?|\[!?(?:\w-\w)+\]")
#: What `glob.escape` makes of a name, and which matches no other.
_ESCAPED = re.compile(r"\[([*?[])\]")

_only_names = ContextVar("only_names", default=False)


@contextmanager
def only_names() -> Iterator[None]:
    """Within it, no path is a pattern."""
    token = _only_names.set(True)
    try:
        yield
    finally:
        _only_names.reset(token)


def is_one(paths: object) -> bool:
    return isinstance(paths, str | os.PathLike)


def names_in(fs: Any, paths: Any) -> list[str]:
    return [fs._strip_protocol(path) for path in ([paths] if is_one(paths) else paths)]


def unescaped(path: str) -> str | None:
    """The one name that a pattern can match, if it can match no other."""
    return None if has_magic(_ESCAPED.sub("", path)) else _ESCAPED.sub(r"\1", path)


def may_be_pattern(path: str) -> bool:
    return ("*" in path or bool(_ESCAPED.search(path)) or has_magic(path.partition("/")[0])) and not _only_names.get()


def _is_wild(part: str, loose: bool) -> bool:
    return "*" in part or unescaped(part) not in (None, part) or loose and bool(_LOOSE.search(part))


def _as_pattern(parts: list[str], loose: bool = False) -> str:
    return "/".join(part if _is_wild(part, loose) else escape(part) for part in parts)


def pattern_of(fs: Any, path: str, loose: bool = False) -> str | None:
    """Returns None for a name. What exists under that very spelling stands for itself."""
    if not has_magic(path) or _only_names.get():
        return None
    # A namespace's name cannot hold those characters, and a local path begins with an empty part.
    host, *parts = fs._strip_protocol(path).split("/")
    if has_magic(host):
        return f"{host}/{_as_pattern(parts, loose)}".rstrip("/")
    for end in range(len(parts), -1, -1):
        name, rest = "/".join([host, *parts[:end]]), parts[end:]
        if not end or _is_wild(parts[end - 1], loose) and fs.exists(name):
            break
    return f"{escape(name)}/{_as_pattern(rest, loose)}" if any(_is_wild(part, loose) for part in rest) else None


def check_unambiguous(fs: Any, paths: Iterable[str]) -> None:
    """For a call that removes. Were it to take a name with a * as it is, its repeat would remove what that matches."""
    for path in filter(may_be_pattern, named := set(paths)):
        plain = _as_pattern(path.split("/"))
        if has_magic(path.partition("/")[0]) or (pattern := pattern_of(fs, path)) == plain:
            continue
        if others := set(fs.glob(plain)) - named - set(fs.glob(pattern) if pattern else ()):
            raise Invalid(
                f"{path} is both a name and a pattern that matches {min(others)}; nothing was applied. "
                "For the name write [*] in place of *, and for the pattern give the list that fs.glob makes of it"
            )


def nothing_at(paths: Iterable[str]) -> NoSuchFile:
    text = ", ".join(paths)
    hint = "; for ? and [ to match other names, give the list that fs.glob makes" if set(text) & set("?[") else ""
    return NoSuchFile(f"there is nothing at {text}{hint}")


def expand(fs: Any, paths: Any, recursive: bool, maxdepth: int | None, loose: bool = False) -> list[str]:
    if maxdepth is not None and maxdepth < 1:
        raise Invalid("maxdepth must be at least 1")
    found: set[str] = set()
    absent: set[str] = set()
    for path in (paths := names_in(fs, paths)):
        pattern = pattern_of(fs, path, loose)
        names = [path] if pattern is None else fs.glob(pattern, maxdepth=maxdepth)
        depth = maxdepth if pattern is None or maxdepth is None else maxdepth - 1
        found.update(names)
        if not names and ("*" not in path or pattern != path and fs.glob(path)):  # It may be a name, or be meant to match more.
            found.add(path)
            absent.add(path)
        for name in names if recursive and depth != 0 else ():
            found.update(inner := fs.find(name, maxdepth=depth, withdirs=True))
            if not inner and pattern is None:
                absent.add(name)
    # An absent name stays in, so that the call fails at it unless its `on_error` says otherwise.
    if found <= absent:
        raise nothing_at(paths)
    return sorted(found)
