"""A pool ignores its workers' status, and may kill them. So a worker that holds a file between its tasks has its owner watch.

It leaves a note that names the file, and removes that once the file is closed. The note's name goes along with a task's
result, since the owner may never have imported this library. A note that is still there at the owner's exit is a lost file.
"""

import os
import pickle
import pickletools
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from types import FrameType
from typing import Any

_POOLS = ("multiprocessing.", "concurrent.futures.", "joblib.", "loky.")
_LOOPS = ("worker", "_process_worker")


def is_sending_result(frame: FrameType | None) -> bool:
    """Whether the frame is a pool's own, with no task between it and the worker's loop."""
    while frame is not None and frame.f_globals.get("__name__", "").startswith(_POOLS):
        if frame.f_code.co_name in _LOOPS:
            return True
        frame = frame.f_back
    return False


def leave_note(path: str) -> str:
    fd, note = tempfile.mkstemp(prefix="varve-unclosed-")
    with open(fd, "wb") as out:
        out.write(os.fsencode(path))
    return note


def take_note(note: str) -> str | None:
    try:
        with open(note, "rb") as left:
            os.remove(note)
            return os.fsdecode(left.read())
    except FileNotFoundError:
        return None


@dataclass
class _Call:
    function: Callable[[str], None]
    argument: str

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, (self.argument,)


def calling_first(function: Callable[[str], None], argument: str) -> bytes:
    """What to put before a pickle, so that whoever loads it makes that call, and gets the same object as without."""
    return pickletools.optimize(pickle.dumps(_Call(function, argument), 2)).removesuffix(pickle.STOP) + pickle.POP
