"""The local side of fsspec's `put`, which leaves out no more than the command line does."""

import os
import stat
from collections.abc import Collection, Iterator, Sequence
from fnmatch import fnmatchcase
from typing import Any

from fsspec.implementations.local import LocalFileSystem

from ._trees import is_aside, is_partial
from .errors import Invalid


class LocalSource(LocalFileSystem):
    """fsspec's own takes a folder that cannot be listed for an empty one."""

    cachable = False
    #: The parts of the pattern that is being matched. It lists more folders than can hold a match.
    _sought: Sequence[str] = ()

    def glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        self._sought = path.partition("/**")[0].split("/")
        try:
            return super().glob(path, *arguments, **options)
        finally:
            self._sought = ()

    def ls(self, path: str, *arguments: Any, **options: Any) -> Any:
        try:
            return super().ls(path, *arguments, **options)
        except OSError as error:
            if isinstance(error, FileNotFoundError) or not all(map(fnmatchcase, path.split("/"), self._sought)):
                raise
            raise Invalid(f"the files of {path} would be left out ({error.strerror}); nothing was applied") from error


def publishable(pairs: Collection[tuple[str, str]], named: Collection[str], whole: bool) -> Iterator[tuple[str, str]]:
    """Checks the sources that were found, and not `named` by the caller. With `whole`, all that folders hold is meant."""
    parents = {os.path.dirname(path) for path, _ in pairs}
    aside = tuple(path + "/" for path, _ in pairs if is_aside(os.path.basename(path)) and path not in named)
    for path, target in pairs:
        if path not in named:
            if (path + "/").startswith(aside) or is_partial(os.path.basename(path)) and not os.path.isdir(path):
                continue
            if stat.S_IFMT(os.stat(path).st_mode) not in (stat.S_IFREG, stat.S_IFDIR):
                raise Invalid(f"{path} is a socket, pipe or device; nothing was applied")
        # fsspec publishes what a link to a file points to, but lists a link to a folder without what that holds.
        if whole and path not in parents and os.path.islink(path) and os.path.isdir(path) and os.listdir(path):
            raise Invalid(f"{path} is a link to a folder, whose files would be left out; put it by itself, or use Client.upload")
        yield path, target
