"""What goes wrong on the caller's own side: files that change, exceptions, forks and links."""

import contextlib
import errno
import gc
import io
import mmap
import os
import pickle
import subprocess
import sys

import fsspec
import numpy
import pytest
from conftest import eventually, new_namespace
from proxy import pass_on

import varve
from varve import Put

BLOCK = 256 << 10


@pytest.fixture
def fs(client):
    return fsspec.filesystem("varve", skip_instance_cache=True, **client.storage_options)


def rename(file, content):
    file.with_name("next").write_bytes(content)
    file.with_name("next").replace(file)


def in_place(file, content):
    with file.open("r+b") as out:
        out.write(content)


def timeless(file, content):
    """As a write through a mapping does, to a page that is dirty already."""
    status = file.stat()
    in_place(file, content)
    os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("rewrite", [rename, in_place, timeless])
def test_a_file_that_changes_after_it_was_hashed_is_not_published(client, behind, proxy, tmp_path, monkeypatch, rewrite):
    monkeypatch.setattr("varve._resume.RESUMED_BYTES", 1)
    ns, file, shared = new_namespace(client, block_size=BLOCK), tmp_path / "checkpoint", os.urandom(BLOCK)
    client.put(f"{ns}/checkpoint", shared + bytes(BLOCK))
    file.write_bytes(shared + os.urandom(BLOCK))
    proxy.next["FindBlocks"].append(lambda request: (rewrite(file, os.urandom(2 * BLOCK)), pass_on(request)))
    with pytest.raises(varve.Invalid, match="changed while it was being read"):
        behind.upload(file, f"{ns}/checkpoint")
    assert client.namespace(ns).head == 1


@pytest.mark.parametrize("rewrite", [in_place, timeless])
@pytest.mark.parametrize("given_as", ["path", "file", "mapping", "array"])
def test_a_file_that_is_rewritten_while_it_is_sent_is_not_published(client, ns, tmp_path, rewrite, given_as):
    file, second = tmp_path / "checkpoint", os.urandom(8 * BLOCK)
    file.write_bytes(os.urandom(8 * BLOCK))
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        put = Put("a", {"path": file, "file": opened, "mapping": mapping, "array": numpy.memmap(file)}[given_as])
        with pytest.raises(varve.Invalid, match="changed while it was being read"):
            client.publish(ns, [put], progress=lambda done, _: done == BLOCK and rewrite(file, second))
    assert client.namespace(ns).head == 0


WRITERS = {
    "text": lambda fs, path: fs.open(path, "w"),
    "gzip": lambda fs, path: fs.open(path, "wb", compression="gzip"),
    "text in gzip": lambda fs, path: fs.open(path, "w", compression="gzip"),
    "zip": lambda fs, path: fs.open(path, "wb", compression="zip"),
    "OpenFile": lambda fs, path: fsspec.core.OpenFile(fs, path, "wb"),
    "OpenFile of text in bz2": lambda fs, path: fsspec.core.OpenFile(fs, path, "w", compression="bz2"),
    "OpenFile opened by hand": lambda fs, path: fsspec.core.OpenFile(fs, path, "wb", compression="gzip").open(),
    "the caller's wrapper": lambda fs, path: io.TextIOWrapper(fs.open(path, "wb")),
}


def write(file, text):
    file.write(text if isinstance(file, io.TextIOBase) else text.encode())


@pytest.mark.parametrize("writer", WRITERS)
def test_half_a_file_is_not_published_behind_a_wrapper(client, fs, ns, writer):
    with pytest.raises(ZeroDivisionError), WRITERS[writer](fs, f"{ns}/a") as file:
        write(file, "half")
        raise ZeroDivisionError
    del file
    gc.collect()
    assert client.namespace(ns).head == 0

    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with WRITERS[writer](fs, f"{ns}/report") as file:
            write(file, "whole")
        del file
    assert [file.path for file in client.ls(ns)] == ["report"]


def test_an_exception_publishes_none_of_several_files(client, ns):
    with pytest.raises(ZeroDivisionError), fsspec.open_files([f"varve://{ns}/a", f"varve://{ns}/b"], "w") as files:
        for file in files:
            file.write("half")
        raise ZeroDivisionError
    del files, file
    gc.collect()
    assert fsspec.filesystem("varve").ls(ns) == []


def test_a_file_is_not_dropped_in_silence_nor_for_an_exception_that_was_handled(fs, ns):
    with fs.open(f"{ns}/log", "w") as log:
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            print("one item failed", file=log, flush=True)
    assert fs.cat(f"{ns}/log") == b"one item failed\n"
    file = fs.open(f"{ns}/a", "wb")
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            file.close()
    assert not fs.exists(f"{ns}/a")


def test_a_file_whose_last_bytes_found_no_room_is_not_published(fs, ns, monkeypatch):
    def no_room(*_):
        raise OSError(errno.ENOSPC, "so says the test")

    with pytest.raises(OSError, match="so says"), fs.open(f"{ns}/a", "w") as file:
        print("one", file=file, flush=True)
        print("two", file=file)
        monkeypatch.setattr("tempfile.SpooledTemporaryFile.write", no_room)
    assert not fs.exists(f"{ns}/a")


def test_a_job_that_dies_publishes_no_file_that_it_had_open(client, ns):
    job = f"""
import fsspec
def main():
    fs = fsspec.filesystem("varve")
    fs.pipe("{ns}/begun", b"")
    file = fs.open("{ns}/a", "wb")
    file.write(b"half")
    1 / 0
main()"""
    assert b"ZeroDivisionError" in subprocess.run([sys.executable, "-c", job], capture_output=True).stderr
    assert [file.path for file in client.ls(ns)] == ["begun"]


def test_a_compressed_file_that_cannot_be_published_says_so(client, fs, ns):
    with pytest.raises(FileExistsError), fs.open(f"{ns}/a", "xb", compression="gzip"):
        client.put(f"{ns}/a", b"first")


@pytest.mark.parametrize("options", [{"compression": "no such"}, {"encoding": "no such"}])
def test_an_open_that_fails_leaves_the_file_alone(client, fs, ns, options):
    client.put(f"{ns}/a", b"precious")
    with pytest.raises((ValueError, LookupError)):
        fs.open(f"{ns}/a", "w", **options)
    gc.collect()
    assert client.read(f"{ns}/a") == b"precious"


def test_an_append_that_cannot_read_the_file_leaves_it_alone(client, fs, ns, monkeypatch):
    client.put(f"{ns}/a", data := os.urandom(4 * BLOCK))
    read = varve.reader.Reader.readinto

    def break_off(reader, buffer):
        if reader.tell() >= BLOCK:
            raise varve.Unavailable("so says the test")
        return read(reader, buffer)

    client.put(f"{ns}/short", data[: 2 * BLOCK])
    cut, joined = fs.open(f"{ns}/a", "ab"), fs.open(f"{ns}/short", "ab")
    with monkeypatch.context() as patch:
        patch.setattr(varve.reader.Reader, "readinto", break_off)
        with pytest.raises(varve.Unavailable):
            cut.truncate(3 * BLOCK)
        patch.setattr(varve._appends, "blocks_kept", lambda *_: 0)
        joined.write(b"more")
        with pytest.raises(varve.Unavailable):
            joined.close()
    with contextlib.suppress(varve.VarveError):
        cut.close()
    del cut, joined
    gc.collect()
    assert client.read(f"{ns}/a") == data and client.read(f"{ns}/short") == data[: 2 * BLOCK]


def test_an_inner_block_does_not_commit_the_outer_transaction(client, fs, ns):
    with pytest.raises((varve.Invalid, ZeroDivisionError)), fs.transaction:
        fs.pipe(f"{ns}/a", b"half")
        with fs.transaction:
            fs.pipe(f"{ns}/b", b"half")
        raise ZeroDivisionError
    assert client.namespace(ns).head == 0


def test_a_second_block_commits_a_transaction_that_had_lost(client, ns):
    with pytest.raises(varve.Conflict), client.transaction(ns) as txn:
        txn.put("a", b"mine")
        client.put(f"{ns}/a", b"theirs")
    with txn:
        txn.put("a", b"merged")
    assert (txn.version, client.read(f"{ns}/a")) == (2, b"merged")


def in_child(work):
    """Reports whether it raised nothing."""
    if (pid := os.fork()) == 0:
        status = 1
        try:
            work()
            status = 0
        finally:
            os._exit(status)
    return os.waitpid(pid, 0)[1] == 0


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("parent", ["idle", "reads", "writes"])
def test_a_forked_child_s_write_to_a_transaction_is_committed_or_refused(fs, ns, parent):
    with fs.transaction:
        if parent != "idle":
            fs.exists(f"{ns}/a") if parent == "reads" else fs.pipe(f"{ns}/a", b"")
        accepted = in_child(lambda: fs.pipe(f"{ns}/child", b""))
    assert accepted == fs.exists(f"{ns}/child") == (parent == "writes")


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_neither_publishes_nor_spoils_its_parent_s_file(client, fs, ns, monkeypatch):
    monkeypatch.setattr("varve._file_to_write.SPOOL_BYTES", 1)
    files = [fs.open(f"{ns}/text", "w"), fs.open(f"{ns}/bytes", "wb")]
    for text in ("one ", "two "):
        for file in files:
            write(file, text)
    del file
    assert in_child(files.clear)
    assert client.namespace(ns).head == 0
    for file in files:
        write(file, "three")
        file.close()
    assert client.read(f"{ns}/text") == client.read(f"{ns}/bytes") == b"one two three"


def test_a_transaction_lasts_while_a_write_waits_for_its_pipe(client, ns):
    txn, idle = client.transaction(ns, ttl=15), client.transaction(ns, ttl=16)

    class Slow:
        def read(self, _):
            eventually(lambda: client.namespace(ns).transactions < 2)
            return b""

    txn.put("job.log", Slow())
    assert txn.commit().version == 1
    with pytest.raises(varve.NotFound):
        idle.renew()


@pytest.mark.parametrize("through", ["client", "fsspec"])
def test_a_link_that_is_made_during_a_download_is_not_followed(client, behind, proxy, ns, tmp_path, through):
    down, outside = tmp_path / "down", tmp_path / "outside"
    outside.mkdir()
    client.publish(ns, [Put("a", b"1"), Put("d/b", b"2")])

    def make_link(request):
        if (down / "d").exists():
            (down / "d").rmdir()
        (down / "d").symlink_to(outside)
        pass_on(request)

    proxy.next["ReadFiles"].append(make_link)
    with pytest.raises(varve.Invalid, match="is a link"):
        if through == "client":
            behind.download(ns, down, workers=1)
        else:
            fsspec.filesystem("varve", workers=1, **behind.storage_options).get(f"{ns}/", str(down), recursive=True)
    assert os.listdir(outside) == []


def test_a_worker_gets_no_other_contents_for_a_file_that_is_open_on_a_branch(client, fs, ns):
    branch = client.create_branch(ns, "work")
    branch.put("a", b"first")
    with fs.open(branch.url("a")) as file:
        assert pickle.loads(pickle.dumps(file)).read() == b"first"
        branch.put("a", b"other")
        with pytest.raises(varve.Conflict):
            pickle.loads(pickle.dumps(file)).read()


def test_a_revert_of_the_last_commit_that_is_repeated_with_its_key_gives_the_same_version(client, ns):
    client.put(f"{ns}/a", b"1")
    assert [client.revert(f"{ns}@~0", key="k") for _ in range(2)] == [varve.Outcome(2, False), varve.Outcome(2, True)]
    with pytest.raises(varve.Invalid):
        client.revert(f"{ns}@v2", key="k")
