"""Some file systems take IMG.tif and img.tif for one name, or the two forms of é. Each has its own rules, so it is asked."""

import os
import unicodedata
from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from pathlib import Path

from ._trees import entered
from .address import Address
from .errors import Invalid


def check_apart(places: Iterable[tuple[Address, Path, str, Path | None]]) -> None:
    """Raises if two files would land on one local file. Each comes with its folder, its name, and the top of its download."""
    suspects: defaultdict[str, list[tuple[Address, Path, str]]] = defaultdict(list)
    whole = cache(lambda folder: Path(os.path.abspath(folder)))
    plainest = cache(lambda folder: "\0".join(map(_plainest, whole(folder).parts)))
    for address, folder, name, top in places:
        earlier = suspects[f"{plainest(folder)}\0{_plainest(name)}"]
        for other, its_folder, its_name in earlier:
            if other != address and _is_same_place(whole(its_folder) / its_name, whole(folder) / name, top and whole(top)):
                raise Invalid(
                    f"{str(other)!a} and {str(address)!a} would both be the file {folder / name}, so no file was saved; get "
                    "each under a name of its own, or to a file system that tells such names apart"
                )
        earlier.append((address, folder, name))


def _plainest(name: str) -> str:
    """HFS+ and ext4 pass over invisible characters, and FAT over final dots and spaces."""
    if not name.isascii():
        name = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", name).upper().casefold())
        name = "".join(letter for letter in name if unicodedata.category(letter) not in ("Cf", "Mn"))
    return name.lower().rstrip(". ")


def _is_same_place(one: Path, other: Path, top: Path | None) -> bool:
    steps = zip([*reversed(one.parents), one], other.parts, strict=True)
    return all(step.name == name or _is_same_name(step, name, top) for step, name in list(steps)[1:])


def _is_same_name(local: Path, name: str, top: Path | None) -> bool:
    """Makes an empty file that is spelt like the one, and seeks it as the other. What they share is left out, to make room."""
    start = len(os.path.commonprefix([local.name, name]))
    end = len(os.path.commonprefix([local.name[start:][::-1], name[start:][::-1]]))
    prefix, suffix = f".varve-{os.urandom(4).hex()}", ".partial" if end else ""
    made, sought = (prefix + each[start : len(each) - end] + suffix for each in (local.name, name))
    with entered(local.parent, top) as folder:
        os.close(os.open(made, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=folder))
        try:
            os.lstat(sought, dir_fd=folder)
            return True
        except FileNotFoundError:
            return False
        finally:
            os.unlink(made, dir_fd=folder)
