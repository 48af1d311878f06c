"""A file that is dropped makes the same calls whether it is whole or was cut short. Only a trace function sees which.

So while a file is open outside a `with`, its thread is traced, as by a debugger, for exceptions in the calls that led to it.
"""

import dis
import sys
import threading
from collections.abc import Callable
from contextlib import ExitStack
from types import FrameType
from typing import Any

_BEGINS_BLOCK = {dis.opmap.get(name) for name in ("BEFORE_WITH", "SETUP_WITH")}


class Watch:
    """It begins when a file is opened."""

    def __init__(self) -> None:
        #: Whether an exception has reached one of the calls that were then under way.
        self.heard = False
        self._thread, self._tracer = threading.get_ident(), None
        tracer = sys.gettrace() or _Tracer()
        if not isinstance(tracer, _Tracer) or _is_for_a_block(frame := sys._getframe(1)):
            return
        self._tracer = tracer
        tracer.watches.add(self)
        for each in _outwards(frame):
            listener = _listen(each)
            listener.watches = listener.watches & tracer.watches | {self}
        sys.settrace(tracer)

    def note_write(self) -> None:
        if threading.get_ident() != self._thread:  # Its exceptions are not seen.
            self._thread = 0

    def sees_all(self) -> bool:
        """Not from another thread, nor if a debugger or a coverage tool has the thread's one trace function."""
        return self._tracer is not None and sys.gettrace() is self._tracer and self._thread != 0

    def end(self) -> None:
        if self._tracer is not None:
            self._tracer.watches.discard(self)

    def decide(self, dropper: FrameType | None, settle: Callable[[bool], None]) -> None:
        """Tells `settle` whether a dropped file is whole. A call that fails drops its arguments before its exception shows.

        So that waits for the frame's next instruction, from which anything that `settle` raises then comes.
        """
        if dropper is None or self.heard or not self.sees_all():
            settle(False)
        else:
            _listen(dropper).waiting.append(settle)
            dropper.f_trace_opcodes = True
            sys.settrace(self._tracer)  # Only then does Python 3.12 heed that.


class _Tracer:
    """A thread's trace function. It is only there to have Python call the frames' own."""

    def __init__(self) -> None:
        self.watches: set[Watch] = set()

    def __call__(self, frame: FrameType, event: str, argument: Any) -> None:
        if not self.watches:
            sys.settrace(None)


class _Listener:
    """A frame's trace function."""

    def __init__(self) -> None:
        self.watches: set[Watch] = set()
        self.waiting: list[Callable[[bool], None]] = []

    def __call__(self, frame: FrameType, event: str, argument: Any) -> None:
        failed = event == "exception" and not issubclass(argument[0], StopIteration | StopAsyncIteration)  # Loops end so.
        if failed:
            for watch in self.watches:
                watch.heard = True
        if self.waiting:
            frame.f_trace_opcodes = False
            with ExitStack() as each:  # One that raises stops no other.
                while self.waiting:
                    each.callback(self.waiting.pop(), not failed)


def _listen(frame: FrameType) -> _Listener:
    if not isinstance(listener := frame.f_trace, _Listener):
        listener = frame.f_trace = _Listener()
    return listener


def _outwards(frame: FrameType | None) -> list[FrameType]:
    frames = []
    while frame is not None:
        frames.append(frame)
        frame = frame.f_back
    return frames


def _is_for_a_block(opener: FrameType) -> bool:
    """Whether the file goes straight to a `with`, which will close it, and so need cost nothing."""
    for frame in _outwards(opener):
        now, *later = frame.f_code.co_code[frame.f_lasti : frame.f_lasti + 32 : 2]
        if {now, next(filter(None, later), 0)} & _BEGINS_BLOCK:  # The zeros between them are caches.
            return True
        if str(frame.f_globals.get("__name__")).partition(".")[0] not in ("varve", "fsspec"):
            break
    return False


def may_be_a_destructor(closer: FrameType | None) -> bool:
    """Those of pyarrow's streams close their file, and have no frame. But then the frame beneath asks for no `close`."""
    if closer is None or closer.f_code.co_name in ("close", "__exit__") or "pyarrow" not in sys.modules:
        return False
    done = [each for each in dis.get_instructions(closer.f_code) if each.offset <= closer.f_lasti]
    *before, last = [each for each in done if each.opname not in ("EXTENDED_ARG", "PRECALL")]
    ends_block = all(each.opname in ("LOAD_CONST", "DUP_TOP") and each.argval is None for each in before[-3:])
    return not ("CALL" in last.opname and (ends_block or before[-1].argval == "close"))
