"""PyTorch Lightning wants a folder to be there once it has made it, unless the file system is an object store.

It knows those only by the classes of s3fs, gcsfs and adlfs, so it must be told of this one. A release that asks in another way is
left as it is.
"""

import sys
from collections.abc import Callable
from functools import wraps

from fsspec import AbstractFileSystem

_MODULES = ("lightning.fabric.utilities.cloud_io", "lightning_fabric.utilities.cloud_io")

IsObjectStore = Callable[[AbstractFileSystem], bool]


def tell_lightning_of(kind: type[AbstractFileSystem]) -> None:
    """It imports nothing, since whoever needs this has been called by Lightning."""
    for module in filter(None, map(sys.modules.get, _MODULES)):
        plain = getattr(module, "_is_object_storage", None)
        if plain is not None and not hasattr(plain, "knows_varve"):
            vars(module)["_is_object_storage"] = _also_of(kind, plain)


def _also_of(kind: type[AbstractFileSystem], plain: IsObjectStore) -> IsObjectStore:
    @wraps(plain)
    def is_object_store(fs: AbstractFileSystem) -> bool:
        return isinstance(fs, kind) or plain(fs)

    vars(is_object_store)["knows_varve"] = True
    return is_object_store
