"""The fsspec file system for varve://NAMESPACE[@REF]/PATH. It caches no listing, so every answer is fresh."""

import errno
import io
import os
import shutil
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field, fields, replace
from datetime import datetime
from functools import partial
from glob import has_magic
from pathlib import Path
from typing import Any, cast

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem

from . import _archives, _blocks, _layers, _open_files, _slashes, _stores  # noqa: F401 (they adapt fsspec's own)
from ._batches import ReadAhead, Refetched
from ._caches import appended_to, branch_meant_by, check_whole, digest
from ._copies import placing
from ._downloads import Wanted, download
from ._file_to_write import FileToWrite, Text, adapt_compressors, text_options
from ._fsspec_parts import FileSystemTransaction, FileToRead, Shared, describe, folder
from ._held import HeldFiles
from ._labels import Labels
from ._lightning import tell_lightning_of
from ._local import LocalSource, publishable
from ._looks import Looks
from ._options import condition_of, kept_from, put_of, refuse_those_of_a_copy, refuse_those_of_a_file, two_colons, unchanged
from ._origins import Origins
from ._pairs import is_same_place, pair, place_of
from ._patterns import (
    Reach,
    check_no_folder_meant,
    check_no_folder_piped,
    check_no_folder_read,
    check_unambiguous,
    expand,
    is_one,
    may_be_pattern,
    means_folder,
    names_among,
    names_in,
    no_folder,
    nothing_at,
    only_names,
    pattern_of,
)
from ._ranges import Read, ranges_of, read_all
from ._reading import LONGEST_PAGE
from ._resume import block_bytes_of
from ._trees import check_folder, entered
from ._walks import Walker
from ._writers import raise_if_dropped
from .address import Address
from .changes import ABSENT, Change, Copy, Delete, Put
from .client import Client
from .config import Config
from .errors import Conflict, Denied, Invalid, NoSuchFile, NotFound, Unknown, VarveError
from .reader import Download, Reader
from .records import Blocks, File, blocks_of
from .transfers import Progress

_READS = 4
#: What a file that no listing has shown is taken to hold, until it is read.
_GUESSED_BYTES = 16 << 10
#: How a path that is absent has been seen.
_NO_FILE = File("", 0, 0, "", None, {}, "")


class _Exists(Conflict, FileExistsError):
    """What fsspec expects of an exclusive write that loses."""


@dataclass
class _Call:
    """One bulk call. fsspec decides what goes where, file by file, and this gathers it to be done at once."""

    exits: ExitStack
    looks: Looks
    pinned: dict[Address, str] = field(default_factory=dict)
    branches: dict[str, Address] = field(default_factory=dict)
    changes: defaultdict[Address, list[Change]] = field(default_factory=lambda: defaultdict(list))
    #: What takes its files in place of a branch or a transaction, within `fs.transaction`.
    held: dict[Address, HeldFiles] = field(default_factory=dict)
    #: The sources of a move that the caller has named, and no listing has found.
    named: set[str] = field(default_factory=set)
    #: What moves leave behind elsewhere. It is deleted last.
    moved: defaultdict[Address, list[Change]] = field(default_factory=lambda: defaultdict(list))
    #: By namespace that is written, the others that it copies from.
    origins: defaultdict[Address, Origins] = field(default_factory=lambda: defaultdict(Origins))
    downloads: list[Wanted] = field(default_factory=list)
    #: Where they go, unless the caller has named each file's place.
    top: Path | None = None
    #: Whether a namespace at a ref is a transaction or a branch.
    changing: dict[str, bool] = field(default_factory=dict)
    #: Those of them whose contents it takes elsewhere.
    taken_from: set[str] = field(default_factory=set)
    #: What was found at a fixed version, by name.
    seen: dict[str, dict[str, Any]] = field(default_factory=dict)
    #: Where a listing has found nothing.
    no_folder: set[Address] = field(default_factory=set)
    #: The local folders that its downloads go to.
    folders: dict[str, Path] = field(default_factory=dict)
    #: By name, if it lists them, to compare with local files.
    blocks: dict[str, Blocks] | None = None
    #: The names that it is going to read, and by namespace and ref what fetches them in batches.
    sources: list[str] = field(default_factory=list)
    ahead: dict[str, ReadAhead] = field(default_factory=dict)

    def put(self, at: Address, held: HeldFiles | None, put: Put) -> None:
        self.changes[at.with_path("")].append(put)
        if held is not None:
            self.held[at.with_path("")] = held


class VarveFileSystem(AbstractFileSystem):
    """Each call that writes is one commit to its namespace, however many files it has. So is a `with fs.transaction` block.

    A folder exists while it holds a file. The options are a config's file, any of a Config's fields, and `workers`.
    """

    protocol = "varve"
    transaction_type = FileSystemTransaction

    def __init__(self, config: str | None = None, workers: int = 4, **options: Any) -> None:
        if "fo" in options:
            raise two_colons()
        refuse_those_of_a_file(options)
        super().__init__(**options)
        given = {field.name: options[field.name] for field in fields(Config) if field.name in options}
        self.client, self._workers = Client(replace(Config.load(config, given.get("endpoints", ())), **given)), workers
        self._local = threading.local()

    def to_dict(self, *, include_password: bool = True) -> dict[str, Any]:
        """fsspec's own would leave out only an option that is named `password`."""
        return {name: value for name, value in super().to_dict().items() if include_password or name != "secret_key"}

    def __reduce__(self) -> Any:
        """fsspec's own would give a worker an instance outside the transaction, whose writes would outlive an abort."""
        if not self._intrans or (transaction := self._transaction) is None:
            return super().__reduce__()
        return _within, (type(self), self.storage_args, self.storage_options, transaction.share())

    # Reading

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        name = self._strip_protocol(path)
        if not name:
            return folder("")
        may_be_file = not means_folder(path)
        if self._call and name in self._call.seen and may_be_file:
            return self._call.seen[name]
        at = self._locate(name)
        if at.path and may_be_file:
            with suppress(NoSuchFile):
                return self._file_at(name, at)
        if self._holds_files(at) or not at.path:
            return folder(name)
        raise NoSuchFile(f"there is nothing at {at}")

    # fsspec's own three take any failure for "no", so a job would overwrite what it merely could not see.
    def exists(self, path: str, **_: Any) -> bool:
        return self._type(path) is not None

    def isdir(self, path: str) -> bool:
        return self._type(path) == "directory"

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        raise_if_dropped()
        name = self._strip_protocol(path)
        entries = self._list(name, False) if name else [folder(namespace) for namespace in self.client.namespaces()]
        if not entries and "/" in name:
            entries = [self._unlisted(path)]
        return entries if detail else [entry["name"] for entry in entries]

    def find(self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **options: Any) -> Any:
        name = self._strip_protocol(path)
        if maxdepth is not None and maxdepth < 1:
            return super().find(path, maxdepth, withdirs, detail, **options)
        if not name:
            walked = self.walk(name, maxdepth, detail=True, **options)
            found = _by_name([e for _, dirs, files in walked for e in [*files.values(), *(dirs.values() if withdirs else ())]])
            return dict(sorted(found.items())) if detail else sorted(found)
        found = _by_name(self._list(name, recursive=maxdepth != 1))
        for inner in list(found) if withdirs else ():
            while len(inner := inner.rpartition("/")[0]) >= len(name) and inner not in found:
                found[inner] = folder(inner)
                if self._call is not None and inner != name:  # The listing would have shown a file of that name.
                    self._call.seen[inner] = found[inner]
        if not found:
            with suppress(NoSuchFile):
                found[name] = self._unlisted(path)
        elif name in found and self._is_file_too(name):
            del found[name]  # Whoever is given that name would take it for the file.
        deepest = name.count("/") + (maxdepth or float("inf"))
        names = sorted(n for n, entry in found.items() if n.count("/") <= deepest and (withdirs or entry["type"] == "file"))
        return {n: found[n] for n in names} if detail else names

    def walk(self, path: str, maxdepth: int | None = None, topdown: bool = True, on_error: Any = None, **options: Any) -> Any:
        """fsspec's own lists each folder by itself, and so each at another version."""
        raise_if_dropped()
        walker = Walker(self.ls, partial(self._list, recursive=maxdepth != 1))
        try:
            yield from walker.walk(path, maxdepth, topdown, on_error or "omit", **options)
        except Denied as refusal:
            if callable(on_error):
                on_error(refusal)
            elif on_error != "omit":
                raise

    def du(self, path: str, total: bool = True, maxdepth: int | None = None, withdirs: bool = False, **_: Any) -> Any:
        sizes = {name: entry["size"] for name, entry in self.find(path, maxdepth, withdirs, detail=True).items()}
        return sum(sizes.values()) if total else sizes

    def sizes(self, paths: Any) -> Any:
        return self._read_together(paths := list(paths), partial(super().sizes, paths))

    def expand_path(
        self,
        path: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        assume_literal: bool = False,
        withdirs: bool = True,
        **_: Any,
    ) -> list[str]:
        path = path if is_one(path) else list(path)
        # In a bulk call, the listing that found a name also says whether it is a folder.
        with only_names() if assume_literal else nullcontext(), nullcontext() if withdirs else self._bulk():
            names = expand(self, path, recursive, maxdepth, Reach.BESIDE_A_STAR)
            if not withdirs:
                names = [name for name in names if not self.isdir(name)]
        if not names:
            raise nothing_at(names_in(self, path))
        if self._call is not None:
            self._call.sources = names
        return names

    def glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        found = super().glob(pattern := _open_files.pattern_meant(self, path), *arguments, **options)
        return (
            type(found)()
            if found and means_folder(pattern) and not has_magic(pattern) and self.isfile(pattern.rstrip("/"))
            else found
        )

    def modified(self, path: str) -> datetime | None:
        return self.client.stat(self._locate(path)).modified

    def ukey(self, path: str) -> str:
        return self.client.stat(self._locate(path)).etag

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        return self._plan_read(path, start, end)()

    def _plan_read(self, path: str, start: int | None, end: int | None) -> Read:
        """Does all that depends on the bulk call, and leaves the fetching to any thread."""
        check_no_folder_read(path)
        at, call = self._locate(path), self._call
        if call is None or not self._takes_changing(call, at):
            whole = call is not None and not start and end is None and self._read_ahead(call, path, at).take(at.path)
            return partial(bytes, whole.data) if whole else partial(self.client.read, at, start or 0, end)
        with call.looks.reading(at):
            file, found = call.looks.stat(at)

        def read() -> bytes:
            with call.looks.reading(at):
                return Download(self.client._session, found, *slice(start, end).indices(file.size)[:2]).read()

        return read

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        if is_one(path) and not recursive and not may_be_pattern(self._strip_protocol(path)):
            return self.cat_file(path, **options)
        path = list(path) if isinstance(path, Iterator) else path  # It may be read again.
        return self._read_together(path, partial(super().cat, path, recursive, on_error, **options))

    def cat_ranges(self, paths: Any, starts: Any, ends: Any, max_gap: Any = None, on_error: str = "return", **_: Any) -> Any:
        """fsspec's own reads one after another."""
        if max_gap is not None:
            raise NotImplementedError("cat_ranges does not join ranges; use fsspec.utils.merge_offset_ranges")
        ranges = ranges_of(paths, starts, ends)
        return self._read_together(paths, partial(read_all, self._plan_read, ranges, keep_errors=on_error == "return"))

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        with self._bulk(callback) as call:
            call.top = Path(LocalFileSystem._strip_protocol(lpath)) if is_one(lpath) else None
            call.blocks = {} if call.top is not None and call.top.exists() else None
            self._look_up_together(call, rpath)
            super().get(*pair(self, rpath, LocalFileSystem(), lpath, recursive, maxdepth), **options)

    def get_file(self, rpath: str, lpath: Any, callback: Any = DEFAULT_CALLBACK, outfile: Any = None, **_: Any) -> None:
        if (outfile := lpath if hasattr(lpath, "write") else outfile) is not None:
            with self.client.open(self._locate(rpath)) as file:
                return shutil.copyfileobj(file, outfile)
        with self._bulk(callback) as call:
            if (entry := self.info(rpath))["type"] == "directory":
                with entered(_local_folder(call, os.fspath(lpath)), call.top):
                    return
            at, (parent, name) = self._locate(rpath), os.path.split(os.fspath(lpath))
            local = _local_folder(call, parent), name or os.path.basename(at.path)
            wanted = Wanted(at, entry["size"], *local, top=call.top, place=placing(lpath))
            wanted.named = bool(name) and wanted.place is None and (call.top is None or os.fspath(lpath) == str(call.top))
            if self._takes_changing(call, at):
                wanted.stamp = call.looks.stamps.get(at) or call.looks.stat(at)[0]._stamp
            elif call.blocks:
                wanted.blocks = call.blocks.get(entry["name"])
            call.downloads.append(wanted)

    # Writing

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        check_no_folder_piped(path)
        with self._bulk():
            super().pipe(path, value, **options)

    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", callback: Any = DEFAULT_CALLBACK, **options: Any) -> None:
        check_no_folder_meant(path)
        at, held = self._locate_file(path)
        with self._bulk(callback) as call:
            call.put(at, held, put_of(at, value, options, **condition_of(mode)))

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        rpath = rpath if is_one(rpath) else list(rpath)
        self._expect_write(names_in(self, rpath))
        with self._bulk(callback) as call:
            local, lpath = LocalSource(), lpath if is_one(lpath) else list(lpath)
            sources, targets = pair(local, lpath, self, rpath, recursive, maxdepth)
            pairs = list(zip(names_in(local, sources), targets, strict=True))
            for source, target in publishable(pairs, set(names_in(local, lpath)), recursive):
                if branch := branch_meant_by(source):
                    call.branches.setdefault(branch.host, branch)
                self.put_file(source, target, **options)

    def put_file(self, lpath: str, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **options: Any) -> None:
        os.stat(lpath)  # fsspec's callers expect a missing file to be a FileNotFoundError.
        append = appended_to(lpath)
        check_whole(lpath, rpath)
        if append is not None and append.done:
            return  # To check it again could call it a conflict, although it has been applied.
        if append is not None:
            at, held = self._locate_file(rpath)
            condition, old = ({"if_version": ABSENT}, None) if append.new else self._find_old(at)
            options = kept_from(old) | options
            with old or io.BytesIO() as content:
                if digest(content) != append.base:
                    append.forget_copy()  # So the next attempt begins with what is there.
                    raise Conflict(f"{at} is not what the cache has appended to; nothing was applied")
            with self._bulk(callback) as call:
                call.put(at, held, put_of(at, Path(lpath), options, **condition))
                call.exits.push(lambda failure, *_: None if failure else append.note_published())
        elif not os.path.isdir(lpath):
            self.pipe_file(rpath, Path(lpath), mode, callback, **options)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        path2 = path2 if is_one(path2) else list(path2)
        self._expect_write(names_in(self, path2))
        with self._bulk() as call:
            reach = Reach.NOTHING if options.get("move") else Reach.LOOSE
            sources, targets = pair(self, path1, self, path2, recursive, maxdepth, reach)
            call.sources = list(map(self._strip_protocol, sources))
            super().copy(sources, targets, on_error=on_error or "raise", **options)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        refuse_those_of_a_copy(options)
        path1, path2 = (paths if is_one(paths) else list(paths) for paths in (path1, path2))
        self._expect_write(names_in(self, path1))
        if self._moves_nothing(path1, path2):
            return
        # Only what was copied is deleted, so a file that arrives meanwhile stays.
        with self._bulk() as call:
            check_unambiguous(self, names_in(self, path1) if is_one(path1) or is_one(path2) else ())
            if not recursive or not is_one(path1) and not is_one(path2):
                self._check_no_folder(path1, "moved by itself, with recursive=True")
            named = names_in(self, path1)
            one_tree = recursive and maxdepth is None and is_one(path1) and is_one(path2)
            if one_tree and pattern_of(self, named[0]) is None and self.isdir(path1):
                source, to = self._locate(path1, write=True), self._locate(place_of(self, path1, self, path2), write=True)
                takes_whole = not to.ref or self._may_change(call, to)
                if source.host == to.host and takes_whole and not source.covers(to.path):
                    whole = Copy(source.as_folder().path, to.as_folder().path, recursive=True, move=True)
                    return call.changes[to.with_path("")].append(whole)
            call.named = set(named)
            self.copy(path1, path2, recursive, maxdepth, move=True)

    def _moves_nothing(self, path1: Any, path2: Any) -> bool:
        if is_one(path1) or is_one(path2):
            return is_one(path1) and is_one(path2) and is_same_place(self, path1, path2)
        return names_in(self, path1) == names_in(self, path2)

    def _check_no_folder(self, paths: Any, how: str) -> None:
        """fsspec would pass it over, and the call would succeed."""
        for path in names_among(self, paths):
            if self.isdir(path):
                raise NoSuchFile(f"{path} is no file, but a folder, which is {how}")

    def cp_file(self, path1: str, path2: str, move: bool = False, **options: Any) -> None:
        refuse_those_of_a_copy(options)
        self._expect_write(names_in(self, path2))
        with self._bulk() as call:
            if self.info(path1)["type"] == "directory":
                return
            check_no_folder_meant(path2)
            # From the call's version, a copy of a file onto itself would undo a write that has come since.
            onto_itself = self._strip_protocol(path1) == self._strip_protocol(path2)
            source, to = self._locate(path1, write=move or onto_itself), self._locate(path2, write=True)
            changes = call.changes[to.with_path("")]
            changing = self._may_change(call, source)
            if move and source.ref and not changing:
                raise Invalid(f"{source} never changes, so it cannot be moved; copy it")
            if move and source.host == to.host and not (onto_itself or self._strip_protocol(path1) in call.named):
                # Its name comes from a listing. With newer contents, the files that are moved would be of no one version.
                if changing:
                    seen = replace(_NO_FILE, _stamp=call.looks.stamps.get(source) or call.looks.stat(source)[0]._stamp)
                    call.taken_from.add(source.host)
                    return changes.append(Copy(source.path, to.path, move=True, if_seen=seen))
                changes.append(Copy(source.path, to.path))
                return changes.append(Delete(source.path, if_version=self.info(path1)["version"]))
            if source.host == to.host or source.namespace == to.namespace and not (move or changing):
                changes.append(Copy(source.path, to.path, source_ref="" if source.host == to.host else source.ref, move=move))
                return
            if move and to.in_transaction:
                raise Invalid(f"{source} would be gone even if {to.ref} never commits; copy it, and delete it afterwards")
            # Namespaces share no blocks, and a branch has no version to copy from.
            # The copy commits first, so a failure between the two commits loses nothing.
            self._takes_changing(call, source)
            with call.looks.reading(source) if changing else nullcontext():
                file, content = self._open_source(call, path1, changing)
            if changing:
                call.looks.saw(source, file._stamp)
            changes.append(
                Put(to.path, content, content_type=file.content_type, metadata=file.metadata, s3_headers=file.s3_headers)
            )
            if source.namespace != to.namespace and not to.ref:
                self._note_origin(call.origins[to.with_path("")], path1, changing)
            if move:
                call.moved[source.with_path("")].append(Delete(source.path, **unchanged(file)))

    def _note_origin(self, origins: Origins, path: str, changing: bool) -> None:
        named = Address.parse(self._strip_protocol(path))
        if origins.has(named):
            return origins.widen(named)
        read = self._locate(path)
        origins.begin(named, None if changing else read.version or self.client._base(read))

    def _open_source(self, call: _Call, path: str, changing: bool) -> tuple[File, Any]:
        at = self._locate(path)
        take = partial(self._read_ahead(call, path, at).take, at.path)
        if changing or (first := take()) is None:
            content: Any = call.exits.enter_context(self.client.open(at))
            return content.raw.file, content  # One look, since a branch is not pinned.
        return first.file, Refetched(len(first.data), lambda: again.data if (again := take()) else self.client.read(at))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        named = names_in(self, path := path if is_one(path) else list(path))
        if is_one(path) and not recursive and not may_be_pattern(named[0]):
            return self.rm_file(path)
        with self._removing(named) as call:
            check_unambiguous(self, named)
            if is_one(path) and recursive and maxdepth is None and pattern_of(self, named[0]) is None:
                found = self._holds_files(self._locate(path))
                # A key compares what a transaction asked for, so that must not depend on whether its job has run before.
                if found or self._locate(path).in_transaction and not self.isfile(path):
                    at = self._locate(path, write=True).as_folder()
                    return call.changes[at.with_path("")].append(Delete(at.path, recursive=True, missing_ok=not found))
            names = dict.fromkeys(expand(self, path, recursive, maxdepth, Reach.NOTHING) if named else ())
            given = set(names_among(self, named))
            for name in names:
                # A folder that a pattern has matched is passed over. One that is named and would stay is an absent file.
                if not self.isdir(name) or not recursive and name in given and not names.keys() >= set(self.find(name)):
                    self.rm_file(name)

    def rm_file(self, path: str) -> None:
        if means_folder(path):
            raise NoSuchFile(f"{path} is no file; a folder is removed with recursive=True")
        at = self._locate(path, write=True)
        with self._removing([self._strip_protocol(path)]) as call:
            call.changes[at.with_path("")].append(Delete(at.path))

    @contextmanager
    def _removing(self, names: list[str]) -> Iterator[_Call]:
        self._expect_write(names)
        try:
            with self._bulk() as call:
                yield call
        except NoSuchFile as error:
            self._claim_absent(names)
            if any(map(has_magic, error.paths)):
                error.args = nothing_at(error.paths).args
            raise

    def _expect_write(self, names: list[str]) -> None:
        """For a call that looks before it writes."""
        transaction = self._open_transaction
        if transaction is not None and transaction.key and names and not has_magic(host := names[0].partition("/")[0]):
            transaction.expect_write(Address.parse(host))

    def _claim_absent(self, names: list[str]) -> None:
        """In a transaction or a branch, to delete what is absent is a write that can conflict. Zarr writes fill values so."""
        for name in names:
            if may_be_pattern(name) or not (at := self._locate(name)).path or not (at.named or at.in_transaction):
                continue
            to = self._locate(name, write=True).with_path("")
            # A file that is there must stay, since the call has failed.
            with suppress(Conflict):
                self.client.publish(to, [Delete(at.path, missing_ok=True, if_seen=_NO_FILE)])

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        """Makes a namespace. A folder comes with its first file."""
        at = Address.parse(self._strip_protocol(path))
        if at.path:
            return self.makedirs(path, exist_ok=True)
        if self.exists(path):
            raise _Exists(f"{at} exists")
        if at.ref or self._intrans:
            raise Invalid(f"mkdir cannot make {at.host}: it makes only namespaces, and none in fs.transaction")
        self.client.create_namespace(at.namespace)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        """With `exist_ok` it makes no namespace. fsspec asks for that before each write, so a mistyped name would become one."""
        tell_lightning_of(VarveFileSystem)
        at = Address.parse(self._strip_protocol(path))
        if not at.path and not exist_ok:
            return self.mkdir(path)
        self.client._session.clock(at.namespace)  # It fails for a namespace that is absent, and the write needs it anyway.

    def rmdir(self, path: str) -> None:
        """A folder goes with its last file."""
        at = self._locate(path)
        if self._holds_files(at):
            raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY), path)
        if not at.path:
            raise Invalid(f"rmdir does not remove {at.host}, whose history would go with it; use `varve ns rm`")

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """For a writer it puts on the wrappers itself, so that the file is published just if all of them end well."""
        if "r" in mode:
            check_no_folder_read(path)
            return super().open(path, mode, block_size, cache_options, compression, **options)
        check_no_folder_meant(path)
        adapt_compressors()
        text = text_options(options)
        compression = get_compression(path, compression)
        # fsspec's own would defer it to a transaction that nobody commits, if another thread has just ended this one.
        transaction = self._transaction if self._intrans and "autocommit" not in options else None
        options.setdefault("autocommit", True)
        file = outer = super().open(path, mode.replace("t", "").replace("b", "") + "b", block_size, cache_options, **options)
        if transaction is not None:
            transaction.files.append(file)
        try:
            if compression is not None:
                outer = compr[compression](file, mode=mode[0])
            if "b" not in mode:
                outer = Text(outer, **text)
        except BaseException:
            file.discard()
            raise
        return outer

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> Any:
        if mode == "rb":
            return FileToRead(self, path, self._locate(path), **options)
        if mode not in ("wb", "w+b", "xb", "ab"):
            raise NotImplementedError(f"a file cannot be opened with the mode {mode!r}")
        at, held = self._locate_file(path)
        condition, old = ({}, None) if "w" in mode else self._find_old(at)
        if old is not None and mode == "xb":
            raise _Exists(f"{at} exists")
        put = put_of(at, b"", kept_from(old) | options, **condition)

        def publish(content: Any) -> None:
            write = partial(self._publish, at.with_path("")) if held is None else held.add
            write([replace(put, content=content)])

        file = FileToWrite(path, mode, publish, deferred=not autocommit)
        if old is not None:
            file.follow(old.detach(), partial(block_bytes_of, self.client._session, at))
        return file

    def start_transaction(self) -> Any:
        """fsspec's own would drop the one that is open, with all that has been written to it."""
        if self._intrans:
            raise Invalid("transactions cannot be nested, and one is open already")
        transaction = super().start_transaction()
        transaction._started = False  # The caller may yet make it a `with` block.
        return transaction

    @property
    def transaction(self) -> Any:
        """Whoever finds one open here has not begun it, so a `with` block of theirs would be a nested one."""
        transaction = super().transaction
        transaction._started |= self._intrans
        return transaction

    # What they share

    def _find_old(self, at: Address) -> tuple[dict[str, Any], Any]:
        """The condition that a path stays as it is, and its open file if it has one."""
        with suppress(NoSuchFile):
            old = Reader(self.client._session, at)  # If its version expires, it goes on at the newest with the same contents.
            return unchanged(old.file), io.BufferedReader(old)
        return {"if_version": ABSENT}, None

    @property
    def _call(self) -> _Call | None:
        return getattr(self._local, "call", None)

    @contextmanager
    def _bulk(self, callback: Any = DEFAULT_CALLBACK) -> Iterator[_Call]:
        """Within it, reads keep to one version, and writes and downloads wait for its end."""
        if self._call is not None:
            yield self._call
            return
        raise_if_dropped()

        def progress(done: int, total: int) -> None:
            callback.set_size(total)
            callback.absolute_update(done)

        with ExitStack() as exits:
            call = self._local.call = _Call(exits, Looks(self.client))
            try:
                yield call
            finally:
                self._local.call = None
            for host in call.taken_from:
                call.looks.check(host)
            self._publish_all(call, progress)
            if call.downloads:
                files = [replace(f, stamp=None) if call.looks.of_one_file(f.address.host) else f for f in call.downloads]
                download(self.client._session, files, progress, self._workers)

    def _read_together(self, paths: Any, read: Callable[[], Any]) -> Any:
        """A read of a branch or a transaction that a write has overtaken is made again."""

        def attempt() -> Any:
            with self._bulk() as call:
                self._look_up_together(call, paths)
                return read()

        for _ in range(_READS - 1 if self._call is None else 0):
            with suppress(Conflict):
                return attempt()
        return attempt()

    def _look_up_together(self, call: _Call, paths: Any) -> None:
        """Those of a list that lie in a branch or a transaction. One that cannot be looked up fails when it is read."""
        by_top: defaultdict[Address, list[str]] = defaultdict(list)
        with suppress(Invalid, NotFound, Denied):
            for path in paths if isinstance(paths, list | tuple) else ():
                if not may_be_pattern(name := self._strip_protocol(path)) and (at := self._locate(name)).path and self._looks(at):
                    by_top[at.with_path("")].append(at.path)
            for top, inner in by_top.items():
                if len(set(inner)) > 1 and self._may_change(call, top):
                    call.looks.stat_all(top, inner)

    def _read_ahead(self, call: _Call, path: str, at: Address) -> ReadAhead:
        """Returns that of the path's namespace and ref, which `at` has pinned."""
        host = self._strip_protocol(path).partition("/")[0] + "/"
        if host not in call.ahead:
            entries = {name[len(host) :]: call.seen.get(name, {}) for name in call.sources if name.startswith(host)}
            sizes = {path: e.get("size", _GUESSED_BYTES) for path, e in entries.items() if e.get("type") != "directory"}
            call.ahead[host] = ReadAhead(self.client._session, at, sizes)
        return call.ahead[host]

    def _publish_all(self, call: _Call, progress: Progress) -> None:
        if not call.moved.keys().isdisjoint(call.changes):
            raise Invalid("one move cannot both take files out of a namespace or a branch, and write there; make two")
        places: dict[int, Address] = {}
        for to, changes in call.changes.items():
            for put in changes:
                if isinstance(put, Put) and hasattr(put.content, "read") and places.setdefault(id(put.content), to) != to:
                    raise Invalid("one open file cannot go to two namespaces or branches, since the first would use it up")
        written: list[str] = []
        for to, changes in (call.changes | call.moved).items():
            try:
                if to in call.held:
                    call.held[to].add(cast(list[Put], changes))  # Any other change is refused there.
                else:
                    self._publish(to, changes, progress, self._labels_of(call, to))
            except VarveError as error:
                if not written:
                    raise
                # Every other error promises that nothing was applied.
                raise Unknown(f"the call has written to {', '.join(written)}, and then failed at {to.host}: {error}") from error
            written.append(to.host)

    def _labels_of(self, call: _Call, to: Address) -> Labels:
        if to in call.origins and self.client._session.is_at_level_three(to.namespace):
            return call.origins[to].labels()
        return None

    def _publish(self, to: Address, changes: Sequence[Change], progress: Progress | None = None, labels: Labels = None) -> None:
        try:
            self.client.publish(to, changes, labels=labels, workers=self._workers, progress=progress)
        except Conflict as conflict:
            if any(isinstance(change, Put) and change.if_version == ABSENT for change in changes):
                raise _Exists(str(conflict)) from None
            raise

    def _locate_file(self, path: str) -> tuple[Address, HeldFiles | None]:
        """Where a whole file is written, and what holds it back if `fs.transaction` could not take it out of there again."""
        at, transaction = Address.parse(self._strip_protocol(path)), self._open_transaction
        if transaction is None or not (at.named or at.in_transaction):
            return self._locate(path, write=True), None
        if self._call is None:
            raise_if_dropped()
        at = self._bound(at)
        return at, transaction.hold(at)

    @property
    def _open_transaction(self) -> FileSystemTransaction | None:
        """Another thread may just be ending it. `transaction` would then make a new one, which nobody commits."""
        return self._transaction if self._intrans else None

    def _bound(self, at: Address) -> Address:
        """All the writes of one call go to the same branch, though its name may be given again meanwhile."""
        bound = {} if self._call is None else self._call.branches
        bound[at.host] = self.client._bound(bound.get(at.host, at))
        return bound[at.host].with_path(at.path)

    def _locate(self, path: str, write: bool = False) -> Address:
        if self._call is None:
            raise_if_dropped()
        at = Address.parse(self._strip_protocol(path))
        if (transaction := self._open_transaction) is not None:
            at = transaction.locate(at, write)
        if write and at.named:
            return self._bound(at)
        if write or self._call is None:
            return at
        top = at.with_path("")
        if top not in self._call.pinned:
            self._call.pinned[top] = Address.parse(self._call.exits.enter_context(self.client._steady(top))).ref
        return replace(at, ref=self._call.pinned[top])

    def _list(self, name: str, recursive: bool) -> list[dict[str, Any]]:
        at = self._locate(name).as_folder()
        named = Address.parse(name)
        entries = [describe(named, file) for file in self._files_in(at, named.host, recursive)]
        if self._call is not None:
            self._call.seen.update(_by_name(entries))
            if not entries:
                self._call.no_folder.add(at)
        return entries

    def _files_in(self, at: Address, host: str, recursive: bool) -> Iterable[File]:
        call, looks = self._call, self._looks(at)
        if call is None:  # The listing goes to a stranger, such as `rsync`, who may take all that it lacks for deleted.
            return map(File._decode, self.client._entries(at, {"recursive": recursive, "limit": LONGEST_PAGE}, whole=True))
        if call.blocks is None or self._may_change(call, at):
            return looks.ls(at, recursive) if looks else self.client._list(at, recursive=recursive, page_size=LONGEST_PAGE)
        listed = list(self.client._entries(at, {"recursive": recursive, "blocks": True, "limit": LONGEST_PAGE}))
        call.blocks.update((f"{host}/{file['path']}", blocks_of(file)) for file in listed)
        return map(File._decode, listed)

    def _looks(self, at: Address) -> Looks | None:
        return self._call.looks if self._call is not None and (at.named or at.in_transaction) else None

    def _may_change(self, call: _Call, at: Address) -> bool:
        if at.host not in call.changing:
            call.changing[at.host] = self.client._may_change(at)
        return call.changing[at.host]

    def _takes_changing(self, call: _Call, at: Address) -> bool:
        """Notes that the call reads a file, and says whether that lies in a branch or a transaction."""
        if changing := self._may_change(call, at):
            call.taken_from.add(at.host)
        return changing

    def _holds_files(self, at: Address) -> bool:
        if self._call is not None and at.as_folder() in self._call.no_folder:
            return False
        return next(self.client._list(at.as_folder(), False, page_size=1), None) is not None

    def _is_file_too(self, folder_name: str) -> bool:
        with suppress(NoSuchFile):
            return "/" in folder_name and bool(self._file_at(folder_name, self._locate(folder_name)))
        return False

    def _file_at(self, name: str, at: Address) -> dict[str, Any]:
        entry = {**describe(at, looks.stat(at)[0] if (looks := self._looks(at)) else self.client.stat(at)), "name": name}
        return entry if self._call is None else self._call.seen.setdefault(name, entry)

    def _unlisted(self, path: str) -> dict[str, Any]:
        """For a name under which a listing has found nothing. A folder that has come since would pass for an empty one."""
        name = self._strip_protocol(path)
        if (entry := self.info(name))["type"] == "directory" and "/" in name:
            raise NoSuchFile(f"there is no file at or under {name}")
        if entry["type"] == "file" and means_folder(path):
            raise no_folder(path)
        return entry

    def _type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except NoSuchFile:
            return None
        except NotFound:
            if "/" in self._strip_protocol(path):
                raise  # The namespace or the version is missing, which says nothing of the file.
            return None


def _within(kind: type[VarveFileSystem], arguments: Any, options: Any, transaction: Shared) -> VarveFileSystem:
    fs = kind(*arguments, **options, skip_instance_cache=True)
    fs.transaction.join(transaction)
    return fs


def _local_folder(call: _Call, name: str) -> Path:
    if name not in call.folders:
        if call.top is not None and call.top in Path(name).parents:
            check_folder(Path(name), call.top)
        call.folders[name] = Path(name)
    return call.folders[name]


def _by_name(entries: list[dict[str, Any]]) -> dict[str, dict[str, Any]]:
    """A file and a folder may have one name. That then means the file, as it does to `info`."""
    return {entry["name"]: entry for entry in reversed(entries)}
