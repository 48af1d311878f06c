"""Times `varve mount` beside `rclone mount` and `varve get`, with the cluster in VARVE_CONFIG. Every byte is compared.

Its arguments are the two programs, and a folder for the mounts and their caches. Each run has a new mount and an empty cache.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import varve

SMALL_FILES, SMALL_BYTES, LARGE_BYTES, READ_BYTES = 20_000, 8000, 1 << 30, 1 << 20
#: A mount is read for so long, or to the end.
SECONDS, ROUNDS = 3, 3


@contextmanager
def mounted(command: list[str], parent: str, cache_flag: str) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=parent) as top:
        (folder := Path(top, "mount")).mkdir()
        with subprocess.Popen([*command, folder, cache_flag, Path(top, "cache")], stdout=subprocess.DEVNULL) as server:
            try:
                while not folder.is_mount():
                    assert server.poll() is None
                    time.sleep(0.05)
                yield folder
            finally:
                subprocess.run(["fusermount3", "-u", "-z", folder], check=False)
                server.terminate()


def picking(folder: Path, files: dict[str, bytes]) -> float:
    """Random small files a second, for one reader."""
    began, count = time.perf_counter(), 0
    for name in random.sample(list(files), len(files)):
        assert (folder / name).read_bytes() == files[name]
        count += 1
        if time.perf_counter() - began > SECONDS:
            break
    return count / (time.perf_counter() - began)


def streaming(folder: Path, data: bytes) -> float:
    """MB a second."""
    began = time.perf_counter()
    with open(folder / "large", "rb", buffering=0) as file:
        for start in range(0, len(data), READ_BYTES):
            part = file.read(READ_BYTES)
            assert len(part) == READ_BYTES and data.startswith(part, start)
            if time.perf_counter() - began > SECONDS:
                break
    return (start + READ_BYTES) / 1e6 / (time.perf_counter() - began)


def main(program: str, rclone: str, parent: str) -> None:
    client, large = varve.Client(), os.urandom(LARGE_BYTES)
    small = {f"{n % 20}/{n}.bin": os.urandom(SMALL_BYTES) for n in range(SMALL_FILES)}
    name, config = client.create_namespace(f"mounts-{os.urandom(4).hex()}").name, client.config
    client.publish(name, [varve.Put(path, data) for path, data in (small | {"large": large}).items()], workers=4)
    os.environ |= {"RCLONE_S3_ACCESS_KEY_ID": config.access_key, "RCLONE_S3_SECRET_ACCESS_KEY": config.secret_key}
    os.environ |= {"RCLONE_S3_ENDPOINT": config.urls()[0], "RCLONE_S3_PROVIDER": "Other", "RCLONE_CA_CERT": str(config.ca_file)}
    os.environ.pop("AWS_CA_BUNDLE", None)
    mounts = {
        "varve mount": ([program, "mount", f"varve://{name}"], parent, "--cache"),
        "rclone mount": ([rclone, "mount", "--quiet", "--read-only", f":s3:{name}"], parent, "--cache-dir"),
    }
    works: dict[str, Callable[[Path], float]] = {"small": lambda at: picking(at, small), "large": lambda at: streaming(at, large)}
    rates: dict[str, list[float]] = {}
    for _ in range(ROUNDS):
        for label, arguments in mounts.items():
            with mounted(*arguments) as folder:
                for size, work in works.items():
                    rates.setdefault(f"{size}, {label}", []).append(work(folder))
        with tempfile.TemporaryDirectory(dir=parent) as top:
            began = time.perf_counter()
            subprocess.run([program, "get", f"varve://{name}/large", f"{top}/"], check=True, stdout=subprocess.DEVNULL)
            rates.setdefault("large, varve get", []).append(LARGE_BYTES / 1e6 / (time.perf_counter() - began))
            assert Path(top, "large").read_bytes() == large
    for row, runs in sorted(rates.items()):
        print(row, "; ".join(f"{rate:.0f}" for rate in runs))


if __name__ == "__main__":
    main(*sys.argv[1:])
