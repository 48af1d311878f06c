"""The file system's files for writing, and fsspec's wrappers around them."""

import io
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from fsspec.compression import compr
from fsspec.core import OpenFile, OpenFiles, PickleableTextIOWrapper

from ._appends import Appended
from ._sources import SPOOL_BYTES
from ._unwinding import HandedOver
from ._writers import Writer
from .errors import Invalid
from .reader import Reader

Spool = tempfile.SpooledTemporaryFile[bytes]


def _new_spool() -> Spool:
    return tempfile.SpooledTemporaryFile(SPOOL_BYTES)


class FileToWrite(io.BufferedIOBase):
    """It gathers its bytes locally, so a writer may seek and an upload can be repeated, and publishes them when it is closed."""

    def __init__(self, path: str, mode: str, publish: Callable[[Any], None], deferred: bool) -> None:
        self.path, self.mode, self._deferred = path, mode, deferred
        self._publish: Callable[[Any], None] | None = publish
        self._spool: Spool | Appended = _new_spool()
        self._varve_writer = Writer(path)

    def follow(self, old: Reader, block_bytes: Callable[[], int]) -> None:
        """Makes it begin with a stored file, before anything is written."""
        self._spool.close()
        self._spool = Appended(old, _new_spool(), block_bytes)

    def _whole_spool(self) -> Spool:
        """Fetches the stored bytes, for a writer who would cut into them."""
        if not isinstance(self._spool, Appended):
            return self._spool
        with self._spool as appended:
            self._spool = whole = _new_spool()
            appended.seek(0)
            try:
                shutil.copyfileobj(appended, whole)
            except BaseException:
                self.discard()  # A part of them must not pass for all.
                raise
        return whole

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def readable(self) -> bool:
        return "+" in self.mode

    def read(self, size: int | None = -1) -> bytes:
        """It works in any mode, since HDF5 reads back what it has written without asking."""
        return self._spool.read(-1 if size is None else size)

    def write(self, data: Any) -> int:
        with self._changing():
            if self.mode == "ab":
                self._spool.seek(0, os.SEEK_END)
            return self._spool.write(data)

    def truncate(self, size: int | None = None) -> int:
        position = self.tell()
        size = position if size is None else size
        with self._changing():
            spool = self._whole_spool()
            if size > spool.seek(0, os.SEEK_END):  # In memory it would not grow.
                spool.rollover()
            spool.seek(position)
            spool.truncate(size)
        return size

    @contextmanager
    def _changing(self) -> Iterator[None]:
        if self.closed:
            raise Invalid("the file is closed")
        try:
            yield
            self._spool.flush()  # Or a forked child would write its copy of the buffer too.
        except OSError:
            self.discard()  # A wrapper whose last flush fails closes it all the same.
            raise

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def __exit__(self, kind: type[BaseException] | None, exception: BaseException | None, _: object) -> None:
        if kind is None:
            if not self.closed:
                self.close()
            return
        try:
            if not self.closed:
                self._varve_writer.cut_short(exception)
        finally:
            self.discard()

    def __del__(self) -> None:
        try:
            self._varve_writer.drop()
        finally:
            self.discard()

    def _dealloc_warn(self, _wrapper: object) -> None:
        self._varve_writer.note_wrapper_dropped()

    @HandedOver
    def close(self) -> None:
        if self.closed:
            return self._varve_writer.refuse_repeat()
        if not self._varve_writer.is_closing():
            return
        if (exception := self._varve_writer.exception()) is not None:
            self.__exit__(type(exception), exception, None)
            # From a `with` block it goes on as it would have. One who closes the file in a handler must not think it saved.
            raise exception
        self._varve_writer.end()
        super().close()
        if not self._deferred:
            self.commit()

    def commit(self) -> None:
        try:
            if not self.closed:
                raise Invalid(f"{self.path} was not published, since it was not closed, and may not be whole")
            if self._publish is None:
                return self._varve_writer.refuse_repeat()
            self._spool.seek(0)
            with self._varve_writer.publishing():
                self._publish(self._spool)
        finally:
            self.discard()

    def discard(self) -> None:
        self._publish = None
        self._varve_writer.end()
        self._spool.close()
        super().close()


class Text(io.TextIOWrapper):
    """Python's own passes no second `close` on, which would so succeed after the first has failed."""

    @HandedOver
    def close(self) -> None:
        if self.closed:
            self.buffer.close()
        super().close()

    def __exit__(self, *_: object) -> None:
        super().close()


def text_options(options: dict[str, Any]) -> dict[str, Any]:
    """Takes them out of those of an `open`."""
    return {name: options.pop(name) for name in ("encoding", "errors", "newline") if name in options}


class Compressed(io.BufferedIOBase):
    """A compressor that closes the file beneath it, as fsspec's do not."""

    def __init__(self, compressor: Any, file: Any) -> None:
        self._compressor, self._file = compressor, file

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return int(self._compressor.write(data))

    def tell(self) -> int:
        return int(self._compressor.tell())

    def _dealloc_warn(self, wrapper: object) -> None:
        self._file._dealloc_warn(wrapper)

    def __exit__(self, *_: object) -> None:
        if not self.closed:
            self.close()

    @HandedOver
    def close(self) -> None:
        if self.closed:
            if is_ours(self._file):
                self._file._varve_writer.refuse_repeat()
            return
        super().close()
        if self._file.closed:
            with suppress(ValueError):
                self._compressor.close()
            return
        try:
            self._compressor.close()
        finally:
            self._file.close()


def is_ours(file: Any) -> bool:
    """It may be a cache's. Any other file system's files are left alone."""
    return "_varve_writer" in getattr(file, "__dict__", ())


class _Codec:
    """Stands in for one of fsspec's, since `fsspec.open` applies those itself."""

    def __init__(self, plain: Callable[..., Any]) -> None:
        self._plain = plain

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        compressor = self._plain(*arguments, **options)
        return Compressed(compressor, arguments[0]) if arguments and is_ours(arguments[0]) else compressor


def adapt_compressors() -> None:
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _Codec):
            compr[name] = _Codec(codec)


def _all_or_none(step: Callable[..., Any]) -> Callable[..., Any]:
    """`open_files` stops at the first file that it cannot open or close. Its writer hears that, so the rest are not dropped."""

    def discarding(several: Any, *arguments: Any) -> Any:
        try:
            return step(several, *arguments)
        except BaseException:
            for file in filter(is_ours, [*several.files, *(file for one in several for file in one.fobjects)]):
                with suppress(FileNotFoundError):
                    if not file.closed:
                        file.discard()
            raise

    return discarding


_leave_plainly, _close_plainly = OpenFiles.__exit__, OpenFile.close


def _close(opened: Any) -> None:
    for file in filter(is_ours, opened.fobjects):
        file._varve_writer.refuse_repeat()
    _close_plainly(opened)


def _leave(several: Any, *arguments: Any) -> None:
    _leave_plainly(several, *arguments)
    for file in filter(is_ours, several.files):  # An older fsspec leaves those of the mode r+ open.
        file.close()


OpenFiles.__enter__, OpenFiles.__exit__ = _all_or_none(OpenFiles.__enter__), _all_or_none(_leave)
OpenFile.close, PickleableTextIOWrapper.close = HandedOver(_close), HandedOver(PickleableTextIOWrapper.close)
