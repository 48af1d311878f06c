"""A write does just what its caller has said: no condition, folder or branch is dropped or taken for another."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import fsspec
import pytest
import zarr
from test_branches import contents

import varve
from varve import Client, Delete, Put
from varve._gateways import Gateways


@pytest.fixture
def fs() -> Any:
    return fsspec.filesystem("varve", skip_instance_cache=True)


def test_a_condition_is_obeyed_or_refused(client: Client, fs: Any, ns: str) -> None:
    for data in b"first", b"theirs":
        client.publish(ns, [Put("a", data), Put("b", b"stale")])
    path, work = f"{ns}/a", client.create_branch(ns, "work")
    cache = fsspec.filesystem("simplecache", fs=fs)
    listed = next(client.ls(work.url("a")))
    for write in (
        lambda: fs.pipe(path, b"stale", if_version=1),
        lambda: cache.pipe(path, b"stale", if_version=1),
        lambda: fs.put(__file__, path, if_version=1),
        lambda: fs.open(path, "wb", if_version=1).close(),
    ):
        with pytest.raises(varve.Conflict):
            write()
    for write in (
        lambda: work.publish([Put("a", b"stale", if_etag=listed.etag)]),
        lambda: work.publish([Delete("a", if_etag=listed.etag)]),
        lambda: fs.pipe_file(path, b"more", mode="append"),
        lambda: fs.pipe(path, b"stale", if_head=1),
        lambda: fs.open(path, "wb", IfNoneMatch="*"),
        lambda: fsspec.open(f"varve://{path}", "wb", if_version=1),
        lambda: fsspec.open(f"varve://{path}", "wb", autocommit=False),
        lambda: fsspec.open(f"simplecache::varve://{path}", "wb", if_version=1),
        lambda: fs.open(path, "ab", if_version=1),
        lambda: fs.cp(f"{ns}/b", path, if_version=1),
        lambda: fs.mv(f"{ns}/b", path, if_version=1),
    ):
        with pytest.raises(varve.Invalid):
            write()
    with pytest.raises(varve.Invalid), cache.transaction:
        cache.pipe(path, b"stale", if_version=1)
    assert client.read(path) == work.read("a") == b"theirs"
    fs.pipe(path, b"ours", if_version=2)


def test_what_is_of_a_whole_namespace_refuses_a_folder(client: Client, ns: str) -> None:
    for make in client.transaction, lambda at: client.create_branch(at, "work"):
        with pytest.raises(varve.Invalid, match="has a path"):
            make(f"{ns}/run2/")


def test_a_snapshot_of_an_absent_folder_is_not_one_of_the_whole_namespace(client: Client, ns: str) -> None:
    client.put(f"{ns}/run1/a", b"a")
    with pytest.raises(varve.NotFound, match="no file under"):
        client.create_snapshot(f"{ns}/run2/", "paper")
    assert not list(client.snapshots(ns))


@pytest.mark.parametrize("source", ["in", "in/*"])
@pytest.mark.parametrize("ref", ["", "@work"])
def test_a_move_takes_no_half_of_a_commit(
    client: Client, fs: Any, ns: str, monkeypatch: pytest.MonkeyPatch, source: str, ref: str
) -> None:
    client.create_branch(ns, "work")
    ns += ref

    def commit(part: str) -> None:
        client.publish(ns, [Put(f"in/{part}", b""), Put("in/index", part.encode())])

    commit("first")
    publish = fs._publish
    monkeypatch.setattr(fs, "_publish", lambda *arguments: (commit("second"), publish(*arguments)))
    if "*" in source:
        with pytest.raises(varve.Conflict):
            fs.mv(f"{ns}/{source}", f"{ns}/out", recursive=True)
    else:
        fs.mv(f"{ns}/{source}", f"{ns}/out", recursive=True)
    top = "in" if "*" in source else "out"
    assert contents(client, ns) == {f"{top}/first": b"", f"{top}/second": b"", f"{top}/index": b"second"}


@pytest.mark.parametrize(("to", "gives"), [("e", "e/d/a"), ("f", "f/a"), ("f/", "f/d/a"), ("d/inner", "d/inner/a")])
def test_a_folder_moves_to_where_fsspec_copies_it(client: Client, fs: Any, ns: str, to: str, gives: str) -> None:
    client.publish(ns, [Put("d/a", b""), Put("e/kept", b"")])
    fs.mv(f"{ns}/d", f"{ns}/{to}", recursive=True)
    assert set(contents(client, ns)) == {gives, "e/kept"}
    fs.mv(f"{ns}/{gives[:-1]}", ns, recursive=True)
    assert set(contents(client, ns)) == {"a", "e/kept"}


SPELLINGS = ["{}/d[1]", "{}/d[1]/", "varve://{}/d[1]", "varve://{}/d[1]/"]


@pytest.mark.parametrize("call", ["mv", "cp"])
@pytest.mark.parametrize("ref", ["", "@work"])
@pytest.mark.parametrize("source", [*SPELLINGS, "{}/d[[]1]"])
def test_two_spellings_of_a_folder_are_one_place(client: Client, fs: Any, ns: str, call: str, ref: str, source: str) -> None:
    files = {"d[1]/a": b"1", "d[1]/raw/b": b"2"}
    client.publish(ns, [Put(*file) for file in files.items()])
    client.create_branch(ns, "work")
    for to in [spelling.format(ns + ref) for spelling in SPELLINGS] + [Path(ns + ref, "d[1]")]:
        getattr(fs, call)(source.format(ns + ref), to, recursive=True)
        assert contents(client, ns + ref) == files, to
    assert call == "cp" or (client.namespace(ns).head, client.branches(ns)[0].changes) == (1, 0)


def test_what_is_moved_to_where_it_lies_stays(client: Client, fs: Any, ns: str) -> None:
    client.put(f"{ns}/d/a", b"1")
    fs.mv(f"{ns}/d/a", f"varve://{ns}/d/a")
    fs.mv([f"{ns}/d/a"], (f"varve://{ns}/d/a",))
    fsspec.filesystem("dir", path=ns, fs=fs).mv("d", "d/", recursive=True)
    assert client.namespace(ns).head == 1
    fs.mv(f"{ns}/d", ns, recursive=True)
    fs.mv(f"{ns}/d/a", f"{ns}/d")
    fs.mv(f"{ns}/d/*", f"varve://{ns}/d")
    assert contents(client, ns) == {"d/a": b"1"}


@pytest.mark.parametrize("call", ["mv", "cp"])
def test_a_pattern_that_matches_only_its_target_is_that_place(client: Client, fs: Any, ns: str, call: str) -> None:
    files = {"june/a": b"1", "june/raw/b": b"2", "may/c": b"3"}
    client.publish(ns, [Put(*file) for file in files.items()])
    for source in f"{ns}/j*", [f"varve://{ns}/j*"], f"{ns}/j*/":
        getattr(fs, call)(source, f"{ns}/june/", recursive=True)
        assert contents(client, ns) == files, source
    getattr(fs, call)(f"{ns}/*", f"{ns}/june", recursive=True)
    assert contents(client, ns).items() >= {f"june/{path}": data for path, data in files.items()}.items()


def test_a_file_is_not_the_folder_of_its_name(client: Client, fs: Any, ns: str) -> None:
    client.put(f"{ns}/a", b"1")
    fs.mv(f"{ns}/a", f"{ns}/a/")
    assert contents(client, ns) == {"a/a": b"1"}


def test_a_late_write_reaches_no_other_branch_of_its_name(client: Client, fs: Any, ns: str) -> None:
    first = client.create_branch(ns, "nightly")
    file = fs.open(first.url("a"), "wb")
    cached = fsspec.open("simplecache::" + first.url("a"), "wb").open()
    first.abort()
    client.create_branch(ns, "nightly")
    for write in file.close, cached.close, lambda: first.put("a", b""), lambda: first.upload(__file__):
        with pytest.raises(varve.NotFound):
            write()
    assert contents(client, f"{ns}@nightly") == {}


def test_no_later_part_of_a_large_write_reaches_another_branch_of_its_name(client: Client, ns: str) -> None:
    first = client.create_branch(ns, "nightly")

    def give_the_name_again(done: int, _total: int) -> None:
        if done == 1001:  # The first part has a thousand.
            first.abort()
            client.create_branch(ns, "nightly")

    with pytest.raises(varve.Unknown, match="part of the write"):
        client.publish(f"{ns}@nightly", [Put(str(i), b"1") for i in range(1001)], progress=give_the_name_again)
    assert contents(client, f"{ns}@nightly") == {}


def test_jobs_that_write_one_sparse_array_conflict(client: Client, ns: str) -> None:
    zarr.create_array(f"varve://{ns}/mask", shape=(4,), chunks=(2,), dtype="i1", fill_value=0)
    first, second = client.transaction(ns), client.transaction(ns)
    zarr.open_array(first.url("mask"))[:] = [1, 1, 0, 0]
    zarr.open_array(second.url("mask"))[:] = [0, 0, 2, 2]
    first.commit()
    with pytest.raises(varve.Conflict):
        second.commit()


def test_a_download_that_returns_is_on_the_disk(client: Client, ns: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    client.publish(ns, [Put("a", b"1"), Put("d/b", b"2"), Put("d/large", bytes(5 << 20))])
    synced: set[int] = set()
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(os.fstat(fd).st_ino))
    for _ in "fetched", "found equal":
        synced.clear()
        client.download(ns, tmp_path / "new/copy")
        assert synced >= {path.stat().st_ino for path in [tmp_path, *tmp_path.rglob("*")]}


def test_another_s_partial_file_never_gets_the_name(
    client: Client, ns: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    rename = os.replace

    def swap_first(source: str, *arguments: Any, **options: Any) -> None:
        (tmp_path / source).unlink()
        (tmp_path / source).write_bytes(b"half")
        rename(source, *arguments, **options)

    client.put(f"{ns}/a", b"whole")
    for name in "rename", "replace":
        monkeypatch.setattr(os, name, swap_first)
    with pytest.raises(varve.Invalid, match="was removed"):
        client.download(f"{ns}/a", tmp_path)
    assert not (tmp_path / "a").exists()


def test_a_standby_comes_last_and_without_its_mark() -> None:
    gateways = Gateways(varve.Config(["https://127.0.0.1:1", "https://127.0.0.1:2"]))
    gateways.hear("tiles", "127.0.0.1:3 +127.0.0.1:4")
    assert gateways.order("tiles")[:2] == ["https://127.0.0.1:3", "https://127.0.0.1:4"]


def test_a_stream_that_a_failed_write_has_used_up_is_refused(client: Client, ns: str) -> None:
    client.put(f"{ns}/a", b"good")
    with subprocess.Popen(["echo", "new"], stdout=subprocess.PIPE) as child:
        with pytest.raises(varve.Conflict):
            client.put(f"{ns}/a", child.stdout, if_version=varve.ABSENT)
        with pytest.raises(varve.Invalid, match="used up"):
            client.put(f"{ns}/a", child.stdout)
    assert client.read(f"{ns}/a", 1, 1 << 70) == b"ood"


@pytest.mark.parametrize("inner", ["", "/a"])
def test_a_removal_that_finds_nothing_deletes_nothing(
    client: Client, fs: Any, ns: str, monkeypatch: pytest.MonkeyPatch, inner: str
) -> None:
    def overtaken(to: varve.Address, changes: list[Delete], **options: Any) -> Any:
        if changes[0].missing_ok and not arrived:
            arrived.append(client.put(work.url("d" + inner), b"theirs"))
        return publish(to, changes, **options)

    work, publish, arrived = client.create_branch(ns, "work"), fs.client.publish, []
    monkeypatch.setattr(fs.client, "publish", overtaken)
    with pytest.raises(FileNotFoundError):
        fs.rm(work.url("d"), recursive=bool(inner))
    assert work.read("d" + inner) == b"theirs"


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("to", ["/dev/fd/1", "link"])
def test_a_download_to_a_descriptor_goes_where_that_is(client: Client, ns: str, tmp_path: Path, mode: str, to: str) -> None:
    (tmp_path / "link").symlink_to("/dev/stdout")
    client.put(f"{ns}/a", b"file\n")
    job = f"import varve; print('before', flush=True); varve.Client().download('{ns}/a', '{tmp_path / to}'); print('after')"
    with open(tmp_path / "log", mode) as log:
        subprocess.run([sys.executable, "-c", job], stdout=log, check=True)
    assert (tmp_path / "log").read_text().split() == ["before", "file", "after"]


@pytest.mark.parametrize("form", ["/proc/self/root{path}", "/dev/fd/{fd}"])
def test_a_download_leaves_no_old_bytes_in_an_open_file(client: Client, ns: str, tmp_path: Path, form: str) -> None:
    client.put(f"{ns}/a", b"new")
    with open(path := tmp_path / "a", "wb", buffering=0) as file:
        file.write(b"older")
        client.download(f"{ns}/a", form.format(path=path, fd=file.fileno()))
    assert path.read_bytes() == b"new"


@pytest.mark.parametrize("by_path", [False, True])
def test_a_pipe_that_a_transaction_has_used_up_is_refused(client: Client, ns: str, by_path: bool) -> None:
    with subprocess.Popen(["echo", "new"], stdout=subprocess.PIPE) as child:
        source = Path(f"/dev/fd/{child.stdout.fileno()}") if by_path else child.stdout
        client.transaction(ns).put("a", source)
        with pytest.raises(varve.Invalid, match="used up"):
            client.transaction(ns).put("a", source)
