"""A job that runs again with its key is replayed, whatever its first run has taken away."""

import pickle
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fsspec
import pytest
import zarr
from conftest import eventually, new_namespace

from varve import ABSENT, AlreadyCommitted, Client, Transaction


def assign(fs: Any, txn: Transaction) -> None:
    zarr.open_array(txn.url("mask"))[:] = [1, 1, 0, 0]


def overwrite(fs: Any, txn: Transaction) -> None:
    if fs.exists(txn.url("table")):
        fs.rm(txn.url("table"), recursive=True)
    txn.put("table/part.0", b"rows")


JOBS: dict[str, Callable[[Any, Transaction], None]] = {
    "assign": assign,
    "overwrite": overwrite,
    "delete": lambda fs, txn: txn.delete("drafts/a"),
    "delete a folder": lambda fs, txn: txn.delete("drafts", recursive=True),
    "create": lambda fs, txn: txn.put("lock", b"", if_version=ABSENT),
    "rm a pattern": lambda fs, txn: fs.rm(txn.url("drafts/*")),
    "mv a pattern": lambda fs, txn: fs.mv(txn.url("drafts/*"), txn.url("final/")),
    "mv a folder": lambda fs, txn: fs.mv(txn.url("drafts"), txn.url("final"), recursive=True),
    "mv": lambda fs, txn: fs.mv(txn.url("drafts/a"), txn.url("final")),
}


@pytest.mark.parametrize("job", JOBS)
def test_a_job_that_deletes_is_replayed(client: Client, ns: str, job: str) -> None:
    zarr.create_array(f"varve://{ns}/mask", shape=(4,), chunks=(2,), dtype="i1", fill_value=0)[:] = 5
    version = client.put(f"{ns}/drafts/a", b"draft").version + 1
    for again in False, True:
        with client.transaction(ns, key="job") as txn:
            JOBS[job](fsspec.filesystem("varve"), txn)
        assert (txn.version, txn.replayed) == (version, again)


def test_so_is_a_transaction_of_fsspec(client: Client, ns: str) -> None:
    client.put(f"{ns}/draft", b"draft")
    fs = fsspec.filesystem("varve")
    for _ in range(2):
        with fs.transaction as txn:
            txn.key = "job"
            fs.mv(f"{ns}/draft", f"{ns}/final")
        assert txn.version == 2


def test_a_key_takes_no_namespace_back_that_is_only_read(client: Client, ns: str) -> None:
    raw, fs = new_namespace(client), fsspec.filesystem("varve")
    client.put(f"{raw}/a", b"old")
    client.put(f"{raw}/a", b"new", key="job")
    client.put(f"{ns}/draft", b"")
    for _ in range(2):
        with fs.transaction as txn:
            txn.key = "job"
            fs.ls(ns)
            fs.pipe(f"{ns}/result", fs.cat(f"{raw}/a"))
            fs.rm(f"{ns}/draft")
        assert (txn.version, client.read(f"{ns}/result")) == (2, b"new")


@pytest.mark.parametrize("job", ["put", "cp and rm", "cp a folder", "stream"])
def test_so_is_one_that_begins_with_a_look(client: Client, ns: str, tmp_path: Path, job: str) -> None:
    client.put(f"{ns}/drafts/a", b"draft")
    (tmp_path / "a").write_bytes(b"local")
    fs = fsspec.filesystem("varve")
    for _ in range(2):
        with fs.transaction as txn:
            txn.key = "job"
            if job == "put":
                fs.put(tmp_path, f"{ns}/final", recursive=True)
            elif job == "cp and rm":
                fs.cp(f"{ns}/drafts/a", f"{ns}/final")
                fs.rm(f"{ns}/drafts/a")
            elif job == "cp a folder":
                fs.cp(f"{ns}/drafts", f"{ns}/final", recursive=True)
            else:
                with fs.open(f"{ns}/drafts/a") as source, fs.open(f"{ns}/final", "wb") as to:
                    to.write(source.read())
        assert txn.version == 2


def read_first(client: Client, fs: Any, ns: str) -> None:
    config = fs.cat(f"{ns}/config")
    client.put(f"{ns}/other", b"")
    fs.pipe(f"{ns}/result", config, mode="create")
    fs.rm(f"{ns}/drafts/a")


def go_on_after_a_refusal(client: Client, fs: Any, ns: str) -> None:
    with pytest.raises(FileNotFoundError):
        fs.mv(f"{ns}/absent", f"{ns}/elsewhere")
    fs.mv(f"{ns}/drafts/a", f"{ns}/final")


JOBS_OF_FSSPEC: dict[str, Callable[[Client, Any, str], object]] = {
    "read first": read_first,
    "go on after a refusal": go_on_after_a_refusal,
    "rm a file recursively": lambda client, fs, ns: fs.rm(f"{ns}/config", recursive=True),
    "mv a pattern": lambda client, fs, ns: fs.mv(f"{ns}/drafts/*", f"{ns}/final/"),
    "mv a folder": lambda client, fs, ns: fs.mv(f"{ns}/drafts", f"{ns}/final", recursive=True),
    "mv into a folder": lambda client, fs, ns: fs.mv(f"{ns}/drafts/a", f"{ns}/final/"),
    "cp_file": lambda client, fs, ns: fs.cp_file(f"{ns}/drafts/a", f"{ns}/final"),
    "cp and rm": lambda client, fs, ns: (fs.cp(f"{ns}/drafts/a", f"{ns}/final"), fs.rm(f"{ns}/drafts/a")),
    "touch": lambda client, fs, ns: fs.touch(f"{ns}/done"),
}
LEFT_BY = {
    "read first": "config other result",
    "go on after a refusal": "config final",
    "rm a file recursively": "drafts/a",
    "mv a pattern": "config final/a",
    "mv a folder": "config final/a",
    "mv into a folder": "config final/a",
    "cp_file": "config drafts/a final",
    "cp and rm": "config final",
    "touch": "config done drafts/a",
}


@pytest.mark.parametrize("job", JOBS_OF_FSSPEC)
def test_a_job_is_replayed_until_its_base_expires_and_is_then_told_its_version(client: Client, job: str) -> None:
    ns, fs = new_namespace(client, keep_versions=5), fsspec.filesystem("varve")
    fs.pipe({f"{ns}/config": b"rows", f"{ns}/drafts/a": b""})

    def run() -> int:
        with fs.transaction as txn:
            txn.key = "job"
            JOBS_OF_FSSPEC[job](client, fs, ns)
        return txn.version

    made = run()
    assert run() == made
    assert fs.find(ns) == [f"{ns}/{path}" for path in LEFT_BY[job].split()]
    for _ in range(5):
        client.put(f"{ns}/later", b"")
    eventually(lambda: client.namespace(ns).oldest > made)
    files = fs.find(ns)
    for late in run, lambda: client.transaction(ns, key="job"):
        with pytest.raises(AlreadyCommitted, match=f"has made version {made}") as refusal:
            late()
        assert refusal.value.version == pickle.loads(pickle.dumps(refusal.value)).version == made
    assert (fs.find(ns), fs._intrans) == (files, False)
