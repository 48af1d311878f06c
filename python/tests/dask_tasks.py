"""A task of dask's `distributed` fails just if it leaves a file unclosed. test/python runs this with dask on its path."""

import asyncio
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import Any

import fsspec
import pytest
from distributed import Client, Worker, wait


def write(url: str, closes: bool) -> None:
    file = fsspec.filesystem("varve").open(url, "wb")
    file.write(b"rows")
    if closes:
        file.close()


def in_a_thread(job: Callable[..., None], *arguments: Any) -> None:
    with ThreadPoolExecutor(1) as pool:
        pool.submit(job, *arguments).result()


async def on_the_loop(job: Callable[..., None], *arguments: Any) -> None:
    job(*arguments)


async def in_a_coroutine(job: Callable[..., None], *arguments: Any) -> None:
    await asyncio.gather(on_the_loop(job, *arguments))


def in_a_lasting_thread(job: Callable[..., None], *arguments: Any) -> None:
    vars(worker()).setdefault("pool", ThreadPoolExecutor(1)).submit(job, *arguments).result()


def worker() -> Any:
    return next(iter(Worker._instances))


def signal(name: str) -> threading.Event:
    return vars(worker()).setdefault(name, threading.Event())


def await_signal(name: str) -> None:
    assert signal(name).wait(120)


def wait_beside(name: str, url: str = "") -> None:
    """Runs until it is told to end. Meanwhile it holds a file that a thread has opened, if it is given one."""
    with ThreadPoolExecutor(1) as pool:
        file = pool.submit(fsspec.filesystem("varve").open, url, "wb").result() if url else nullcontext()
    with file:
        signal(f"{name} runs").set()
        await_signal(f"{name} may end")


@contextmanager
def beside_a_sound_task(dask: Client, name: str, url: str = "") -> Iterator[None]:
    task = dask.submit(wait_beside, name, url)
    dask.submit(await_signal, f"{name} runs").result()
    yield
    dask.run(lambda: signal(f"{name} may end").set())
    task.result()


def check_other_threads(dask: Client, ns: str) -> None:
    for number, way in enumerate([in_a_thread, on_the_loop, in_a_coroutine, in_a_lasting_thread]):
        with pytest.raises(varve.Invalid, match=f"{ns}/lost was not published"):
            dask.submit(way, write, f"{ns}/lost", False).result()
        with beside_a_sound_task(dask, f"way {number}", f"{ns}/beside"):
            dask.submit(way, write, f"{ns}/closed", True).result()
    with pytest.raises(varve.Invalid, match=f"{ns}/kept was not published"):
        dask.submit(on_the_loop, keep_open, f"{ns}/kept").result()
    with beside_a_sound_task(dask, "async"), pytest.raises(varve.Invalid, match=f"{ns}/alone was not published"):
        dask.submit(on_the_loop, write, f"{ns}/alone", False).result()
    for number, job in enumerate([keep_open, partial(in_a_thread, keep_open), partial(in_a_coroutine, keep_open)]):
        with beside_a_sound_task(dask, f"run {number}"):  # As a plugin's timer does, it leaves the file to a later one.
            dask.run(job, f"{ns}/run")
        dask.run(close_kept)


def keep_open(url: str) -> None:
    worker().kept = fsspec.filesystem("varve").open(url, "wb")


def close_kept() -> None:
    worker().kept.close()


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
        check_other_threads(dask, ns)
        actor = dask.submit(Holder, f"{ns}/first", actor=True).result()
        actor.go_on(f"{ns}/second").result()
        dask.submit(write, f"{ns}/9", True).result()
        actor.end().result()
        # A file that is still held looks like one that a plugin is writing, so these succeed. The worker names it at its exit.
        dask.submit(in_a_coroutine, keep_open, f"{ns}/held").result()
        dask.run(lambda: worker().kept.discard())
        dask.submit(in_a_thread, keep_open, f"{ns}/held").result()
    assert errors[1::2] == [None] * 4, errors
    assert all(isinstance(errors[n], varve.Invalid) and f"{ns}/{n} " in str(errors[n]) for n in range(0, 8, 2)), errors
    assert [file.path for file in varve.Client().ls(ns)] == [
        "1",
        "3",
        "5",
        "7",
        "9",
        "beside",
        "closed",
        "first",
        "run",
        "second",
    ]
