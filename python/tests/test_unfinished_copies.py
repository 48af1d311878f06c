"""A cache serves only whole copies of what has been published, however a download or a transaction ends."""

import gzip
import os

import fsspec
import pytest
from test_cached_copies import READERS, after_first, through_open, through_open_files
from test_cached_writers import new_cache, simple, write  # noqa: F401

import varve

# ruff: noqa: F811

LONG = bytes(6 << 20) + b"end"  # More than fsspec decompresses at once.


def cache_with(kind, storage, **options):
    return fsspec.filesystem(kind, target_protocol="varve", cache_storage=str(storage), skip_instance_cache=True, **options)


def fail(*_, **__):
    raise varve.Unavailable("it breaks off")


@pytest.fixture(params=["simplecache", "filecache"])
def unzipping(request, client, ns, tmp_path):
    client.put(f"{ns}/a.gz", gzip.compress(LONG))
    return cache_with(request.param, tmp_path, compression="infer")


def test_a_decompression_that_breaks_off_leaves_no_copy(ns, unzipping, monkeypatch, tmp_path):
    after_first(monkeypatch, gzip.GzipFile, "read", lambda: monkeypatch.setattr(gzip.GzipFile, "read", fail))
    with pytest.raises(varve.Unavailable):
        through_open(unzipping, f"{ns}/a.gz")
    monkeypatch.undo()
    assert len(through_open(unzipping, f"{ns}/a.gz")) == len(LONG)
    assert len([name for name in os.listdir(tmp_path) if name != "cache"]) == 1


def test_a_copy_is_not_served_while_it_is_being_decompressed(ns, unzipping, monkeypatch):
    seen = []
    after_first(monkeypatch, gzip.GzipFile, "read", lambda: seen.append(len(through_open(unzipping, f"{ns}/a.gz"))))
    assert (len(through_open(unzipping, f"{ns}/a.gz")), seen) == (len(LONG), [len(LONG)])


@pytest.mark.parametrize("reader", ["open", "cat"])
def test_an_old_copy_does_not_pass_for_the_one_whose_download_failed(client, ns, tmp_path, reader, monkeypatch):
    cache = cache_with("filecache", tmp_path, check_files=True)
    client.put(f"{ns}/a", b"old")
    assert cache.cat(f"{ns}/a") == b"old"
    client.put(f"{ns}/a", b"new")
    monkeypatch.setattr(varve._downloads._Saver, "draft", fail)
    with pytest.raises(varve.Unavailable):
        READERS[reader](cache, f"{ns}/a")
    monkeypatch.undo()
    assert READERS[reader](cache, f"{ns}/a") == b"new"


def test_a_copy_does_not_pass_for_a_file_that_came_after_its_download(client, ns, tmp_path, monkeypatch):
    cache = cache_with("filecache", tmp_path, check_files=True)
    client.put(f"{ns}/a", b"old")
    after_first(monkeypatch, varve._downloads._Saver, "_fetch_whole", lambda: client.put(f"{ns}/a", b"new"))
    assert through_open_files(cache, f"{ns}/a") in (b"old", b"new")
    assert through_open_files(cache, f"{ns}/a") == b"new"


@pytest.mark.parametrize("reader", ["open", "cat", "cat_ranges", "open_files"])
def test_only_a_transaction_itself_reads_what_it_has_not_committed(client, ns, simple, tmp_path, reader):
    """What another cache finds in the folder is also what would stay there if the process were killed."""
    client.put(f"{ns}/a", b"old")
    other, read = new_cache("simplecache", tmp_path), READERS[reader]
    with simple.transaction:
        write(simple, f"{ns}/a", "wb", b"new")
        assert (read(simple, f"{ns}/a"), read(other, f"{ns}/a")) == (b"new", b"old")
    assert read(simple, f"{ns}/a") == read(other, f"{ns}/a") == b"new"


def test_a_transaction_goes_on_from_its_own_write_and_not_from_a_neighbours(client, ns, simple, tmp_path):
    with simple.transaction:
        write(simple, f"{ns}/a", "wb", b"1")
        write(new_cache("simplecache", tmp_path), f"{ns}/a", "wb", b"other")
        assert simple.cat(f"{ns}/a") == b"1"
        write(simple, f"{ns}/a", "ab", b"2")
    assert client.read(f"{ns}/a") == simple.cat(f"{ns}/a") == b"12"


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_an_overtaken_download_does_not_take_the_next_one_s_beginning_for_its_own(client, ns, tmp_path, kind, monkeypatch):
    """All downloads of a path grow under one name, which is free again once the first has been renamed."""
    client.put(f"{ns}/a", b"old")
    cache, rename = new_cache(kind, tmp_path), os.replace

    def overtaken(source, target, **options):
        monkeypatch.undo()
        rename(source, target, **options)
        write(new_cache(kind, tmp_path), f"{ns}/a", "wb", b"new")
        with open(source, "xb") as beginning:
            beginning.write(b"n")

    monkeypatch.setattr(os, "replace", overtaken)
    assert through_open(cache, f"{ns}/a") in (b"old", b"new")
