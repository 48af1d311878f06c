"""A key changes nothing of what the workers of an fs.transaction see."""

import multiprocessing
import pickle

import fsspec
import pytest

from varve import Client


@pytest.mark.parametrize("worker", ["pickled", "forked"])
def test_a_worker_from_before_a_keyed_jobs_first_write_sees_that(client: Client, ns: str, worker: str) -> None:
    client.put(f"{ns}/a", b"old")
    fs, forking = fsspec.filesystem("varve"), multiprocessing.get_context("fork")
    here, there = forking.Pipe()
    with fs.transaction as txn:
        txn.key = "job"
        fs.cat(f"{ns}/a")
        if worker == "pickled":
            copy = pickle.loads(pickle.dumps(fs))
            fs.pipe(f"{ns}/a", b"new")
            assert copy.cat(f"{ns}/a") == b"new"
        else:
            (child := forking.Process(target=lambda: there.send(fs.cat(there.recv())), daemon=True)).start()
            fs.pipe(f"{ns}/a", b"new")
            here.send(f"{ns}/a")
            assert here.poll(60) and here.recv() == b"new"
            child.join()
