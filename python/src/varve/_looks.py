"""A branch or a transaction cannot be pinned, so a call that reads several of its files checks that they belong together."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from ._batches import in_requests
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
        self._found: dict[Address, tuple[File, Found] | None] = {}
        #: By host: how many separate looks it has had, and the paths that were asked for by name.
        self._count: Counter[str] = Counter()
        self._asked: defaultdict[str, list[str]] = defaultdict(list)
        self._listed: list[tuple[Address, bool, list[tuple[str, Stamp]]]] = []
        self._torn: set[str] = set()
        self._unread: set[str] = set()

    def stat(self, at: Address) -> tuple[File, Found]:
        if at not in self._found:
            try:
                self._found[at] = seen = look_up(self._client._session, at)
            except NoSuchFile:
                self.saw(at, None)
                raise
            self.saw(at, seen[0]._stamp)
        if (found := self._found[at]) is None:
            raise NoSuchFile(f"there is nothing at {at}")
        return found

    def stat_all(self, top: Address, paths: Sequence[str]) -> None:
        """Looks them up at one moment, for `stat` to give later."""
        if not (paths := [path for path in dict.fromkeys(paths) if top.with_path(path) not in self._found]):
            return
        files = self._look_up(top, paths)[0]
        self._count[top.host] += 1
        self._asked[top.host] += paths
        for path in paths:
            at, file = top.with_path(path), files.get(path)
            self._found[at] = (file, Found(at, file.etag, False)) if file else None
            self._compare(at, file._stamp if file else None)

    def ls(self, folder: Address, recursive: bool) -> list[File]:
        files = list(self._client._list(folder, recursive))
        for file in files:
            self._compare(folder.with_path(file.path), file._stamp)
        self._count[folder.host] += 1
        self._listed.append((folder, recursive, [(file.path, file._stamp) for file in files]))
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
        return len(self._asked[host]) <= 1 and all(folder.host != host for folder, *_ in self._listed)

    def check(self, host: str) -> None:
        torn = host in self._torn and not self.of_one_file(host)
        if torn or host in self._unread or self._count[host] > 1 and not self._hold_together(Address.parse(host)):
            raise Conflict(f"files of {host} have been written while they were being read; read them again")

    def saw(self, at: Address, stamp: Stamp | None) -> None:
        if at not in self.stamps and self._was_listed(at, stamp is None):
            self.stamps[at] = None
        if at not in self.stamps:
            self._count[at.host] += 1
            self._asked[at.host].append(at.path)
        self._compare(at, stamp)

    def _was_listed(self, at: Address, absent: bool) -> bool:
        """Whether a listing would have shown it. Or it is only fsspec asking whether the listed folder is a file."""
        return any(
            absent
            and at.as_folder() == folder
            or at.host == folder.host
            and at.path.startswith(folder.path)
            and (recursive or "/" not in at.path[len(folder.path) :])
            for folder, recursive, _ in self._listed
        )

    def _compare(self, at: Address, stamp: Stamp | None) -> None:
        if self.stamps.setdefault(at, stamp) != stamp:
            self._torn.add(at.host)

    def _hold_together(self, top: Address) -> bool:
        """Whether there is one moment at which all the looks would give the same again."""
        paths = self._asked[top.host]
        files, state = self._look_up(top, paths or ["any"])  # Only a look-up of paths names its moment.
        return all(self.stamps[top.with_path(path)] == (files[path]._stamp if path in files else None) for path in paths) and all(
            [(file.path, file._stamp) for file in self._client._list(folder, recursive, start=state)] == listed
            for folder, recursive, listed in self._listed
            if folder.host == top.host
        )

    def _look_up(self, top: Address, paths: Sequence[str]) -> tuple[dict[str, File], str]:
        """Returns the files among them, and the state of which that is true."""
        files: dict[str, File] = {}
        state, same = "", self._client._same(top)
        for batch in in_requests(paths):
            reply = self._client._ask(top, "List", {"ref": top.ref, "paths": batch, "from": state}, same)
            files |= {file.path: file for file in map(File._decode, reply["files"])}
            state = reply["state"]
        return files, state
