"""Most libraries do not close the file that they are given. It must be published all the same, unless they have failed."""

import gzip
import io
import json
import pickle
import sys
import tarfile
import weakref
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from operator import methodcaller

import fsspec
import numpy
import pandas
import pyarrow.csv
import pyarrow.parquet
import pytest
from pyarrow.fs import FSSpecHandler, PyFileSystem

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


def test_a_stream_whose_destructor_closes_it_after_a_failure_is_not_published(client, fs, ns):
    with suppress(ZeroDivisionError):
        stream_in_a_variable(fs, f"{ns}/a")
    assert client.namespace(ns).head == 0


def by_a_stack(file):
    with ExitStack() as stack:
        stack.callback(file.close)


CLOSERS = {
    "partial": lambda file: partial(file.close)(),
    "map": lambda file: list(map(methodcaller("close"), [file])),
    "stack": by_a_stack,
    "finalize": lambda file: weakref.finalize(file, file.close)(),
}


@pytest.mark.parametrize("closer", CLOSERS)
def test_a_close_by_any_route_publishes_after_an_exception_that_was_handled(client, fs, ns, closer):
    files = [fs.open(f"{ns}/a", "wb"), fs.open(f"{ns}/b", "w"), stream(fs, f"{ns}/c", buffer_size=99)]
    with suppress(ZeroDivisionError):
        raise ZeroDivisionError
    for file in files:
        CLOSERS[closer](file)
    assert [file.path for file in client.ls(ns)] == list("abc")


def test_a_whole_file_is_published_though_an_exception_was_handled_or_another_thread_wrote_it(client, fs, ns):
    handled, threaded = fs.open(f"{ns}/a", "wb"), fs.open(f"{ns}/b", "wb")
    with suppress(ZeroDivisionError):
        raise ZeroDivisionError
    handled.write(b"whole")
    with ThreadPoolExecutor() as pool:
        pool.submit(threaded.write, b"whole")
    del handled, threaded
    assert [client.read(f"{ns}/{name}") for name in "ab"] == [b"whole", b"whole"]


def test_a_file_is_not_published_after_an_exception_that_never_reached_its_opener(client, fs, ns):
    def write(file):
        file.writelines(broken_off())

    def run(files):
        with suppress(ZeroDivisionError):
            write(files.pop())

    run([fs.open(f"{ns}/a", "wb")])
    assert client.namespace(ns).head == 0


def test_a_file_that_is_only_opened_does_not_empty_the_old_one(client, fs, ns):
    client.put(f"{ns}/a", b"old")
    fs.open(f"{ns}/a", "wb")
    assert client.read(f"{ns}/a") == b"old"


def test_an_exception_that_was_handled_does_not_keep_a_file_from_being_closed(client, fs, ns):
    files = [stream(fs, f"{ns}/{name}", buffer_size=99) for name in "abc"] + [fs.open(f"{ns}/{name}", "w") for name in "de"]
    with suppress(ZeroDivisionError):
        raise ZeroDivisionError
    files[0].close()
    with files[1], closing(files[2]), files[3]:
        pass
    files[4].close()
    assert [file.path for file in client.ls(ns)] == list("abcde")


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("through", ["", "simplecache::"])
def test_a_dropped_file_that_cannot_be_published_warns(ns, through):
    with pytest.warns(RuntimeWarning, match="NotFound"):
        json.dump(1, fsspec.open(f"{through}varve://{ns}-not/a", "w").open())


def test_a_look_up_that_finds_nothing_does_not_keep_its_caller_s_file_open(client, fs, ns):
    def save():
        file = fs.open(f"{ns}/a", "wb")
        file.write(b"1" if fs.exists(f"{ns}/b") else b"0")

    save()
    assert client.read(f"{ns}/a") == b"0"


def test_an_open_file_does_not_have_its_thread_traced(fs, ns):
    before = sys.gettrace()
    file = fs.open(f"{ns}/a", "w")
    assert sys.gettrace() is before
    file.close()


def test_a_debugger_changes_nothing(client, fs, ns):
    before = sys.gettrace()
    sys.settrace(lambda *_: None)
    try:
        json.dump(1, fs.open(f"{ns}/a", "w"))
    finally:
        sys.settrace(before)
    assert client.read(f"{ns}/a") == b"1"
