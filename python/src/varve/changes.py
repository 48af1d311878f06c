"""The parts of a commit. Their order does not matter: sources are read as they were before it.

`if_version` makes the commit a Conflict unless the path is at that version. ABSENT is the version of no file.
The own files of a transaction or a branch have no version, so there `if_etag` does the same by their contents.
It takes the etag from `stat`, since a listing has none.
There `if_seen`, a File from `stat` or `ls`, makes the write a Conflict if its path has been written in any way since.
"""

import os
from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass, field
from typing import IO, Protocol

from .records import File

ABSENT = 0


class _Array(Protocol):
    def __buffer__(self, flags: int, /) -> memoryview: ...


#: Bytes, an array, a local file's Path, or an open binary file, which is read from its present position.
Content = bytes | bytearray | memoryview | _Array | os.PathLike[str] | IO[bytes]


@dataclass(frozen=True)
class Put:
    path: str
    content: Content = field(repr=False)
    _: KW_ONLY
    #: With None it goes by the path's extension, as in every client. "" means no type.
    content_type: str | None = None
    metadata: Mapping[str, str] | None = None
    #: For a copy: those of the File that it was read from.
    s3_headers: Mapping[str, str] | None = None
    if_version: int | None = None
    if_etag: str | None = None
    if_seen: File | None = None

    @property
    def _has_condition(self) -> bool:
        return (self.if_version, self.if_etag, self.if_seen) != (None, None, None)


@dataclass(frozen=True)
class Delete:
    """Deletes a file, or with `recursive` a folder, whose path is empty or ends in "/"."""

    path: str
    _: KW_ONLY
    recursive: bool = False
    missing_ok: bool = False
    if_version: int | None = None
    if_etag: str | None = None
    if_seen: File | None = None


@dataclass(frozen=True)
class Copy:
    """Copies or moves a file, or with `recursive` a folder, within the namespace. No bytes travel."""

    source: str
    path: str
    _: KW_ONLY
    source_ref: str = ""
    move: bool = False
    recursive: bool = False
    if_version: int | None = None
    #: For the move of one file in a transaction or a branch: its source, as `stat` or `ls` gave it.
    if_seen: File | None = None


@dataclass(frozen=True)
class Restore:
    """Makes a folder just what it was at a version. For the top folder, "", that is a rollback."""

    path: str
    source_ref: str


Change = Put | Delete | Copy | Restore
