"""A walk through folders that are all of one listing, and so of one version."""

from collections.abc import Callable
from typing import Any

from fsspec import AbstractFileSystem

from ._fsspec_parts import folder

Entries = list[dict[str, Any]]


class Walker(AbstractFileSystem):
    """It lists the first folder that it is asked for in a namespace whole, and answers for the inner ones from that."""

    protocol, cachable = "varve", False

    def __init__(self, list_one: Callable[[str], Entries], list_all: Callable[[str], Entries]) -> None:
        super().__init__()
        self._list_one, self._list_all = list_one, list_all
        self._folders: dict[str, Entries] = {}

    def ls(self, path: str, *_: Any, **__: Any) -> Entries:
        if path and path not in self._folders:
            self._folders[path] = []
            for entry in self._list_all(path):
                self._add(entry)
        if found := self._folders.pop(path, None):
            return found
        # It is the top, a file, or nothing. Files that have come since the listing are of another version.
        return [entry for entry in self._list_one(path) if not path or entry["name"] == path]

    def _add(self, entry: dict[str, Any]) -> None:
        while (above := entry["name"].rpartition("/")[0]) not in self._folders:
            self._folders[above], entry = [entry], folder(above)
        self._folders[above].append(entry)
