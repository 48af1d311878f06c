"""Exceptions that cut a file short. Some are never passed on to the library, and it must find them on the stack."""

import dis
import sys
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

from .errors import Invalid


def check_noticeable(exception: BaseException | None, path: str) -> None:
    """Raises if the exception for which a file has been discarded is one that its writer would take for success."""
    exits_well = isinstance(exception, SystemExit) and not exception.code
    if exits_well or isinstance(exception, GeneratorExit | StopIteration | StopAsyncIteration):
        raise Invalid(f"{path} was not published, since {exception!r} may have cut it short; close it before that") from exception


def warn_unfinished(path: str) -> None:
    """There is nobody to raise to when a file is dropped."""
    _warn(f"{path} was not published, since its writer did not finish it")


def warn_still_open(path: str) -> None:
    """Python need not finalize what is left at its exit, and may be unable to publish or to warn if it does."""
    _warn(f"{path} is still open as Python exits, and may not be published; close it")


@contextmanager
def warn_if_unheard(path: str, dropped: bool) -> Iterator[None]:
    """Says what has become of a dropped file. The finalizer of Python's wrappers swallows whatever its `close` raises."""
    try:
        yield
    except Exception as failure:
        if dropped:
            _warn(f"{path} was never closed, and publishing it raised {failure!r}")
        raise
    if dropped:
        _warn(f"{path} was never closed, and is taken as it is, though it may not be whole")


def _warn(message: str) -> None:
    """With no registry it is shown every time, and not only for a path's first loss."""
    warnings.warn_explicit(message, RuntimeWarning, __file__, 0, __name__)


def releases_exception() -> bool:
    """Whether the caller's own code is just leaving a handler. What is dropped then was held by the frames that had failed."""
    frame: FrameType | None = sys._getframe()
    while frame is not None and _module(frame).partition(".")[0] in ("varve", "fsspec", *_COMPRESSORS):
        frame = frame.f_back
    if frame is None or not dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith(("POP_EXCEPT", "STORE_")):
        return False  # Every `close` asks, and to read all of a long function is slow.
    last = _instructions(frame)[-3:]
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


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))


def _instructions(frame: FrameType) -> list[str]:
    """Their names, up to the one that it is carrying out."""
    return [
        each.opname
        for each in dis.get_instructions(frame.f_code)
        if each.offset <= frame.f_lasti and each.opname != "EXTENDED_ARG"
    ]
