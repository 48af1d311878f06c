"""How a file is cut short: by an exception, or by being dropped. Either way it is closed, just as a whole one is."""

import sys
import warnings
from collections.abc import Callable
from types import FrameType

from ._watch import Watch
from .errors import Invalid


def check_noticeable(exception: BaseException | None, path: str) -> None:
    """Raises if the exception for which a file has been discarded is one that its writer would take for success."""
    exits_well = isinstance(exception, SystemExit) and not exception.code
    if exits_well or isinstance(exception, GeneratorExit | StopIteration | StopAsyncIteration):
        raise Invalid(f"{path} was not published, since {exception!r} may have cut it short; close it before that") from exception


def warn_unfinished(path: str) -> None:
    """There is nobody to raise to when a file is dropped."""
    warnings.warn(f"{path} was not published, since its writer did not close it", RuntimeWarning, stacklevel=1)


class Circumstances:
    """What was going on when a file was opened. A handler or a finalizer may write a whole file of its own."""

    def __init__(self) -> None:
        self._handled, self._finalizer, self._zip_ended = sys.exc_info()[1], _finalizer(sys._getframe()), False

    def exception(self) -> BaseException | None:
        """The one that is being handled, if it came later."""
        exception = sys.exc_info()[1]
        return None if exception is self._handled else exception

    def dropped(self) -> bool:
        """Whether it is a finalizer that closes the file, and not its writer."""
        frame = _finalizer(sys._getframe())
        if frame is None or frame is self._finalizer:
            return False
        # fsspec's file system for zip files leaves that to its finalizer, even if it has been closed itself.
        return not (self._zip_ended and _module(frame) == "fsspec.implementations.zip")

    def judge_drop(self, watch: Watch, dropper: FrameType | None, settle: Callable[[bool], None]) -> None:
        """Has `settle` told whether a file that a finalizer has just let go of is whole."""
        while (finalizer := _finalizer(dropper)) is not None and finalizer is not self._finalizer:
            dropper = finalizer.f_back
        watch.decide(dropper if self.exception() is None and not sys.is_finalizing() else None, settle)

    def note_flush(self, caller: FrameType | None) -> None:
        if caller is not None and _module(caller) == "zipfile":  # That is its last step.
            self._zip_ended = _finalizer(caller) is self._finalizer and self.exception() is None


def _finalizer(frame: FrameType | None) -> FrameType | None:
    """The frame in which Python is disposing of an object, if that is what has led here."""
    while frame is not None:
        # The base of Python's files has a finalizer with no frame. It marks the file, and calls its `close`.
        name = frame.f_code.co_name
        if name == "__del__" or name == "close" and "_finalizing" in getattr(frame.f_locals.get("self"), "__dict__", ()):
            return frame
        frame = frame.f_back
    return None


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))
