"""Varve's Python library. Once it is installed, fsspec and all that builds on it take varve:// addresses.

with varve.transaction("tiles", message="reprocess June", key=job_id) as txn:
    txn.put("2027/06/a.tif", data)
    dataset.to_zarr(txn.url("2027/06/cube.zarr"))
print(txn.version)
"""

from ._labels import Labels
from ._watch import Watch, WatchedVersion
from .address import Address
from .changes import ABSENT, Change, Content, Copy, Delete, Put, Restore
from .client import Client
from .config import Config
from .errors import (
    AlreadyCommitted,
    Conflict,
    Damaged,
    Denied,
    Full,
    Invalid,
    NoSuchFile,
    NotFound,
    Overloaded,
    Pending,
    Unavailable,
    Unknown,
    VarveError,
)
from .keys import AccessKey
from .records import Branch, Difference, File, HistoryUsage, LogEntry, Namespace, Outcome, Review, Snapshot, Usage
from .sharing import Publication, Share
from .transactions import OnConflict, Transaction
from .transfers import Progress

__all__ = [
    "ABSENT", "AccessKey", "Address", "AlreadyCommitted", "Branch", "Change", "Client", "Config", "Conflict", "Content", "Copy",
    "Damaged", "Delete", "Denied", "Difference", "File", "Full", "HistoryUsage", "Invalid", "LogEntry", "Namespace",
    "NoSuchFile", "NotFound", "OnConflict", "Outcome", "Overloaded", "Pending", "Progress", "Publication", "Put", "Restore",
    "Review", "Share", "Snapshot", "Transaction", "Unavailable", "Unknown", "Usage", "VarveError", "Watch", "WatchedVersion",
    "transaction",
]  # fmt: skip


def transaction(
    namespace: str,
    *,
    message: str = "",
    author: str = "",
    key: str = "",
    if_head: int | None = None,
    ttl: float = 0,
    size: int = 0,
    on_conflict: OnConflict = "",
    labels: Labels = None,
) -> Transaction:
    """Begins a transaction in the cluster that the command line would find. See Client.transaction."""
    return Client().transaction(
        namespace, message=message, author=author, key=key, if_head=if_head, ttl=ttl, size=size, on_conflict=on_conflict,
        labels=labels,
    )  # fmt: skip
