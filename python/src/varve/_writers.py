"""Only its writer's `close` publishes a file. One that is dropped instead may be a half, so it is discarded.

A finalizer has nobody to raise to. So the loss is named at once, raised by the next call, and ends the process with status 1.
"""

import atexit
import os
import sys
import threading
import warnings
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from types import FrameType
from typing import Any

from ._dask import Task, suspects
from ._destructors import in_arrow_s_destructor
from ._pools import calling_first, is_sending_result, leave_note, take_note
from ._unwinding import CALM, Unwinding, failure_since
from .errors import Invalid, Unknown

_open: "weakref.WeakValueDictionary[int, Writer]" = weakref.WeakValueDictionary()
#: The paths of all the files that this process has dropped, of those for which no call has raised, and of those
#: that its exit has yet to name.
_dropped: list[str] = []
_unraised: deque[str] = deque()
_unnamed: list[str] = []
#: The notes that this process's workers have left of their open files.
_watched: list[str] = []
_exiting = threading.Event()


class Writer:
    """Whoever has one file open. It tells that one's `close` from those of finalizers and of blocks that have failed."""

    def __init__(self, path: str) -> None:
        self.path, self.pid = path, os.getpid()
        # A handler or a finalizer may write a whole file of its own.
        self._opened_in, self._finalizer = Unwinding.now(), _running_finalizer()
        self._opener = threading.current_thread()
        self._wrapper_dropped = self._dropped = self.ended = False
        #: What tells a pool's owner that the file is open.
        self.note = ""
        self.suspects = suspects(_drop_files_of)
        #: What its publishing has raised: its id, kind and text. The exception itself would keep its frames' files alive.
        self._failure: tuple[int, type[Exception], str] | None = None
        _open[id(self)] = self
        _watch_worker(self.pid)

    def note_wrapper_dropped(self) -> None:
        """Python's own wrappers say so just before their finalizer closes the file."""
        self._wrapper_dropped = True

    def is_closing(self) -> bool:
        """Whether the present `close` is the writer's. Any other does nothing, since the writer may still hold the file."""
        by_wrapper, self._wrapper_dropped = self._wrapper_dropped, False
        return not by_wrapper and _running_finalizer() in (0, self._finalizer) and not in_arrow_s_destructor()

    @contextmanager
    def publishing(self) -> Iterator[None]:
        self._failure = None
        try:
            yield
        except BaseException as failure:
            self._failure = id(failure), Unknown if isinstance(failure, Unknown) else Invalid, repr(failure)
            raise

    def refuse_repeat(self) -> None:
        """A second `close` or `commit` must not pass for a success."""
        if self._failure is None or not self.is_closing() or _ends_a_block():
            return
        failure, kind, text = self._failure
        if (handled := sys.exc_info()[1]) is not None and id(handled) == failure:
            raise handled
        raise kind(f"{self.path} is closed, and its publishing has ended in {text}; write it anew")

    def exception(self) -> BaseException | None:
        """What is cutting the file short. A wrapper closes it in the same way after an exception as without one."""
        if self._dropped:  # As by an exit handler that runs after this module's.
            return Invalid(_explain([self.path]))
        return failure_since(self._opened_in, self._opener)

    def end(self) -> None:
        """The writer knows what has become of the file."""
        self.ended, self._opened_in = True, CALM
        if self.note and not self._dropped and self.pid == os.getpid():
            take_note(self.note)

    def cut_short(self, exception: BaseException | None) -> None:
        """Ends it, and raises if the exception is one that the writer would take for success."""
        if isinstance(exception, GeneratorExit):  # What an abandoned generator raises reaches nobody.
            self.drop()
        self.end()
        exits_well = isinstance(exception, SystemExit) and not exception.code
        if exits_well or isinstance(exception, GeneratorExit | StopIteration | StopAsyncIteration):
            message = f"{self.path} was not published, since {exception!r} may have cut it short; close it before that"
            raise Invalid(message) from exception

    def note_dropped(self) -> None:
        self._dropped = True
        self.end()
        _dropped.append(self.path)
        _unnamed.append(self.path)

    def drop(self) -> None:
        if self.ended or self.pid != os.getpid():  # A forked child leaves it to its parent.
            return
        self.note_dropped()
        if not self.suspects.fail(Invalid(_explain([self.path]))):
            _unraised.append(self.path)
        if _exiting.is_set():
            _report_at_exit()
        else:
            # With no registry it is shown every time, and not only for a path's first loss.
            warnings.warn_explicit(_explain([self.path]), RuntimeWarning, __file__, 0, __name__)


def raise_if_dropped(outcome: str = "this call did nothing") -> None:
    """Raises once for each dropped file."""
    paths = []
    with suppress(IndexError):
        while _unraised:
            paths.append(_unraised.popleft())
    if paths:
        raise Invalid(f"{_explain(paths)}; {outcome}")


def check_all_closed(host: str) -> None:
    """Raises if a transaction would commit without a file that this process began to write into it."""
    for path in _dropped + [writer.path for writer in _still_open()]:
        if path.partition("/")[0] == host:
            raise Invalid(f"nothing was committed, since {path} was not closed, and may not be whole")


def _explain(paths: list[str]) -> str:
    return f"{', '.join(paths)} was not published, since it was never closed: write it in a `with` block, or call its close()"


def _still_open() -> list[Writer]:
    return [writer for writer in [ref() for ref in _open.valuerefs()] if writer and not writer.ended]


def _drop_files_of(task: Task) -> None:
    for writer in _still_open():
        if writer.suspects.end_with(task):
            with suppress(RuntimeWarning):  # It may be set to raise, which would end the worker.
                writer.drop()


def _running_finalizer() -> int:
    """Identifies the innermost one, or is 0. That of Python's own files sets `_finalizing`, and calls their `close`."""
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        name = frame.f_code.co_name
        if name == "__del__" or name == "close" and getattr(frame.f_locals.get("self"), "__dict__", {}).get("_finalizing"):
            return id(frame)
        frame = frame.f_back
    return 0


def _ends_a_block() -> bool:
    """Whether the caller is a `with` block, whose writer may have closed the file itself, and dealt with the error."""
    frame: FrameType | None = sys._getframe()
    while frame is not None and frame.f_globals.get("__name__", "").startswith(("varve.", "fsspec.")):
        if frame.f_code.co_name == "__exit__" or frame.f_globals["__name__"] == "fsspec.core":
            return True
        frame = frame.f_back
    return False


def _forget() -> None:
    _open.clear()
    _dropped.clear()
    _unraised.clear()
    _unnamed.clear()
    _watched.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget)


def _name_losses() -> bool:
    for writer in _still_open():
        writer.note_dropped()
    for path in filter(None, map(take_note, _watched)):
        _dropped.append(path)
        _unnamed.append(path)
    with suppress(OSError, ValueError):
        while _unnamed:
            print(f"varve: {_explain([_unnamed.pop(0)])}", file=sys.stderr)
    return bool(_dropped)


@atexit.register
def _report_at_exit() -> None:
    """An exit handler cannot set the status, and `os._exit` would skip the other handlers and lose what local files buffer.

    So C's own `exit`, which comes when Python has done all that, is given a handler that ends the process.
    """
    _exiting.set()
    if not _name_losses():
        return
    try:
        import ctypes

        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(1), None)
        libc["__cxa_atexit"](libc.fflush, None, None)
    except (ImportError, OSError, AttributeError, TypeError):
        _exit_now()


@cache
def _watch_worker(_pid: int) -> None:
    """A worker of `multiprocessing` ends by `os._exit`, and runs only that module's handlers.

    No pool looks at its status. But each fails a task whose result cannot be sent, so that is where the loss is raised.
    """
    if (processes := sys.modules.get("multiprocessing")) and processes.parent_process():
        from multiprocessing.connection import Connection
        from multiprocessing.util import Finalize

        Finalize(None, _report_in_worker, exitpriority=-1000)
        send_plainly = Connection.send_bytes

        def send_result(connection: Any, buf: Any, *arguments: Any, **options: Any) -> None:
            if threading.current_thread() is threading.main_thread():  # A queue's own thread would only lose the item.
                raise_if_dropped("the worker's result was not sent")
            if is_sending_result(sys._getframe(1)):
                for writer in [writer for writer in _still_open() if not writer.note]:
                    writer.note = leave_note(writer.path)
                    buf = calling_first(_watch, writer.note) + bytes(buf)
                    if writer.ended:  # Another thread has just closed it.
                        writer.end()
            send_plainly(connection, buf, *arguments, **options)

        Connection.send_bytes = send_result  # type: ignore[assignment,method-assign]


def _watch(note: str) -> None:
    _watched.append(note)
    _watch_worker(os.getpid())


def _report_in_worker() -> None:
    if _dropped or _still_open():
        threading._shutdown()  # type: ignore[attr-defined]  # It has yet to wait for its threads, which may close their files.
    if _name_losses():
        _exit_now()


def _exit_now() -> None:
    for stream in (sys.stdout, sys.stderr):
        with suppress(OSError, ValueError, AttributeError):
            stream.flush()
    os._exit(1)
