"""A download gives a file's name only to the bytes that it has fetched, whatever else goes on in its folder."""

import os
from pathlib import Path

import fsspec
import pytest
from test_cached_copies import READERS, after_first
from test_unfinished_copies import cache_with

import varve
from varve import Put
from varve._downloads import _Saver
from varve._trees import partial_name


def contents(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def test_a_download_does_not_rename_another_s_partial_file(client, ns, tmp_path, monkeypatch):
    """Once a partial file has been deleted, another download begins under the same name."""
    client.put(f"{ns}/a", b"whole")
    partial = tmp_path / partial_name("a")
    after_first(monkeypatch, _Saver, "_fetch_whole", lambda: (partial.unlink(), partial.write_bytes(b"wh")))
    with pytest.raises(varve.Invalid):
        client.download(ns, tmp_path)
    assert contents(tmp_path) == {partial.name: b"wh"}
    client.download(ns, tmp_path)
    assert contents(tmp_path) == {"a": b"whole"}


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_cache_that_is_cleared_does_not_keep_the_next_download_s_beginning(client, ns, tmp_path, kind, monkeypatch):
    def begin_another():
        (partial,) = tmp_path.glob(".varve-*")
        partial.unlink()
        partial.write_bytes(b"wh")

    client.put(f"{ns}/a", b"whole")
    after_first(monkeypatch, _Saver, "_fetch_whole", begin_another)
    assert cache_with(kind, tmp_path).cat(f"{ns}/a") == b"whole"


def test_a_file_that_is_named_like_a_partial_one_is_downloaded_too(client, ns, tmp_path):
    names = ["-a", "a", partial_name("-a"), partial_name("a"), partial_name(partial_name("a"))]
    files = {name: name.encode() for name in names}
    client.publish(ns, [Put(name, content) for name, content in files.items()])
    for _ in range(2):
        client.download(ns, tmp_path)
        assert contents(tmp_path) == files
        for name in ("-a", "a", partial_name("a")):
            (tmp_path / name).unlink()


def test_a_download_does_not_go_on_in_a_file_that_has_another_name(client, ns, tmp_path):
    """After `cp -al`, the partial file of one folder is the finished file of the other."""
    client.put(f"{ns}/a", b"new")
    (tmp_path / "down").mkdir()
    (tmp_path / "finished").write_bytes(b"old")
    os.link(tmp_path / "finished", tmp_path / "down" / partial_name("a"))
    client.download(ns, tmp_path / "down")
    assert ((tmp_path / "finished").read_bytes(), (tmp_path / "down/a").read_bytes()) == (b"old", b"new")


def test_a_link_that_is_downloaded_again_is_replaced_and_not_followed(client, ns, tmp_path):
    for month in ("june", "july"):
        (tmp_path / month).mkdir()
        client.publish(ns, [Put("latest", month.encode(), metadata={"mode": "120777"})])
        client.download(f"{ns}/latest", tmp_path / "latest")
        assert (os.readlink(tmp_path / "latest"), os.listdir(tmp_path / "june")) == (month, [])


@pytest.mark.parametrize("reader", ["open", "cat", "open_files"])
def test_a_checking_cache_reads_a_file_that_changes_during_every_download(client, ns, tmp_path, reader, monkeypatch):
    fetch, written = _Saver._fetch_whole, [b"first"]

    def overtaken(*arguments):
        fetch(*arguments)
        written.append(os.urandom(8))
        client.put(f"{ns}/a", written[-1])

    client.put(f"{ns}/a", b"first")
    monkeypatch.setattr(_Saver, "_fetch_whole", overtaken)
    assert READERS[reader](cache_with("filecache", tmp_path, check_files=True), f"{ns}/a") in written


@pytest.mark.parametrize("reader", ["open", "cat", "open_files"])
def test_a_slow_download_does_not_replace_a_checking_cache_s_newer_copy(client, ns, tmp_path, reader, monkeypatch):
    cache, read = cache_with("filecache", tmp_path, check_files=True), READERS[reader]
    client.put(f"{ns}/a", b"old")
    after_first(monkeypatch, _Saver, "_fetch_whole", lambda: (client.put(f"{ns}/a", b"new"), read(cache, f"{ns}/a")))
    assert read(cache, f"{ns}/a") in (b"old", b"new")
    assert read(cache, f"{ns}/a") == b"new"


def test_a_checking_cache_gives_a_local_name_that_lasts_though_the_file_has_just_changed(client, ns, tmp_path, monkeypatch):
    client.put(f"{ns}/a", b"old")
    after_first(monkeypatch, _Saver, "_fetch_whole", lambda: client.put(f"{ns}/a", b"new"))
    local = fsspec.open_local(f"filecache::varve://{ns}/a", filecache={"cache_storage": str(tmp_path), "check_files": True})
    assert Path(local).read_bytes() == b"new"


def test_a_cache_that_has_not_heard_of_a_neighbour_s_copy_leaves_it_there(client, ns, tmp_path, monkeypatch):
    """The neighbour may have its name from `open_local`."""
    client.put(f"{ns}/a", b"whole")
    first, second, seen = cache_with("filecache", tmp_path), cache_with("filecache", tmp_path), []
    with first.open(f"{ns}/a") as file:
        after_first(monkeypatch, type(second), "_check_file", lambda: seen.append(os.path.exists(file.name)))
    assert (second.cat(f"{ns}/a"), seen) == (b"whole", [True])
