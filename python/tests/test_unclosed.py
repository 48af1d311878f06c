"""Most libraries do not close the file that they are given. It must be published all the same, unless they have failed."""

import gc
import gzip
import io
import json
import pickle
import sys
import tarfile
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import fsspec
import numpy
import pandas
import pyarrow.csv
import pyarrow.parquet
import pytest
from pyarrow.fs import FSSpecHandler, PyFileSystem

import varve

pytestmark = pytest.mark.filterwarnings("ignore:.*was not published")

TABLE = pyarrow.table({"a": [1]})


def block(opened, write):
    with opened as file:
        write(file)


def in_a_variable(opener):
    file = opener("w")
    for line in Lines():
        file.write(line)


class Lines:
    left = 2

    def __iter__(self):
        return self

    def __next__(self):
        if not self.left:
            raise StopIteration
        self.left -= 1
        return "line\n"


def wrapped_in_its_block(opener):
    with opener("wb") as file:
        io.TextIOWrapper(file).write("text")


WHOLE = {
    "bytes": lambda opener: opener("wb").write(b"1"),
    "json": lambda opener: json.dump([1], opener("w")),
    "pickle": lambda opener: pickle.dump([1], opener("wb")),
    "numpy": lambda opener: numpy.save(opener("wb"), numpy.ones(3)),
    "pandas": lambda opener: pandas.DataFrame([1]).to_csv(opener("w")),
    "parquet": lambda opener: pyarrow.parquet.write_table(TABLE, opener("wb")),
    "arrow's destructor": lambda opener: pyarrow.csv.write_csv(TABLE, pyarrow.output_stream(opener("wb"), buffer_size=99)),
    "gzip": lambda opener: block(gzip.GzipFile("", "wb", 1, opener("wb"), mtime=0), lambda file: file.write(b"1")),
    "zip": lambda opener: block(zipfile.ZipFile(opener("wb"), "w"), lambda file: file.writestr(zipfile.ZipInfo("a"), b"1")),
    "tar": lambda opener: block(tarfile.TarFile(None, "w", opener("wb")), lambda file: file.addfile(tarfile.TarInfo("a"))),
    "in a variable": in_a_variable,
    "wrapped in its block": wrapped_in_its_block,
}


@pytest.fixture
def fs():
    return fsspec.filesystem("varve")


@pytest.mark.parametrize("writer", WHOLE)
def test_a_whole_file_that_is_not_closed_is_published(client, fs, ns, writer, tmp_path):
    WHOLE[writer](lambda mode: fs.open(f"{ns}/a", mode))
    WHOLE[writer]((tmp_path / "a").open)
    assert client.read(f"{ns}/a") == (tmp_path / "a").read_bytes()


@pytest.mark.parametrize(("through", "compression"), [("", None), ("", "gzip"), ("", "xz"), ("simplecache::", None)])
def test_a_text_file_that_is_not_closed_is_published_with_its_end(ns, through, compression):
    json.dump([1], fsspec.open(f"{through}varve://{ns}/a", "w", compression=compression).open())
    with fsspec.open(f"varve://{ns}/a", compression=compression) as file:
        assert file.read() == b"[1]"


def broken_off():
    yield b"half"
    raise ZeroDivisionError


def stream(fs, path, **options):
    return PyFileSystem(FSSpecHandler(fs)).open_output_stream(path, **options)


def stream_in_a_variable(fs, path):
    file = stream(fs, path, buffer_size=99)
    file.writelines(broken_off())


def stream_that_outlives_its_handler(fs, path):
    with suppress(ZeroDivisionError):
        file = stream(fs, path, compression="gzip")
        file.writelines(broken_off())


def in_another_thread(fs, path):
    file = fs.open(path, "wb")
    with ThreadPoolExecutor() as pool:
        pool.submit(file.writelines, broken_off())


HALF = {
    # These drop the file before their exception shows.
    "pickle": lambda fs, path: pickle.dump([bytes(100_000), lambda: 1], fs.open(path, "wb")),
    "lines": lambda fs, path: fs.open(path, "wb").writelines(broken_off()),
    "cached lines": lambda _, path: fsspec.open(f"simplecache::varve://{path}", "w").open().writelines(["half", 1]),
    "arrow's argument": lambda fs, path: pyarrow.csv.write_csv("no table", stream(fs, path, compression="gzip")),
    "arrow's variable": stream_in_a_variable,
    "arrow's, after its handler": stream_that_outlives_its_handler,
    "another thread": in_another_thread,
}


@pytest.mark.parametrize("writer", HALF)
def test_a_file_whose_writer_has_failed_is_not_published(client, fs, ns, writer):
    def job():
        with suppress(ZeroDivisionError, TypeError, AttributeError, pickle.PicklingError):
            HALF[writer](fs, f"{ns}/a")

    job()
    assert client.namespace(ns).head == 0


def test_an_exception_that_was_handled_does_not_keep_a_file_from_being_closed(client, fs, ns):
    files = [stream(fs, f"{ns}/{name}", buffer_size=99) for name in "abc"] + [fs.open(f"{ns}/{name}", "w") for name in "de"]
    with suppress(ZeroDivisionError):
        raise ZeroDivisionError
    files[0].close()
    with files[1], closing(files[2]), files[3]:
        pass
    files[4].close()
    assert [file.path for file in client.ls(ns)] == list("abcde")


def test_the_writer_hears_if_a_dropped_file_cannot_be_published(fs, ns):
    with pytest.raises(varve.NotFound):
        fs.open(f"{ns}-not/a", "wb").write(b"1")


def test_a_look_up_that_finds_nothing_does_not_keep_its_caller_s_file_open(client, fs, ns):
    def save():
        file = fs.open(f"{ns}/a", "wb")
        file.write(b"1" if fs.exists(f"{ns}/b") else b"0")

    save()
    assert client.read(f"{ns}/a") == b"0"


def test_a_thread_is_traced_only_while_a_file_is_open_outside_a_block(client, fs, ns):
    def traced():
        return sys.gettrace() is not None

    gc.collect()  # Other tests have left files open.
    with fs.open(f"{ns}/a", "w"), fsspec.open(f"varve://{ns}/b", "wb"), fsspec.open(f"simplecache::varve://{ns}/c", "wb"):
        assert not traced()
    file = fs.open(f"{ns}/a", "w")
    assert traced()
    file.close()
    assert not traced()


def test_a_debugger_keeps_its_trace_function(client, fs, ns):
    sys.settrace(debugger := lambda *_: None)
    try:
        with pytest.warns(RuntimeWarning, match="was not published"):
            fs.open(f"{ns}/a", "wb").write(b"nobody can tell")
        fs.open(f"{ns}/b", "wb").close()
        assert sys.gettrace() is debugger
    finally:
        sys.settrace(None)
    with pytest.raises(varve.NotFound):
        client.stat(f"{ns}/a")
    assert client.read(f"{ns}/b") == b""
