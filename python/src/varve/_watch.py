"""Following the new versions of a namespace."""

import time
from collections.abc import Iterator
from dataclasses import dataclass

from ._same import Same
from ._session import Message, Session
from .address import Address
from .errors import Invalid, Overloaded, Unavailable
from .records import LogEntry

_PAUSE_AFTER_OUTAGE = 0.25


@dataclass(frozen=True)
class WatchedVersion(LogEntry):
    """A new version."""

    #: Set on the first version after a recovery, or after a mirror's forced promotion: the one that it went on from.
    #: Any that were made between the two are lost. Such a version comes to the watchers of every folder.
    recovered_from: int | None = None


class Watch(Iterator[WatchedVersion]):
    """Yields new versions for ever. Its place is fixed when it is made, so no later commit is missed."""

    #: All up to this version has been yielded or passed over. Give it as `after` to go on from here.
    reached: int

    def __init__(self, session: Session, folder: Address, after: int | None) -> None:
        if after is not None and (isinstance(after, bool) or not isinstance(after, int) or after < 0):
            raise Invalid(f"a watch begins after a version's number, and not after {after!r}")
        self._session, self._folder, self._same = session, folder, Same()
        self._take(self._ask({} if after is None else {"after": str(after), "wait_ms": 1}))
        self.reached = self._page_reached if after is None else after

    def __next__(self) -> WatchedVersion:
        while (version := next(self._versions, None)) is None:
            self.reached = self._page_reached
            try:
                self._take(self._ask({"after": str(self.reached)}))
            except (Unavailable, Overloaded):
                time.sleep(_PAUSE_AFTER_OUTAGE)
        recovered_from = int(version["recovery"]["last_version"]) if version.get("recovery") else None
        watched = WatchedVersion._decode({**version["entry"], "recovered_from": recovered_from})
        self.reached = watched.version
        return watched

    def _ask(self, request: Message) -> Message:
        # Each poll wakes many watchers at once, which would hold up the commits at the namespace's own gateways (journal 445).
        namespace, folder = self._folder.namespace, self._folder.path
        return self._session.query_aside(namespace, "Watch", {"namespace": namespace, "folder": folder, **request}, self._same)

    def _take(self, page: Message) -> None:
        self._versions: Iterator[Message] = iter(page["versions"])
        self._page_reached = int(page["reached"])
