"""Further interpreters, for work on so many small files that one would bind it (journal 253).

multiprocessing would run the caller's main module again, or fork beside its threads. Only speed depends on these: whatever
one does not report as done is left to the caller, who then meets any error itself.
"""

import os
import pickle
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, suppress
from typing import Any

#: Prepares a process, and gives what it is to do with each task. It must be picklable, as must the tasks.
Start = Callable[[], AbstractContextManager[Callable[[Any], None]]]

_DONE = b"done\n"
_PROGRAM = "import sys; sys.path[:] = sys.argv[1:]; from varve._processes import serve; serve()"


class Processes(ExitStack):
    """Each ends with the block, or after its task if the caller dies."""

    def __init__(self, most: int, start: Start) -> None:
        super().__init__()
        self._start = start
        self._idle: deque[tuple[subprocess.Popen[bytes], bool]] = deque()
        count = min(most, _cores())
        # Where Python is embedded or frozen, that is some other program.
        if count > 1 and os.path.basename(sys.executable or "").startswith("python") and not hasattr(sys, "frozen"):
            with suppress(OSError):
                for _ in range(count):
                    self._idle.append((self._spawn(), False))

    def _spawn(self) -> "subprocess.Popen[bytes]":
        command, pipe = [sys.executable, "-c", _PROGRAM, *map(str, sys.path)], subprocess.PIPE
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL)
        self.callback(_end, process)
        return process

    def do(self, task: object) -> bool:
        """Reports whether one has done it. One that fails gets no other."""
        try:
            process, started = self._idle.popleft()
            assert process.stdin and process.stdout
            process.stdin.write((b"" if started else pickle.dumps(self._start)) + pickle.dumps(task))
            process.stdin.flush()
            if done := process.stdout.readline() == _DONE:
                self._idle.append((process, True))
        except (IndexError, OSError):
            return False
        return done


def _cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def _end(process: "subprocess.Popen[bytes]") -> None:
    """A child that the caller has forked may hold its input open, so it would not see that end."""
    with suppress(OSError), process:
        process.kill()


def serve() -> None:
    with pickle.load(sys.stdin.buffer)() as do:
        while True:
            do(pickle.load(sys.stdin.buffer))
            os.write(sys.stdout.fileno(), _DONE)
