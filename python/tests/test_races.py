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

    with monkeypatch.context() as patch, pytest.raises(varve.Unknown, match="a condition failed"):
        patch.setattr(fs, "_publish", overwrite_after)
        fs.mv(work.url("a"), f"{other}/a")
    fs.mv(work.url("a"), f"{other}/a")
    assert (fs.exists(work.url("a")), client.read(f"{other}/a")) == (False, b"newer")


@pytest.mark.parametrize("source, target", [("d/a", "d/a"), ("d/*", "d/")])
def test_a_copy_of_a_file_onto_itself_undoes_no_write(client, fs, ns, monkeypatch, source, target):
    client.put(f"{ns}/d/a", b"old")
    publish = fs._publish

    def overwrite_before(*arguments):
        client.put(f"{ns}/d/a", b"newer")
        publish(*arguments)

    monkeypatch.setattr(fs, "_publish", overwrite_before)
    fs.copy(f"{ns}/{source}", f"{ns}/{target}")
    assert client.read(f"{ns}/d/a") == b"newer"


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


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("while_open", [False, True])
def test_an_append_through_a_cache_undoes_no_other(client, ns, cache, while_open):
    def append(data, meanwhile=False):
        with fsspec.open(f"{cache}::varve://{ns}/log", "ab") as file:
            file.write(data)
            if meanwhile:
                client.put(f"{ns}/log", b"12")

    if cache == "filecache":  # It appends only to what is there.
        client.put(f"{ns}/log", b"")
    append(b"1")
    if not while_open:
        client.put(f"{ns}/log", b"12")
    with pytest.raises(varve.Conflict):
        append(b"3", while_open)
    append(b"3")
    assert client.read(f"{ns}/log") == b"123"


def test_an_append_to_several_files_through_a_cache_replaces_none(client, ns):
    with fsspec.open_files([f"simplecache::varve://{ns}/log"], "ab") as files:
        files[0].write(b"1")
    with pytest.raises(varve.Conflict), fsspec.open_files([f"simplecache::varve://{ns}/log"], "ab") as files:
        files[0].write(b"2")  # The cache has not fetched what is there.
    assert client.read(f"{ns}/log") == b"1"


def test_an_append_to_several_files_through_a_cache_is_applied_once(client, ns, monkeypatch):
    opened = fsspec.open_files([f"simplecache::varve://{ns}/log"], "ab")
    publish = opened.fs.fs.client.publish

    def append_after(*arguments, **options):
        publish(*arguments, **options)
        client.put(f"{ns}/log", b"12")

    monkeypatch.setattr(opened.fs.fs.client, "publish", append_after)
    with opened as files:
        files[0].write(b"1")
    assert (client.read(f"{ns}/log"), client.namespace(ns).head) == (b"12", 2)


@pytest.mark.parametrize(("mode", "layered"), [("ab", True), ("r+b", False)])
def test_a_change_to_a_cache_s_old_copy_undoes_no_other(client, fs, ns, mode, layered):
    beneath, path = (fsspec.filesystem("dir", path=ns, fs=fs), "log") if layered else (fs, f"{ns}/log")
    cache = fsspec.filesystem("simplecache", fs=beneath, skip_instance_cache=True)

    def append(data):
        with cache.open(path, mode) as file:
            file.seek(0, 2)
            file.write(data)

    client.put(f"{ns}/log", b"")
    append(b"1")
    client.put(f"{ns}/log", b"12")
    with pytest.raises(varve.Conflict):
        append(b"3")
    append(b"3")
    assert client.read(f"{ns}/log") == b"123"
