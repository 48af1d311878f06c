"""Times reads of a large file through Varve's fsspec, its client and s3fs, from the cluster in VARVE_CONFIG.

`bin/beside -systems varve=bin/varve -rounds 1 -round-trip 20ms python lab/bench/reads.py` gives it a cluster that is far away.
"""

import os
import random
import time
from collections.abc import Callable
from typing import Any

import fsspec
import s3fs

import varve

FILE_BYTES, READ_BYTES, RANGE_BYTES = 1 << 30, 1 << 20, 64 << 10
RANGES, SEEKS, ROUNDS = 500, 30, 3


def streaming(fs: Any, path: str, data: bytes) -> float:
    """MB a second."""
    began = time.perf_counter()
    with fs.open(path) as file:
        for start in range(0, len(data), READ_BYTES):
            part = file.read(READ_BYTES)
            assert len(part) == READ_BYTES and data.startswith(part, start)
    return len(data) / 1e6 / (time.perf_counter() - began)


def ranges(fs: Any, path: str, data: bytes) -> float:
    """Ranges a second."""
    starts = [random.randrange(len(data) - RANGE_BYTES) for _ in range(RANGES)]
    began = time.perf_counter()
    parts = fs.cat_ranges([path] * RANGES, starts, [start + RANGE_BYTES for start in starts])
    took = time.perf_counter() - began
    assert parts == [data[start : start + RANGE_BYTES] for start in starts]
    return RANGES / took


def seeking(fs: Any, path: str, data: bytes) -> float:
    """Reads of 4 KiB a second."""
    with fs.open(path) as file:
        began = time.perf_counter()
        for _ in range(SEEKS):
            start = file.seek(random.randrange(len(data) - 4096))
            assert file.read(4096) == data[start : start + 4096]
        return SEEKS / (time.perf_counter() - began)


def main() -> None:
    client, data = varve.Client(), os.urandom(FILE_BYTES)
    path = client.create_namespace(f"reads-{os.urandom(4).hex()}").name + "/large"
    client.put(path, data)
    config = client.config
    through_s3 = s3fs.S3FileSystem(
        key=config.access_key, secret=config.secret_key, endpoint_url=config.urls()[0], client_kwargs={"verify": config.ca_file}
    )
    readers = {"fsspec": fsspec.filesystem("varve"), "s3fs": through_s3, "client": client}
    works: list[Callable[[Any, str, bytes], float]] = [streaming, ranges, seeking]
    for work in works:
        rates: dict[str, list[float]] = {name: [] for name in readers if name != "client" or work is not ranges}
        for _ in range(ROUNDS):
            for name, runs in rates.items():
                runs.append(work(readers[name], path, data))
        print(
            work.__name__, *(f"| {name} " + "; ".join(f"{rate:.0f}" for rate in runs) for name, runs in rates.items()), flush=True
        )


if __name__ == "__main__":
    main()
