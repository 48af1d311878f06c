"""The part of the Client that reads files and their history."""

import io
import itertools
import os
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from pathlib import Path

from ._downloads import Wanted, download
from ._labels import Labels, joined
from ._leases import Lease
from ._same import Same, pinning, same_for
from ._session import Message, Session
from ._trees import is_link, lay_out, local_path
from .address import MOST_PATH_BYTES, Address
from .errors import Invalid, NoSuchFile, Unavailable, VarveError
from .reader import BufferedReader, Download, Reader, look_up
from .records import Branch, Difference, File, LogEntry, Usage, blocks_of, stamp_of
from .transfers import Progress

Where = str | Address

#: For a listing that is read to its end.
LONGEST_PAGE = 10_000


class Reading:
    def __init__(self, session: Session) -> None:
        self._session = session

    def stat(self, address: Where) -> File:
        return look_up(self._session, Address.parse(address))[0]

    def read(self, address: Where, start: int = 0, end: int | None = None) -> bytes:
        """Returns what [start:end] of the file's bytes would."""
        what = Address.parse(address)
        if end is None or 0 <= start < end:
            return Download(self._session, what, start, end).read()
        file, found = look_up(self._session, what)
        return Download(self._session, found, *slice(start, end).indices(file.size)[:2]).read()

    def open(self, address: Where) -> io.BufferedReader:
        """Opens a file to stream it. It keeps the contents that it has now."""
        return BufferedReader(Reader(self._session, Address.parse(address)))

    def ls(self, address: Where, *, recursive: bool = False, metadata: bool = False, page_size: int = 1000) -> Iterator[File]:
        """Yields, in byte order and from one version, what the folder holds; or else the file. Neither is NoSuchFile."""
        at, found = Address.parse(address), False
        with self._held(at, same := self._same(at)) as at:
            if at != at.as_folder():
                at, is_folder = self._find_folder(at, same)
                at = at.as_folder() if is_folder else at
            files = self._list(at, recursive, metadata, page_size, same)
            if at != at.as_folder():  # A file sorts before all others that start with it.
                files = (file for file in itertools.islice(files, 1) if file.path == at.path)
            for file in files:
                found = True
                yield file
        if at.path and not found:
            raise NoSuchFile(f"there is nothing at {Address.parse(address)}")

    def _find_folder(self, at: Address, same: Same) -> tuple[Address, bool]:
        """Says whether a folder of that name holds a file, and pins the address to the version of which that is true."""
        start = ""
        while len(at.as_folder().path.encode(errors="replace")) <= MOST_PATH_BYTES:
            request = {"ref": at.ref, "prefix": at.as_folder().path, "recursive": True, "from": start, "limit": 1}
            page = self._ask(at, "List", request, same)
            at, start = at.pin(int(page["at"])), page["next"]
            if page["files"] or not start:
                return at, bool(page["files"])
        return at, False

    def _check_exists(self, addresses: Sequence[Address], same: Same) -> None:
        """Keeps a mistyped path from passing for one that has not changed."""
        for at in addresses:
            if not at.path or self._find_folder(at, same)[1]:
                return
            if any(file.path == at.path for file in itertools.islice(self._list(at, True, page_size=1, same=same), 1)):
                return
        raise NoSuchFile(f"there is nothing at {addresses[0]}")

    def _list(
        self,
        at: Address,
        recursive: bool,
        metadata: bool = False,
        page_size: int = 1000,
        same: Same | None = None,
        start: str = "",
    ) -> Iterator[File]:
        """Yields the paths that start with the address's."""
        options = {"recursive": recursive, "metadata": metadata, "limit": page_size}
        return map(File._decode, self._entries(at, options, same, start))

    def _entries(
        self, at: Address, options: Message, same: Same | None = None, start: str = "", whole: bool = False
    ) -> Iterator[Message]:
        """With `whole` it refuses a listing that is silent on a part of the folder, as one above a folder's snapshot is."""
        same = same or self._same(at)
        while True:
            page = self._ask(at, "List", {"ref": at.ref, "prefix": at.path, "from": start, **options}, same)
            if whole and not at.path.startswith(only := page.get("folder", "")):
                raise Invalid(
                    f"{at.host} is a snapshot of only one folder, and says nothing of the rest; list {at.with_path(only)}"
                )
            # Its version may have gone already, so a long listing begins again at one that is held. A probe needs none.
            if at.moving and page["next"] and options["limit"] > 1:
                with self._held(at, same) as held:
                    if not held.moving:
                        yield from self._entries(held, options, same, start, whole)
                        return
            yield from page["files"]
            at, start = at.pin(int(page["at"])), page["next"]
            if not start:
                return

    @contextmanager
    def pinned(self, address: Where) -> Iterator[str]:
        """Gives the address at the present version, and keeps that from expiring, for reads that must agree with each other."""
        if self._may_change(at := Address.parse(address)):
            raise Invalid(f"{at.host} has no versions, and so cannot be pinned; read its files in one call, or merge it first")
        with self._steady(at, always_hold=True) as pinned:
            yield pinned

    @contextmanager
    def _steady(self, address: Where, always_hold: bool = False) -> Iterator[str]:
        """Pins what can be, for one call. A hold is a write to the log, so it takes one only where versions expire."""
        at = Address.parse(address)
        same = self._same(at)
        if at.ref and (at.moving or "~" in at.ref):
            at = replace(at, ref=f"v{self._base(at, same)}")
        if at.ref and at.version is None:
            yield str(at)
            return
        version, hold = self._hold(at, same, always_hold)
        with hold._kept_and_abandoned() if hold else nullcontext(), pinning(self._session.config, at.pin(version), same):
            yield str(same.bind(at.pin(version)))

    @contextmanager
    def _held(self, at: Address, same: Same) -> Iterator[Address]:
        """Pins a moving address only if it needs a hold. It changes nothing for other calls, so a generator may use it."""
        version, hold = self._hold(at, same, always=False) if at.moving else (0, None)
        with hold._kept_and_abandoned() if hold else nullcontext():
            yield at.pin(version) if hold else at

    def _hold(self, at: Address, same: Same, always: bool) -> tuple[int, Lease | None]:
        """A hold needs a key and a majority. A read needs neither, so it goes ahead without one."""
        try:
            described = self._session.query(at.namespace, "GetNamespace", {"name": at.namespace}, same)
        except Unavailable:
            if not at.ref:
                raise
            return 0, None
        if always or any(int(described["settings"].get(limit, 0)) for limit in ("keep_versions", "keep_for_ms")):
            with suppress(VarveError):
                hold = Lease._begin(self._session, at, {"read_only": True, "ttl_ms": 30_000})
                return hold.base or 0, hold
        return int(described["head"]), None

    def download(
        self, address: Where, local: str | os.PathLike[str], *, workers: int = 4, progress: Progress | None = None
    ) -> None:
        """Saves a file as `local`, or the contents of a folder under it, all from one version, and with their times, executable
        bits and links. It passes over what is there already, and a repeat goes on where it stopped."""
        with self._steady(address) as pinned:
            at = Address.parse(pinned)
            download(self._session, self._find(at, local_path(local), os.fspath(local).endswith(os.sep)), progress, workers)

    def _find(self, at: Address, local: Path, slash: bool) -> list[Wanted]:
        changing = self._may_change(at)
        # Hashes are of use only if there may be files to compare them with.
        compared = local.exists()

        def want(file: Message, folder: Path, name: str, top: Path | None = None) -> Wanted:
            stamp = stamp_of(file) if changing and top is not None else None
            blocks = blocks_of(file) if compared and top is not None else None
            address, size = at.with_path(file["path"]), int(file["size"])
            return Wanted(address, size, folder, name, file["metadata"], top, changing=changing, stamp=stamp, blocks=blocks)

        folder, files = self._files_at(at, blocks=compared)
        if folder is None:
            (file,) = files
            # If a link is coming, the one there may be of an earlier download, and is not meant to be followed.
            if slash or local.is_dir() and not (is_link(file["metadata"]) and local.is_symlink()):
                return [want(file, local, Path(at.path).name)]
            return [replace(want(file, local.parent, local.name), named=True)]
        found = {file["path"][len(folder) :]: want(file, local, "", local) for file in files}
        for path, inner, name in lay_out(found, local):
            found[path].folder, found[path].name = inner, name
        return list(found.values())

    def _files_at(self, at: Address, blocks: bool = False) -> tuple[str | None, Iterable[Message]]:
        """Returns None and the file that an address names; or else its folder, and all that is in it."""
        folder = at.as_folder()
        if at != folder:
            with suppress(NoSuchFile):
                return None, [self._ask(at, "Stat", {"ref": at.ref, "path": at.path})["file"]]
        files = self._entries(folder, {"recursive": True, "metadata": True, "blocks": blocks, "limit": LONGEST_PAGE})
        if (first := next(files, None)) is not None:
            return folder.path, itertools.chain([first], files)
        if at.path:
            raise NoSuchFile(f"there is nothing at {at}")
        return "", []

    def du(self, address: Where) -> Usage:
        """Adds up the files of a folder, and of each folder in it."""
        counts: Counter[str] = Counter()
        sizes: Counter[str] = Counter()
        with self._steady(address) as pinned:
            at, is_folder = self._find_folder(at := Address.parse(pinned), self._same(at))
            folder, files = self._files_at(at.as_folder() if is_folder else at)
            for file in map(File._decode, files):
                inner = "" if folder is None else file.path[: file.path.find("/", len(folder)) + 1]
                counts[inner] += 1
                sizes[inner] += file.size
        return Usage(counts.total(), sizes.total(), {path: Usage(counts[path], sizes[path], {}) for path in counts if path})

    # History

    def log(self, address: Where, *, labels: Labels = None) -> Iterator[LogEntry]:
        """Yields, newest first, the commits that changed a file, a folder or the namespace, and have all the `labels`.

        A folder needs its final "/" only if a file has had its name. What has no commit and does not exist is NoSuchFile.
        """
        at = Address.parse(address)
        same = self._same(at)
        for meaning in dict.fromkeys([at, at.as_folder()]):
            entries = self._log(meaning, same, {"labels": joined(labels)} if labels else {})
            if (first := next(entries, None)) is not None:
                yield first
                yield from entries
                return
        self._check_exists([at], same)

    def _log(self, at: Address, same: Same, wanted: Message) -> Iterator[LogEntry]:
        page: Message = {"next": "0"}
        while True:
            page = self._ask(at, "Log", {"ref": at.ref, "path": at.path, "from": page["next"], **wanted}, same)
            yield from map(LogEntry._decode, page["entries"])
            if not int(page["next"]):
                return

    def diff(self, address: Where, to_ref: str | None = None) -> Iterator[Difference]:
        """Yields what differs, in the file or the folder at the address, from its version to another: by default the newest.

        A branch or a transaction alone yields what it has changed. A path that neither side has is NoSuchFile.
        """
        old = Address.parse(address)
        new, same = Address(old.namespace, to_ref or ""), self._same(old)
        if to_ref is None and self._may_change(old):
            old, new = new.with_path(old.path).pin(self._base(old, same)), old
        if old.moving == new.moving:  # Two that move must count from the same head.
            yield from self._diff(old, new, same)
            return
        with self._held(old, same) as old, self._held(new, same) as new:
            yield from self._diff(old, new, same)

    def _diff(self, old: Address, new: Address, same: Same) -> Iterator[Difference]:
        start, found = "", False
        while True:
            page = self._ask(old, "Diff", {"from_ref": old.ref, "to_ref": new.ref, "prefix": old.path, "from": start}, same)
            for difference in map(Difference._decode, page["differences"]):
                if old.covers(difference.path):
                    found = True
                    yield difference
            old, new, start = old.pin(int(page["from_version"])), new.pin(int(page["to_version"])), page["next"]
            if not start:
                break
        if not found:
            self._check_exists([new.with_path(old.path), old], same)

    def branches(self, namespace: str) -> list[Branch]:
        listed = self._ask(Address.parse(namespace), "ListTransactions", {"branches": True})["transactions"]
        return [Branch._decode({**branch, "name": branch["ref"]}) for branch in listed]

    # What they share

    def _may_change(self, at: Address) -> bool:
        """Whether it lies in a transaction or a branch."""
        return at.in_transaction or at.named and bool(self._ask(at, "List", {"ref": at.ref, "prefix": "/"})["branch"])

    def _base(self, at: Address, same: Same | None = None) -> int:
        return int(self._ask(at, "List", {"ref": at.ref, "prefix": "/"}, same)["at"])

    def _ask(self, at: Address, method: str, request: Message, same: Same | None = None) -> Message:
        return self._session.ask(at, method, request, same)

    def _same(self, at: Address) -> Same:
        return same_for(self._session.config, at)
