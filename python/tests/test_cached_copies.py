"""A cache's copy is never one that a write through it has replaced, and a reader does not stumble if that goes."""

import gc
import os
from contextlib import suppress

import fsspec
import pytest
from test_cached_writers import cache, new_cache, simple, write  # noqa: F401

import varve

# ruff: noqa: F811


def after_first(monkeypatch, owner, name, action):
    plain, actions = getattr(owner, name), [action]

    def hooked(*arguments, **options):
        result = plain(*arguments, **options)
        if actions:
            actions.pop()()
        return result

    monkeypatch.setattr(owner, name, hooked)


def through_open(cache, path, mode="rb"):
    with cache.open(path, mode) as file:
        return file.read()


def through_open_files(cache, path):
    with fsspec.core.OpenFiles([fsspec.core.OpenFile(cache, path)], fs=cache) as files:
        return files[0].read()


READERS = {
    "open": through_open,
    "r+": lambda cache, path: through_open(cache, path, "r+b"),
    "cat": lambda cache, path: cache.cat(path),
    "cat_ranges": lambda cache, path: cache.cat_ranges([path], [0], [3])[0],
    "open_files": through_open_files,
}


@pytest.mark.parametrize("reader", READERS)
def test_a_cache_is_read_while_an_append_through_it_conflicts(client, ns, cache, reader, monkeypatch):
    client.put(f"{ns}/a", b"old")
    loser = cache.open(f"{ns}/a", "ab")
    client.put(f"{ns}/a", b"new")
    after_first(monkeypatch, type(cache), "_check_file", lambda: pytest.raises(varve.Conflict, loser.close))
    assert READERS[reader](cache, f"{ns}/a") == b"new"


@pytest.mark.parametrize("reader", ["open", "r+", "cat", "open_files"])
def test_a_file_that_is_not_there_is_still_not_found(ns, cache, reader):
    with pytest.raises(FileNotFoundError):
        READERS[reader](cache, f"{ns}/a")


@pytest.mark.parametrize("reader", ["open", "cat", "cat_ranges", "open_files"])
def test_a_download_that_a_write_overtakes_leaves_no_old_copy(client, ns, cache, reader, monkeypatch, tmp_path):
    client.put(f"{ns}/a", b"old")
    other = new_cache(type(cache).protocol, tmp_path)
    after_first(monkeypatch, varve._downloads._Saver, "_fetch_whole", lambda: write(other, f"{ns}/a", "wb", b"new"))
    assert READERS[reader](cache, f"{ns}/a") in (b"old", b"new")
    assert cache.cat(f"{ns}/a") == b"new"


def test_a_write_that_another_overtakes_leaves_no_old_copy(client, ns, cache, monkeypatch, tmp_path):
    client.put(f"{ns}/a", b"0")
    cache.cat(f"{ns}/a")
    other = new_cache(type(cache).protocol, tmp_path)
    after_first(monkeypatch, varve.Client, "publish", lambda: write(other, f"{ns}/a", "wb", b"2"))
    write(cache, f"{ns}/a", "wb", b"1")
    assert client.read(f"{ns}/a") == cache.cat(f"{ns}/a") == b"2"


def test_a_transaction_that_commits_after_another_write_leaves_no_old_copy(client, ns, simple, tmp_path):
    with simple.transaction:
        write(simple, f"{ns}/a", "wb", b"last")
        write(new_cache("simplecache", tmp_path), f"{ns}/a", "wb", b"first")
    assert client.read(f"{ns}/a") == simple.cat(f"{ns}/a") == b"last"


def test_a_write_that_nobody_overtakes_stays_as_the_copy(ns, simple, monkeypatch):
    for data in (b"1", b"2"):
        write(simple, f"{ns}/a", "wb", data)
    monkeypatch.delattr(varve.filesystem, "download")
    assert simple.cat(f"{ns}/a") == b"2"


@pytest.mark.parametrize("through", ["cache", "beneath"])
def test_a_cache_keeps_nothing_of_a_failed_transaction_beneath_it(client, ns, cache, through):
    client.put(f"{ns}/a", b"old")
    with suppress(ZeroDivisionError), cache.fs.transaction:
        write(cache if through == "cache" else cache.fs, f"{ns}/a", "wb", b"never committed")
        assert cache.cat(f"{ns}/a") == b"never committed"
        raise ZeroDivisionError
    assert cache.cat(f"{ns}/a") == b"old"


def test_an_append_makes_a_file_that_is_not_there_and_undoes_no_other(client, ns, cache):
    loser = cache.open(f"{ns}/log", "ab")
    write(cache, f"{ns}/log", "ab", b"1")
    with pytest.raises(varve.Conflict):
        loser.close()
    write(cache, f"{ns}/log", "ab", b"2")
    assert client.read(f"{ns}/log") == b"12"


@pytest.mark.parametrize(("modes", "left"), [("ww", b"2"), ("wa", b"12"), ("aa", b"012"), ("aw", b"2"), ("awa", b"23")])
def test_a_transaction_writes_a_path_several_times(client, ns, simple, modes, left):
    client.put(f"{ns}/a", b"0")
    with simple.transaction:
        for count, mode in enumerate(modes, 1):
            write(simple, f"{ns}/a", mode + "b", b"%d" % count)
        assert simple.info(f"{ns}/a")["size"] == len(left)
    assert (client.read(f"{ns}/a"), simple.cat(f"{ns}/a"), client.namespace(ns).head) == (left, left, 2)


@pytest.mark.parametrize("modes", ["aa", "aw", "xa", "xw"])
def test_a_second_write_in_a_transaction_keeps_the_condition_of_the_first(client, ns, simple, modes):
    with pytest.raises(varve.Conflict), simple.transaction:
        for mode in modes:
            write(simple, f"{ns}/a", mode + "b", b"mine")
        client.put(f"{ns}/a", b"theirs")
    assert client.read(f"{ns}/a") == b"theirs"


def test_a_pipe_that_is_to_create_overwrites_nothing(client, ns, cache, monkeypatch):
    cache.pipe_file(f"{ns}/a", b"first", mode="create")
    monkeypatch.setattr(type(cache.fs), "exists", lambda *_: False)  # As if it had looked just too early.
    monkeypatch.setattr(type(cache), "exists", lambda *_: False)
    with pytest.raises(FileExistsError):
        cache.pipe_file(f"{ns}/a", b"second", mode="create")
    assert client.read(f"{ns}/a") == b"first"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("older", ["file", "writer"])
def test_a_file_that_a_collected_writer_closes_is_dropped_and_leaves_nothing(client, ns, cache, older, tmp_path, dropping):
    class Writer:
        def __del__(self):
            self.file.close()

    file = cache.open(f"{ns}/a", "wb") if older == "file" else None
    writer = Writer()
    writer.file, writer.cycle = file or cache.open(f"{ns}/a", "wb"), writer
    writer.file.write(b"start")
    del writer, file
    gc.collect()
    with pytest.raises(varve.Invalid, match="never closed"):
        cache.exists(f"{ns}/a")
    assert (client.namespace(ns).head, os.listdir(tmp_path)) == (0, [])
