"""Threads that are started only if they are still wanted after a moment.

Zarr writes each chunk by itself, and each such write keeps its transaction alive in case it takes long. To start a thread for
every one took a quarter of the time (journal 386).
"""

import functools
import os
import threading
import time
from collections import deque
from collections.abc import Callable


class _Starter:
    """Its own thread lives only while any are waiting."""

    def __init__(self, delay: float) -> None:
        self._delay, self._lock, self._running = delay, threading.Lock(), False
        self._waiting: deque[tuple[float, threading.Event, Callable[[], None], str]] = deque()

    def add(self, unwanted: threading.Event, work: Callable[[], None], name: str) -> None:
        with self._lock:
            self._waiting.append((time.monotonic() + self._delay, unwanted, work, name))
            if not self._running:
                threading.Thread(target=self._run, name="varve starter", daemon=True).start()
                self._running = True

    def _run(self) -> None:
        while True:
            with self._lock:
                if not self._waiting:
                    self._running = False
                    return
                due, unwanted, work, name = self._waiting.popleft()
            if not unwanted.is_set():
                time.sleep(max(due - time.monotonic(), 0))
            if unwanted.is_set():
                continue
            try:
                threading.Thread(target=work, name=name, daemon=True).start()
            except RuntimeError:  # The process has too many threads for now, or is ending.
                self.add(unwanted, work, name)


@functools.cache
def _starter(delay: float, _pid: int) -> _Starter:
    """A forked child has its own, since it inherits no thread, and perhaps a lock that is held."""
    return _Starter(delay)


def start_later(delay: float, unwanted: threading.Event, work: Callable[[], None], name: str) -> None:
    """Runs the work on a thread of its own after so many seconds, unless the event is set by then."""
    _starter(delay, os.getpid()).add(unwanted, work, name)
