"""A file that is dropped may be a half. It is not published if it goes with an exception. See also unheard_exceptions.py."""

import gc
import io
import json
import subprocess
import sys
import zipfile
from contextlib import suppress

import fsspec
import pyarrow.parquet
import pytest

import varve

pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")


def half(file):
    file.write("half" if isinstance(file, io.TextIOBase) else b"half")
    return file


def one_entry(archive):
    archive.writestr("first", b"1")
    return archive


def zip_file_system(url):
    archive = fsspec.filesystem("zip", fo=url, mode="w")
    archive.pipe("first", b"1")
    return archive


def one_row_group(file):
    table = pyarrow.table({"a": [1]})
    writer = pyarrow.parquet.ParquetWriter(file, table.schema)
    writer.write_table(table)
    return writer


def opened(url, mode="wb", **options):
    return fsspec.open(url, mode, **options).open()


UNCLOSED = {
    "bytes": lambda url: half(opened(url)),
    "text": lambda url: half(opened(url, "w")),
    "buffered": lambda url: half(io.BufferedWriter(opened(url))),
    "compressed": lambda url: half(opened(url, compression="gzip")),
    "compressed text": lambda url: half(opened(url, "w", compression="zip")),
    "zip": lambda url: one_entry(zipfile.ZipFile(opened(url), "w")),
    "zip file system": zip_file_system,
    "parquet": lambda url: one_row_group(opened(url)),
    "cached text": lambda url: half(opened(f"simplecache::{url}", "w")),
}


@pytest.mark.parametrize("writer", UNCLOSED)
def test_a_file_that_goes_with_the_exception_that_cut_it_short_is_not_published(client, ns, writer, recwarn):
    def job():
        _held = UNCLOSED[writer](f"varve://{ns}/a")
        raise ZeroDivisionError

    with suppress(ZeroDivisionError):
        job()
    gc.collect()
    assert client.namespace(ns).head == 0
    assert any(f"{ns}/a was not published" in str(warning.message) for warning in recwarn)


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_job_that_ends_without_closing_its_file_is_told_if_that_is_lost(client, ns, mode):
    job = f"import fsspec; file = fsspec.filesystem('varve').open('{ns}/a', '{mode}')"
    said = subprocess.run([sys.executable, "-c", job], capture_output=True).stderr
    assert (f"RuntimeWarning: {ns}/a was".encode() in said) == (client.namespace(ns).head == 0)


@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_file_that_is_opened_by_hand_is_published_by_its_close(ns, mode, compression):
    file = half(opened(f"varve://{ns}/a", mode, compression=compression))
    file.close()
    with fsspec.open(f"varve://{ns}/a", compression=compression) as published:
        assert published.read() == b"half"


@pytest.mark.parametrize("through", ["", "simplecache::"])
def test_a_zip_file_system_that_was_closed_is_published(client, ns, through):
    zip_file_system(f"{through}varve://{ns}/a").close()
    gc.collect()
    assert zipfile.ZipFile(io.BytesIO(client.read(f"{ns}/a"))).namelist() == ["first"]


@pytest.mark.parametrize("through", ["", "simplecache::"])
def test_a_finalizer_or_a_handler_may_write_a_file_of_its_own(client, ns, through):
    class Reporting:
        def __del__(self):
            half(opened(f"{through}varve://{ns}/finalizer", "w")).close()

    Reporting()
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        half(opened(f"{through}varve://{ns}/handler", "w")).close()
    assert [file.path for file in client.ls(ns)] == ["finalizer", "handler"]


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_cache_uploads_no_file_that_is_closed_because_of_an_exception(client, ns, cache, mode):
    file = half(opened(f"{cache}::varve://{ns}/a", mode))
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            file.close()
    assert client.namespace(ns).head == 0


@pytest.mark.parametrize("mode", ["wb", "xb"])
def test_a_cache_uploads_all_of_several_files(client, ns, mode):
    with fsspec.open_files([f"simplecache::varve://{ns}/{name}" for name in "ab"], mode) as files:
        for file in files:
            file.write(b"whole")
    assert [client.read(f"{ns}@v1/{name}") for name in "ab"] == [b"whole", b"whole"]


@pytest.mark.filterwarnings("ignore:.*was not published")
def test_a_cache_s_transaction_with_a_file_that_was_not_closed_commits_nothing(client, ns):
    cache = fsspec.filesystem("simplecache", target_protocol="varve", skip_instance_cache=True)
    with cache.transaction:
        half(cache.open(f"{ns}/closed", "wb")).close()
    with pytest.raises(varve.Invalid, match="did not close"), cache.transaction:
        half(cache.open(f"{ns}/open", "wb"))
    assert [file.path for file in client.ls(ns)] == ["closed"]


def given_up(opener):
    with suppress(TypeError):
        json.dump(["half", object()], opener())


@pytest.mark.filterwarnings("ignore:.*was not published")
@pytest.mark.parametrize("leave", [lambda opener: half(opener()), given_up], ids=["open", "dropped"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_transaction_with_a_file_that_was_not_closed_commits_nothing(client, ns, leave, mode):
    fs, held = fsspec.filesystem("varve"), []
    with pytest.raises(varve.Invalid, match="was not closed"), fs.transaction:
        fs.pipe(f"{ns}/whole", b"")
        held.append(leave(lambda: fs.open(f"{ns}/a", mode)))
    assert (client.namespace(ns).head, client.namespace(ns).transactions) == (0, 0)
