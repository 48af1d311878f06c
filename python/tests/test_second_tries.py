"""Calls that are repeated, refused, or overtaken between two of their steps."""

import io
from contextlib import suppress

import fsspec
import pytest

import varve


@pytest.fixture
def fs():
    return fsspec.filesystem("varve", skip_instance_cache=True)


def test_a_put_that_is_repeated_with_its_file_publishes_the_same_bytes(client, ns):
    client.put(f"{ns}/a", b"old")
    (file := io.BytesIO(b"skipped, whole")).seek(9)
    with pytest.raises(varve.Conflict):
        client.put(f"{ns}/a", file, if_version=varve.ABSENT)
    client.put(f"{ns}/a", file, if_version=1)
    assert client.read(f"{ns}/a") == b"whole"


@pytest.mark.parametrize("options", [{}, {"on_error": "raise"}])
def test_a_walk_that_is_refused_does_not_just_end(fs, ns, options, monkeypatch):
    def refuse(*_, **__):
        raise varve.Denied("the key is revoked")

    fs.pipe(f"{ns}/folder/a", b"")
    assert list(fs.walk(f"{ns}/missing")) == []
    assert next(walk := fs.walk(ns, **options)) == (ns, ["folder"], [])
    monkeypatch.setattr(fs.client, "_entries", refuse)
    assert list(walk) == [(f"{ns}/folder", [], ["a"])]
    with pytest.raises(varve.Denied):
        next(fs.walk(ns, **options))


def test_a_second_start_does_not_drop_the_writes_of_an_open_transaction(client, fs, ns):
    fs.start_transaction()
    fs.pipe(f"{ns}/a", b"1")
    with suppress(varve.Invalid):
        fs.start_transaction()
    fs.end_transaction()
    assert client.read(f"{ns}/a") == b"1"


def test_a_write_that_meets_the_end_of_its_transaction_is_applied_or_refused(client, fs, ns, monkeypatch):
    transaction = fs.start_transaction()
    locate = transaction.locate

    def end_first(*arguments):
        fs.end_transaction()  # As another thread might.
        return locate(*arguments)

    monkeypatch.setattr(transaction, "locate", end_first)
    with suppress(varve.Invalid):
        fs.pipe_file(f"{ns}/a", b"1")
        assert client.read(f"{ns}/a") == b"1"
    assert client.namespace(ns).transactions == 0


def test_an_append_on_a_branch_depends_on_the_contents_that_it_read(client, fs, ns, monkeypatch):
    branch = client.create_branch(ns, "work")
    branch.put("log", b"first")
    look_up = varve.reader.look_up

    def overtaken(*arguments):
        branch.put("log", b"undone")
        return look_up(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(varve.reader, "look_up", overtaken)
        file = fs.open(branch.url("log"), "ab")
    branch.put("log", b"first")
    with pytest.raises(varve.Conflict):
        file.close()


@pytest.mark.parametrize("mode", ["wb", "w", "ab"])
def test_a_file_that_is_opened_as_its_transaction_ends_is_published_or_refused(client, fs, ns, mode, monkeypatch):
    fs.start_transaction()
    locate = fs._locate

    def end_first(*arguments, **options):
        monkeypatch.undo()
        fs.end_transaction()  # As another thread might.
        return locate(*arguments, **options)

    monkeypatch.setattr(fs, "_locate", end_first)
    with suppress(varve.Invalid):
        with fs.open(f"{ns}/a", mode) as file:
            file.write(b"1" if "b" in mode else "1")
        assert client.read(f"{ns}/a") == b"1"


def test_a_read_that_meets_the_end_of_a_transaction_is_answered(client, fs, ns, monkeypatch):
    client.put(f"{ns}/a", b"old")
    transaction = fs.start_transaction()
    fs.pipe(f"{ns}/a", b"new")
    locate = transaction.locate

    def end_first(*arguments):
        fs.end_transaction()
        return locate(*arguments)

    monkeypatch.setattr(transaction, "locate", end_first)
    assert fs.cat(f"{ns}/a") == b"new"


def test_a_walk_does_what_it_is_told_to_do_with_a_refusal(fs, ns, monkeypatch):
    def refuse(*_, **__):
        raise varve.Denied("the key is revoked")

    fs.pipe(f"{ns}/folder/a", b"")
    heard = []
    walks = [fs.walk(ns, on_error=on_error) for on_error in ("omit", heard.append)]
    monkeypatch.setattr(fs.client, "_entries", refuse)
    assert ([list(walk) for walk in walks], len(heard)) == ([[], []], 1)


@pytest.mark.parametrize("start", [lambda cache: cache.start_transaction(), lambda cache: cache.transaction.start()])
def test_a_second_start_does_not_drop_the_writes_of_a_cache_s_transaction(client, ns, start, tmp_path):
    cache = fsspec.filesystem("simplecache", target_protocol="varve", cache_storage=str(tmp_path), skip_instance_cache=True)
    cache.start_transaction()
    cache.pipe(f"{ns}/a", b"1")
    with suppress(varve.Invalid):
        start(cache)
    cache.end_transaction()
    assert client.read(f"{ns}/a") == b"1"


def test_a_write_to_a_branch_undoes_none_that_came_after_its_look_even_with_the_same_bytes(client, fs, ns):
    branch = client.create_branch(ns, "work")
    branch.put("log", b"1")
    (seen,) = client.ls(branch.url())
    file = fs.open(branch.url("log"), "ab")
    branch.put("log", b"1", metadata={"checked": "yes"})
    for write in file.close, lambda: branch.publish([varve.Delete("log", if_seen=seen)]):
        with pytest.raises(varve.Conflict):
            write()
    branch.publish([varve.Delete("log", if_seen=client.stat(branch.url("log")))])
