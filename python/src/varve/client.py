"""The client. Wherever it takes an address, that is varve://NAMESPACE[@REF]/PATH, with or without its varve://."""

import io
import itertools
import math
import os
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any, Literal

from ._downloads import Wanted, download
from ._gateways import chance
from ._publish import Publish, commit_options
from ._resume import sent_ahead, write_into
from ._revert import revert
from ._same import Same, pinning, same_for
from ._session import Message, Session
from ._sources import prepare
from ._trees import is_link, lay_out, local_files, local_path
from .address import MOST_PATH_BYTES, Address
from .changes import Change, Content, Delete, Put
from .config import Config
from .errors import Conflict, Invalid, NoSuchFile, NotFound, Unavailable, VarveError
from .reader import BufferedReader, Download, Reader, look_up
from .records import Branch, Difference, File, LogEntry, Namespace, Outcome, Snapshot, Usage, blocks_of, stamp_of
from .transactions import OnConflict, Transaction
from .transfers import Progress, Transfer, branch_id_of

Where = str | Address
Protection = Literal["", "auto", "replicated", "erasure"]

#: For a listing that is read to its end.
LONGEST_PAGE = 10_000


class Client:
    """Speaks to one cluster, and fails over, retries and backs off by itself.

    Threads may share it, it goes on working after a fork, and it can be pickled (with its secret).
    A write that raises any VarveError but Unknown was not applied, and never will be.
    """

    def __init__(self, config: Config | str | os.PathLike[str] | None = None, *, endpoints: Sequence[str] = ()) -> None:
        """Takes a Config as it is. Otherwise it finds its cluster as the command line does: see Config.load."""
        self.config = config if isinstance(config, Config) else Config.load(config, endpoints)
        self._session = Session(self.config)

    def __reduce__(self) -> tuple[Any, ...]:
        return Client, (self.config,)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Drops the idle connections."""
        self._session.transport.close()

    @property
    def storage_options(self) -> dict[str, Any]:
        """What fsspec, xarray or pandas need to reach this client's cluster, with its key."""
        return asdict(self.config)

    # Writing

    def publish(
        self,
        namespace: Where,
        changes: Iterable[Change],
        *,
        message: str = "",
        author: str = "",
        key: str = "",
        if_head: int | None = None,
        protection: Protection = "",
        workers: int = 1,
        # With resume, a repeat after a cut at half moves under 60% of the bytes; its speed was not measured. It is off because
        # it reads the sources twice (journal 85). Turn it on for large uploads that may be cut off.
        resume: bool = False,
        progress: Progress | None = None,
    ) -> Outcome:
        """Makes one version out of all the changes, or does nothing. At a branch's or transaction's address it writes into that.

        Once a commit with `key` has succeeded, the same key gives the same version again, from any process.
        With `resume`, or several `workers`, a large publish sends only what the namespace lacks, and so can be resumed.
        """
        to, options = Address.parse(namespace), commit_options(message, author, key, if_head)
        if to.path or to.ref and (options or not (to.in_transaction or to.named)):
            raise Invalid(
                f"cannot publish to {to}: name a namespace, or a branch or transaction and leave the options to its commit"
            )
        to = self._bound(to)
        # A gateway sees a transaction in use only during a request, and a source may take far longer to read.
        with self.join(to)._kept_alive() if to.in_transaction else nullcontext(), prepare(changes) as items:
            transfer = Transfer(self._session, sum(item.size for item in items), progress, workers)
            with sent_ahead(self, to, items, protection, transfer) if resume or workers > 1 else nullcontext(items) as rest:
                if not to.ref:
                    return Publish(self._session, to, rest, options, transfer.count).run(protection)
                write_into(self, to, rest, protection, transfer)
                return Outcome(0, False)

    def put(
        self,
        address: Where,
        content: Content,
        *,
        content_type: str | None = None,
        metadata: Mapping[str, str] | None = None,
        if_version: int | None = None,
        message: str = "",
        key: str = "",
    ) -> Outcome:
        """Publishes one file."""
        at = Address.parse(address)
        put = Put(at.path, content, content_type=content_type, metadata=metadata, if_version=if_version)
        return self.publish(at.with_path(""), [put], message=message, key=key)

    def delete(self, address: Where, *, recursive: bool = False, message: str = "", key: str = "") -> Outcome:
        """Deletes a file, or with `recursive` a folder."""
        at = Address.parse(address).as_folder() if recursive else Address.parse(address)
        return self.publish(at.with_path(""), [Delete(at.path, recursive=recursive)], message=message, key=key)

    def upload(
        self,
        local: str | os.PathLike[str],
        address: Where,
        *,
        message: str = "",
        key: str = "",
        # follow_links publishes the bytes behind a link; nothing was measured. It is off so that a tree comes back as it was
        # (journal 67 and 85). Turn it on when readers will not have the links' targets.
        follow_links: bool = False,
        # keep_links also publishes links that lead out of the folder. It is off because their text would pass for the files
        # (journal 106). Turn it on when readers have the same targets.
        keep_links: bool = False,
        workers: int = 4,
        progress: Progress | None = None,
    ) -> Outcome:
        """Publishes a local file, or the contents of a folder, as one commit. It keeps times, executable bits and links,
        and a repeat goes on where it stopped."""
        at = Address.parse(address)
        puts = local_files(local_path(local), at.path, follow_links, keep_links)
        return self.publish(at.with_path(""), puts, message=message, key=key, workers=workers, resume=True, progress=progress)

    def transaction(
        self,
        namespace: str,
        *,
        message: str = "",
        author: str = "",
        key: str = "",
        if_head: int | None = None,
        ttl: float = 0,
        size: int = 0,
        on_conflict: OnConflict = "",
    ) -> Transaction:
        """Begins a transaction. It expires once unused for `ttl` seconds, or with 0 for the gateway's default.

        `size` is the most that it will upload. That much room is set aside now, so that a refusal comes before the work.
        If `key` has made a version, it begins where the first run did, so that the job finds the same.
        Once that version has expired, it raises AlreadyCommitted.
        """
        fields = {"ttl_ms": math.ceil(ttl * 1000), "author": author, "bytes": size, "idempotency_key": key}
        return self._begin(_whole(namespace), fields, commit_options(message, author, key, if_head), on_conflict)

    def join(self, address: Where, *, message: str = "", author: str = "", key: str = "", branch_id: int = 0) -> Transaction:
        """Returns a handle on a transaction or a branch that any process began. A `with` block around it commits it."""
        return Transaction(self, _whole(address), None, commit_options(message, author, key, None), branch_id=branch_id)

    def create_branch(self, address: Where, name: str, *, author: str = "") -> Transaction:
        """Makes a transaction that has a name and does not expire, at the address's version. Its address is NAMESPACE@NAME."""
        if not name:
            raise Invalid("a branch needs a name")
        return self._begin(_whole(address), {"branch": name, "author": author}, {"message": f"merge {name}"})

    def merge_branch(
        self,
        address: Where,
        *,
        message: str = "",
        author: str = "",
        key: str = "",
        on_conflict: OnConflict = "",
        branch_id: int = 0,
    ) -> Outcome:
        """Makes one version of all that the branch has changed, which ends it. See Transaction.commit."""
        message = message or f"merge {Address.parse(address).ref}"
        return self.join(address, message=message, author=author, key=key, branch_id=branch_id).commit(on_conflict=on_conflict)

    def delete_branch(self, address: Where, *, branch_id: int = 0) -> None:
        """Drops all that was written to it. One that was merged is gone already."""
        with suppress(Conflict):
            self.join(address, branch_id=branch_id).abort()

    def branches(self, namespace: str) -> list[Branch]:
        listed = self._ask(Address.parse(namespace), "ListTransactions", {"branches": True})["transactions"]
        return [Branch._decode({**branch, "name": branch["ref"]}) for branch in listed]

    def _may_change(self, at: Address) -> bool:
        """Whether it lies in a transaction or a branch."""
        return at.in_transaction or at.named and bool(self._ask(at, "List", {"ref": at.ref, "prefix": "/"})["branch"])

    def _bound(self, at: Address) -> Address:
        """Ties an address to the branch that has its name now. If none has, the write says what is wrong."""
        if at.named and not at._branch_id:
            with suppress(NotFound, Invalid):
                return replace(at, _branch_id=branch_id_of(self._session, at))
        return at

    def _base(self, at: Address, same: Same | None = None) -> int:
        return int(self._ask(at, "List", {"ref": at.ref, "prefix": "/"}, same)["at"])

    def _begin(self, at: Address, fields: Message, options: Message, on_conflict: OnConflict = "") -> Transaction:
        request = {"namespace": at.namespace, "ref": at.ref, **fields}
        advice = "it is safe to begin another: one that nobody uses expires, and a branch's name is then reported as taken"
        begun = self._session.write(at.namespace, "BeginTransaction", lambda id: {**request, "request_id": id}, advice)
        address, branch_id = Address(at.namespace, begun["transaction"]), int(begun.get("branch_id", 0))
        return Transaction(self, address, int(begun["version"]), options, on_conflict, branch_id)

    # Reading

    def stat(self, address: Where) -> File:
        return look_up(self._session, Address.parse(address))[0]

    def read(self, address: Where, start: int = 0, end: int | None = None) -> bytes:
        """Returns what [start:end] of the file's bytes would."""
        what = Address.parse(address)
        if end is None or 0 <= start < end:
            return b"".join(Download(self._session, what, start, end).chunks())
        file, found = look_up(self._session, what)
        return b"".join(Download(self._session, found, *slice(start, end).indices(file.size)[:2]).chunks())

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

    def _entries(self, at: Address, options: Message, same: Same | None = None, start: str = "") -> Iterator[Message]:
        same = same or self._same(at)
        while True:
            page = self._ask(at, "List", {"ref": at.ref, "prefix": at.path, "from": start, **options}, same)
            # Its version may have gone already, so a long listing begins again at one that is held. A probe needs none.
            if at.moving and page["next"] and options["limit"] > 1:
                with self._held(at, same) as held:
                    if not held.moving:
                        yield from self._entries(held, options, same, start)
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
        (version, hold), process = self._hold(at, same, always_hold), os.getpid()
        with hold or nullcontext(), pinning(self._session.config, at.pin(version), same):
            yield str(same.bind(at.pin(version)))
            if hold and os.getpid() == process:  # A forked child must not end its parent's hold.
                hold.abandon()

    @contextmanager
    def _held(self, at: Address, same: Same) -> Iterator[Address]:
        """Pins a moving address only if it needs a hold. It changes nothing for other calls, so a generator may use it."""
        version, hold = self._hold(at, same, always=False) if at.moving else (0, None)
        process = os.getpid()
        with hold or nullcontext():
            yield at.pin(version) if hold else at
            if hold and os.getpid() == process:
                hold.abandon()

    def _hold(self, at: Address, same: Same, always: bool) -> tuple[int, Transaction | None]:
        """A hold needs a key and a majority. A read needs neither, so it goes ahead without one."""
        try:
            described = self._session.query(at.namespace, "GetNamespace", {"name": at.namespace}, same)
        except Unavailable:
            if not at.ref:
                raise
            return 0, None
        if always or any(int(described["settings"].get(limit, 0)) for limit in ("keep_versions", "keep_for_ms")):
            with suppress(VarveError):
                hold = self._begin(at, {"read_only": True, "ttl_ms": 30_000}, {})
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

    def log(self, address: Where) -> Iterator[LogEntry]:
        """Yields, newest first, the commits that changed a file, a folder or the namespace.

        A folder needs its final "/" only if a file has had its name. What has no commit and does not exist is NoSuchFile.
        """
        at = Address.parse(address)
        same = self._same(at)
        for meaning in dict.fromkeys([at, at.as_folder()]):
            entries = self._log(meaning, same)
            if (first := next(entries, None)) is not None:
                yield first
                yield from entries
                return
        self._check_exists([at], same)

    def _log(self, at: Address, same: Same) -> Iterator[LogEntry]:
        page: Message = {"next": "0"}
        while True:
            page = self._ask(at, "Log", {"ref": at.ref, "path": at.path, "from": page["next"]}, same)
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

    def revert(self, address: Where, *, message: str = "", author: str = "", key: str = "") -> Outcome:
        """Makes a version that undoes one commit, or its part under a path. If later ones have changed that, it is a Conflict."""
        return revert(self, Address.parse(address), message, author, key)

    def create_snapshot(self, address: Where, name: str) -> Outcome:
        """Names the address's version for ever. The same name for the same version succeeds again, as a replay."""
        at = _whole(address)
        request = {"namespace": at.namespace, "ref": at.ref, "name": name}
        advice = "it is safe to repeat: the same name for the same version succeeds"
        return Outcome._decode(
            self._session.write(at.namespace, "CreateSnapshot", lambda id: {**request, "request_id": id}, advice)
        )

    def delete_snapshot(self, namespace: str, name: str) -> None:
        """Lets its version expire like any other. The name stays taken."""
        request = {"namespace": namespace, "name": name}
        advice = "it is safe to repeat: if the snapshot was deleted, it is then not found"
        self._session.write(namespace, "DeleteSnapshot", lambda id: {**request, "request_id": id}, advice, removes=True)

    def snapshots(self, namespace: str) -> Iterator[Snapshot]:
        page: Message = {"next": ""}
        while True:
            page = self._ask(Address.parse(namespace), "ListSnapshots", {"from": page["next"]})
            yield from map(Snapshot._decode, page["snapshots"])
            if not page["next"]:
                return

    # Namespaces

    # reuse spares a wait of two hours. It is off because a job that is late or run again could meet the new namespace
    # (journal 102). Turn it on to make a scratch namespace anew.
    def create_namespace(self, name: str, *, replicas: int = 0, reuse: bool = False, **settings: Any) -> Namespace:
        """The settings are those of the API, such as protection="replicated" or keep_versions=100.

        The name of a deleted namespace rests for about two hours, so that no late job meets a new one. `reuse` takes it sooner,
        but S3 cannot write there until the rest is over. Either way, the versions go on above the earlier ones.
        """
        # With an ID of the client's making, a retry can tell its own namespace from somebody else's.
        number = str(chance.getrandbits(63) | 1 << 33)
        request = {"name": name, "replicas": replicas, "reuse": reuse, "settings": settings, "id": number}
        advice = "see whether the namespace exists, and create it again if not"
        created = self._session.change("", "CreateNamespace", request, advice)
        self._session.forget(name)
        return Namespace._decode(created)

    def namespace(self, name: str) -> Namespace:
        return Namespace._decode(self._session.query(name, "GetNamespace", {"name": name}))

    def set_quota(self, name: str, quota_bytes: int | None) -> None:
        """Limits what a namespace may store and stage, or with None lifts the limit. It takes the cluster's admin."""
        if quota_bytes is not None and (isinstance(quota_bytes, bool) or not isinstance(quota_bytes, int) or quota_bytes <= 0):
            raise Invalid(f"a quota is a whole number of bytes above 0, or None, and not {quota_bytes!r}")
        request = {"name": name, "settings": {"quota_bytes": str(quota_bytes or 0)}}
        self._session.write(name, "UpdateNamespace", lambda id: {**request, "request_id": id}, "it is safe to set it again")

    def namespaces(self) -> list[str]:
        """Returns the names of those that the key may use."""
        return [entry["name"] for entry in self._session.query("", "ListNamespaces", {})["namespaces"]]

    def _ask(self, at: Address, method: str, request: Message, same: Same | None = None) -> Message:
        return self._session.query(at.namespace, method, {"namespace": at.namespace, **request}, same or self._same(at))

    def _same(self, at: Address) -> Same:
        return same_for(self._session.config, at)


def _whole(address: Where) -> Address:
    if (at := Address.parse(address)).path:
        raise Invalid(f"{at} has a path, but a transaction, a branch or a snapshot is of a whole namespace")
    return at
