"""A task of dask's `distributed` fails if it drops a file, and no other does. test/python runs this with dask on its path."""

import os

import fsspec
from distributed import Client, get_worker, wait


def write(url: str, closes: bool) -> None:
    file = fsspec.filesystem("varve").open(url, "wb")
    file.write(b"rows")
    if closes:
        file.close()


def keep_open(url: str) -> None:
    get_worker().kept = fsspec.filesystem("varve").open(url, "wb")


if __name__ == "__main__":
    import varve

    ns = varve.Client().create_namespace("dask-" + os.urandom(6).hex()).name
    with Client(n_workers=1, threads_per_worker=2, host="127.0.0.1", dashboard_address="127.0.0.1:0") as dask:
        tasks = [dask.submit(write, f"{ns}/{n}", n % 2 == 1) for n in range(8)]
        wait(tasks)
        errors = [task.exception() for task in tasks]
        print("kept open:", dask.submit(keep_open, f"{ns}/kept").exception())
    assert errors[1::2] == [None] * 4, errors
    assert all(isinstance(errors[n], varve.Invalid) and f"{ns}/{n} " in str(errors[n]) for n in range(0, 8, 2)), errors
    assert [file.path for file in varve.Client().ls(ns)] == ["1", "3", "5", "7"]
