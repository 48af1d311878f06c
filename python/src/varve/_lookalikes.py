"""Some file systems take IMG.tif and img.tif for one name, or the two forms of é. Each has its own rules, so it is asked."""

import os
import unicodedata
from collections import defaultdict
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Protocol

from ._trees import entered
from .address import Address
from .errors import Invalid


class Place(Protocol):
    """Where a file is to go, and the top of its download."""

    address: Address
    folder: Path
    name: str
    top: Path | None


def check_apart(places: Sequence[Place]) -> None:
    """Raises if two files would land on one local file."""
    whole = cache(lambda folder: Path(os.path.abspath(folder)))
    plainest = cache(lambda folder: "\0".join(map(_plainest, whole(folder).parts)))
    first: dict[str, Place] = {}
    later: defaultdict[str, list[Place]] = defaultdict(list)
    for place in places:
        if first.setdefault(key := f"{plainest(place.folder)}\0{_plainest(place.name)}", place) is place:
            continue
        local, top = whole(place.folder) / place.name, place.top and whole(place.top)
        for other in (first[key], *later[key]):
            if other.address != place.address and _is_same_place(whole(other.folder) / other.name, local, top):
                raise Invalid(
                    f"{str(other.address)!a} and {str(place.address)!a} would both be the file {place.folder / place.name}, so "
                    "no file was saved; get each under a name of its own, or to a file system that tells such names apart"
                )
        later[key].append(place)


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
