"""A task of dask's `distributed` fails just if it leaves a file unclosed. test/python runs this with dask on its path."""

import os
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest
from distributed import Client, get_worker, wait


def write(url: str, closes: bool) -> None:
    file = fsspec.filesystem("varve").open(url, "wb")
    file.write(b"rows")
    if closes:
        file.close()


def write_in_a_thread(url: str) -> None:
    with ThreadPoolExecutor(1) as pool:
        pool.submit(write, url, False).result()


async def write_on_the_loop(url: str) -> None:
    write(url, False)


def keep_open(url: str) -> None:
    get_worker().kept = fsspec.filesystem("varve").open(url, "wb")


def close_kept() -> None:
    get_worker().kept.close()


class Holder:
    def __init__(self, url: str) -> None:
        self.file = fsspec.filesystem("varve").open(url, "wb")

    def go_on(self, url: str) -> None:
        self.file.close()
        self.file = fsspec.filesystem("varve").open(url, "wb")

    def end(self) -> None:
        self.file.close()


if __name__ == "__main__":
    import varve

    ns = varve.Client().create_namespace("dask-" + os.urandom(6).hex()).name
    with Client(n_workers=1, threads_per_worker=2, host="127.0.0.1", dashboard_address="127.0.0.1:0") as dask:
        tasks = [dask.submit(write, f"{ns}/{n}", n % 2 == 1) for n in range(8)]
        wait(tasks)
        errors = [task.exception() for task in tasks]
        for task in lambda: dask.submit(keep_open, f"{ns}/kept"), lambda: dask.submit(close_kept):
            with pytest.raises(varve.Invalid, match=f"{ns}/kept was not published"):
                task().result()
        actor = dask.submit(Holder, f"{ns}/first", actor=True).result()
        actor.go_on(f"{ns}/second").result()
        dask.submit(write, f"{ns}/9", True).result()
        actor.end().result()
        # These come last, since each may leave its loss to the worker's next call.
        print("in a thread:", dask.submit(write_in_a_thread, f"{ns}/thread").exception())
        dask.submit(write, f"{ns}/9", True, pure=False).exception()
        print("on the loop:", dask.submit(write_on_the_loop, f"{ns}/loop").exception())
    assert errors[1::2] == [None] * 4, errors
    assert all(isinstance(errors[n], varve.Invalid) and f"{ns}/{n} " in str(errors[n]) for n in range(0, 8, 2)), errors
    assert [file.path for file in varve.Client().ls(ns)] == ["1", "3", "5", "7", "9", "first", "second"]
