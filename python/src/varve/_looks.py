"""A branch or a transaction cannot be pinned, so a call that reads several of its files checks that they belong together."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from .address import Address
from .client import Client
from .errors import Conflict, NoSuchFile
from .reader import Found, look_up
from .records import File, Stamp


class Looks:
    """What one call has seen of them."""

    def __init__(self, client: Client) -> None:
        self._client = client
        #: Each file as it was first seen, or None if it was absent.
        self.stamps: dict[Address, Stamp | None] = {}
        self._found: dict[Address, tuple[File, Found]] = {}
        #: By host, whether each look would still give the same.
        self._holds: defaultdict[str, list[Callable[[], bool]]] = defaultdict(list)
        self._listed: list[tuple[Address, bool]] = []
        self._torn: set[str] = set()
        self._unread: set[str] = set()

    def stat(self, at: Address) -> tuple[File, Found]:
        if at not in self._found:
            try:
                self._found[at] = look_up(self._client._session, at)
            except NoSuchFile:
                self.saw(at, None)
                raise
            self.saw(at, self._found[at][0]._stamp)
        return self._found[at]

    def ls(self, folder: Address, recursive: bool) -> list[File]:
        files = list(self._client._list(folder, recursive=recursive))
        for file in files:
            self._compare(folder.with_path(file.path), file._stamp)
        self._listed.append((folder, recursive))
        listed = [(file.path, file._stamp) for file in files]
        self._holds[folder.host].append(
            lambda: [(file.path, file._stamp) for file in self._client._list(folder, recursive=recursive)] == listed
        )
        return files

    @contextmanager
    def reading(self, at: Address) -> Iterator[None]:
        """Notes that a file which was seen has been replaced or deleted, since fsspec may swallow that error."""
        try:
            yield
        except (Conflict, NoSuchFile):
            if self.stamps.get(at) is not None:
                self._unread.add(at.host)
            raise

    def of_one_file(self, host: str) -> bool:
        """Then there is nothing that it must agree with."""
        return len(self._holds[host]) <= 1 and all(folder.host != host for folder, _ in self._listed)

    def check(self, host: str) -> None:
        """If all the other looks still hold, they held during the last."""
        torn = host in self._torn and not self.of_one_file(host)
        if torn or host in self._unread or not all(holds() for holds in self._holds[host][:-1]):
            raise Conflict(f"files of {host} have been written while they were being read; read them again")

    def saw(self, at: Address, stamp: Stamp | None) -> None:
        if at not in self.stamps and self._was_listed(at, stamp is None):
            self.stamps[at] = None
        if at not in self.stamps:
            self._holds[at.host].append(lambda: self._stamp_now(at) == stamp)
        self._compare(at, stamp)

    def _was_listed(self, at: Address, absent: bool) -> bool:
        """Whether a listing would have shown it. Or it is only fsspec asking whether the listed folder is a file."""
        return any(
            absent
            and at.as_folder() == folder
            or at.host == folder.host
            and at.path.startswith(folder.path)
            and (recursive or "/" not in at.path[len(folder.path) :])
            for folder, recursive in self._listed
        )

    def _compare(self, at: Address, stamp: Stamp | None) -> None:
        if self.stamps.setdefault(at, stamp) != stamp:
            self._torn.add(at.host)

    def _stamp_now(self, at: Address) -> Stamp | None:
        with suppress(NoSuchFile):
            return self._client.stat(at)._stamp
        return None
