"""What the paths of one of fsspec's bulk calls stand for.

fsspec takes any path with *, ? or [ for a pattern, but names hold those too. A name that is absent, as at a first write or
a repeated removal, must not come to mean its neighbours. So to a removal only a * matches other names.
"""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from enum import Enum, auto
from glob import escape, has_magic
from typing import Any

from .errors import Invalid, NoSuchFile

_LOOSE = re.compile(r"\?|\[!?(?:\w-\w)+\]")
#: What `glob.escape` makes of a name, and which matches no other.
_ESCAPED = re.compile(r"\[([*?[])\]")
#: That, or else a character which is to stand for itself.
_INERT = re.compile(r"(\[[*?[]\])|[?[]")

_only_names = ContextVar("only_names", default=False)


class Reach(Enum):
    """What else may match, where no name is spelt so."""

    #: For a call that removes.
    NOTHING = auto()
    #: For a read, whose answer names what it has found: brackets and ? beside a *.
    BESIDE_A_STAR = auto()
    #: fsspec's own tests of `cp`, `get` and `put` want a ? and a range to match by themselves too.
    LOOSE = auto()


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


class FolderName(str):
    """A name that had a final slash until fsspec stripped it. With the slash back, a program's f"{name}/a" would have two."""


def means_folder(path: Any) -> bool:
    return isinstance(path, FolderName) or str(os.fspath(path)).endswith("/")


def name_as_meant(fs: Any, path: Any) -> str:
    """Strips the protocol, and still means a folder if the path did."""
    name: str = fs._strip_protocol(path)
    return FolderName(name) if means_folder(path) else name


def check_no_folder_meant(target: Any) -> None:
    if means_folder(target):
        raise Invalid(f"{target} names a folder, so no file can be written there; nothing was applied")


def check_no_folder_read(path: Any) -> None:
    if means_folder(path):
        raise NoSuchFile(f"{path} names a folder, and no file")


def check_no_folder_piped(targets: Any) -> None:
    for target in targets if isinstance(targets, dict) else [targets] if is_one(targets) else ():
        check_no_folder_meant(target)


def no_folder(path: str) -> NoSuchFile:
    return NoSuchFile(f"{path} is no folder, but a file")


def names_in(fs: Any, paths: Any) -> list[str]:
    return [fs._strip_protocol(path) for path in ([paths] if is_one(paths) else paths)]


def unescaped(path: str) -> str | None:
    """The one name that a pattern can match, if it can match no other."""
    return None if has_magic(_ESCAPED.sub("", path)) else _ESCAPED.sub(r"\1", path)


def may_be_pattern(path: str) -> bool:
    return ("*" in path or bool(_ESCAPED.search(path)) or has_magic(path.partition("/")[0])) and not _only_names.get()


def _is_wild(part: str, reach: Reach) -> bool:
    return "*" in part or unescaped(part) not in (None, part) or reach is Reach.LOOSE and bool(_LOOSE.search(part))


def _as_pattern(parts: list[str], reach: Reach = Reach.NOTHING) -> str:
    def spelt(part: str) -> str:
        if not _is_wild(part, reach):
            return escape(part)
        return _INERT.sub(lambda found: found[1] or escape(found[0]), part) if reach is Reach.NOTHING else part

    return "/".join(map(spelt, parts))


def pattern_of(fs: Any, path: str, reach: Reach = Reach.NOTHING) -> str | None:
    """Returns None for a name. What exists under that very spelling stands for itself."""
    if not has_magic(path) or _only_names.get():
        return None
    # A namespace's name cannot hold those characters, and a local path begins with an empty part.
    host, *parts = fs._strip_protocol(path).split("/")
    if has_magic(host):
        return f"{host}/{_as_pattern(parts, reach)}".rstrip("/")
    for end in range(len(parts), -1, -1):
        name, rest = "/".join([host, *parts[:end]]), parts[end:]
        if not end or _is_wild(parts[end - 1], reach) and fs.exists(name):
            break
    if not any(_is_wild(part, reach) for part in rest):
        return None
    strict, pattern = f"{escape(name)}/{_as_pattern(rest)}", f"{escape(name)}/{_as_pattern(rest, reach)}"
    return strict if strict == pattern or "*" in path and fs.glob(strict) else pattern


def names_among(fs: Any, paths: Any) -> list[str]:
    """Those that mean one name, be it spelt plainly or by `glob.escape`."""
    patterns = ((path, pattern_of(fs, path)) for path in names_in(fs, paths))
    return [name for path, pattern in patterns if (name := path if pattern is None else unescaped(pattern)) is not None]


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


def expand(fs: Any, paths: Any, recursive: bool, maxdepth: int | None, reach: Reach) -> list[str]:
    if maxdepth is not None and maxdepth < 1:
        raise Invalid("maxdepth must be at least 1")
    found: set[str] = set()
    absent: set[str] = set()
    given = [paths] if is_one(paths) else list(paths)
    for spelt, path in zip(given, paths := names_in(fs, given), strict=True):
        pattern = pattern_of(fs, path, reach)
        names = [path] if pattern is None else fs.glob(pattern, maxdepth=maxdepth)
        depth = maxdepth if pattern is None or maxdepth is None else maxdepth - 1
        meant = set(names)
        inside: set[str] = set()
        # It may be a name, or be meant to match more.
        if not names and ("*" not in path or unescaped(path) or pattern != path and fs.glob(path)):
            found.add(path)
            absent.add(path)
        for name in names if recursive and depth != 0 else ():
            meant.update(inner := fs.find(name, maxdepth=depth, withdirs=True))
            inside.update(set(inner) - {name})
            if not inner and pattern is None:
                absent.add(name)
        # What a final ** matches lies in the folders that are meant. Only a removal that is not recursive leaves that.
        contents = pattern is not None and pattern.endswith("/**") and (recursive or reach is not Reach.NOTHING)
        folders = set(names if means_folder(spelt) and not contents else ())
        # This follows the listing, since in a branch a look before it would have to agree with it.
        files = set(filter(fs.isfile, folders - inside))
        if files and files == meant and (pattern is None or unescaped(pattern)):
            raise no_folder(spelt)
        found |= meant - files
    # An absent name stays in, so that the call fails at it unless its `on_error` says otherwise.
    if found <= absent:
        raise nothing_at(paths)
    return sorted(found)
