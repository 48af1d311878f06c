"""Each who writes through one of fsspec's caches publishes just what it has written, and undoes nobody's write."""

import os
import pickle
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import fsspec
import numpy
import pytest

import varve


def new_cache(kind, storage):
    return fsspec.filesystem(kind, target_protocol="varve", cache_storage=str(storage), skip_instance_cache=True)


@pytest.fixture(params=["simplecache", "filecache"])
def cache(request, tmp_path):
    return new_cache(request.param, tmp_path)


@pytest.fixture
def simple(tmp_path):
    return new_cache("simplecache", tmp_path)


def write(cache, path, mode, data):
    with cache.open(path, mode) as file:
        file.write(data)


def test_two_writers_of_a_path_and_its_reader_see_nothing_unfinished(client, ns, cache):
    first, second = cache.open(f"{ns}/a", "wb"), cache.open(f"{ns}/a", "wb")
    first.write(b"1")
    second.write(b"half")
    second.flush()
    first.close()
    assert client.read(f"{ns}/a") == cache.cat(f"{ns}/a") == b"1"
    second.write(b", rest")
    second.close()
    assert client.read(f"{ns}/a") == cache.cat(f"{ns}/a") == b"half, rest"


def test_of_two_who_append_one_wins(client, ns, cache):
    client.put(f"{ns}/log", b"0")
    first, second = cache.open(f"{ns}/log", "ab"), cache.open(f"{ns}/log", "ab")
    first.write(b"1")
    second.write(b"2")
    second.flush()
    first.close()
    for attempt in (second.close, second.commit):
        with pytest.raises(varve.Conflict):
            attempt()
    assert client.read(f"{ns}/log") == cache.cat(f"{ns}/log") == b"01"


def test_every_append_of_several_threads_is_applied_once(client, ns, simple):
    def append(byte):
        while True:
            with suppress(varve.Conflict):
                return write(simple, f"{ns}/log", "ab", bytes([byte]))

    client.put(f"{ns}/log", b"")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append, range(24)))
    assert sorted(client.read(f"{ns}/log")) == list(range(24))


def test_a_refused_file_is_not_served_and_no_writer_s_file_stays(client, ns, simple, tmp_path, dropping):
    client.put(f"{ns}/a", b"first")
    with suppress(FileExistsError):
        write(simple, f"{ns}/a", "xb", b"second")
    simple.open(f"{ns}/a", "wb").write(b"dropped")
    with pytest.raises(varve.Invalid, match="never closed"):
        simple.cat(f"{ns}/a")
    assert (simple.cat(f"{ns}/a"), len(os.listdir(tmp_path))) == (b"first", 1)


def test_a_pickled_append_undoes_no_other(client, ns, simple):
    def append(meanwhile):
        with pickle.loads(pickle.dumps(simple.open(f"{ns}/log", "ab"))) as file:
            file.write(b"2")
            if meanwhile:
                client.put(f"{ns}/log", b"1")

    with pytest.raises(varve.Conflict):
        append(True)
    append(False)
    assert client.read(f"{ns}/log") == simple.cat(f"{ns}/log") == b"12"


def test_an_exclusive_write_of_several_files_is_applied_once(client, ns, monkeypatch):
    opened = fsspec.open_files([f"simplecache::varve://{ns}/log"], "xb")
    publish = opened.fs.fs.client.publish

    def append_after(*arguments, **options):
        publish(*arguments, **options)
        client.put(f"{ns}/log", b"12")

    monkeypatch.setattr(opened.fs.fs.client, "publish", append_after)
    with opened as files:
        files[0].write(b"1")
    assert client.namespace(ns).head == 2


def test_the_end_of_a_filecache_s_transaction_undoes_no_other_write(client, ns, tmp_path):
    cache = new_cache("filecache", tmp_path)
    client.put(f"{ns}/log", b"0")
    with pytest.raises(varve.Conflict), cache.transaction:
        write(cache, f"{ns}/log", "ab", b"1")
        client.put(f"{ns}/log", client.read(f"{ns}/log") + b"2")
    assert client.read(f"{ns}/log") == cache.cat(f"{ns}/log") == b"02"


def test_a_transaction_reads_its_own_writes(client, ns, simple):
    with simple.transaction:
        write(simple, f"{ns}/a", "wb", b"1")
        assert (simple.cat(f"{ns}/a"), client.namespace(ns).head) == (b"1", 0)
    assert client.read(f"{ns}/a") == b"1"


@pytest.mark.parametrize("ref", ["", "@work"])
def test_two_appends_at_once_in_a_transaction_commit_nothing(client, ns, simple, ref):
    client.create_branch(ns, "work")
    with pytest.raises(varve.Invalid, match="twice"), simple.transaction, simple.open(f"{ns}{ref}/log", "ab") as first:
        write(simple, f"{ns}{ref}/log", "ab", b"2")
        first.write(b"1")
    assert not list(client.ls(ns + ref))


@pytest.mark.parametrize("failure", [varve.Conflict, ZeroDivisionError])
def test_a_transaction_that_fails_leaves_nothing_in_the_cache_and_ends(client, ns, simple, failure):
    client.put(f"{ns}/a", b"old")
    with pytest.raises(failure), simple.transaction:
        write(simple, f"{ns}/a", "wb", b"never committed")
        write(simple, f"{ns}/log", "ab", b"1")
        client.put(f"{ns}/log", b"other")
        if failure is ZeroDivisionError:
            raise failure
    write(simple, f"{ns}/later", "wb", b"later")
    assert (client.read(f"{ns}/later"), simple.cat(f"{ns}/a")) == (b"later", b"old")


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
@pytest.mark.parametrize("mode", ["wb", "ab", "xb"])
def test_one_of_several_files_that_is_closed_early_undoes_no_later_write(client, ns, kind, mode):
    for names in (["a"], ["b", "left open"]):
        with fsspec.open_files([f"{kind}::varve://{ns}/{name}" for name in names], mode) as files:
            for file in files:
                file.write(b"1")
            files[0].close()
            client.put(f"{ns}/{names[0]}", client.read(f"{ns}/{names[0]}") + b"2")
    assert [client.read(f"{ns}/{name}") for name in ("a", "b", "left open")] == [b"12", b"12", b"1"]


@pytest.mark.parametrize("name", ["a.npy", "a" * 200 + ".npy"], ids=["short", "long"])
def test_a_writer_s_file_keeps_the_extension_that_the_cache_would_give_it(client, ns, name):
    with fsspec.open(f"simplecache::varve://{ns}/{name}", "wb", simplecache={"same_names": True}) as file:
        numpy.save(file.name, [1, 2])  # To a name with another ending, it would add one.
    assert client.read(f"{ns}/{name}").startswith(b"\x93NUMPY")


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_change_of_several_files_is_published_if_it_ends_well(client, ns, kind):
    def change(data, divisor):
        with fsspec.open_files([f"{kind}::varve://{ns}/a"], "r+b") as files:
            files[0].write(data)
            return 1 / divisor

    client.put(f"{ns}/a", b"00")
    change(b"1", 1)
    with pytest.raises(ZeroDivisionError):
        change(b"half", 0)
    assert client.read(f"{ns}/a") == b"10"


@pytest.mark.parametrize("fails", [False, True])
@pytest.mark.parametrize(
    ("several", "mode", "written"),
    [(False, "r+b", b"10"), (True, "r+b", b"10"), (True, "wb", b"1"), (True, "ab", b"001"), (True, "w", b"1")],
)
def test_a_write_in_a_transaction_ends_as_that_does(client, ns, tmp_path, several, mode, written, fails):
    client.put(f"{ns}/a", b"00")
    opened = fsspec.open_files([f"simplecache::varve://{ns}/a"], mode, simplecache={"cache_storage": str(tmp_path)})
    cache, data = opened.fs, b"1" if "b" in mode else "1"
    with suppress(ZeroDivisionError), cache.transaction:
        if several:
            with opened as files:
                files[0].write(data)
        else:
            write(cache, f"{ns}/a", mode, data)
        assert (cache.cat(f"{ns}/a"), client.read(f"{ns}/a")) == (written, b"00")
        if fails:
            raise ZeroDivisionError
    assert cache.cat(f"{ns}/a") == client.read(f"{ns}/a") == (b"00" if fails else written)
