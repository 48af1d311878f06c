"""A call of the file system that takes several requests undoes no write that comes between them, and sees none."""

import fsspec
import pytest
from conftest import new_namespace

import varve


@pytest.fixture
def fs():
    return fsspec.filesystem("varve", skip_instance_cache=True)


@pytest.fixture(params=["branch", "transaction"])
def work(request, client, ns):
    return client.create_branch(ns, "work") if request.param == "branch" else client.transaction(ns)


def test_of_two_who_append_to_an_uncommitted_file_one_wins(fs, work):
    work.put("log", b"0")
    first, second = fs.open(work.url("log"), "ab"), fs.open(work.url("log"), "ab")
    first.write(b"1")
    second.write(b"2")
    first.close()
    with pytest.raises(varve.Conflict):
        second.close()
    with fs.open(work.url("log"), "ab") as third:
        third.write(b"3")
    assert work.read("log") == b"013"


def test_a_move_of_an_uncommitted_file_deletes_only_what_it_has_copied(client, fs, work, monkeypatch):
    other, publish = new_namespace(client), fs._publish
    work.put("a", b"copied")

    def overwrite_after(*arguments):
        publish(*arguments)
        work.put("a", b"newer")

    with monkeypatch.context() as patch, pytest.raises(varve.Conflict):
        patch.setattr(fs, "_publish", overwrite_after)
        fs.mv(work.url("a"), f"{other}/a")
    fs.mv(work.url("a"), f"{other}/a")
    assert (fs.exists(work.url("a")), client.read(f"{other}/a")) == (False, b"newer")


def test_an_etag_is_refused_where_it_would_not_be_obeyed(client, ns, work):
    client.put(f"{ns}/a", b"")
    with pytest.raises(varve.Invalid):
        client.publish(ns, [varve.Put("a", b"", if_etag=client.stat(f"{ns}/a").etag)])
    with pytest.raises(varve.Invalid):
        work.publish([varve.Delete("", recursive=True, if_etag="other")])


def test_a_move_out_of_a_version_is_refused_before_it_copies(client, fs, ns):
    other = new_namespace(client)
    client.put(f"{ns}/a", b"")
    with pytest.raises(varve.Invalid):
        fs.mv(f"{ns}@v1/a", f"{other}/a")
    assert client.namespace(other).head == 0


def test_the_ranges_of_one_call_are_of_one_version(client, fs, ns, monkeypatch):
    client.put(f"{ns}/a", b"old old")
    read = fs.client.read

    def overwrite_after(*arguments):
        data = read(*arguments)
        client.put(f"{ns}/a", b"new new")
        return data

    monkeypatch.setattr(fs.client, "read", overwrite_after)
    assert fs.cat_ranges([f"{ns}/a"] * 2, [0, 4], [3, 7]) == [b"old", b"old"]


def test_an_exclusive_write_through_a_cache_replaces_nothing(client, ns):
    with pytest.raises(FileExistsError), fsspec.open(f"simplecache::varve://{ns}/a", "xb") as file:
        client.put(f"{ns}/a", b"first")
        file.write(b"second")
    assert client.read(f"{ns}/a") == b"first"
