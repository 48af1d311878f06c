"""What a thread is unwinding from. A file's `close` is the same call after an exception as without one, so only this tells."""

import dis
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, ExitStack
from contextvars import ContextVar
from dataclasses import dataclass
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any


@dataclass(frozen=True)
class Unwinding:
    exceptions: tuple[BaseException, ...] = ()
    #: The `except`, `finally` and `with` that are dealing with them, each by its frame and its place.
    handlers: frozenset[tuple[int, int]] = frozenset()

    @staticmethod
    def now() -> "Unwinding":
        if not (exceptions := _exceptions_under_way()):
            return CALM
        handlers = frozenset((id(frame), end) for frame in _frames() for end in _handlers_at(frame.f_code, frame.f_lasti))
        return Unwinding(tuple(exceptions), handlers)

    def since(self, earlier: "Unwinding") -> BaseException | None:
        """One that was being handled already has been raised again, if another handler has it now."""
        for exception in self.exceptions:
            if all(exception is not old for old in earlier.exceptions):
                return exception
        return self.exceptions[0] if self.handlers - earlier.handlers else None


CALM = Unwinding()
#: The thread for which this one is closing a file, and its state when it asked.
_asked: ContextVar[tuple[threading.Thread | None, Unwinding]] = ContextVar("asked", default=(None, CALM))


def failure_since(opened_in: Unwinding, opener: threading.Thread) -> BaseException | None:
    """Only of the opener's thread is it known which exceptions are older than the file."""
    asker, asked_in = _asked.get()
    for unwinding in Unwinding.now(), asked_in if asker is opener else CALM:
        if (exception := unwinding.since(opened_in)) is not None:
            return exception
    return None


class HandedOver:
    """A `close` that one thread takes from its file for another to call, as for a pool, is judged as that one's own."""

    def __init__(self, close: Callable[..., None]) -> None:
        self._close: Any = close

    def __get__(self, file: Any, kind: type | None = None) -> Any:
        close = self._close.__get__(file, kind)
        if file is None or sys.exc_info()[1] is None:
            return close
        asker, unwinding = threading.current_thread(), Unwinding.now()

        def close_for_asker() -> None:
            if threading.current_thread() is asker:
                close()
                return
            token = _asked.set(_asked.get() if _asked.get()[0] else (asker, unwinding))
            try:
                close()
            finally:
                _asked.reset(token)

        return close_for_asker


def _frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        yield frame
        frame = frame.f_back


@lru_cache(1024)
def _handlers_at(code: CodeType, offset: int) -> tuple[int, ...]:
    """The code of each handler is guarded by a few instructions of its own, which forget its exception."""
    entries, ends = dis.Bytecode(code).exception_entries, []  # type: ignore[attr-defined]

    def name_at(place: int) -> str:
        return dis.opname[code.co_code[place]]

    for _ in entries:
        if (guard := next((entry for entry in entries if entry.start <= offset < entry.end), None)) is None:
            break
        # The way outwards also leads through the starts of handlers that have not been entered.
        entered, offset = name_at(offset) != "PUSH_EXC_INFO", guard.target
        if entered and name_at(offset) == "COPY" and name_at(offset + 2) == "POP_EXCEPT":
            ends.append(offset)
    return tuple(ends)


def _exceptions_under_way() -> list[BaseException]:
    """One that an ExitStack has caught from an inner context is no longer being handled when it leaves the outer ones."""
    found = [sys.exc_info()[1]]
    for frame in _frames():
        if frame.f_code is ExitStack.__exit__.__code__ or frame.f_code is AsyncExitStack.__aexit__.__code__:
            names = frame.f_locals
            found.append(names["exc"] if "exc" in names else names["exc_details"][1])  # The first is Python 3.13's.
    return [exception for exception in found if exception is not None]
