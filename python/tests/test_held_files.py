"""A library may wrap its writes in `fs.transaction`, though it has been given a branch's address or a transaction's."""

import gc
import multiprocessing
import os
import pickle
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import fsspec
import pytest
from test_branches import contents

import varve
from varve import Client


@pytest.fixture
def fs() -> Any:
    return fsspec.filesystem("varve")


@pytest.fixture(params=["branch", "transaction"])
def top(request: pytest.FixtureRequest, client: Client, ns: str) -> str:
    """It has the file `a`."""
    outer = client.create_branch(ns, "work") if request.param == "branch" else client.transaction(ns)
    outer.put("a", b"old")
    return f"{ns}@{outer.ref}"


def write(opened: Any, content: Any = b"new") -> None:
    with opened as file:
        file.write(content)


def put_and_delete(fs: Any, path: str) -> None:
    with tempfile.NamedTemporaryFile() as local:
        Path(local.name).write_bytes(b"new")
        fs.put(local.name, path)


def pipe_and_reuse(fs: Any, path: str) -> None:
    fs.pipe(path, buffer := bytearray(b"new"))
    buffer[:] = b"bad"


WRITES: dict[str, Callable[[Any, str], None]] = {
    "open, as Lightning does": lambda fs, path: write(fs.open(path, "wb")),
    "text": lambda fs, path: write(fs.open(path, "w"), "new"),
    "deferred": lambda fs, path: write(fs.open(path, "wb", autocommit=False)),
    "fsspec.open": lambda fs, path: write(fsspec.open(f"varve://{path}", "wb")),
    "a cache": lambda fs, path: write(fsspec.filesystem("filecache", fs=fs).open(path, "wb")),
    "pipe": pipe_and_reuse,
    "put": put_and_delete,
}


@pytest.mark.parametrize("how", WRITES)
@pytest.mark.parametrize("fails", [False, True])
def test_files_arrive_if_and_when_the_block_ends_well(client: Client, fs: Any, ns: str, top: str, how: str, fails: bool) -> None:
    with suppress(ZeroDivisionError), fs.transaction:
        for name in "ab":
            WRITES[how](fs, f"{top}/{name}")
        assert contents(client, top) == {"a": b"old"}
        if fails:
            raise ZeroDivisionError
    assert contents(client, top) == ({"a": b"old"} if fails else {"a": b"new", "b": b"new"})
    assert client.namespace(ns).head == 0


def test_they_are_one_write_and_keep_their_conditions(client: Client, fs: Any, top: str) -> None:
    with pytest.raises(FileExistsError), fs.transaction:
        fs.pipe(f"{top}/a", b"new")
        fs.pipe(f"{top}/lock", b"mine", mode="create")
        fs.pipe(f"{top}/lock", b"mine again")
        client.put(f"{top}/lock", b"theirs")
    with pytest.raises(varve.Conflict), fs.transaction:
        write(fs.open(f"{top}/lock", "ab"))
        client.put(f"{top}/lock", b"theirs again")
    assert contents(client, top) == {"a": b"old", "lock": b"theirs again"}


def test_the_last_write_of_a_path_counts(client: Client, fs: Any, top: str) -> None:
    with fs.transaction:
        write(fs.open(f"{top}/a", "ab"))
        fs.pipe(f"{top}/b", b"first")
        fs.pipe(f"{top}/b", b"second", content_type="text/plain")
    assert contents(client, top) == {"a": b"oldnew", "b": b"second"}
    assert client.stat(f"{top}/b").content_type == "text/plain"


def test_the_old_file_does_not_pass_for_one_that_is_held(client: Client, fs: Any, top: str) -> None:
    with fs.transaction:
        fs.pipe(f"{top}/a", b"new")
        for look in fs.cat, fs.info, fs.open, lambda path: write(fs.open(path, "ab")), lambda path: fs.cat(f"{top}/*"):
            with pytest.raises(varve.Invalid, match="held back"):
                look(f"{top}/a")
    assert contents(client, top) == {"a": b"new"}


def test_what_could_not_be_atomic_is_refused(client: Client, fs: Any, ns: str, top: str) -> None:
    client.create_branch(ns, "other")
    for first, second in (top, ns), (ns, top), (top, f"{ns}@other"):
        with pytest.raises(varve.Invalid, match="only one"), fs.transaction:
            fs.pipe(f"{first}/a", b"new")
            fs.pipe(f"{second}/a", b"new")
    with pytest.raises(varve.Invalid, match="outlive"), fs.transaction:
        pickle.loads(pickle.dumps(fs)).pipe(f"{top}/a", b"new")
    with pytest.raises(varve.Invalid, match="is no commit"), fs.transaction as txn:
        txn.key = "job"
        fs.pipe(f"{top}/a", b"new")
    with pytest.raises(varve.Invalid, match="not closed"), fs.transaction:
        fs.pipe(f"{top}/a", b"new")
        fs.open(f"{top}/b", "wb").write(b"half")
    assert [contents(client, at) for at in (top, ns, f"{ns}@other")] == [{"a": b"old"}, {}, {}]


def test_they_reach_no_other_branch_of_the_name(client: Client, fs: Any, ns: str) -> None:
    first = client.create_branch(ns, "work")
    with pytest.raises(varve.NotFound), fs.transaction:
        fs.pipe(first.url("a"), b"new")
        first.abort()
        client.create_branch(ns, "work")
    assert contents(client, first.url()) == {}


@pytest.mark.parametrize("fails", [False, True])
def test_no_local_copy_is_left(fs: Any, top: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, fails: bool) -> None:
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with suppress(ZeroDivisionError), fs.transaction:
        fs.pipe(f"{top}/a", b"new")
        assert list(tmp_path.iterdir())
        if fails:
            raise ZeroDivisionError
    assert not list(tmp_path.iterdir())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_that_leaves_the_block_spares_the_files(client: Client, fs: Any, top: str) -> None:
    with fs.transaction:
        fs.pipe(f"{top}/a", b"new")
        if child := os.fork():
            os.waitpid(child, 0)
    if not child:
        gc.collect()
        os._exit(0)
    assert contents(client, top) == {"a": b"new"}


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_is_not_told_that_its_close_has_saved_a_file(client: Client, fs: Any, top: str) -> None:
    def finish() -> None:
        file.write(b", and the child's")
        with pytest.raises(varve.Invalid, match="forked"):
            file.close()

    with fs.transaction, fs.open(f"{top}/a", "wb") as file:
        file.write(b"the parent's")
        child = multiprocessing.get_context("fork").Process(target=finish)
        child.start()
        child.join()
    assert (child.exitcode, contents(client, top)) == (0, {"a": b"the parent's"})


def test_nothing_commits_without_the_files_that_are_held_for_it(client: Client, fs: Any, ns: str, top: str) -> None:
    with fs.transaction:
        fs.pipe(f"{top}/b", b"new")
        with pytest.raises(varve.Invalid, match="holds back"):
            client.join(top).commit()
    client.join(top).commit()
    assert contents(client, ns) == {"a": b"old", "b": b"new"}
