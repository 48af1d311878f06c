"""Four processes write a Zarr store into one transaction. A reader sees all of it, or none."""

import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy
import xarray

import varve

WORKERS, DAYS = 4, 16


def cube() -> xarray.Dataset:
    return xarray.Dataset({"heat": (("day", "y", "x"), numpy.random.default_rng(0).random((DAYS, 128, 128)))})


def write_days(url: str, worker: int) -> None:
    # All that a worker needs is the address, so it could as well be on another machine.
    days = slice(worker * DAYS // WORKERS, (worker + 1) * DAYS // WORKERS)
    cube().isel(day=days).to_zarr(url, region={"day": days}, consolidated=False)


def look(client: varve.Client, url: str) -> str:
    # A store is many files. To read them all at one version, pin it.
    with client.pinned(url) as pinned:
        if not fsspec.filesystem("varve").exists(pinned):
            return "none"
        return "all" if xarray.open_zarr(pinned, consolidated=False).equals(cube()) else "a part"


def watch(client: varve.Client, url: str, done: threading.Event) -> list[str]:
    seen = []
    while not done.wait(0.02):
        seen.append(look(client, url))
    return [*seen, look(client, url)]


def main() -> None:
    from scratch import FOLDER, namespace

    client, climate, path, done = varve.Client(), namespace(), f"{FOLDER}/cube.zarr", threading.Event()
    with ThreadPoolExecutor() as threads, multiprocessing.get_context("spawn").Pool(WORKERS) as pool:
        reader = threads.submit(watch, client, f"varve://{climate}/{path}", done)
        try:
            with varve.transaction(climate, message="sixteen days") as txn:
                empty = xarray.full_like(cube(), numpy.nan)
                empty.to_zarr(txn.url(path), encoding={"heat": {"chunks": (1, 64, 64)}}, consolidated=False)
                pool.starmap(write_days, [(txn.url(path), worker) for worker in range(WORKERS)], chunksize=1)
        finally:
            done.set()
    seen = reader.result()
    assert set(seen) == {"none", "all"} and seen == sorted(seen, reverse=True), seen
    print(f"version {txn.version} has the store; a reader saw none {seen.count('none')} times, and then all of it")


if __name__ == "__main__":
    main()
