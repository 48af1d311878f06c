"""fsspec's `zip` file system leaves the file beneath to its finalizer, which would drop it."""

from typing import Any

from fsspec.core import OpenFile
from fsspec.implementations.zip import ZipFileSystem

from ._file_to_write import Compressed, is_ours

_close_plainly, _open_plainly, _name_plainly = ZipFileSystem.close, ZipFileSystem._open, OpenFile.__init__


def _file_beneath(archive: Any) -> Any:
    return next(filter(is_ours, getattr(archive.of, "fobjects", ())), None)


def _close(archive: Any) -> None:
    _close_plainly(archive)
    if (file := _file_beneath(archive)) is not None:
        file.close()


def _name(member: Any, fs: Any, *arguments: Any, **options: Any) -> None:
    """Whoever writes to `zip://a::varve://…` never sees the archive. So it is closed with the last member that the URL names."""
    _name_plainly(member, fs, *arguments, **options)
    if isinstance(fs, ZipFileSystem) and "r" not in member.mode and _file_beneath(fs) is not None:
        fs._varve_unwritten = getattr(fs, "_varve_unwritten", 0) + 1


class _Share:
    """One member's hold on such an archive."""

    closed = False

    def __init__(self, archive: Any) -> None:
        self._archive, self._writer = archive, _file_beneath(archive)._varve_writer

    def _dealloc_warn(self, _wrapper: object) -> None:
        self._writer.note_wrapper_dropped()

    def close(self) -> None:
        if self._writer.is_closing():
            self._archive._varve_unwritten -= 1
            if not self._archive._varve_unwritten or self._writer.exception() is not None:
                self._archive.close()


def _open(archive: Any, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
    member = _open_plainly(archive, path, mode, *arguments, **options)
    return Compressed(member, _Share(archive)) if "r" not in mode and vars(archive).get("_varve_unwritten") else member


ZipFileSystem.close, ZipFileSystem._open, OpenFile.__init__ = _close, _open, _name
