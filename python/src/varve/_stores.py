"""Zarr reaches a file system through fsspec's mapping or its asynchronous wrapper. To those, every path is a name.

And only a key that is absent may be left out of a reading of several, since Zarr fills in what is left out.
"""

import sys
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from typing import Any

from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.mapping import FSMap

from ._copies import varve_beneath
from ._patterns import only_names

_get_several_plainly, _wrap_plainly = FSMap.getitems, AsyncFileSystemWrapper.__init__


def _by_name(plain: Callable[..., Any], ours: Callable[..., Any] | None = None) -> Callable[..., Any]:
    @wraps(plain)
    def step(mapping: Any, *arguments: Any, **options: Any) -> Any:
        if not varve_beneath(mapping.fs):
            return plain(mapping, *arguments, **options)
        with only_names():
            return (ours or plain)(mapping, *arguments, **options)

    return step


def _get_several(mapping: Any, keys: Any, on_error: str = "raise") -> Any:
    if on_error != "omit":
        return _get_several_plainly(mapping, keys, on_error)
    found = {key: got for key, got in _get_several_plainly(mapping, keys, "return").items() if not isinstance(got, KeyError)}
    for got in found.values():
        if isinstance(got, BaseException):
            raise got
    return found


def _clear(mapping: Any) -> None:
    """Before 2027, fsspec's own hides every failure."""
    with suppress(*mapping.missing_exceptions):
        mapping.fs.rm(f"{mapping.root}/", True)


def _delete(mapping: Any, key: str) -> None:
    """Before 2027, fsspec's own makes a KeyError of every failure."""
    try:
        mapping.fs.rm(mapping._key_to_str(key))
    except mapping.missing_exceptions as absence:
        raise KeyError(key) from absence


def _wrap(wrapper: Any, *arguments: Any, **options: Any) -> None:
    _wrap_plainly(wrapper, *arguments, **options)
    if not varve_beneath(wrapper.sync_fs):
        return
    remove_plainly = wrapper._rm

    async def remove(path: Any, *arguments: Any, **options: Any) -> Any:
        if sys._getframe(1).f_code.co_name == "delete_dir":  # Zarr's `clear` makes the same call for files.
            path = f"{path.rstrip('/')}/"
        with only_names():
            return await remove_plainly(path, *arguments, **options)

    wrapper._rm = remove


for _name, _ours in {"__getitem__": None, "__delitem__": _delete, "delitems": None, "clear": _clear}.items():
    setattr(FSMap, _name, _by_name(getattr(FSMap, _name), _ours))
FSMap.getitems, AsyncFileSystemWrapper.__init__ = _by_name(FSMap.getitems, _get_several), wraps(_wrap_plainly)(_wrap)
