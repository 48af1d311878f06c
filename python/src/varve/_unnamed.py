"""Saving small files by way of one that has no name, as Linux has them.

Nobody else can meet such a file, and a failure leaves nothing. So it needs none of the locks and checks of a partial file,
which cost more than the writing does (journal 253).
"""

import os
from collections.abc import Mapping
from pathlib import Path

from ._trees import apply_first_attributes, sync


def is_empty(folder: Path) -> bool:
    """Such a folder has no file to compare, and none to take up."""
    try:
        with os.scandir(folder) as entries:
            return next(entries, None) is None
    except OSError as error:
        return isinstance(error, FileNotFoundError)


class Unnamed:
    def __init__(self) -> None:
        self._works = hasattr(os, "O_TMPFILE")

    def save(self, folder: int, name: str, data: bytes, metadata: Mapping[str, str] | None) -> bool:
        """Reports whether it has. After any failure, such as a name that is taken, it leaves all files to the usual way."""
        if not self._works:
            return False
        try:
            fd = os.open(".", os.O_TMPFILE | os.O_WRONLY, 0o666, dir_fd=folder)
            try:
                while data:
                    data = data[os.write(fd, data) :]
                os.close(os.dup(fd))  # Some file systems report a failed write only on closing.
                if metadata:
                    apply_first_attributes(fd, metadata)
                sync(fd)
                os.link(f"/proc/self/fd/{fd}", name, dst_dir_fd=folder)
            finally:
                os.close(fd)
        except OSError:
            self._works = False
            return False
        return True
