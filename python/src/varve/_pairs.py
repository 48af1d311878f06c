"""What goes where in fsspec's `put`, `get`, `cp` and `mv`. Every file gets a place of its own, or the call is refused."""

import os
from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import takewhile
from typing import Any

from fsspec.implementations.local import trailing_sep
from fsspec.utils import other_paths

from ._patterns import Reach, expand, is_one, means_folder, names_among, names_in, no_folder, pattern_of, unescaped
from .errors import Invalid, NoSuchFile


def pair(
    fs: Any, source: Any, to_fs: Any, to: Any, recursive: bool, maxdepth: int | None, reach: Reach = Reach.LOOSE
) -> tuple[list[Any], list[Any]]:
    """Returns the sources and their targets. Given two lists, it takes no name for a pattern."""
    source, to = (os.fspath(paths) if is_one(paths) else list(paths) for paths in (source, to))
    if isinstance(source, list) and isinstance(to, list):
        sources, targets = source, to
        if file := next(filter(fs.isfile, names_in(fs, filter(means_folder, source))), None):
            raise no_folder(file)
    elif "" in (source, to):
        raise Invalid("an empty path names nothing")
    else:
        sources = expand(fs, source, recursive, maxdepth, reach)
        if isinstance(source, str) and (not recursive or maxdepth is not None):
            sources = [path for path in sources if not fs.isdir(path)]
        targets = to if isinstance(to, list) else _places(fs, source, sources, to_fs, to, recursive, maxdepth, reach)
        if reach is Reach.LOOSE:
            _check_no_guess_replaces(fs, source, to_fs, targets)
    if len(sources) != len(targets):
        raise Invalid(f"{len(sources)} sources cannot go to {len(targets)} targets; nothing was applied")
    if isinstance(source, list) and (isinstance(to, list) or not recursive):
        _check_no_bare_folder(fs, names_among(fs, source), names_in(fs, sources))
    return sources, targets


def _places(
    fs: Any, source: str | list[Any], sources: list[str], to_fs: Any, to: str, recursive: bool, maxdepth: int | None, reach: Reach
) -> list[str]:
    top = to_fs._strip_protocol(to).rstrip("/")
    if fs is to_fs and _matches_only_folder(fs, source, sources, top):
        return sources
    if isinstance(source, list):
        # fsspec would drop the inner folders of a folder in a list, and so scatter the chunks of an array.
        folders = set(sources) & {path.rpartition("/")[0] for path in sources}
        matched = _matches_in(fs, source, recursive, maxdepth, reach)
        return [
            _below(top, path, matched[path]) if path in matched else top + path[len(_outermost(path, folders)) :]
            for path in sources
        ]
    base = fs._strip_protocol(source)
    if (pattern := pattern_of(fs, base, Reach.LOOSE)) is not None:
        if (name := unescaped(base)) is None:
            if reach is Reach.LOOSE and sources and _spills(fs, pattern, maxdepth):
                return _spilt(pattern, sources, to_fs, top)
            return [_below(top, path, pattern) for path in sources]
        base = name
    top = place_of(fs, source, to_fs, to)
    return [top if path == base else f"{top}/{path[len(base) :].removeprefix('/')}" for path in sources]


def _matches_only_folder(fs: Any, source: str | list[Any], sources: list[str], folder: str) -> bool:
    """Such a pattern is one more spelling of that folder."""
    if not sources or not all(f"{path}/".startswith(f"{folder}/") for path in sources):
        return False
    patterns = [pattern_of(fs, name, Reach.LOOSE) for name in names_in(fs, source)]
    return all(pattern is not None and fs.glob(pattern) == [folder] for pattern in patterns) and bool(fs.isdir(folder))


def _below(top: str, match: str, pattern: str) -> str:
    """A match keeps its path from the pattern's first wild part on."""
    fixed = len(list(takewhile(lambda part: unescaped(part) is not None, pattern.split("/"))))
    return "/".join([top, *match.split("/")[fixed:]])


def _matches_in(fs: Any, paths: list[Any], recursive: bool, maxdepth: int | None, reach: Reach) -> dict[str, str]:
    """What the patterns of a list stand for, each with the first that does."""
    matched: dict[str, str] = {}
    for path in reversed(paths):
        if (pattern := pattern_of(fs, fs._strip_protocol(path), reach)) is not None and unescaped(pattern) is None:
            with suppress(NoSuchFile):
                matched |= dict.fromkeys(expand(fs, path, recursive, maxdepth, reach), pattern)
    return matched


def _spills(fs: Any, pattern: str, maxdepth: int | None) -> bool:
    """fsspec's own tests want such a pattern, if it matches one folder alone, to give that one's contents without its name."""
    if "*" in pattern and "**/" not in pattern:
        return False
    return len(matches := fs.glob(pattern, maxdepth=maxdepth)) == 1 and bool(fs.isdir(matches[0]))


def _spilt(pattern: str, sources: list[str], to_fs: Any, top: str) -> list[str]:
    targets: list[str] = other_paths(sources, top, exists=len(sources) == 1)
    # One without a * is a guess, and is refused as that.
    if "*" in pattern and (there := next(filter(to_fs.isfile, targets), None)):
        raise Invalid(f"{pattern} matches one folder, whose contents would replace {there}; name the folder. Nothing was applied")
    return targets


def place_of(fs: Any, source: Any, to_fs: Any, to: Any) -> str:
    """Where one file or folder goes: into a folder under its own name, unless a final slash asks for its contents alone."""
    top = str(to_fs._strip_protocol(to)).rstrip("/")
    if os.path.basename(source) in ("", ".", "..") or not (trailing_sep(os.fspath(to)) or to_fs.isdir(to)):
        return top
    if fs is to_fs and is_same_place(fs, source, to):
        return top
    return f"{top}/{os.path.basename(_name_meant(fs, source))}"


def is_same_place(fs: Any, source: Any, to: Any) -> bool:
    """Whether both mean one file or one folder, however they are spelt. A file is not the folder of its name."""
    name = fs._strip_protocol(to)
    if name not in (fs._strip_protocol(source), _name_meant(fs, source)):
        return False
    return means_folder(source) or not means_folder(to) or not fs.isfile(name)


def _name_meant(fs: Any, source: Any) -> str:
    name: str = fs._strip_protocol(source)
    return name if pattern_of(fs, name) is None else unescaped(name) or name


def _folders_above(path: str) -> Iterator[str]:
    while path := path.rpartition("/")[0]:
        yield path


def _outermost(path: str, folders: Collection[str]) -> str:
    """The outermost of the folders that is the path or holds it, or else the one that it lies in."""
    return min((each for each in (path, *_folders_above(path)) if each in folders), key=len, default=path.rpartition("/")[0])


def _check_no_guess_replaces(fs: Any, source: Any, to_fs: Any, targets: list[Any]) -> None:
    for path in names_in(fs, source):
        if pattern_of(fs, path, Reach.LOOSE) != pattern_of(fs, path):
            if there := next(filter(to_fs.isfile, targets), None):
                raise NoSuchFile(
                    f"there is nothing at {path}, and what it matches as a pattern would replace {there}; "
                    "if that is meant, give the list that fs.glob makes of it"
                )
            return


def _check_no_bare_folder(fs: Any, named: list[str], sources: list[str]) -> None:
    """fsspec passes over a folder in a list. That is right only if the list has its files too, as one from `find` does."""
    found, above = set(sources), {folder for path in sources for folder in _folders_above(path)}
    for path in named:
        if path in found and path not in above and fs.isdir(path) and fs.find(path):
            raise NoSuchFile(f"{path} is no file, but a folder whose files would be left out; give it alone, with recursive=True")
