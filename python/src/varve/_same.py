"""Work of several requests keeps to the namespace that it began in, although a deleted one's name can be given again."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from .address import Address
from .config import Config
from .errors import NotFound

HEADER = "Varve-Namespace"


class Same:
    """The namespace that the first reply was about. A gateway refuses a later request if another has its name by then."""

    def __init__(self) -> None:
        self._seen: dict[str, str] = {}

    def headers(self) -> dict[str, str]:
        return dict(self._seen)

    def bind(self, at: Address) -> Address:
        """Puts the namespace's ID into a numbered address, so that it means no other wherever it is taken."""
        known = self._seen.get(HEADER, "").partition("=")[2]
        return replace(at, ref=f"{at.ref}_id{known}") if known and "_" not in at.ref else at

    def hear(self, header: str | None) -> None:
        if header and self._seen.setdefault(HEADER, header) != header:
            raise NotFound(f"the namespace {header.partition('=')[0]!r} has been deleted while it was being read")


# The bare number of a pinned version, too, may be handed to any client or file system of this process.
_pins: list[tuple[tuple[str, ...], str, Same]] = []


@contextmanager
def pinning(config: Config, at: Address, same: Same) -> Iterator[None]:
    """Until the block ends, a read at that version of that name means that namespace."""
    pin = (tuple(config.urls()), at.host, same)
    _pins.append(pin)
    try:
        yield
    finally:
        _pins.remove(pin)


def same_for(config: Config, at: Address) -> Same:
    """Begins some work at an address. If that is pinned, its namespace is known already."""
    for urls, host, same in _pins.copy():
        if host == at.host and urls == tuple(config.urls()):
            return same
    return Same()
