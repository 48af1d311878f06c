"""Exceptions that cut a file short. Some are never passed on to the library, and it must find them on the stack."""

import dis
import sys
from types import FrameType

from .errors import Invalid


def check_noticeable(exception: BaseException | None, path: str) -> None:
    """Raises if the exception for which a file has been discarded is one that its writer would take for success."""
    exits_well = isinstance(exception, SystemExit) and not exception.code
    if exits_well or isinstance(exception, GeneratorExit | StopIteration | StopAsyncIteration):
        raise Invalid(f"{path} was not published, since {exception!r} may have cut it short; close it before that") from exception


def releases_exception() -> bool:
    """Whether the caller's own code is just leaving a handler. What is dropped then was held by the frames that had failed."""
    frame: FrameType | None = sys._getframe()
    while frame is not None and _module(frame).startswith(("varve.", "fsspec.")):
        frame = frame.f_back
    last = _instructions(frame)[-3:] if frame else []
    # With `except … as name`, it is the name that lets go last.
    return last[-1:] == ["POP_EXCEPT"] or last[:2] == ["POP_EXCEPT", "LOAD_CONST"] and last[-1].startswith("STORE_")


def exception_behind_cache() -> BaseException | None:
    """The exception that is ending a `with` block, if it is that which has one of fsspec's caches upload a file."""
    exception = sys.exc_info()[1]
    if exception is None or exception.__traceback__ is None:
        return None
    frame: FrameType | None = sys._getframe()
    while frame is not None and (_module(frame), frame.f_code.co_name) not in _CACHE_UPLOADS:
        frame = frame.f_back
    if frame is None:
        return None
    while frame is not None and _module(frame).startswith("fsspec."):
        if frame.f_code.co_name == "__exit__" and not any(frame.f_locals.get("args") or [frame.f_locals.get("exc_type")]):
            return None  # The file has a block of its own, and that has ended well.
        frame = frame.f_back
    return exception if _instructions(exception.__traceback__.tb_frame)[-1:] == ["WITH_EXCEPT_START"] else None


_CACHE_UPLOADS = {("fsspec.implementations.cached", "commit"), ("fsspec.implementations.cached", "commit_many")}


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))


def _instructions(frame: FrameType) -> list[str]:
    """Their names, up to the one that it is carrying out."""
    return [
        each.opname
        for each in dis.get_instructions(frame.f_code)
        if each.offset <= frame.f_lasti and each.opname != "EXTENDED_ARG"
    ]
