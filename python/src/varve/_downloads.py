"""Saving files. Each grows under another name, and a local file is replaced only by the whole of its new contents."""

import hashlib
import os
import stat
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import accumulate
from pathlib import Path

from ._lookalikes import check_apart
from ._session import Session
from ._sources import CHUNK_BYTES
from ._trees import apply_attributes, entered, is_link, is_partial, partial_name
from .address import Address
from .errors import Conflict, Damaged, Invalid
from .reader import Download, Found, look_up
from .records import Stamp
from .transfers import SHARE_BYTES, Progress, Transfer

#: A larger file is fetched by its blocks, and what there is of it is kept if that fails.
KEPT_BYTES = 4 << 20

# Each holds its folder and a file or two open.
_LARGE_AT_ONCE = 32
_MOST_LINK_BYTES = 4095


@dataclass(frozen=True)
class Wanted:
    address: Address
    size: int
    local: Path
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


def download(session: Session, files: Sequence[Wanted], progress: Progress | None, workers: int) -> None:
    check_apart((file.address, file.local, file.top) for file in files)
    transfer = Transfer(session, sum(file.size for file in files), progress, workers)
    saver = _Saver(session, transfer.count)
    # One that is named like a partial file comes last, since the download of another would take it for its own.
    for last in (False, True):
        _save_all(transfer, saver, [file for file in files if is_partial(file.local) == last])


def _save_all(transfer: Transfer, saver: "_Saver", files: Sequence[Wanted]) -> None:
    plain = [file for file in files if not is_link(file.metadata or {})]
    transfer.run([partial(saver.save, file) for file in plain if file.size <= SHARE_BYTES])
    large = [file for file in plain if file.size > SHARE_BYTES]
    for first in range(0, len(large), _LARGE_AT_ONCE):
        with ExitStack() as drafts:
            transfer.run(
                [task for file in large[first : first + _LARGE_AT_ONCE] for task in drafts.enter_context(saver.draft(file))]
            )
    transfer.run([partial(saver.link, file) for file in files if is_link(file.metadata or {})])


@dataclass(frozen=True)
class _Saver:
    session: Session
    count: Callable[[int], None]

    def _look_up(self, file: Wanted) -> tuple[Wanted, Found]:
        """Gives the file the metadata that goes with the contents that are found."""
        now, found = look_up(self.session, file.address)
        if file.stamp not in (None, now._stamp) or file.metadata is not None and is_link(now.metadata) != is_link(file.metadata):
            raise Conflict(f"{file.address} has been replaced while it was being read")
        return file if file.metadata is None else replace(file, metadata=now.metadata), found

    def save(self, file: Wanted) -> None:
        with self.draft(file) as tasks:
            for task in tasks:
                task()

    def link(self, file: Wanted) -> None:
        if file.size > _MOST_LINK_BYTES:
            raise Invalid(f"{file.address} is marked as a link, but is too long for one")
        source = self._look_up(file)[1] if file.changing else file.address
        target, temporary = b"".join(Download(self.session, source).chunks()), partial_name(file.local, os.urandom(8))
        with entered(file.local.parent, file.top) as folder:
            os.symlink(target, temporary, dir_fd=folder)
            try:
                os.replace(temporary, file.local.name, src_dir_fd=folder, dst_dir_fd=folder)
            finally:
                with suppress(FileNotFoundError):
                    os.unlink(temporary, dir_fd=folder)
        self.count(file.size)

    @contextmanager
    def draft(self, file: Wanted) -> Iterator[list[Callable[[], None]]]:
        """Gives the tasks that fill the file, which may run side by side, and afterwards gives it its name."""
        with entered(file.local.parent, file.top) as folder, _open_if_sized(folder, file) as there:
            looked_up = there is not None or file.size > KEPT_BYTES or file.changing or file.stamp
            file, found = self._look_up(file) if looked_up else (file, None)
            if found and there is not None and _has_blocks(there, found):
                self.count(file.size)
                yield []
                return _finish(there, file)
            with _open_partial(folder, file.local, keep=file.size > KEPT_BYTES) as (name, fd):
                if found is None:
                    yield [partial(self._fetch_whole, file, fd)]
                else:
                    yield [partial(self._fetch_block, found, fd, *block) for block in _blocks(found)]
                    os.ftruncate(fd, sum(size for _, size in found.blocks))
                # Some file systems report a failed write only on closing. A second handle hears of it, and keeps the lock.
                os.close(os.dup(fd))
                _finish(fd, file)
                if _has_lost_name(fd, folder, name, file.local):
                    if file.place is None:  # A cache finds no copy, and reads again.
                        raise Invalid(f"{file.local.parent / name} was removed while it was being written")
                elif file.place is None:
                    os.replace(name, file.local.name, src_dir_fd=folder, dst_dir_fd=folder)
                else:
                    file.place(str(file.local.parent / name))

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
                while chunk:
                    written = os.pwrite(fd, chunk, at)
                    at, chunk = at + written, chunk[written:]
            if digest.hexdigest() == sha256:
                return
            self.count(start - end)
        raise Damaged(f"the bytes of {found.address} from {start} on do not have their hash")


def _finish(fd: int, file: Wanted) -> None:
    if file.metadata is not None:
        apply_attributes(fd, file.metadata)


@contextmanager
def _open_if_sized(folder: int, file: Wanted) -> Iterator[int | None]:
    """Gives the local file, if there is a plain one of the right size."""
    with ExitStack() as opened:
        fd = None
        with suppress(OSError):
            if stat.S_ISREG((status := os.lstat(file.local.name, dir_fd=folder)).st_mode) and status.st_size == file.size:
                fd = os.open(file.local.name, os.O_RDONLY | os.O_NOFOLLOW, dir_fd=folder)
                opened.callback(os.close, fd)
        yield fd


def _blocks(found: Found) -> Iterator[tuple[int, int, str]]:
    for end, (sha256, size) in zip(accumulate(size for _, size in found.blocks), found.blocks, strict=True):
        yield end - size, end, sha256


def _has_blocks(fd: int, found: Found) -> bool:
    with suppress(OSError):
        same = all(_digest(fd, start, end).hexdigest() == sha256 for start, end, sha256 in _blocks(found))
        return same and os.fstat(fd).st_size == sum(size for _, size in found.blocks)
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
def _open_partial(folder: int, local: Path, keep: bool) -> Iterator[tuple[str, int]]:
    """Takes up what an earlier download left, unless another process is at work on that. With `keep` it outlasts a failure."""
    name = partial_name(local)
    # A file that is itself named like a partial one takes up nothing, which could be another such file.
    if is_partial(local) or (fd := _lock(folder, name)) is None:
        name, keep = partial_name(local, os.urandom(8)), False
        fd = os.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o666, dir_fd=folder)
    try:
        yield name, fd
    except BaseException as error:
        if (not keep or isinstance(error, Damaged) or not os.fstat(fd).st_size) and not _has_lost_name(fd, folder, name, local):
            with suppress(FileNotFoundError):
                os.unlink(name, dir_fd=folder)
        raise
    finally:
        os.close(fd)


def _lock(folder: int, name: str) -> int | None:
    import fcntl  # Only downloads need a POSIX system.

    with suppress(OSError), ExitStack() as unless_kept:
        fd = os.open(name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666, dir_fd=folder)
        unless_kept.callback(os.close, fd)
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        # Its last writer may have renamed it just before letting go.
        if _has_name(fd, folder, name):
            if os.fstat(fd).st_nlink <= 1:
                unless_kept.pop_all()
                return fd
            os.unlink(name, dir_fd=folder)  # It may be whole and in use elsewhere, as after `cp -al`.
    return None


def _has_lost_name(fd: int, folder: int, name: str, local: Path) -> bool:
    """Another download may then have begun under the name that they share."""
    return name == partial_name(local) and not _has_name(fd, folder, name)


def _has_name(fd: int, folder: int, name: str) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(fd), os.lstat(name, dir_fd=folder))
    return False
