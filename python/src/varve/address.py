"""Addresses: varve://namespace[@ref]/path."""

import re
from dataclasses import dataclass, field, replace

from .errors import Invalid

SCHEME = "varve://"
MOST_PATH_BYTES = 1024

# The gateway knows the exact rules. This keeps a name from changing the meaning of a URL.
_HOST = re.compile(r"([a-z0-9-]+)(?:@([a-z0-9TZ.:+~_-]+))?")
_VERSION = re.compile(r"v(\d+)(_id\d+)?")
_MOVING = re.compile(r"(\d{4}-\d\d-\d\d(T[^~]*)?)?(~.*)?")


@dataclass(frozen=True)
class Address:
    """A file, a folder or a prefix at one version of a namespace. Nothing in its path is escaped."""

    namespace: str
    #: Empty for the newest version, "v42" for a version, a snapshot's or a branch's name, or an open transaction's "txn-…".
    #: "2027-06-01" is the last version up to the end of that day in UTC, and "~1" or "v1.0~2" count back.
    #: "v42_id…", with the namespace's ID, means nothing in another namespace that is given the same name.
    ref: str = ""
    path: str = ""
    #: If it is known, a write goes to no other branch of that name.
    _branch_id: int = field(default=0, compare=False, repr=False)

    def __post_init__(self) -> None:
        if "@" in self.namespace or not _HOST.fullmatch(self.host):
            raise Invalid(f"{self.host!r} is not NAMESPACE[@REF], such as tiles, tiles@v42 or tiles@~1")

    @staticmethod
    def parse(address: "str | Address") -> "Address":
        """Reads an address, with or without its varve://."""
        if isinstance(address, Address):
            return address
        host, _, path = address.removeprefix(SCHEME).partition("/")
        if not (match := _HOST.fullmatch(host)):
            raise Invalid(f"{address!r} is not an address: write varve://NAMESPACE[@REF]/PATH")
        return Address(match[1], match[2] or "", path)

    def __str__(self) -> str:
        return f"{SCHEME}{self.host}/{self.path}"

    @property
    def host(self) -> str:
        return f"{self.namespace}@{self.ref}" if self.ref else self.namespace

    @property
    def in_transaction(self) -> bool:
        return self.ref.startswith("txn-")

    @property
    def named(self) -> bool:
        """Whether its ref is a snapshot's name or a branch's. Only the namespace knows which."""
        return not (self.moving or self.in_transaction or "~" in self.ref or _VERSION.fullmatch(self.ref))

    @property
    def version(self) -> int | None:
        """Its ref's number, if that is all that it has."""
        return int(match[1]) if (match := _VERSION.fullmatch(self.ref)) else None

    @property
    def moving(self) -> bool:
        """Whether the next commit may change the version that it means."""
        return bool(_MOVING.fullmatch(self.ref))

    def with_path(self, path: str) -> "Address":
        other = object.__new__(Address)  # Its host has been checked, and a folder may have very many files.
        object.__setattr__(other, "namespace", self.namespace)
        object.__setattr__(other, "ref", self.ref)
        object.__setattr__(other, "path", path)
        object.__setattr__(other, "_branch_id", self._branch_id)
        return other

    def as_folder(self) -> "Address":
        return self if not self.path or self.path.endswith("/") else self.with_path(self.path + "/")

    def covers(self, path: str) -> bool:
        """Whether a path is its own, or lies in the folder of that name."""
        return path == self.path or path.startswith(self.as_folder().path)

    def pin(self, version: int) -> "Address":
        """Stays at the version that was just read. A snapshot's name is kept, since it outlives its version's number."""
        return replace(self, ref=f"v{version}") if self.moving else self
