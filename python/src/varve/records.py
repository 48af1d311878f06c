"""What the cluster answers with. Times are by a wall clock, for people, and decide nothing."""

from collections.abc import Mapping
from dataclasses import MISSING, dataclass, field, fields
from datetime import UTC, datetime
from typing import Any, TypeVar

from ._labels import split

R = TypeVar("R", bound="_Record")
#: It tells one write of a path from every other, in a transaction or a branch too.
Stamp = tuple[int, int]
#: The SHA-256, in hexadecimal, and the size of each of a file's blocks.
Blocks = tuple[tuple[str, int], ...]


def stamp_of(file: Mapping[str, Any]) -> Stamp:
    return int(file["version"]), int(file.get("written", 0))


def blocks_of(message: Mapping[str, Any]) -> Blocks:
    return tuple([(block["sha256"], int(block["size"])) for block in message["blocks"]])


def _time_at(unix_ms: int) -> datetime | None:
    return datetime.fromtimestamp(unix_ms / 1000, UTC) if unix_ms else None


@dataclass(frozen=True)
class _Record:
    @classmethod
    def _decode(cls: type[R], message: Mapping[str, Any]) -> R:
        """Takes the fields of the same names from JSON, in which 64-bit numbers are strings."""
        values: dict[str, Any] = {}
        for part in fields(cls):
            if part.type == datetime | None:
                values[part.name] = _time_at(int(message.get(part.name + "_unix_ms", message.get("unix_ms", 0))))
            elif part.name == "labels":
                values["labels"] = split(message.get("labels", ()))
            elif part.name in message or part.default is MISSING:  # An older gateway lacks the newer fields.
                values[part.name] = int(message[part.name]) if part.type is int else message[part.name]
        return cls(**values)


@dataclass(frozen=True)
class Outcome(_Record):
    """The answer to a write that was applied."""

    #: The version that was made, or that a snapshot names. A write into a transaction makes none.
    version: int
    #: An earlier request with the same idempotency key made the version.
    replayed: bool


@dataclass(frozen=True)
class File(_Record):
    """A file. In a listing it may be a folder, which has only a path that ends in "/"."""

    path: str
    size: int
    #: The version that last wrote the path, and 0 for what a transaction has written itself.
    version: int
    content_type: str
    modified: datetime | None
    #: Listings leave out the etag, and the metadata unless it is asked for. Equal etags mean equal contents.
    metadata: Mapping[str, str]
    etag: str
    #: Those that the S3 door keeps, such as Content-Encoding. In listings they come with the metadata.
    s3_headers: Mapping[str, str] = field(default_factory=dict)
    _stamp: Stamp = field(default=(0, 0), repr=False, compare=False)

    @classmethod
    def _decode(cls, message: Mapping[str, Any]) -> "File":
        """It is spelt out, since a listing may have very many."""
        version, modified = int(message["version"]), _time_at(int(message["modified_unix_ms"]))
        described = message["content_type"], modified, message["metadata"], message["etag"], message.get("s3_headers", {})
        return cls(message["path"], int(message["size"]), version, *described, stamp_of(message))

    @property
    def is_folder(self) -> bool:
        return self.path.endswith("/")


@dataclass(frozen=True)
class Namespace(_Record):
    name: str
    #: Every version from the oldest to the head is retained.
    oldest: int
    head: int
    #: Files and their bytes at the head.
    files: int
    bytes: int
    staged_bytes: int
    transactions: int
    branches: int
    public: bool
    #: The distinct blocks that some version or transaction needs.
    stored_bytes: int = 0
    #: The files that only older versions and snapshots keep.
    historical_bytes: int = 0
    snapshots: int = 0
    #: The most that may be stored and staged. 0 means none.
    quota_bytes: int = 0
    #: The part of the staged bytes in jobs that have gone beyond the cap on those.
    uncapped_bytes: int = 0
    #: How many versions before the oldest are kept as the last of their hour or day.
    thinned_versions: int = 0

    @classmethod
    def _decode(cls, message: Mapping[str, Any]) -> "Namespace":
        return super()._decode({**message, "quota_bytes": message["settings"].get("quota_bytes") or 0})


@dataclass(frozen=True)
class Snapshot(_Record):
    """A name that means one version for ever."""

    name: str
    version: int
    created: datetime | None
    #: Set if it has only this folder of the version.
    folder: str = ""
    labels: Mapping[str, str] = field(default_factory=dict, hash=False, kw_only=True)


@dataclass(frozen=True)
class Branch(_Record):
    """A transaction that has a name and does not expire. It has no history of its own."""

    name: str
    base: int
    #: How many paths it has written or deleted.
    changes: int
    began: datetime | None
    author: str
    #: Tells it from other branches that have had its name, or will.
    branch_id: int


@dataclass(frozen=True)
class Usage:
    """The sum of some files, and of those in each folder among them."""

    files: int
    bytes: int
    folders: Mapping[str, "Usage"]


@dataclass(frozen=True)
class LogEntry(_Record):
    version: int
    time: datetime | None
    message: str
    author: str
    #: The name of the key that made the commit. Unlike the author, it cannot be chosen.
    committer: str
    #: How many paths the commit changed.
    changes: int
    #: In a file's log: "written" or "deleted".
    action: str
    #: The commits between this version and the kept one before it are gone, and the path may have changed in any of those.
    thinned: bool = False
    #: In a file's log, if the version that wrote it has been thinned out: a kept one that has it.
    kept_in: int = 0
    labels: Mapping[str, str] = field(default_factory=dict, hash=False, kw_only=True)


@dataclass(frozen=True)
class Difference(_Record):
    path: str
    #: "added", "deleted" or "modified".
    kind: str
    size_before: int
    size_after: int
    #: It is "modified" only in its type or metadata.
    same_bytes: bool = False

    @classmethod
    def _decode(cls, message: Mapping[str, Any]) -> "Difference":
        return super()._decode({"same_bytes": False, **message})


@dataclass(frozen=True)
class Review:
    """What the merge of a branch would do, at one state of it."""

    #: As a merge's `if_state`, it merges the branch only as it was reviewed.
    state: str
    branch_id: int
    base: int
    changes: list[Difference]
    #: The paths at which a merge would now stop, and whether they were too many to find all.
    conflicts: list[str]
    more_conflicts: bool


@dataclass(frozen=True)
class FolderHistory:
    """The files that only older versions have. Each counts under the first of these that keeps it."""

    files: int
    snapshot_bytes: int
    #: By keep_versions or keep_for_ms, or since nothing expires.
    retained_bytes: int
    #: By keep_hourly_ms or keep_daily_ms.
    thinned_bytes: int
    #: By branches and open transactions, or until collection comes to them.
    other_bytes: int


@dataclass(frozen=True)
class SnapshotHistory:
    #: What the snapshot has and the newest version has not, and the part of that which no other snapshot has.
    bytes: int
    own_bytes: int


@dataclass(frozen=True)
class HistoryUsage:
    #: Those just under the folder that was asked for, and that itself for the files which lie in it.
    folders: Mapping[str, FolderHistory]
    snapshots: Mapping[str, SnapshotHistory]
