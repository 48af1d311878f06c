import array
import io
import json
import multiprocessing
import os
import pickle
import random
import subprocess
import time
import tracemalloc
from dataclasses import replace

import pytest
from conftest import eventually, new_namespace
from proxy import pass_on

import varve
from varve import Copy, Delete, Put, Restore

ODD = ["a b/c  d.txt", "plus+and%20percent%2F", "q?x=1&y=2#z", "ünï/日本語/🛰.tif", "line\r\nbreak", "star*[1]", ".hidden/..."]


def tree(client, address):
    return {file.path: client.read(f"{address}/{file.path}") for file in client.ls(address, recursive=True)}


def test_a_transaction_shows_nothing_and_then_all(client, ns):
    with varve.transaction(ns, message="June", author="ada", key="job") as txn:
        txn.put("a", b"1", content_type="text/plain", metadata={"lab": "12"})
        txn.publish([Put("b", b"2"), Put("c", b"3")])
        txn.delete("c")
        assert (txn.read("b"), tree(client, ns)) == (b"2", {})
    assert (txn.base, txn.version, txn.replayed, tree(client, ns)) == (0, 1, False, {"a": b"1", "b": b"2"})
    file, (entry,) = client.stat(f"varve://{ns}/a"), client.log(ns)
    assert (file.size, file.version, file.content_type, file.metadata) == (1, 1, "text/plain", {"lab": "12"})
    assert (entry.message, entry.author, entry.changes, entry.time) == ("June", "ada", 2, file.modified)
    assert entry.committer and abs(entry.time.timestamp() - time.time()) < 600


def test_a_job_that_is_run_again_commits_once(client, ns):
    for replayed in (False, True):
        with client.transaction(ns, key="job") as txn:
            txn.put("a", b"1")
        assert (txn.version, txn.replayed) == (1, replayed)
    with pytest.raises(varve.Invalid), client.transaction(ns, key="job") as txn:
        txn.put("a", b"other")
    assert (client.namespace(ns).head, client.namespace(ns).transactions) == (1, 0)


def test_an_exception_aborts_and_the_first_committer_wins(client, ns):
    with pytest.raises(ZeroDivisionError), client.transaction(ns) as txn:
        txn.put("a", b"1")
        raise ZeroDivisionError
    with pytest.raises(varve.Conflict) as caught, client.transaction(ns) as txn:
        txn.put("a", b"ours")
        client.put(f"{ns}/a", b"theirs")
    assert (caught.value.paths, txn.version, tree(client, ns)) == ({"a": 1}, None, {"a": b"theirs"})
    assert client.join(caught.value.transaction).read("a") == b"ours"
    assert (txn.commit(on_conflict="ours").version, tree(client, ns)) == (2, {"a": b"ours"})
    assert client.namespace(ns).transactions == 0


def test_a_block_keeps_its_transaction_alive(client, ns):
    with client.transaction(ns, ttl=4) as txn:
        txn.put("a", b"1")
        client.transaction(ns, ttl=4)
        eventually(lambda: client.namespace(ns).transactions == 1)
    assert txn.version == 1


def test_more_changes_than_one_write_holds_go_in_parts(client, ns):
    puts = [Put(f"{i:04}", b"x") for i in range(2100)]
    with client.transaction(ns) as txn:
        with pytest.raises(varve.Invalid):
            txn.publish([*puts, Copy("0000", "copy")])
        txn.publish(puts)
    assert [file.path for file in client.ls(ns)] == [put.path for put in puts]
    assert len(list(client.diff(f"{ns}@v0"))) == 2100


def test_history(client, ns):
    client.publish(ns, [Put("d/a", b"1"), Put("d/b", b"2"), Put("e", b"3")], if_head=0)
    assert client.create_snapshot(ns, "paper").version == 1
    client.publish(
        ns, [Copy("d/", "f/", recursive=True, move=True), Put("e", b"33", if_version=1), Delete("no", missing_ok=True)]
    )
    with pytest.raises(varve.Conflict):
        client.publish(ns, [Delete("e")], if_head=0)
    assert [(d.path, d.kind) for d in client.diff(f"{ns}@paper/d/")] == [("d/a", "deleted"), ("d/b", "deleted")]
    assert [(d.size_before, d.size_after) for d in client.diff(f"{ns}@v2/e", "v1")] == [(2, 1)]
    assert [(file.path, file.is_folder) for file in client.ls(ns)] == [("e", False), ("f/", True)]
    client.publish(ns, [Restore("", "paper")])
    assert tree(client, ns) == tree(client, f"{ns}@paper") == {"d/a": b"1", "d/b": b"2", "e": b"3"}
    assert [(entry.version, entry.action) for entry in client.log(f"{ns}/d/a")] == [
        (3, "written"),
        (2, "deleted"),
        (1, "written"),
    ]
    assert [(snapshot.name, snapshot.version) for snapshot in client.snapshots(ns)] == [("paper", 1)]
    client.delete_snapshot(ns, "paper")
    assert not list(client.snapshots(ns))


def test_a_listing_and_a_log_go_through_their_pages_at_one_version(client, ns):
    for i in range(105):
        client.put(f"{ns}/{i:03}", b"")
    listing = client.ls(ns, page_size=10)
    next(listing)
    client.delete(ns, recursive=True)
    assert len(list(listing)) == 104
    assert [entry.version for entry in client.log(ns)] == list(range(106, 0, -1))


def test_a_range_is_a_slice(client, ns):
    client.publish(ns, [Put("a", b"0123456789"), Put("empty", b"")])
    for path, data in {"a": b"0123456789", "empty": b""}.items():
        for start in (0, 3, 10, 99, -3, -99):
            for end in (None, 0, 3, 5, 99, -2):
                assert client.read(f"{ns}/{path}", start, end) == data[start:end], (path, start, end)


def test_an_open_file_keeps_its_contents(client, ns):
    data = os.urandom(1 << 20)
    client.put(f"{ns}/a", data)
    with client.open(f"{ns}/a") as file:
        client.delete(f"{ns}/a")
        assert (file.read(5), file.seek(-7, os.SEEK_END), file.read()) == (data[:5], len(data) - 7, data[-7:])
        assert (file.seek(300_000), file.read()) == (300_000, data[300_000:])


def test_refs_count_back_and_go_by_date_and_stay_put_once_read(client, ns):
    for text in (b"1", b"2", b"3"):
        client.publish(ns, [Put("a", text), Put("b", text)])
    client.create_snapshot(f"{ns}@~1", "v1.0")
    refs = {"~2": b"1", "v1.0": b"2", "v1.0~1": b"1", "2999-01-01": b"3", "2999-01-01T12:00:00+02:00~1": b"2"}
    assert {ref: client.read(f"{ns}@{ref}/a") for ref in refs} == refs
    listing = iter(client.ls(f"{ns}@~1/", page_size=1))
    with client.pinned(f"{ns}@~1/a") as pinned:
        first = next(listing)
        client.put(f"{ns}/a", b"4")
        assert (client.read(pinned), first.version, next(listing).version) == (b"2", 2, 2)


def test_a_pinned_version_does_not_expire_and_an_expired_one_is_no_missing_file(client):
    ns = new_namespace(client, keep_versions=1)
    client.publish(ns, [Put("a", b"old"), Put("same", b"same")])
    with client.pinned(f"{ns}/a") as pinned:
        for _ in range(3):
            client.put(f"{ns}/a", b"new")
        assert (client.read(pinned), client.namespace(ns).transactions) == (b"old", 1)
    same, replaced = client.open(f"{ns}/same"), client.open(f"{ns}/a")
    client.put(f"{ns}/a", b"newer")
    eventually(lambda: client.namespace(ns).oldest == 5)
    assert same.read() == b"same"
    with pytest.raises(varve.Unavailable):
        replaced.read()
    with pytest.raises(varve.NotFound) as caught:
        client.read(pinned)
    assert not isinstance(caught.value, FileNotFoundError)
    with pytest.raises(FileNotFoundError):
        client.read(f"{ns}/never")


def test_every_kind_of_content(client, ns, tmp_path):
    (tmp_path / "file").write_bytes(b"file")
    stream, numbers = io.BytesIO(b"a stream"), array.array("d", [1, 2])
    stream.seek(2)
    with subprocess.Popen(["echo", "pipe"], stdout=subprocess.PIPE) as echo:
        contents = [tmp_path / "file", stream, echo.stdout, numbers, memoryview(b"s.t.e.p")[::2], bytearray()]
        client.publish(ns, [Put(str(i), content) for i, content in enumerate(contents)])
    assert list(tree(client, ns).values()) == [b"file", b"stream", b"pipe\n", numbers.tobytes(), b"step", b""]
    with pytest.raises(TypeError):
        client.put(f"{ns}/a", "text, or a file's name?")


@pytest.mark.parametrize("new_size", [1 << 20, 9 << 20])
def test_a_file_that_changes_size_publishes_nothing(client, ns, tmp_path, new_size):
    (tmp_path / "a").write_bytes(bytes(4 << 20))
    with pytest.raises(varve.Invalid, match="size changed"):
        client.upload(tmp_path, ns, progress=lambda *_: os.truncate(tmp_path / "a", new_size))
    assert client.namespace(ns).head == 0


def test_a_refusal_in_the_middle_of_an_upload_is_heard(client, ns):
    with pytest.raises(varve.Invalid, match="is not a path"):
        client.publish(ns, [Put("a", bytes(2 << 20)), Put("../b", bytes(64 << 20))])


def test_a_tree_goes_up_as_one_commit_and_comes_back_in_bounded_memory(client, ns, tmp_path, monkeypatch):
    monkeypatch.setattr("varve._downloads.SHARE_BYTES", 8 << 20)
    files = {name: os.urandom(1000 * i) for i, name in enumerate(ODD)} | {
        f"large/{i}": os.urandom((20 << 20) + i) for i in (0, 1)
    }
    for name, data in files.items():
        (tmp_path / "up" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "up" / name).write_bytes(data)
    total, up, down = sum(map(len, files.values())), [], []
    tracemalloc.start()
    assert client.upload(tmp_path / "up", f"{ns}/t", progress=lambda *told: up.append(told)).version == 1
    client.download(f"{ns}/t", tmp_path / "down", progress=lambda *told: down.append(told))
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 10 << 20
    assert {str(p.relative_to(tmp_path / "down")): p.read_bytes() for p in (tmp_path / "down").rglob("*") if p.is_file()} == files
    assert up[-1] == down[-1] == (total, total) and len(up) > 100 < len(down)


def test_a_download_that_fails_leaves_the_old_file(client, ns, tmp_path):
    client.put(f"{ns}/a", bytes(1 << 20))
    (tmp_path / "a").write_bytes(b"old")
    with pytest.raises(ZeroDivisionError):
        client.download(f"{ns}/a", tmp_path, progress=lambda *_: 1 / 0)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"a": b"old"}


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_children_share_a_client_and_a_transaction(client, ns):
    def work(i):
        for turn in range(20):
            txn.put(f"{i}/{turn}", data := os.urandom(5000))
            assert txn.read(f"{i}/{turn}") == data
        assert stream.read() == whole[10:]
        txn.__exit__(None, None, None)

    client.put(f"{ns}/whole", whole := os.urandom(4 << 20))
    with client.transaction(ns) as txn, client.open(f"{ns}/whole") as stream:
        stream.read(10)
        children = [multiprocessing.get_context("fork").Process(target=work, args=(i,), daemon=True) for i in range(4)]
        for child in children:
            child.start()
        assert stream.read() == whole[10:]
        for child in children:
            child.join(60)
        assert ([child.exitcode for child in children], client.namespace(ns).head) == ([0] * 4, 1)
        pickle.loads(pickle.dumps(txn)).put("pickled", b"")
    assert client.namespace(ns).files == 82


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_leaves_its_parents_connection_alone(client, behind, proxy, ns):
    client.put(f"{ns}/a", b"a")
    ports = []
    proxy.always["files"] = lambda request: (ports.append(request.client_address[1]), pass_on(request))
    behind.read(f"{ns}/a")
    child = multiprocessing.get_context("fork").Process(target=behind.read, args=(f"{ns}/a",), daemon=True)
    child.start()
    child.join(60)
    behind.read(f"{ns}/a")
    assert ports[0] == ports[2] != ports[1]


def test_a_seeded_job_keeps_its_random_sequence(ns):
    state = random.getstate()
    varve.Client().put(f"{ns}/a", bytes(2 << 20))
    assert random.getstate() == state


def test_the_config_is_found_as_the_command_line_finds_it(tmp_path, monkeypatch):
    def write(name, **fields):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(json.dumps(fields))

    for name in [name for name in os.environ if name.startswith(("VARVE_", "XDG_"))]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HOME", str(tmp_path))
    with pytest.raises(varve.Invalid, match="no cluster is known"):
        varve.Config.load()
    write(".local/share/varve/dev/cluster.json", endpoints=["dev:1"])
    assert varve.Config.load().urls() == ["http://dev:1"]
    write(".config/varve/config.json", endpoints=["a:1"], access_key="key", secret_key="hidden", ca_file="ca.pem")
    config = varve.Config.load()
    assert (config.urls(), config.ca_file) == (["https://a:1"], str(tmp_path / ".config/varve/ca.pem"))
    assert "hidden" not in repr(config)
    assert varve.Config.load(endpoints=["b:1"]) == varve.Config(["b:1"])
    write("named.json", endpoints=["c:1"], access_key="key", secret_key="hidden")
    monkeypatch.setenv("VARVE_CONFIG", str(tmp_path / "named.json"))
    monkeypatch.setenv("VARVE_ACCESS_KEY", "other")
    monkeypatch.setenv("VARVE_CA_FILE", "/ca.pem")
    assert varve.Config.load() == varve.Config(("c:1",), "other", "", "/ca.pem")


def test_a_quota_refuses_writes_until_it_is_lifted(client):
    ns = new_namespace(client, quota_bytes=1 << 20)
    client.put(f"{ns}/a", b"a" * 1000)
    client.set_quota(ns, 1000)
    for bad in (0, -1, 1.5, "1GiB", True, 1 << 64):
        with pytest.raises(varve.Invalid):
            client.set_quota(ns, bad)
    assert (client.namespace(ns).quota_bytes, client.namespace(ns).stored_bytes) == (1000, 1000)
    with pytest.raises(varve.Full, match="quota of 1000"):
        client.put(f"{ns}/b", b"b")
    client.set_quota(ns, None)
    client.put(f"{ns}/b", b"b")
    assert client.namespace(ns).quota_bytes == 0


def test_a_transaction_may_be_larger_than_the_cap(client):
    ns = new_namespace(client, max_staged_bytes=2 << 20, hard_cap=False)
    files = {str(i): os.urandom(1 << 20) for i in range(5)}
    with client.transaction(ns) as txn:
        for path, data in files.items():
            client.put(txn.url(path), data)
        assert client.namespace(ns).uncapped_bytes >= 5 << 20
    assert client.namespace(ns).stored_bytes == 5 << 20


def test_room_is_refused_before_the_work(client):
    ns = new_namespace(client, max_staged_bytes=256 << 20)
    with pytest.raises(varve.VarveError, match="stag"):
        varve.Client(replace(client.config, retry_budget=0.1)).transaction(ns, size=1 << 30)
    with client.transaction(ns, size=1 << 20) as txn:
        txn.put("a", b"a")
