"""Exceptions that cut a file short, and that nobody tells the library of."""

import asyncio
import gc
import io
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import fsspec
import pandas
import pytest
from conftest import NEEDS_PANDAS
from packaging.specifiers import SpecifierSet

import varve

pytestmark = pytest.mark.usefixtures("dropping")


CACHED = {
    "fsspec.open": lambda url: fsspec.open(url, "wb"),
    "compressed": lambda url: fsspec.open(url, "wb", compression="gzip"),
    "by hand": lambda url: fsspec.open(url, "wb").open(),
    "several": lambda url: fsspec.open_files([url], "wb"),
    "in an ExitStack": lambda url: stacked(fsspec.open(url, "wb")),
}


class stacked(ExitStack):
    def __init__(self, inner):
        super().__init__()
        self.inner = inner

    def __enter__(self):
        return self.enter_context(self.inner)


def write(opened, content):
    (opened[0] if isinstance(opened, list) else opened).write(content)


@pytest.mark.parametrize("writer", CACHED)
def test_a_cache_uploads_no_file_whose_block_has_failed(client, ns, writer):
    client.put(f"{ns}/a", b"whole")
    with pytest.raises(ZeroDivisionError), CACHED[writer](f"simplecache::varve://{ns}/a") as opened:
        write(opened, b"half")
        raise ZeroDivisionError
    del opened
    gc.collect()
    with fsspec.open(f"simplecache::varve://{ns}/a") as file:
        assert (client.namespace(ns).head, file.read()) == (1, b"whole")


@NEEDS_PANDAS
def test_a_cache_uploads_what_is_written_because_of_an_exception(client, ns):
    class Reporting:
        def __enter__(self):
            pass

        def __exit__(self, *_):
            with fsspec.open(f"simplecache::varve://{ns}/exit", "w") as file:
                file.write("whole")

    try:
        with Reporting():
            raise ZeroDivisionError
    except ZeroDivisionError:
        pandas.DataFrame([1]).to_csv(f"simplecache::varve://{ns}/handler")
    assert [file.path for file in client.ls(ns)] == ["exit", "handler"]


@pytest.mark.parametrize("ending", [GeneratorExit(), StopIteration(), SystemExit(0), SystemExit()], ids=repr)
@pytest.mark.parametrize("through", ["", "simplecache::", None])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_file_is_not_discarded_in_silence_for_an_exception_that_passes_for_success(client, ns, mode, through, ending):
    opener = fsspec.filesystem("varve") if through is None else fsspec
    with pytest.raises(varve.Invalid, match="may have cut it short"), opener.open(f"{through or ''}varve://{ns}/a", mode):
        raise ending
    assert client.namespace(ns).head == 0


def test_a_coroutine_that_closes_its_file_at_the_end_is_told_that_nothing_was_saved(ns):
    def sink():
        file = fsspec.filesystem("varve").open(f"{ns}/a", "wb")
        try:
            while True:
                file.write((yield))
        finally:
            file.close()

    next(writer := sink())
    writer.send(b"all")
    with pytest.raises(varve.Invalid, match="was not published"):
        writer.close()


@NEEDS_PANDAS
def test_a_cache_uploads_a_report_whose_own_block_is_another_librarys(client, ns):
    class Reporting:
        def __enter__(self):
            pass

        def __exit__(self, *_):
            pandas.DataFrame([1]).to_csv(f"simplecache::varve://{ns}/report")

    class Unprintable:
        def __str__(self):
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError), Reporting():
        pandas.DataFrame([1, Unprintable()]).to_csv(f"simplecache::varve://{ns}/half")
    assert [file.path for file in client.ls(ns)] == ["report"]


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_compressed_file_that_was_closed_outlasts_a_later_exception(client, ns, mode, compression):
    def job(name):
        opener = fsspec.open(f"varve://{ns}/{name}", mode, compression=compression)
        file = opener.open()
        file.write(b"1" if "b" in mode else "1")
        if name == "closed":
            file.close()
        raise ZeroDivisionError

    for name in ["closed", "open"]:
        with suppress(ZeroDivisionError):
            job(name)
    gc.collect()
    assert [file.path for file in client.ls(ns)] == ["closed"]


class FailsOnLeaving:
    def __enter__(self):
        pass

    def __exit__(self, *_):
        raise ZeroDivisionError


@pytest.mark.parametrize("layer", ["", "simplecache::"])
@pytest.mark.parametrize("writer", [*CACHED, "wrapped"])
def test_a_stack_publishes_nothing_if_an_inner_context_fails_on_leaving(client, ns, layer, writer):
    def report():
        with fsspec.open(f"{layer}varve://{ns}/report", "w") as file:
            file.write("whole")

    client.put(f"{ns}/a", b"whole")
    opener = CACHED.get(writer, lambda url: io.BufferedWriter(fsspec.open(url, "wb").open()))
    with pytest.raises(ZeroDivisionError), ExitStack() as stack:
        stack.callback(report)
        write(stack.enter_context(opener(f"{layer}varve://{ns}/a")), b"half")
        stack.enter_context(FailsOnLeaving())
    assert client.read(f"{ns}/a") == client.read(f"{ns}/report") == b"whole"


@pytest.mark.parametrize("layer", ["", "simplecache::"])
@pytest.mark.parametrize("writer", CACHED)
def test_a_block_that_raises_the_handled_exception_again_publishes_nothing(client, ns, layer, writer):
    client.put(f"{ns}/a", b"whole")
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            with CACHED[writer](f"{layer}varve://{ns}/a") as opened:
                write(opened, b"half")
                raise
    assert client.read(f"{ns}/a") == b"whole"


def opened_by(layer, ns, mode, **options):
    if layer == "fsspec.open":
        return fsspec.open(f"varve://{ns}/a", mode, **options).open()
    fs = fsspec.filesystem("varve")
    return (fsspec.filesystem(layer, fs=fs) if layer else fs).open(f"{ns}/a", mode, **options)


def again_in_a_block(file, raises):
    with file:
        file.write("new")
        if raises:
            raise


def again_under_closing(file, raises):
    with closing(file):
        file.write("new")
        if raises:
            raise


def again_before_finally(file, raises):
    try:
        file.write("new")
        with suppress(KeyError):
            raise KeyError
        if raises:
            raise
    finally:
        file.close()


@pytest.mark.parametrize("layer", ["", "simplecache", "fsspec.open"])
@pytest.mark.parametrize("job", [again_in_a_block, again_under_closing, again_before_finally])
@pytest.mark.parametrize("wrapped", [False, True])
@pytest.mark.parametrize("raises", [False, True])
def test_a_file_of_a_handler_is_published_unless_its_exception_is_raised_again(client, ns, layer, job, wrapped, raises):
    client.put(f"{ns}/a", b"old")
    with suppress(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            job(io.TextIOWrapper(opened_by(layer, ns, "wb")) if wrapped else opened_by(layer, ns, "w"), raises)
    assert client.read(f"{ns}/a") == (b"old" if raises else b"new")


def test_a_report_is_published_from_within_blocks_that_have_not_failed(client, ns):
    def close(file):
        try:
            with suppress(KeyError), ExitStack() as stack:
                try:
                    stack.callback(file.close)
                finally:
                    file.write("whole")
        except KeyError:
            pytest.fail("nothing raises that")

    try:
        raise ZeroDivisionError
    except ZeroDivisionError as error:
        file = opened_by("", ns, "w")
        with suppress(KeyError):
            close(file)
        assert client.read(f"{ns}/a") == b"whole", error


def close_in_a_pool(file):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(file.close).result()


def close_from_a_loop(file):
    asyncio.run(asyncio.to_thread(file.close))


@pytest.mark.parametrize("layer", ["", "simplecache", "fsspec.open"])
@pytest.mark.parametrize("close", [close_in_a_pool, close_from_a_loop])
@pytest.mark.parametrize("mode, compression", [("wb", None), ("w", None), ("wb", "gzip")])
@pytest.mark.parametrize("job", ["sound", "fails", "reports"])
def test_a_close_that_is_handed_to_a_thread_is_judged_where_it_was_asked_for(client, ns, layer, close, mode, compression, job):
    def run():
        file = opened_by(layer, ns, mode, compression=compression)
        try:
            file.write(b"new" if "b" in mode else "new")
            if job == "fails":
                raise ZeroDivisionError
        finally:
            close(file)

    with suppress(ZeroDivisionError):
        try:
            raise KeyError
        except KeyError:
            if job == "reports":
                run()
        if job != "reports":
            run()
    assert client.namespace(ns).head == (0 if job == "fails" else 1)


@pytest.mark.parametrize("close", [close_in_a_pool, close_from_a_loop])
def test_a_file_that_threads_open_and_close_for_a_handler_is_published(client, ns, close):
    try:
        raise FileNotFoundError
    except FileNotFoundError:
        close(asyncio.run(asyncio.to_thread(opened_by, "", ns, "wb")))
    assert client.namespace(ns).head == 1


def test_a_whole_file_is_published_though_its_thread_has_since_failed(client, ns):
    close = opened_by("", ns, "wb").close
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(close).result()
    assert client.namespace(ns).head == 1


def test_a_close_that_another_thread_makes_by_itself_is_the_order_to_publish(client, ns):
    """pyarrow closes most sound files so, whatever the thread that opened them is handling by then."""
    file = opened_by("", ns, "wb")
    file.write(b"new")
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(lambda: file.close()).result()
    assert client.read(f"{ns}/a") == b"new"


def test_pip_refuses_a_python_that_has_no_table_of_handlers():
    """In 3.10, nothing tells `close` that an exception has been raised again."""
    with open("pyproject.toml", "rb") as project:
        assert "3.10" not in SpecifierSet(tomllib.load(project)["project"]["requires-python"])
