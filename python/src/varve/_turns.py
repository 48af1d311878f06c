"""Threads that work on small local files at once hand Python's lock on at each system call, which costs more than the work."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

# From this size on, a file's reading and hashing are done without Python's lock, and gain by threads.
_PARALLEL_BYTES = 64 << 10
# A turn that takes longer is waiting for a slow file system, which serves several threads better than one.
_LONGEST_WAIT = 0.2


class Turns:
    """Has them work a batch at a time instead. Only speed depends on it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()

    @contextmanager
    def take(self, bytes_per_file: int = 0) -> Iterator[None]:
        held = bytes_per_file < _PARALLEL_BYTES and self._lock.acquire(timeout=_LONGEST_WAIT)
        try:
            yield
        finally:
            if held:
                self._lock.release()
