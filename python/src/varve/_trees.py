"""Files on a disk, and what they have besides their bytes. In a namespace that is metadata, as the command line writes it."""

import errno
import hashlib
import os
import re
import stat
import time
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

from .changes import Put
from .errors import Invalid

_LINK, _EXECUTABLE = "120777", "100755"
MOST_LINKS = 40  # More are a loop, to Linux too.
_PARTIAL = re.compile(r"\.varve-.*\.partial")
_ASIDE = re.compile(r"\.varve-[A-Z2-7]{26,}\.replaced")
_TIME = re.compile(r"(-?\d{1,10})(?:\.(\d*))?")


def local_path(given: str | os.PathLike[str]) -> Path:
    """A Path by itself would take "" for the present folder, and "file/" for the file."""
    if not (text := os.fspath(given)):
        raise Invalid("an empty path names nothing")
    if text.endswith(os.sep) and Path(text).exists() and not Path(text).is_dir():
        raise Invalid(f"{text} is no folder")
    return Path(text)


def local_files(local: Path, path: str, follow_links: bool, keep_links: bool) -> list[Put]:
    """Returns a file, or a folder's files. If any cannot be stored it names them all, lest a dataset be published in part."""
    if follow_links and keep_links:
        raise Invalid("give follow_links or keep_links, and not both")
    puts, unusable = [], []

    def visit(entry: Path, path: str, follow: bool) -> None:
        try:
            status = entry.stat() if follow else entry.lstat()
            if stat.S_ISLNK(status.st_mode) and not keep_links and _leads_out(entry, local):
                raise OSError(
                    f"it is a link to {os.readlink(entry)!r}, which leads out of the folder; give follow_links=True to publish "
                    "the files that links point to, or keep_links=True to publish the links themselves"
                )
            if not stat.S_ISDIR(status.st_mode):
                puts.append(_put(entry, path, status, named=entry is local))
            elif entry != local and entry.is_symlink():
                raise OSError("it is a link to a folder, and only links to files can be followed")
            else:
                for name in sorted(os.listdir(entry)):
                    if not is_aside(name) and (not is_partial(name) or (entry / name).is_dir()):
                        visit(entry / name, f"{path.rstrip('/')}/{name}" if path else name, follow_links)
        except OSError as error:
            unusable.append(f"\n  {entry}: {error.strerror or error}")

    visit(local, path + local.name if not local.is_dir() and (not path or path.endswith("/")) else path, True)
    if unusable:
        raise Invalid("these cannot be published:" + "".join(unusable))
    if not puts:
        raise Invalid(f"{local} holds no files to publish")
    return puts


def _leads_out(link: Path, top: Path) -> bool:
    """Follows it as the system would. One that comes back in by the folder's name would not do so in a copy."""
    at, rest, links = list(link.parent.relative_to(top).parts), [link.name], 0
    while rest and links <= MOST_LINKS:
        if (step := rest.pop(0)) == "..":
            if not at:
                return True
            at.pop()
        elif os.path.islink(here := top.joinpath(*at, step)):
            if (target := here.readlink()).is_absolute():
                return True
            rest, links = [*target.parts, *rest], links + 1
        else:
            at.append(step)
    return False


def _put(entry: Path, path: str, status: os.stat_result, named: bool) -> Put:
    if stat.S_ISLNK(status.st_mode):
        return Put(path, os.readlink(bytes(entry)), metadata={"mode": _LINK})
    if not stat.S_ISREG(status.st_mode) and not named:
        raise OSError("it is a socket, pipe or device")
    if not os.access(entry, os.R_OK):
        raise OSError("it cannot be read")
    metadata = {"mtime": "-" * (status.st_mtime_ns < 0) + "{}.{:09}".format(*divmod(abs(status.st_mtime_ns), 10**9))}
    return Put(path, entry, metadata=metadata | ({"mode": _EXECUTABLE} if status.st_mode & stat.S_IXUSR else {}))


def _mode(metadata: Mapping[str, str]) -> int:
    """A value that cannot be read is ignored, since another tool may have meant something else by it."""
    mode = metadata.get("mode", "")
    return int(mode, 8) if mode and re.fullmatch("[0-7]{1,6}", mode) else 0


def is_link(metadata: Mapping[str, str]) -> bool:
    return "mode" in metadata and stat.S_ISLNK(_mode(metadata))


def apply_attributes(fd: int, metadata: Mapping[str, str]) -> None:
    """Whoever may read the file may run it, so the umask has its say."""
    status, mode = os.fstat(fd), _mode(metadata)
    if (executable := stat.S_ISREG(mode) and bool(mode & stat.S_IXUSR)) != bool(status.st_mode & stat.S_IXUSR):
        os.fchmod(fd, status.st_mode & 0o666 | ((status.st_mode & 0o444) >> 2 if executable else 0))
    if (modified_ns := _modified_ns(metadata)) is not None and modified_ns != status.st_mtime_ns:
        os.utime(fd, ns=(status.st_atime_ns, modified_ns))


def apply_first_attributes(fd: int, metadata: Mapping[str, str]) -> None:
    """A file that has just been made need not be asked for those that it has."""
    if "mode" in metadata:
        apply_attributes(fd, metadata)
    elif (modified_ns := _modified_ns(metadata)) is not None:
        os.utime(fd, ns=(time.time_ns(), modified_ns))


def _modified_ns(metadata: Mapping[str, str]) -> int | None:
    match = _TIME.fullmatch(metadata.get("mtime", ""))
    return int(match[1] + (match[2] or "").ljust(9, "0")[:9]) if match else None


def sync(fd: int) -> None:
    try:
        os.fsync(fd)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOTSUP, errno.EROFS):  # Some file systems have no such thing.
            raise


def sync_folders(folders: Collection[Path]) -> None:
    """And those above them, since any may have been made for this download, or for one that was cut off."""
    whole = [folder.resolve() for folder in folders]
    for folder in {*whole, *(above for inner in whole for above in inner.parents)}:
        with suppress(PermissionError, FileNotFoundError):
            fd = os.open(folder, os.O_RDONLY)
            try:
                sync(fd)
            finally:
                os.close(fd)


def partial_name(name: str, salt: bytes = b"") -> str:
    """Where a file grows until it is whole. Without salt it is the same each time, so that a repeat finds it."""
    return f".varve-{hashlib.sha256(os.fsencode(name) + salt).hexdigest()[:24]}.partial"


def is_partial(name: str) -> bool:
    return bool(_PARTIAL.fullmatch(name))


def is_aside(name: str) -> bool:
    """Whether it is what a `varve sync` that failed has set aside."""
    return bool(_ASIDE.fullmatch(name))


def check_folder(folder: Path, top: Path) -> None:
    """A link on the way from `top` would send files outside it, or over others in it."""
    for step in (folder, *folder.parents):
        if top in step.parents and step.is_symlink():
            raise Invalid(f"{step} is a link, which may lead outside {top} or to other files in it; no file was written")
    if not folder.resolve().is_relative_to(top.resolve()):
        raise Invalid(f"{folder} leads outside {top}; no file was written")


@contextmanager
def entered(folder: Path, top: Path | None) -> Iterator[int]:
    """Makes a folder and opens it, by no link below `top`. What is done through the handle stays there, whatever links come."""
    if top is None or top not in folder.parents:
        top = folder
    top.mkdir(parents=True, exist_ok=True)
    flags = os.O_DIRECTORY | getattr(os, "O_PATH", os.O_RDONLY)
    fd = os.open(top, flags)
    try:
        for step in folder.relative_to(top).parts:
            top /= step
            with suppress(FileExistsError):
                os.mkdir(step, dir_fd=fd)
            if stat.S_ISLNK(os.lstat(step, dir_fd=fd).st_mode):
                raise Invalid(f"{top} is a link, and nothing is written through one")
            outer, fd = fd, os.open(step, flags | os.O_NOFOLLOW, dir_fd=fd)
            os.close(outer)
        yield fd
    finally:
        os.close(fd)


def lay_out(paths: Collection[str], top: Path) -> Iterator[tuple[str, Path, str]]:
    """Gives each path a folder under `top`, and a name there. A version may have both `a` and `a/b`, and the file then
    becomes `a~1`, or if that is taken `a~2`, and so on."""
    folders = {"": top}
    for path in paths:
        while (path := path.rpartition("/")[0]) not in folders:
            folders[path] = top / f"{path}/"
            check_folder(folders[path], top)
    for path in paths:
        folder, _, name = path.rpartition("/")
        if name in ("", ".", "..") or path.startswith("/"):
            raise Invalid(f"{path!r} leads outside {top}, or to no file; no file was written")
        if path in folders:
            name += next(f"~{n}" for n in count(1) if f"{path}~{n}" not in paths and f"{path}~{n}" not in folders)
        yield path, folders[folder], name
