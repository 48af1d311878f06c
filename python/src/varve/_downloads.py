"""Saving files. Each grows under another name, and a local file is replaced only by the whole of its new contents."""

import hashlib
import os
import re
import stat
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from typing import Any

from ._batches import SMALL_FILE_BYTES, in_batches, read_files
from ._connection import CHUNK_BYTES
from ._lookalikes import check_apart
from ._processes import Processes
from ._same import Same, pinning, same_for
from ._session import Message, Session
from ._trees import MOST_LINKS, apply_attributes, entered, is_link, is_partial, partial_name, sync, sync_folders
from ._turns import Turns
from ._unnamed import Unnamed, is_empty
from .address import Address
from .config import Config
from .errors import Conflict, Damaged, Invalid, VarveError
from .reader import Download, Found, look_up
from .records import Blocks, Stamp, stamp_of
from .transfers import SHARE_BYTES, Progress, Transfer

#: A larger file is fetched by its blocks, and what there is of it is kept if that fails.
KEPT_BYTES = 4 << 20

# Each holds its folder and a file or two open.
_LARGE_AT_ONCE = 32
_MOST_LINK_BYTES = 4095
# A process takes as long to start as a few batches do.
_BATCHES_PER_PROCESS, _MOST_PROCESSES = 32, 8
_FOLDER, _HOST = attrgetter("folder", "top"), attrgetter("address.namespace", "address.ref")

_host = lru_cache(maxsize=1)(Address)
_Content = tuple[Stamp, Mapping[str, str], bytes]


@dataclass(slots=True)
class Wanted:
    address: Address
    size: int
    #: Files of one folder should share this object, since it is then opened once for them all.
    folder: Path
    name: str
    #: Set if the file is to have its time and mode, or be a link.
    metadata: Mapping[str, str] | None = None
    #: The folder below which no link is followed.
    top: Path | None = None
    #: Takes the whole file, by its passing name, and renames it itself.
    place: Callable[[str], None] | None = None
    #: Whether it lies in a branch or a transaction, where another file may have taken its place since it was seen.
    changing: bool = False
    #: Set there if it is one of several, and so must be the one that was seen.
    stamp: Stamp | None = None
    #: Set if its listing had them.
    blocks: Blocks | None = None
    #: The caller has named this very place, and so means what a link, a pipe or a device there leads to.
    named: bool = False

    def __reduce__(self) -> tuple[Any, ...]:
        """The default takes several times as long."""
        at = self.address
        rest = self.size, self.folder, self.name, self.metadata, self.top, self.place, self.changing, self.stamp, self.blocks
        return _unpickled, (at.namespace, at.ref, at.path, *rest)


def _unpickled(namespace: str, ref: str, path: str, *rest: Any) -> Wanted:
    return Wanted(_host(namespace, ref).with_path(path), *rest)


def download(session: Session, files: Sequence[Wanted], progress: Progress | None, workers: int) -> None:
    transfer = Transfer(session, sum(file.size for file in files), progress, workers)
    streams = [file for file in files if _is_stream(file)]
    files = [_followed(file) for file in files if not (streams and _is_stream(file))]
    check_apart(files)
    folders = {file.folder for file in files}
    saver = _Saver(session, transfer.count, transfer.turns, set(filter(is_empty, folders)))
    # One that is named like a partial file comes last, since the download of another would take it for its own.
    last = [file for file in files if is_partial(file.name)]
    _save_all(transfer, saver, [file for file in files if not is_partial(file.name)] if last else files)
    _save_all(transfer, saver, last)
    sync_folders(folders)
    for file in streams:
        saver.pour(file)


def _is_stream(file: Wanted) -> bool:
    with suppress(OSError):
        return file.named and (_is_special(os.stat(file.folder / file.name)) or _is_descriptor(file))
    return False


def _is_descriptor(file: Wanted) -> bool:
    """Whether it names a file that a process has open, and whose holder would not see a new one."""
    return _descriptor_behind(file.folder / file.name) is not None


def _descriptor_behind(path: Path) -> int | None:
    for _ in range(MOST_LINKS):
        path = path.parent.resolve() / path.name
        if re.fullmatch(r"/(dev|proc/\d+(/task/\d+)?)/fd/\d+", str(path)):
            return int(path.name)
        if not path.is_symlink():
            break
        path = path.parent / path.readlink()
    return None


def _open_stream(path: Path) -> int:
    """Standard output, and a file that is open for appending, keep what they have. Any other file loses it."""
    import fcntl

    for fd in 1, 2, _descriptor_behind(path) or 1:
        with suppress(OSError, OverflowError):
            if os.path.samestat(os.fstat(fd), os.stat(path)) and (fd in (1, 2) or fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND):
                return os.dup(fd)
    return os.open(path, os.O_WRONLY | (os.O_TRUNC if path.is_file() else 0))


def _is_special(status: os.stat_result) -> bool:
    return stat.S_IFMT(status.st_mode) not in (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK)


def _followed(file: Wanted) -> Wanted:
    """If a link is coming, the one there may be of an earlier download, and is not meant to be followed."""
    if not file.named or is_link(file.metadata or {}) or not (local := file.folder / file.name).is_symlink():
        return file
    return replace(file, folder=(real := local.resolve()).parent, name=real.name, top=None) if local.exists() else file


def _save_all(transfer: Transfer, saver: "_Saver", files: Sequence[Wanted]) -> None:
    links = [file for file in files if file.metadata and is_link(file.metadata)]
    plain = [file for file in files if not is_link(file.metadata or {})] if links else files
    small = groupby((file for file in plain if file.size <= SMALL_FILE_BYTES), _HOST)
    batches = [batch for _, of_host in small for batch in in_batches(of_host, attrgetter("size"))]
    batches += ([file] for file in plain if SMALL_FILE_BYTES < file.size <= SHARE_BYTES)
    with saver.processes(sum(len(batch) > 1 for batch in batches), transfer.workers, plain) as others:
        transfer.run(
            [partial(saver.share, others, batch) if len(batch) > 1 else partial(saver.save, *batch) for batch in batches]
        )
    large = [file for file in plain if file.size > SHARE_BYTES]
    for first in range(0, len(large), _LARGE_AT_ONCE):
        with ExitStack() as drafts:
            transfer.run(
                [task for file in large[first : first + _LARGE_AT_ONCE] for task in drafts.enter_context(saver.draft(file))]
            )
    transfer.run([partial(saver.link, file) for file in links])


@dataclass(frozen=True)
class _Saver:
    session: Session
    count: Callable[[int], None]
    turns: Turns
    #: As they were before the download.
    empty_folders: set[Path]
    unnamed: Unnamed = field(default_factory=Unnamed)

    def _look_up(self, file: Wanted) -> tuple[Wanted, Found]:
        now, found = look_up(self.session, file.address)
        return _as_found(file, now._stamp, now.metadata), found

    def processes(self, batches: int, workers: int, files: Sequence[Wanted]) -> Processes:
        count = min(batches // _BATCHES_PER_PROCESS, workers, _MOST_PROCESSES)
        hosts = {_HOST(file): file.address for file in files} if count else {}
        config = replace(self.session.config, cluster_id=self.session.transport.cluster_id)
        pins = [(at, same_for(config, at)) for at in hosts.values()]
        return Processes(count, partial(_saving_batches, config, pins, self.empty_folders))

    def share(self, others: Processes, files: Sequence[Wanted]) -> None:
        if any(file.place for file in files) or not others.do(files):
            return self.save_batch(files)
        self.count(sum(file.size for file in files))

    def save_batch(self, files: Sequence[Wanted]) -> None:
        """Saves small files of one version, with one request for those that are not there."""
        lacking = []
        with self.turns.take():
            for (path, top), neighbours in groupby(files, _FOLDER):
                with entered(path, top) as folder:
                    empty = path in self.empty_folders
                    lacking += [file for file in neighbours if empty or not self._keep(folder, file)]
        contents = iter(read_files(self.session, files[0].address, [file.address.path for file in lacking], _to_save))
        with self.turns.take():
            for (path, top), neighbours in groupby(lacking, _FOLDER):
                with entered(path, top) as folder:
                    empty = path in self.empty_folders
                    for file in neighbours:
                        self._write(folder, empty, file, next(contents))

    def _keep(self, folder: int, file: Wanted) -> bool:
        """Gives a local file that has the right hashes its attributes, and says whether there is one."""
        if (fd := _open_if_sized(folder, file)) is None:
            return False
        try:
            if (blocks := file.blocks) is None:
                file, found = self._look_up(file)
                blocks = found.blocks
            if not _has_blocks(fd, blocks):
                return False
            _finish(fd, file)
        finally:
            os.close(fd)
        self.count(file.size)
        return True

    def _write(self, folder: int, was_empty: bool, file: Wanted, content: _Content | VarveError) -> None:
        if isinstance(content, VarveError):
            return self.save(file)  # It may have grown meanwhile. If not, this says what is wrong.
        stamp, metadata, data = content
        file = _as_found(file, stamp, metadata)
        self.count(len(data))
        if was_empty and file.place is None and self.unnamed.save(folder, file.name, data, file.metadata):
            return
        with _replacing(folder, file) as fd:
            _write_at(fd, data, 0)
            if os.lseek(fd, 0, os.SEEK_END) > len(data):
                os.ftruncate(fd, len(data))

    def save(self, file: Wanted) -> None:
        with self.draft(file) as tasks:
            for task in tasks:
                task()

    def pour(self, file: Wanted) -> None:
        """Writes into a pipe or a device, which a rename would destroy."""
        found = self._look_up(file)[1]
        with open(_open_stream(file.folder / file.name), "wb") as out:
            for start, end, sha256 in _spans(found.blocks):
                block = Download(self.session, found, start, end).read()
                if hashlib.sha256(block).hexdigest() != sha256:
                    raise Damaged(f"the bytes of {found.address} from {start} on do not have their hash")
                self.count(out.write(block))

    def link(self, file: Wanted) -> None:
        if file.size > _MOST_LINK_BYTES:
            raise Invalid(f"{file.address} is marked as a link, but is too long for one")
        source = self._look_up(file)[1] if file.changing else file.address
        target, temporary = Download(self.session, source).read(), partial_name(file.name, os.urandom(8))
        with entered(file.folder, file.top) as folder:
            os.symlink(target, temporary, dir_fd=folder)
            try:
                os.replace(temporary, file.name, src_dir_fd=folder, dst_dir_fd=folder)
            finally:
                with suppress(FileNotFoundError):
                    os.unlink(temporary, dir_fd=folder)
        self.count(file.size)

    @contextmanager
    def draft(self, file: Wanted) -> Iterator[list[Callable[[], None]]]:
        """Gives the tasks that fill the file, which may run side by side, and afterwards gives it its name."""
        with entered(file.folder, file.top) as folder, ExitStack() as opened:
            opened.callback(_close, there := _open_if_sized(folder, file))
            looked_up = there is not None or file.size > KEPT_BYTES or file.changing or file.stamp
            file, found = self._look_up(file) if looked_up else (file, None)
            if found and there is not None and _has_blocks(there, found.blocks):
                self.count(file.size)
                yield []
                return _finish(there, file)
            with _replacing(folder, file) as fd:
                if found is None:
                    yield [partial(self._fetch_whole, file, fd)]
                else:
                    yield [partial(self._fetch_block, found, fd, *block) for block in _spans(found.blocks)]
                    os.ftruncate(fd, sum(size for _, size in found.blocks))

    def _fetch_whole(self, file: Wanted, fd: int) -> None:
        with open(fd, "wb", closefd=False) as out:
            for chunk in Download(self.session, file.address).chunks(file.size):
                self.count(out.write(chunk))
            out.truncate()

    def _fetch_block(self, found: Found, fd: int, start: int, end: int, sha256: str) -> None:
        """A block is written in order, and a hole reads as zeros, so its last other byte shows where to go on."""
        for at in dict.fromkeys([_written_up_to(fd, start, end), start]):
            digest = _digest(fd, start, at)
            self.count(at - start)
            for chunk in Download(self.session, found, at, end).chunks():
                digest.update(chunk)
                self.count(len(chunk))
                at = _write_at(fd, chunk, at)
            if digest.hexdigest() == sha256:
                return
            self.count(start - end)
        raise Damaged(f"the bytes of {found.address} from {start} on do not have their hash")


@contextmanager
def _saving_batches(config: Config, pins: list[tuple[Address, Same]], empty: set[Path]) -> Iterator[Callable[[Any], None]]:
    """Runs in another process, which keeps to the same cluster and namespaces."""
    with ExitStack() as pinned:
        for at, same in pins:
            pinned.enter_context(pinning(config, at, same))
        yield _Saver(Session(config), lambda _: None, Turns(), empty).save_batch


def _to_save(file: Message, data: bytes) -> _Content:
    return stamp_of(file), file["metadata"], data


def _as_found(file: Wanted, stamp: Stamp, metadata: Mapping[str, str]) -> Wanted:
    """Gives the file the metadata that goes with the contents that are found."""
    if file.stamp not in (None, stamp) or file.metadata is not None and is_link(metadata) != is_link(file.metadata):
        raise Conflict(f"{file.address} has been replaced while it was being read")
    return file if file.metadata in (None, metadata) else replace(file, metadata=metadata)


def _write_at(fd: int, data: bytes, at: int) -> int:
    while data:
        written = os.pwrite(fd, data, at)
        at, data = at + written, data[written:]
    return at


def _finish(fd: int, file: Wanted) -> None:
    if file.metadata is not None:
        apply_attributes(fd, file.metadata)
    sync(fd)


def _open_if_sized(folder: int, file: Wanted) -> int | None:
    """Opens the local file, if there is a plain one of the right size."""
    if file.place is not None:  # A cache's old copy counts only once it has been replaced.
        return None
    with suppress(OSError):
        if stat.S_ISREG((status := os.lstat(file.name, dir_fd=folder)).st_mode) and status.st_size == file.size:
            return os.open(file.name, os.O_RDONLY | os.O_NOFOLLOW, dir_fd=folder)
    return None


def _close(fd: int | None) -> None:
    if fd is not None:
        os.close(fd)


def _spans(blocks: Blocks) -> Iterator[tuple[int, int, str]]:
    end = 0
    for sha256, size in blocks:
        yield end, (end := end + size), sha256


def _has_blocks(fd: int, blocks: Blocks) -> bool:
    end = 0
    with suppress(OSError):
        for start, end, sha256 in _spans(blocks):
            if _digest(fd, start, end).hexdigest() != sha256:
                return False
        return os.lseek(fd, 0, os.SEEK_END) == end
    return False


def _digest(fd: int, start: int, end: int) -> "hashlib._Hash":
    digest = hashlib.sha256()
    for at in range(start, end, CHUNK_BYTES):
        digest.update(os.pread(fd, min(CHUNK_BYTES, end - at), at))
    return digest


def _written_up_to(fd: int, start: int, end: int) -> int:
    for at in reversed(range(start, min(end, os.fstat(fd).st_size), CHUNK_BYTES)):
        if (chunk := os.pread(fd, min(CHUNK_BYTES, end - at), at)) != bytes(len(chunk)):
            return at + len(chunk.rstrip(b"\0"))
    return start


@contextmanager
def _replacing(folder: int, file: Wanted) -> Iterator[int]:
    """Gives the partial file, and afterwards gives that the file's name. A large one outlasts a failure.

    It takes up what an earlier download left, unless another process is at work on that.
    """
    name, keep = partial_name(file.name), file.size > KEPT_BYTES
    # A file that is itself named like a partial one takes up nothing, which could be another such file.
    if is_partial(file.name) or (locked := _lock(folder, name)) is None:
        name, keep = partial_name(file.name, os.urandom(8)), False
        locked = (fd := os.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o666, dir_fd=folder)), os.fstat(fd)
    fd, status = locked
    try:
        yield fd
        # Some file systems report a failed write only on closing. A second handle hears of it, and keeps the lock.
        os.close(os.dup(fd))
        if not _withdraw(status, folder, name, own := partial_name(file.name, os.urandom(8))):
            if file.place is None:  # A cache finds no copy, and reads again.
                raise Invalid(f"{file.folder / name} was removed while it was being written")
            return
        name, keep = own, False
        _finish(fd, file)
        if file.place is None:
            os.replace(name, file.name, src_dir_fd=folder, dst_dir_fd=folder)
        else:
            file.place(str(file.folder / name))
    except BaseException as error:
        if (not keep or isinstance(error, Damaged) or not os.fstat(fd).st_size) and _has_name(status, folder, name):
            with suppress(FileNotFoundError):
                os.unlink(name, dir_fd=folder)
        raise
    finally:
        os.close(fd)


def _withdraw(ours: os.stat_result, folder: int, name: str, own: str) -> bool:
    """Takes a partial file from the name that downloads share, if it is ours. Only under a name of its own is that sure."""
    with suppress(FileNotFoundError):
        if _has_name(ours, folder, name):
            os.rename(name, own, src_dir_fd=folder, dst_dir_fd=folder)
            if _has_name(ours, folder, own):
                return True
            with suppress(OSError):  # Another download has just begun under that name, and gets its file back.
                os.link(own, name, src_dir_fd=folder, dst_dir_fd=folder)
            os.unlink(own, dir_fd=folder)
    return False


def _lock(folder: int, name: str) -> tuple[int, os.stat_result] | None:
    import fcntl  # Only downloads need a POSIX system.

    fd = None
    with suppress(OSError):
        fd = os.open(name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666, dir_fd=folder)
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        # Its last writer may have renamed it just before letting go.
        if _has_name(status := os.fstat(fd), folder, name):
            if status.st_nlink <= 1:
                return fd, status
            os.unlink(name, dir_fd=folder)  # It may be whole and in use elsewhere, as after `cp -al`.
    _close(fd)
    return None


def _has_name(opened: os.stat_result, folder: int, name: str) -> bool:
    try:
        return os.path.samestat(opened, os.lstat(name, dir_fd=folder))
    except FileNotFoundError:
        return False
