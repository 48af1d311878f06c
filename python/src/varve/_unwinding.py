"""Exceptions that cut a file short. Some are never passed on to the library, and it must find them on the stack."""

import dis
import inspect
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
    while frame is not None and _module(frame).partition(".")[0] in ("varve", "fsspec", *_COMPRESSORS):
        frame = frame.f_back
    last = _instructions(frame)[-3:] if frame else []
    # With `except … as name`, it is the name that lets go last.
    return last[-1:] == ["POP_EXCEPT"] or last[:2] == ["POP_EXCEPT", "LOAD_CONST"] and last[-1].startswith("STORE_")


def ends_compressor(writer: FrameType | None) -> bool:
    """Whether a write is of one that its caller closes. The file beneath is then whole, though it is left to be dropped."""
    while writer is not None and _module(writer) in _COMPRESSORS:
        if writer.f_code.co_name == "close":
            return not releases_exception()
        writer = writer.f_back
    return False


_COMPRESSORS = ("gzip", "bz2", "lzma", "zipfile", "tarfile")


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
    failed = exception.__traceback__.tb_frame
    while frame is not None and frame is not failed and frame.f_code.co_name != "__exit__":
        frame = frame.f_back
    if frame is not None and frame is not failed and _is_told_all_is_well(frame):
        return None  # The file has a block of its own, and that has ended well.
    return exception if _instructions(failed)[-1:] == ["WITH_EXCEPT_START"] else None


_CACHE_UPLOADS = {("fsspec.implementations.cached", "commit"), ("fsspec.implementations.cached", "commit_many")}


def _is_told_all_is_well(exit_frame: FrameType) -> bool:
    names, rest, _, values = inspect.getargvalues(exit_frame)
    told = [*(values.get(name, ...) for name in names[1:]), *(values.get(rest, ()) if rest else ())]
    return len(told) == 3 and all(each is None for each in told)


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))


def _instructions(frame: FrameType) -> list[str]:
    """Their names, up to the one that it is carrying out."""
    return [
        each.opname
        for each in dis.get_instructions(frame.f_code)
        if each.offset <= frame.f_lasti and each.opname != "EXTENDED_ARG"
    ]
