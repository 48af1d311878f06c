"""Only its writer's close publishes a file. One that is dropped is named, fails the next call, and fails the job."""

import gc
import gzip
import io
import json
import pickle
import subprocess
import sys
import warnings
import weakref
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from operator import methodcaller

import fsspec
import numpy
import pyarrow.parquet
import pytest
from pyarrow.fs import FSSpecHandler, PyFileSystem

import varve

pytestmark = [pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning"), pytest.mark.usefixtures("dropping")]

THROUGH = pytest.mark.parametrize("through", ["", "simplecache::", "filecache::"])


@pytest.fixture
def fs():
    return fsspec.filesystem("varve")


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


def stream(fs, path, **options):
    return PyFileSystem(FSSpecHandler(fs)).open_output_stream(path, **options)


class Holder:
    def __init__(self, file):
        self.file = file

    def __del__(self):
        self.file.close()


class HoldingFile(io.RawIOBase):
    def __init__(self, file):
        self.file = file

    def close(self):
        self.file.close()


def in_steps(url):
    with opened(url) as file:
        yield file.write(b"half")


def in_a_thread(url):
    with ThreadPoolExecutor() as pool:
        pool.submit(opened(url).writelines, [b"half", None])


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
    "cached bytes": lambda url: half(opened(f"filecache::{url}")),
    "cached and buffered": lambda url: half(io.BufferedWriter(opened(f"simplecache::{url}"))),
    "cached and compressed": lambda url: half(opened(f"simplecache::{url}", compression="gzip")),
    "only opened": opened,
    "closed by a finalizer": lambda url: Holder(half(opened(url))),
    "closed by a file's finalizer": lambda url: HoldingFile(half(opened(url))),
    "arrow's stream": lambda url: half(stream(fsspec.filesystem("varve"), url)),
    "pickle": lambda url: pickle.dump([1], opened(url)),
    "json": lambda url: json.dump([1], opened(url, "w")),
    "savetxt": lambda url: numpy.savetxt(opened(url, "w"), numpy.ones(3)),
    "closed member": lambda url: half(gzip.GzipFile(fileobj=opened(url), mode="wb")).close(),
    "generator": lambda url: next(in_steps(url)),
    "failed in a thread": in_a_thread,
}


@pytest.mark.parametrize("end", ["return", "exception", "cycle"])
@pytest.mark.parametrize("writer", UNCLOSED)
def test_a_dropped_file_is_not_published_and_fails_the_next_call(client, fs, ns, writer, end):
    def job():
        held = [UNCLOSED[writer](f"varve://{ns}/a")]
        held.append(held if end == "cycle" else None)
        if end == "exception":
            raise ZeroDivisionError

    client.put(f"{ns}/a", b"old")
    with pytest.warns(RuntimeWarning, match=f"{ns}/a was not published"):
        with suppress(ZeroDivisionError):
            job()
        gc.collect()
    with pytest.raises(varve.Invalid, match=f"{ns}/a was not published"):
        fs.cat([f"{ns}/a"], on_error="omit")
    assert (fs.cat(f"{ns}/a"), client.namespace(ns).head) == (b"old", 1)


def run(job, *flags):
    return subprocess.run([sys.executable, *flags, "-c", "import fsspec, sys\n" + job], capture_output=True, text=True)


ENDINGS = {
    "open": "file = opened()",
    "dropped": "opened()",
    "caught": "opened()\ntry: fsspec.filesystem('varve').ls('')\nexcept ValueError: pass",
    "exit": "file = opened(); sys.exit(0)",
    "dying": "file = opened(); 1 / 0",
    "closed too late": "import atexit; atexit.register(lambda: file.close()); file = opened()",
    "never finalized": "import threading as t; t.Thread(target=lambda _: t.Event().wait(), args=[opened()], daemon=True).start()",
    "worker": "import multiprocessing.context as m; (p := m.ForkProcess(None, opened)).start(); p.join(); exit(p.exitcode)",
}


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize(("through", "mode", "action"), [("", "w", "ignore"), ("simplecache::", "wb", "error")])
def test_a_job_that_loses_a_file_names_it_and_fails(client, ns, through, mode, action, ending):
    job = f"opened = lambda: fsspec.open('{through}varve://{ns}/a', '{mode}').open()\n{ENDINGS[ending]}"
    done = run(job, "-W", f"{action}::RuntimeWarning")
    assert f"varve: {ns}/a was not published" in done.stderr
    assert (done.returncode, client.namespace(ns).head) == (1, 0)


POOLS = {
    "executor": "concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context('{}'))",
    "pool": "multiprocessing.get_context('{}').Pool(1)",
}


@pytest.mark.parametrize("start", ["fork", "spawn"])
@pytest.mark.parametrize("pool", POOLS)
def test_a_task_that_drops_a_file_fails_and_its_worker_goes_on(client, ns, tmp_path, pool, start):
    (tmp_path / "job.py").write_text(f"""
import concurrent.futures, fsspec, json, multiprocessing
def save(name):
    json.dump(1, fsspec.filesystem("varve").open("{ns}/" + name, "w"))
if __name__ == "__main__":
    with {POOLS[pool].format(start)} as pool:
        try:
            list(pool.map(save, "a"))
        finally:
            print(*pool.map(abs, [-1]))""")
    done = subprocess.run([sys.executable, tmp_path / "job.py"], capture_output=True, text=True)
    assert (done.returncode, done.stdout, client.namespace(ns).head) == (1, "1\n", 0)
    assert f"{ns}/a was not published" in done.stderr.splitlines()[-1]


@THROUGH
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_each_loss_of_a_path_is_named_and_not_only_the_first(ns, through, mode):
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("default")
        files = [half(opened(f"{through}varve://{ns}/a", mode)) for _ in range(2)]
        files.clear()
        gc.collect()
    assert sum(f"{ns}/a was not published" in str(warning.message) for warning in said) == 2


@pytest.mark.parametrize("options", [{"buffer_size": 99}, {"compression": "gzip"}], ids=str)
def test_arrow_s_wrapping_stream_publishes_no_half_from_a_with_block_or_a_job_that_dies(client, fs, ns, options):
    with pytest.raises((ZeroDivisionError, OSError)), stream(fs, f"{ns}/a", **options) as file:
        half(file)
        raise ZeroDivisionError
    done = run(f"""
import pyarrow.fs
def job():
    file = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fsspec.filesystem("varve"))).open_output_stream("{ns}/a", **{options})
    file.write(b"half")
    raise ZeroDivisionError
job()""")
    assert (done.returncode, client.namespace(ns).head) == (1, 0)


def test_a_job_that_fails_for_a_lost_file_still_does_all_else_that_python_does_at_its_exit(ns, tmp_path):
    done = run(f"""
import atexit
atexit.register(print, "handler")
local = open({str(tmp_path / "local")!r}, "w")
local.write("buffered")
fsspec.filesystem("varve").open("{ns}/a", "wb")""")
    assert (done.returncode, done.stdout, (tmp_path / "local").read_text()) == (1, "handler\n", "buffered")


def test_a_job_that_closes_or_discards_its_files_ends_well(client, ns):
    done = run(f"""
import atexit
fs = fsspec.filesystem("varve")
fs.open("{ns}/discarded", "wb").discard()
atexit.register(fs.open("{ns}/late", "w").close)
""")
    assert (done.returncode, done.stderr, [file.path for file in client.ls(ns)]) == (0, "", ["late"])


@THROUGH
def test_a_dropped_wrapper_leaves_the_file_to_its_writer(client, ns, through):
    file = opened(f"{through}varve://{ns}/a")
    io.TextIOWrapper(file).write("text")
    assert client.namespace(ns).head == 0
    file.close()
    assert client.read(f"{ns}/a") == b"text"


@pytest.mark.parametrize("held", [False, True])
def test_a_transaction_does_not_commit_without_a_file_that_was_written_at_its_url(client, fs, ns, held):
    with pytest.raises(varve.Invalid, match="was not closed"), client.transaction(ns) as txn:
        txn.put("whole", b"")
        files = [half(fs.open(txn.url("a"), "wb"))]
        if not held:
            files.clear()
        with suppress(varve.Invalid):
            fs.ls(ns)
    assert (client.namespace(ns).head, client.namespace(ns).transactions) == (0, 0)


@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("through", ["", "simplecache::"])
def test_a_file_that_is_opened_by_hand_is_published_by_its_close(ns, through, mode, compression):
    file = half(opened(f"{through}varve://{ns}/a", mode, compression=compression))
    file.close()
    with fsspec.open(f"varve://{ns}/a", compression=compression) as published:
        assert published.read() == b"half"


@pytest.mark.parametrize("through", ["", "simplecache::"])
def test_a_zip_file_system_that_was_closed_is_published(client, ns, through):
    (archive := zip_file_system(f"{through}varve://{ns}/a")).close()
    assert zipfile.ZipFile(io.BytesIO(client.read(f"{ns}/a"))).namelist() == archive.ls("", detail=False) == ["first"]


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


@pytest.mark.parametrize("leave", [lambda opener: half(opener()), given_up], ids=["open", "dropped"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_transaction_with_a_file_that_was_not_closed_commits_nothing(client, ns, leave, mode):
    fs, held = fsspec.filesystem("varve"), []
    with pytest.raises(varve.Invalid, match="was not closed"), fs.transaction:
        fs.pipe(f"{ns}/whole", b"")
        held.append(leave(lambda: fs.open(f"{ns}/a", mode)))
    assert (client.namespace(ns).head, client.namespace(ns).transactions) == (0, 0)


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


def test_an_exception_that_was_handled_does_not_keep_a_file_from_being_closed(client, fs, ns):
    files = [stream(fs, f"{ns}/{name}", buffer_size=99) for name in "abc"] + [fs.open(f"{ns}/{name}", "w") for name in "de"]
    with suppress(ZeroDivisionError):
        raise ZeroDivisionError
    files[0].close()
    with files[1], closing(files[2]), files[3]:
        pass
    files[4].close()
    assert [file.path for file in client.ls(ns)] == list("abcde")


@THROUGH
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_file_that_is_closed_says_nothing(ns, through, mode, recwarn):
    half(opened(f"{through}varve://{ns}/a", mode)).close()
    with fsspec.open_files([f"{through}varve://{ns}/b"], "wb"):
        pass
    gc.collect()
    assert not [warning for warning in recwarn if ns in str(warning.message)]


def test_a_forked_child_leaves_a_cache_s_text_file_to_its_parent(client, ns, tmp_path):
    job = f"""
import fsspec, os
file = fsspec.filesystem("simplecache", target_protocol="varve", cache_storage={str(tmp_path)!r}).open("{ns}/a", "w")
print("half", file=file, flush=True)
if not os.fork():
    del file
    os._exit(0)
os.wait()
print("rest", file=file)
file.close()"""
    subprocess.run([sys.executable, "-c", job], check=True)
    assert (client.read(f"{ns}/a"), client.namespace(ns).head) == (b"half\nrest\n", 1)
