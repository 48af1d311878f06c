"""A write that is discarded, abandoned or aborted publishes nothing, or is refused at its start."""

import multiprocessing
import pickle
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import fsspec
import pyarrow.dataset
import pytest
from test_branches import contents
from test_dropped import POOLS, stream

import varve
from varve import Client

LAYERS = pytest.mark.parametrize("layer", ["varve", "simplecache", "filecache", "blockcache", "dir"])


def layered(layer: str, root: str) -> tuple[Any, str]:
    """Returns a file system, and what to put before a path under the root."""
    fs = fsspec.filesystem("varve", skip_instance_cache=True)
    if layer == "dir":
        return fsspec.filesystem(layer, path=root, fs=fs, skip_instance_cache=True), ""
    return fs if layer == "varve" else fsspec.filesystem(layer, target_protocol="varve", skip_instance_cache=True), root + "/"


@LAYERS
@pytest.mark.parametrize("place", ["newest", "branch", "transaction"])
def test_without_autocommit_only_commit_publishes(client: Client, ns: str, layer: str, place: str) -> None:
    refs = {"newest": "", "branch": "@" + client.create_branch(ns, "work").ref, "transaction": "@" + client.transaction(ns).ref}
    fs, top = layered(layer, at := ns + refs[place])
    client.put(f"{at}/a", b"good")
    for end, left in ("discard", b"good"), ("commit", b"new"):
        file = fs.open(top + "a", "wb", autocommit=False)
        file.write(b"new")
        file.close()
        assert client.read(f"{at}/a") == b"good"
        getattr(file, end)()
        assert client.read(f"{at}/a") == fs.cat(top + "a") == left


@LAYERS
def test_nothing_publishes_a_file_that_was_discarded(client: Client, ns: str, layer: str) -> None:
    fs, top = layered(layer, ns)
    file = fs.open(top + "a", "wb")
    for step in file.discard, file.close, file.commit, file.discard:
        step()
    with fs.transaction:
        fs.open(top + "a", "wb").discard()
        fs.pipe(top + "b", b"")
    assert list(contents(client, ns)) == ["b"]


@LAYERS
@pytest.mark.parametrize("commits", [False, True])
def test_a_pool_s_writes_end_as_the_transaction_does(client: Client, ns: str, layer: str, commits: bool) -> None:
    fs, top = layered(layer, ns)
    with suppress(ZeroDivisionError), getattr(fs, "fs", fs).transaction:
        with pytest.raises(varve.Invalid, match="only once its parent has"):
            pickle.loads(pickle.dumps(fs)).pipe(top + "early", b"")
        fs.pipe(top + "a", b"")
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply(write, (fs, top + "b"))
        if not commits:
            raise ZeroDivisionError
    assert (list(contents(client, ns)), client.namespace(ns).head) == ((["a", "b"], 1) if commits else ([], 0))


def test_a_cache_does_not_serve_what_a_worker_wrote_before_an_abort(client: Client, ns: str, tmp_path: Path) -> None:
    client.put(f"{ns}/a", b"good")
    cache = fsspec.filesystem("simplecache", target_protocol="varve", cache_storage=str(tmp_path))
    with suppress(ZeroDivisionError), cache.fs.transaction:
        cache.pipe(f"{ns}/first", b"")
        write(pickle.loads(pickle.dumps(cache)), f"{ns}/a")
        raise ZeroDivisionError
    assert cache.cat(f"{ns}/a") == b"good"


def write(fs: Any, path: str) -> None:
    fs.pipe(path, b"")


def test_a_cache_s_own_transaction_refuses_other_processes(client: Client, ns: str) -> None:
    cache, top = layered("simplecache", ns)
    with cache.transaction:
        with pytest.raises(varve.Invalid, match="cannot be pickled"):
            pickle.dumps(cache)
        (child := multiprocessing.get_context("fork").Process(target=write, args=(cache, top + "a"))).start()
        child.join()
    assert (child.exitcode, client.namespace(ns).head) == (1, 0)


ARROW_STREAMS = {
    "buffered": lambda fs, path: stream(fs, path, buffer_size=99),
    "compressed": lambda fs, path: stream(fs, path, compression="gzip"),
    "both": lambda fs, path: stream(fs, path, compression="zstd", buffer_size=99),
    "by hand": lambda fs, path: pyarrow.CompressedOutputStream(fs.open(path, "wb"), "gzip"),
}


@pytest.mark.usefixtures("dropping")
@pytest.mark.parametrize("kind", ARROW_STREAMS)
@pytest.mark.parametrize("layer", ["varve", "simplecache"])
def test_arrow_s_destructor_publishes_nothing(client: Client, ns: str, layer: str, kind: str) -> None:
    def job() -> None:
        out = ARROW_STREAMS[kind](fs, top + "a")
        out.write(b"half")
        raise ZeroDivisionError

    fs, top = layered(layer, ns)
    client.put(f"{ns}/a", b"good")
    with suppress(ZeroDivisionError):
        job()
    assert client.read(f"{ns}/a") == b"good"
    with pytest.raises(varve.Invalid, match="was not published"):
        fs.ls(top)


def test_arrow_s_own_writers_publish(client: Client, ns: str) -> None:
    fs, table = fsspec.filesystem("varve"), pyarrow.table({"a": [1, 2], "b": [3, 4]})
    for kind in "parquet", "csv", "ipc":
        pyarrow.dataset.write_dataset(table, f"{ns}/{kind}", format=kind, filesystem=fs, partitioning=["a"])
    assert len(contents(client, ns)) == 6


@pytest.mark.parametrize("start", ["fork", "spawn"])
@pytest.mark.parametrize("pool", POOLS)
@pytest.mark.parametrize("steps", [["flush"], ["flush", "close"]], ids="-".join)
def test_a_job_fails_if_its_worker_never_closes_a_file(
    client: Client, ns: str, tmp_path: Path, steps: list[str], pool: str, start: str
) -> None:
    (tmp_path / "job.py").write_text(f"""
import concurrent.futures, fsspec, multiprocessing
held = []
def work(step):
    held[:] = held or [fsspec.filesystem("varve").open("{ns}/a", "wb")]
    getattr(held[0], step)()
    return [step, step]
if __name__ == "__main__":
    with {POOLS[pool].format(start)} as pool:
        print(list(pool.map(work, {steps})))""")
    done = subprocess.run([sys.executable, tmp_path / "job.py"], capture_output=True, text=True)
    lost = "close" not in steps
    assert done.stdout == f"{[[step, step] for step in steps]}\n"
    assert (done.returncode, f"{ns}/a was not published" in done.stderr, client.namespace(ns).head) == (lost, lost, not lost)
