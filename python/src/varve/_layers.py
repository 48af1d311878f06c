"""fsspec's caches and `dir::` each have a transaction of their own, which most of their writes pass by.

So theirs is made that of the file system beneath. Only `simplecache::` keeps its own, and refuses what that cannot hold back.
"""

from collections.abc import Callable
from functools import partial, wraps
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from ._caches import is_cache_s_file
from ._copies import varve_beneath
from ._options import refuse_those_of_a_file
from .errors import Invalid

#: A cache hands these to the file system beneath. fsspec can make the first of `open` alone.
_BY_OPEN = {"touch", "write_text", "write_bytes"}
_UNHELD = {"put", "put_file", "upload", "copy", "cp", "cp_file", "mv", "move", "rename", "rm", "rm_file", "delete"}

_find_plainly, _get_plainly = CachingFileSystem.__getattribute__, CachingFileSystem.get


def _defers(layer: Any) -> bool:
    return not isinstance(layer, SimpleCacheFileSystem) and varve_beneath(layer) is not None


def _transaction(layer: Any) -> Any:
    return layer.fs.transaction if _defers(layer) else AbstractFileSystem.transaction.fget(layer)


def _deferring(name: str) -> Callable[[Any], Any]:
    def step(layer: Any) -> Any:
        return getattr(layer.fs, name)() if _defers(layer) else getattr(AbstractFileSystem, name)(layer)

    return step


def _find(cache: Any, name: str) -> Any:
    found = _find_plainly(cache, name)
    if name not in _BY_OPEN and name not in _UNHELD or not cache._intrans or not varve_beneath(cache):
        return found
    if name in _BY_OPEN:
        return partial(getattr(AbstractFileSystem, name), cache)

    def refuse(*arguments: Any, **options: Any) -> Any:
        # It is by `put` that the cache uploads what it has held back.
        if name == "put" and arguments and isinstance(arguments[0], list) and all(map(is_cache_s_file, arguments[0])):
            return found(*arguments, **options)
        raise Invalid(f"{name} would outlive an abort of the cache's transaction; use `with cache.fs.transaction` instead")

    return refuse


def _get(cache: Any, *arguments: Any, **options: Any) -> Any:
    """fsspec's own keeps no copy either, but takes names for patterns, and each file from another version."""
    return cache.fs.get(*arguments, **options) if varve_beneath(cache) else _get_plainly(cache, *arguments, **options)


def _reduce(layer: Any) -> Any:
    """A copy that is made from the options alone would be outside the transaction."""
    plain = AbstractFileSystem.__reduce__(layer)
    if (beneath := varve_beneath(layer)) is not None and layer._intrans:
        raise Invalid("a cache cannot be pickled in its own transaction; use `with cache.fs.transaction`, or a txn.url(…)")
    return (_over, (layer.fs, *plain[1])) if beneath is not None and beneath._intrans else plain


def _over(fs: Any, kind: Any, arguments: Any, options: Any) -> Any:
    layer = kind(*arguments, **options, skip_instance_cache=True)
    layer.fs = fs
    return layer


def _checking_options(make: Callable[..., None]) -> Callable[..., None]:
    @wraps(make)
    def make_and_check(layer: Any, *arguments: Any, **options: Any) -> None:
        make(layer, *arguments, **options)
        if varve_beneath(layer):
            refuse_those_of_a_file(options)

    return make_and_check


for _layer in (CachingFileSystem, DirFileSystem):
    _layer.__init__ = _checking_options(_layer.__init__)
    _layer.__reduce__ = _reduce
    _layer.transaction = property(_transaction)
    _layer.start_transaction, _layer.end_transaction = _deferring("start_transaction"), _deferring("end_transaction")
SimpleCacheFileSystem.__getattribute__, CachingFileSystem.get = _find, _get
