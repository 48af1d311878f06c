"""Sums up the pages that say what keeps a folder's old files."""

from collections import Counter, defaultdict
from dataclasses import fields

from ._same import same_for
from ._session import Session
from .address import Address
from .errors import Invalid
from .records import FolderHistory, HistoryUsage, SnapshotHistory


def measure_history(session: Session, at: Address) -> HistoryUsage:
    if at.ref:
        raise Invalid(f"history is measured as a whole, so leave out @{at.ref}")
    folders: defaultdict[str, Counter[str]] = defaultdict(Counter)
    snapshots: defaultdict[str, Counter[str]] = defaultdict(Counter)
    request, same = {"folder": at.as_folder().path}, same_for(session.config, at)
    while True:
        page = session.ask(at, "MeasureHistory", request, same)
        for part in page["folders"]:
            folders[part["path"]].update({each.name: int(part[each.name]) for each in fields(FolderHistory)})
        for part in page["snapshots"]:
            snapshots[part["name"]].update({each.name: int(part[each.name]) for each in fields(SnapshotHistory)})
        if not page["next"]:
            break
        request = {**request, "from": page["next"], "up_to": page["up_to"]}
    return HistoryUsage(
        {path: FolderHistory(**sums) for path, sums in folders.items()},
        {name: SnapshotHistory(**sums) for name, sums in snapshots.items()},
    )
