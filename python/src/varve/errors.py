"""An exception for each error code. All but Unknown promise that nothing was applied, and that nothing will be."""

from collections.abc import Mapping, Sequence
from typing import ClassVar


class VarveError(Exception):
    """Says what happened, and by its class whether anything was applied."""

    code: ClassVar[str]
    #: The paths at fault. In a conflict each has its present version, or 0 if it is absent.
    paths: Mapping[str, int] = {}
    #: In a conflict, the namespace's newest version.
    head: int = 0
    #: Seconds after which a refusal is worth another try.
    retry_after: float = 0.0


class Invalid(VarveError, ValueError):
    """Bad input, which includes a local file that could not be read."""

    code = "invalid"


class AlreadyCommitted(Invalid):
    """A job's idempotency key has made a version, and it is too late to replay the job, since its base has expired.

    If this is the same job, it is done. Another job needs a new key. It is no Conflict, which a loop would try again for ever.
    """

    #: The version that the key has made.
    version: int = 0


class Conflict(VarveError):
    """A condition failed, another commit won, or a name is taken."""

    code = "conflict"
    #: The address of the transaction or branch whose commit has lost. It stays open: see Client.join.
    transaction: str = ""


class NotFound(VarveError):
    """There is no such thing, or that version or transaction has expired."""

    code = "not_found"


class NoSuchFile(NotFound, FileNotFoundError):
    """The version is there, and the file is not in it.

    Only this is a FileNotFoundError. Zarr takes that for a chunk of fill values, which an expired version is not.
    """


class Unavailable(VarveError):
    """The cluster could not do the work within the retry budget."""

    code = "unavailable"


class Overloaded(VarveError):
    """The cluster kept refusing the work, because it had too much."""

    code = "overloaded"


class Full(VarveError):
    """The cluster has no room."""

    code = "full"


class Unknown(VarveError):
    """The write may or may not have been applied. The message says how to go on safely."""

    code = "unknown"


class Pending(Unknown):
    """A removal is applied, but some nodes have not heard of it, and may go on serving what was removed. Repeat it."""

    unheard_by: Sequence[str] = ()


class Denied(VarveError):
    """The key is wrong or revoked, or may not do that. It is no OSError, since Zarr 2 takes any of those for fill values."""

    code = "denied"


class Damaged(VarveError):
    """More of a file is lost than its protection covers."""

    code = "damaged"


BY_CODE: Mapping[str, type[VarveError]] = {kind.code: kind for kind in VarveError.__subclasses__()}
