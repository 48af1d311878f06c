"""Calls that did a half of what they were asked, or more than it."""

import contextlib
import io
import itertools
import os
import tempfile
from pathlib import Path

import fsspec
import pytest
from conftest import eventually, new_namespace
from test_branches import contents

import varve
from varve import Copy, Delete, Put


@pytest.fixture
def fs(client):
    return fsspec.filesystem("varve", skip_instance_cache=True, **client.storage_options)


def test_a_move_into_a_transaction_does_not_delete_what_that_may_never_publish(client, ns, fs):
    client.put(f"{ns}/head", b"1")
    client.create_branch(ns, "work")
    client.put(f"{ns}@work/result", b"the only copy")
    with pytest.raises(varve.Invalid, match="outlive"), fs.transaction:
        fs.mv(f"{ns}@work/result", f"{ns}/result")
        raise varve.Invalid("a later step fails")
    for source in f"{ns}@work/result", f"{ns}/head":
        with pytest.raises(varve.Invalid, match="copy it"), client.transaction(ns) as txn:
            fs.mv(source, txn.url("moved"))
    assert contents(client, f"{ns}@work") == {"head": b"1", "result": b"the only copy"}
    with fs.transaction:
        fs.mv(f"{ns}/head", f"{ns}/moved")
    fs.mv(f"{ns}@work/result", f"{ns}/result")
    assert contents(client, ns) == {"moved": b"1", "result": b"the only copy"}


def test_a_move_to_several_places_deletes_nothing_before_all_is_copied(client, ns, fs):
    other, source = new_namespace(client), f"{ns}@work"
    client.create_branch(ns, "work")
    client.publish(source, [Put("x", b"1"), Put("y", b"2")])
    for first in f"{other}/x", f"{source}/z":
        with pytest.raises(varve.VarveError):
            fs.mv([f"{source}/x", f"{source}/y"], [first, f"{ns}@absent/y"])
        assert contents(client, source) == {"x": b"1", "y": b"2"}


def test_a_call_of_two_commits_does_not_say_that_nothing_was_applied(client, ns, fs, monkeypatch):
    other, publish = new_namespace(client), fs.client.publish
    client.put(f"{ns}/x", b"source")

    def overtaken(to, *arguments, **options):
        if to.namespace == ns:
            client.put(f"{ns}/x", b"rewritten")
        return publish(to, *arguments, **options)

    monkeypatch.setattr(fs.client, "publish", overtaken)
    with pytest.raises(varve.Unknown, match=other):
        fs.mv(f"{ns}/x", f"{other}/x")
    assert (contents(client, ns), contents(client, other)) == ({"x": b"rewritten"}, {"x": b"source"})
    with pytest.raises(varve.Unknown):
        fs.pipe({f"{other}/y": b"1", f"{other}@absent/y": b"1"})
    with pytest.raises(varve.NotFound):
        fs.pipe({f"{other}@absent/z": b"1", f"{other}/z": b"1"})


def test_a_block_does_not_end_the_transaction_that_start_transaction_began(client, ns, fs):
    fs.start_transaction()
    fs.pipe(f"{ns}/first-half", b"1")
    with pytest.raises(varve.Invalid, match="nested"), fs.transaction:
        pass
    assert contents(client, ns) == {}
    fs.end_transaction()
    with fs.start_transaction():
        fs.pipe(f"{ns}/next", b"2")
    assert contents(client, ns) == {"first-half": b"1", "next": b"2"}


@pytest.mark.parametrize("kind", ["file", "memory", "pipe"])
def test_one_open_file_gives_each_of_its_paths_the_same_bytes(client, ns, fs, tmp_path, kind):
    (tmp_path / "f").write_bytes(b"hello")
    reading, writing = os.pipe()
    os.write(writing, b"hello")
    os.close(writing)
    with open(tmp_path / "f", "rb") as file, open(reading, "rb") as pipe:
        content = {"file": file, "memory": io.BytesIO(b"hello"), "pipe": pipe}[kind]
        with pytest.raises(varve.Invalid, match="one open file"):
            fs.pipe({f"{ns}/c": content, f"{new_namespace(client)}/c": content})
        content.read(1)
        # A pipe that gives nothing more may as well have gone on to an empty part.
        with pytest.raises(varve.Invalid, match="used up") if kind == "pipe" else contextlib.nullcontext():
            client.publish(ns, [Put("a", content), Put("b", content)], workers=2)
    assert contents(client, ns) == ({} if kind == "pipe" else {"a": b"ello", "b": b"ello"})


def test_a_pin_that_counts_back_from_a_version_or_a_snapshot_is_held(client):
    ns = new_namespace(client, keep_versions=5)
    for i in range(1, 5):
        client.put(f"{ns}/a", b"%d" % i)
    client.create_snapshot(ns, "snap")
    with client.pinned(f"{ns}@v3~1/a") as second, client.pinned(f"{ns}@snap~1/a") as third:
        assert client.namespace(ns).transactions == 2
        for _ in range(9):
            client.put(f"{ns}/a", b"later")
        eventually(lambda: not readable(client, f"{ns}@v5/a"))
        assert (client.read(second), client.read(third)) == (b"2", b"3")


def readable(client, address):
    try:
        return bool(client.stat(address))
    except varve.VarveError:
        return False


def test_a_path_after_a_branch_is_not_taken_for_all_of_it(client, ns):
    client.create_branch(ns, "b").publish([Put("keep/a", b"1"), Put("draft/a", b"2")])
    for call in client.delete_branch, client.merge_branch, client.join:
        with pytest.raises(varve.Invalid, match="path"):
            call(f"{ns}@b/draft/")
    assert (len(contents(client, f"{ns}@b")), contents(client, ns)) == (2, {})


def test_a_file_is_found_beside_a_folder_of_its_name(client, ns, fs):
    client.publish(ns, [Put("d/a", b"1"), Put("d/a/b", b"2"), Put("d/c", b"3")])
    assert fs.find(f"{ns}/d", maxdepth=1) == [f"{ns}/d/a", f"{ns}/d/c"]
    fs.cp(f"{ns}/d/*", f"{ns}/e/")
    assert fs.find(f"{ns}/e") == [f"{ns}/e/a", f"{ns}/e/c"]


READS = {
    "download": lambda fs, at, to: fs.client.download(f"{at}/d", to, workers=1),
    "get": lambda fs, at, to: fs.get(f"{at}/d", str(to), recursive=True),
    "get of a list": lambda fs, at, to: fs.get([f"{at}/d/a", f"{at}/d/z"], [str(to / "a"), str(to / "z")]),
    "cat": lambda fs, at, to: fs.cat(f"{at}/d/*"),
    "cat of a list": lambda fs, at, to: fs.cat([f"{at}/d/a", f"{at}/d/z"]),
    "cat_ranges": lambda fs, at, to: fs.cat_ranges([f"{at}/d/a"] * 2, [0, 4], [4, 8], on_error="raise"),
    "cp": lambda fs, at, to: fs.cp(f"{at}/d", f"{at.partition('@')[0]}/out", recursive=True),
}


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("kind", ["branch", "transaction"])
def test_no_read_gives_half_of_a_write_to_a_branch(client, ns, fs, tmp_path, monkeypatch, read, kind):
    work = client.create_branch(ns, "work") if kind == "branch" else client.transaction(ns)
    at, exchange = f"{ns}@{work.ref}", fs.client._session.transport.exchange
    monkeypatch.setattr(fs, "_workers", 1)
    size = 8 if read == "cat_ranges" else 16

    def attempt(before_request, paths):
        """Returns the bytes that were read, and whether the write came."""
        work.publish([Put("d/a", b"o" * 8), Put("d/z", b"o" * 8)])
        client.publish(ns, [Delete("out/", recursive=True, missing_ok=True), Put("empty", b"")])
        to, requests = Path(tempfile.mkdtemp(dir=tmp_path)), itertools.count()

        def meddled(*arguments, **options):
            if next(requests) == before_request:
                work.publish([Put(path, b"n" * 8) for path in paths])
            return exchange(*arguments, **options)

        monkeypatch.setattr(fs.client._session.transport, "exchange", meddled)
        got = READS[read](fs, at, to) or [path.read_bytes() for path in to.rglob("*") if path.is_file()] or contents(client, ns)
        return b"".join(got.values() if isinstance(got, dict) else got), next(requests) > before_request

    for before_request in itertools.count():
        got, came = attempt(before_request, ["elsewhere"])
        assert got == b"o" * size
        if not came:
            break
        with contextlib.suppress(varve.Conflict):
            assert attempt(before_request, ["d/a", "d/z"])[0] in (b"o" * size, b"n" * size)


def test_a_forked_child_does_not_end_its_parents_pin(client):
    ns = new_namespace(client, keep_versions=1)
    with contextlib.ExitStack() as block:
        block.enter_context(client.pinned(ns))
        if (child := os.fork()) == 0:
            try:
                block.close()
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        assert client.namespace(ns).transactions == 1


@pytest.mark.parametrize("cached", [False, True])
def test_an_append_keeps_what_was_there(client, ns, fs, tmp_path, cached):
    client.put(f"{ns}/log", b"old", content_type="text/csv", metadata={"unit": "K", "mtime": "1", "md5chksum": "old"})
    writer = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path)) if cached else fs
    with writer.open(f"{ns}/log", "ab") as log:
        log.seek(0)
        log.write(b"+")
    file = client.stat(f"{ns}/log")
    assert (client.read(f"{ns}/log"), file.content_type, file.metadata) == (b"old+", "text/csv", {"unit": "K"})


def test_a_move_to_another_namespace_and_an_append_keep_the_headers_of_s3(client, ns, fs):
    other, headers = new_namespace(client), {"Content-Encoding": "gzip"}
    client.publish(ns, [Put("a", b"zipped", s3_headers=headers)])
    fs.mv(f"{ns}/a", f"{other}/a")
    with fs.open(f"{other}/a", "ab") as file:
        file.write(b"more")
    assert client.stat(f"{other}/a").s3_headers == headers


def overtake_each(fs, monkeypatch, write, read):
    """Yields what a read gives, or its refusal, with the write before each of its requests in turn."""
    exchange = fs.client._session.transport.exchange
    for before_request in itertools.count():
        requests = itertools.count()

        def meddled(*arguments, requests=requests, before_request=before_request, **options):
            if next(requests) == before_request:
                write()
            return exchange(*arguments, **options)

        monkeypatch.setattr(fs.client._session.transport, "exchange", meddled)
        try:
            yield read()
        except (varve.Conflict, FileNotFoundError) as refusal:
            yield refusal
        if next(requests) <= before_request:
            return


def test_a_copy_of_a_branch_leaves_out_no_file_that_is_renamed_meanwhile(client, ns, fs, monkeypatch):
    work, names, copies = client.create_branch(ns, "work"), ["y", "z"], itertools.count()
    work.publish([Put("a", b"1"), Put("y", b"2")])

    def rename():
        work.publish([Copy(*names, move=True)])
        names.reverse()

    def copy():
        fs.cp(f"{ns}@work/", to := f"{ns}/{next(copies)}/", recursive=True)
        return len(list(client.ls(to)))

    assert {got for got in overtake_each(fs, monkeypatch, rename, copy) if isinstance(got, int)} == {2}


@pytest.mark.parametrize("read", ["omitting", "get_file", "download", "get of a folder"])
def test_a_read_of_a_branch_is_not_refused_or_cut_short_for_nothing(client, ns, fs, tmp_path, monkeypatch, read):
    work, path, local = client.create_branch(ns, "work"), f"{ns}@work/d/e/a", tmp_path / "e" / "a"
    work.put("d/e/a", b"1")
    calls = {
        "omitting": lambda: local.write_bytes(fs.cat([path], on_error="omit")[path]),
        "get_file": lambda: fs.get_file(path, str(local)),
        "download": lambda: fs.client.download(path, local),
        "get of a folder": lambda: fs.get(f"{ns}@work/d/", str(tmp_path), recursive=True),
    }

    def write():
        work.put("d/added" if read == "get of a folder" else "d/e/a", os.urandom(1))

    def size():
        work.publish([Put("d/e/a", b"1"), Delete("d/added", missing_ok=True)])
        local.parent.mkdir(exist_ok=True)
        local.unlink(missing_ok=True)
        calls[read]()
        return len(local.read_bytes())

    got = list(overtake_each(fs, monkeypatch, write, size))
    # A download looks its file up and then reads it, and may be overtaken between the two.
    assert got.count(1) >= len(got) - (read == "download"), got


def test_a_file_is_read_from_where_it_stood_for_each_put(client, ns):
    def parts(file):
        yield Put("whole", file)
        file.seek(4)
        yield Put("body", file)

    def reusing(buffer):
        for path in "ab":
            buffer.seek(0)
            buffer.write(path.encode())
            buffer.seek(0)
            yield Put(path, buffer)

    client.publish(ns, parts(io.BytesIO(b"headbody")))
    with tempfile.SpooledTemporaryFile() as spooled:
        for buffer in io.BytesIO(), io.BufferedRandom(io.BytesIO()), spooled:
            with pytest.raises(varve.Invalid, match="changed"):
                client.publish(ns, reusing(buffer))
    assert contents(client, ns) == {"whole": b"headbody", "body": b"body"}


@pytest.mark.parametrize("with_its_namespace", [False, True])
def test_a_write_in_parts_notices_that_its_branch_was_made_anew(client, ns, with_its_namespace):
    client.create_branch(ns, "work")
    puts, plain = [Put(str(i), b"") for i in range(1001)], varve.transfers.Publish

    def after_a_reset(session, to, part, *rest):
        if len(part) == 1:
            client.delete_branch(f"{ns}@work")
            if with_its_namespace:
                client._session.change("", "DeleteNamespace", {"name": ns}, "")
                client.create_namespace(ns, reuse=True)
            client.create_branch(ns, "work")
        return plain(session, to, part, *rest)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(varve.Unknown, match="part of the write"):
        patch.setattr(varve.transfers, "Publish", after_a_reset)
        client.publish(f"{ns}@work", puts)
    client.publish(f"{ns}@work", puts)


@pytest.mark.parametrize("read", ["ls", "get", "cp"])
def test_a_folder_that_is_published_during_a_read_is_absent_or_whole(client, ns, fs, tmp_path, monkeypatch, read):
    work, places = client.create_branch(ns, "work"), itertools.count()

    def count():
        work.publish([Delete("d/", recursive=True, missing_ok=True), Put("other", b"")])
        if read == "ls":
            return sum(entry["type"] == "file" for entry in fs.ls(f"{ns}@work/d"))
        if read == "get":
            fs.get(f"{ns}@work/d", str(local := tmp_path / str(next(places))), recursive=True)
            return len(list(local.iterdir()))
        fs.cp(f"{ns}@work/d", to := f"{ns}/{next(places)}", recursive=True)
        return len(list(client.ls(to + "/")))

    got = overtake_each(fs, monkeypatch, lambda: work.publish([Put("d/a", b"1"), Put("d/b", b"2")]), count)
    assert {files for files in got if isinstance(files, int)} == {2}


def test_a_read_that_is_made_again_has_all_of_an_iterators_paths(client, ns, fs, monkeypatch):
    work = client.create_branch(ns, "work")
    work.publish([Put("a", b"1"), Put("b", b"2")])
    got = overtake_each(fs, monkeypatch, lambda: work.put("a", b"3"), lambda: fs.cat(work.url(path) for path in "ab"))
    assert all(isinstance(files, dict) and len(files) == 2 for files in got)


def test_a_stream_that_goes_on_gives_each_put_its_own_part(client, ns):
    class Parts(io.RawIOBase):
        rest = b""

        def read(self, _=-1):
            part, self.rest = self.rest, b""
            return part

    def puts(stream):
        for path in "ab":
            stream.rest = path.encode()
            yield Put(path, stream)

    client.publish(ns, puts(Parts()))
    assert contents(client, ns) == {"a": b"a", "b": b"b"}
