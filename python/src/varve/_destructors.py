"""The destructors of pyarrow's buffered and compressed streams close the file beneath them, however much of it was written.

To Python that call is just like the writer's own, and the exception that abandoned the stream has ended by then.
Only the native stack tells them apart: Arrow closes from all its destructors by one exported function.
"""

import sys
from contextlib import suppress

_CLOSE_FROM_DESTRUCTOR = b"CloseFromDestructor"
_MOST_FRAMES = 256


def in_arrow_s_destructor() -> bool:
    if "pyarrow" not in sys.modules:
        return False
    with suppress(ImportError, OSError, AttributeError, TypeError):  # Only glibc and macOS show their stacks.
        import ctypes

        libc, frames = ctypes.CDLL(None), (ctypes.c_void_p * _MOST_FRAMES)()
        found = (ctypes.c_void_p * 4)()  # A Dl_info, whose third field is the symbol's name.
        for frame in frames[: libc.backtrace(frames, _MOST_FRAMES)]:
            if libc.dladdr(ctypes.c_void_p(frame), found) and found[2] and _CLOSE_FROM_DESTRUCTOR in ctypes.string_at(found[2]):
                return True
    return False
