"""Once a write through a cache has returned, no read through that cache begins with what it has replaced."""

import os

import pytest
from test_cached_copies import READERS
from test_cached_writers import cache, new_cache, simple, write  # noqa: F401

import varve

# ruff: noqa: F811


@pytest.mark.parametrize("slow", ["download", "write"])
@pytest.mark.parametrize("step", [1, 2])
def test_an_overtaken_copy_is_not_served_even_while_its_call_goes_on(client, ns, cache, slow, step, monkeypatch, tmp_path):
    """The write comes just before one of the slow call's renames, and the read just after the rename."""
    client.put(f"{ns}/a", b"old")
    other, rename, steps, seen = new_cache(type(cache).protocol, tmp_path), os.replace, [], []
    copy = str(tmp_path / cache.hash_name(f"{ns}/a"))

    def overtaken(source, target, **options):
        steps.append(target)
        if len(steps) < step and os.path.basename(target) != os.path.basename(copy):
            return rename(source, target, **options)
        monkeypatch.undo()
        write(other, f"{ns}/a", "wb", b"new")
        assert other.cat(f"{ns}/a") == b"new"
        try:
            return rename(source, target, **options)
        finally:
            seen.append(other.cat(f"{ns}/a"))

    monkeypatch.setattr(os, "replace", overtaken)
    if slow == "write":
        write(cache, f"{ns}/a", "wb", b"old")
    else:
        assert cache.cat(f"{ns}/a") in (b"old", b"new")
    assert (seen, cache.cat(f"{ns}/a")) == ([b"new"], b"new")


@pytest.mark.parametrize("reader", READERS)
def test_a_read_ends_although_each_download_is_overtaken(client, ns, cache, reader, monkeypatch, tmp_path):
    client.put(f"{ns}/a", b"old")
    other, fetch = new_cache(type(cache).protocol, tmp_path), varve._downloads._Saver._fetch_whole

    def overtaken(*arguments):
        fetch(*arguments)
        for file in [other.open(f"{ns}/a", "wb") for _ in range(2)]:  # Two at once leave no copy.
            file.write(b"new")
            file.close()

    monkeypatch.setattr(varve._downloads._Saver, "_fetch_whole", overtaken)
    try:
        assert READERS[reader](cache, f"{ns}/a") in (b"old", b"new")
    except varve.Conflict:
        assert reader == "r+"
    assert client.read(f"{ns}/a") == b"new"
    assert len([name for name in os.listdir(tmp_path) if name != "cache"]) <= 1  # The count of writes.


def test_ranges_that_are_asked_for_by_url_come_from_the_same_copy(ns, simple):
    for data in (b"old", b"new"):
        write(simple, f"varve://{ns}/a", "wb", data)
        assert simple.cat_ranges([f"varve://{ns}/a"], [0], [3]) == [data]


def test_a_write_that_cannot_be_counted_is_no_failure_and_leaves_no_old_copy(client, ns, cache, tmp_path):
    write(cache, f"{ns}/a", "wb", b"old")
    assert cache.cat(f"{ns}/a") == b"old"
    (tally,) = tmp_path.glob("varve-writes-*")
    tally.unlink()
    tally.symlink_to("/dev/full")  # As for another user's file, which root could write to.
    write(cache, f"{ns}/a", "wb", b"new")
    assert client.read(f"{ns}/a") == cache.cat(f"{ns}/a") == b"new"
