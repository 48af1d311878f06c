"""Times every everyday operation through every interface, on a new cluster and new data. `make bench` runs it.

Every answer is checked, outside the timed part. What an interface has written is read back by the command line.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from cluster import new_cluster
from interfaces import S3, CommandLine, Fsspec, Go, Python

import varve

SMALL_BYTES = 2000
#: An operation on one small file is timed so often, and its median counts.
REPEATS = 9
FILES_PER_FOLDER = 1000

#: Seconds, by operation and then by interface.
Table = dict[str, dict[str, float]]


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        sys.exit(f"{what} is wrong: got {got!r:.200}, and not {wanted!r:.200}")


def write_files(folder: Path, files: Mapping[str, bytes]) -> None:
    for name, data in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data)


def read_files(folder: Path) -> dict[str, bytes]:
    return {str(file.relative_to(folder)): file.read_bytes() for file in folder.rglob("*") if file.is_file()}


class Column:
    """One interface's run, in namespaces and a folder of its own."""

    def __init__(self, interface: Any, judge: CommandLine, folder: Path, table: Table) -> None:
        self._interface, self._judge, self._folder, self._table = interface, judge, folder, table

    def _new_namespace(self) -> str:
        self._judge.run("ns", "create", name := f"bench-{os.urandom(4).hex()}")
        return name

    def _new_folder(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self._folder))

    def _time(self, row: str, operation: str, *calls: Sequence[object]) -> list[Any]:
        """Returns the answer to each call, or none if the interface lacks the operation."""
        if not hasattr(self._interface, operation):
            return []
        answers, seconds = [], []
        for arguments in calls:
            began = time.perf_counter()
            answers.append(getattr(self._interface, operation)(*arguments))
            seconds.append(time.perf_counter() - began)
        self._table.setdefault(row, {})[self._interface.name] = statistics.median(seconds)
        print(f"{self._interface.name}: {row}: {spell(statistics.median(seconds))}", file=sys.stderr)
        return answers

    def _expect_stored(self, address: str, files: Mapping[str, bytes]) -> None:
        with tempfile.TemporaryDirectory(dir=self._folder) as copy:
            self._judge.download(address, Path(copy))
            expect(address, read_files(Path(copy)), files)

    def single_files(self, kind: str, size: int, count: int) -> None:
        namespace, source, copy = self._new_namespace(), self._new_folder(), self._new_folder()
        files = {str(i): os.urandom(size) for i in range(count)}
        write_files(source, files)

        def timed(what: str, operation: str, *arguments: object) -> list[Any]:
            """Each file's name is added to the local folders and the addresses among the arguments."""
            calls = [[_of_file(argument, name) for argument in arguments] for name in files]
            return self._time(f"{what} {kind}", operation, *calls)

        first, second, third = (f"{namespace}/{folder}/" for folder in "abc")
        timed("upload", "upload", source, first)
        self._expect_stored(first, files)
        timed("download", "download", first, copy)
        expect("a download", read_files(copy), files)
        expect("a size", timed("stat", "size", first), [size] * count)
        start, end = size // 2, size // 2 + 500
        expect("a range", timed("read a range of", "read", first, start, end), [data[start:end] for data in files.values()])
        timed("copy", "copy", first, second)
        timed("delete", "delete", first)
        kept = "c" if timed("move", "move", second, third) else "b"
        self._expect_stored(f"{namespace}/", {f"{kept}/{name}": data for name, data in files.items()})

    def tree(self, count: int) -> None:
        namespace, other, source, copy = self._new_namespace(), self._new_namespace(), self._new_folder(), self._new_folder()
        files = {f"{i // FILES_PER_FOLDER:04}/{i:07}.bin": os.urandom(SMALL_BYTES) for i in range(count)}
        write_files(source, files)

        def timed(what: str, operation: str, *arguments: object) -> list[Any]:
            return self._time(what.format(f"{count:,} small files"), operation, arguments)

        first, second, third = (f"{namespace}/{folder}/" for folder in "abc")
        timed("upload {}", "upload", source, first)
        self._expect_stored(first, files)
        timed("upload {} that are there", "upload_again", source, first)
        expect("a listing", timed("list {}", "paths", first), [[f"a/{name}" for name in files]])
        timed("download {}", "download", first, copy)
        expect("a download", read_files(copy), files)
        if timed("download {} that are there", "download_again", first, copy):
            expect("a second download", read_files(copy), files)
        for verified in timed("verify {}", "verify", first):
            expect("the count of verified files", verified, count)
        if timed("snapshot {}", "snapshot", namespace, "cited"):
            expect("a snapshot", self._judge.paths(f"{namespace}@cited/"), [f"a/{name}" for name in files])
        if timed("copy {} to another namespace", "copy_across", first, f"{other}/a/"):
            self._expect_stored(f"{other}/a/", files)
        timed("copy {}", "copy", first, second)
        timed("delete {}", "delete", first)
        kept = "c" if timed("move {}", "move", second, third) else "b"
        self._expect_stored(f"{namespace}/", {f"{kept}/{name}": data for name, data in files.items()})


def _of_file(argument: object, name: str) -> object:
    return argument / name if isinstance(argument, Path) else argument + name if isinstance(argument, str) else argument


def spell(seconds: float) -> str:
    return f"{seconds:.2f} s" if seconds >= 1 else f"{seconds * 1000:.3g} ms"


def print_table(table: Table, names: Sequence[str]) -> None:
    """The row in which the interfaces differ most comes first."""
    spread = {row: max(seconds.values()) / min(seconds.values()) for row, seconds in table.items()}
    print("| operation |", " | ".join(names), "| worst over best |\n|" + " --- |" * (len(names) + 2))
    for row in sorted(table, key=lambda row: -spread[row]):
        cells = [spell(table[row][name]) if name in table[row] else "" for name in names]
        print(f"| {row} |", " | ".join(cells), f"| {spread[row]:.1f} |")


def main() -> None:
    known = ["cli", "go", "python", "fsspec", "s3"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--bin", type=Path, default=Path("bin"), help="the folder that has varve and go-client")
    parser.add_argument("--dir", type=Path, help="where the cluster and the files go, if not in the temporary folder")
    parser.add_argument("--port", type=int, default=9700, help="the cluster's first")
    parser.add_argument("--files", type=int, default=5000, help="how many the folder has")
    parser.add_argument("--large-mib", type=int, default=256, help="the large file's size")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="a delay between the clients and the cluster")
    parser.add_argument("--only", nargs="+", choices=known, default=known, help="the interfaces to time")
    options = parser.parse_args()
    if min(options.files, options.large_mib) < 1 or options.round_trip_ms < 0:
        parser.error("--files and --large-mib must be at least 1, and --round-trip-ms at least 0")
    program, table = options.bin.absolute() / "varve", Table()
    with (
        tempfile.TemporaryDirectory(prefix="varve-bench-", dir=options.dir) as folder,
        new_cluster(program, Path(folder, "cluster"), options.port, options.round_trip_ms) as config,
    ):
        for name in [name for name in os.environ if name.startswith("VARVE_")]:
            del os.environ[name]  # They could lead to another cluster.
        os.environ.update(VARVE_CONFIG=str(config), AWS_EC2_METADATA_DISABLED="true")
        with subprocess.Popen([program.with_name("go-client")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as go:
            judge = CommandLine(program)
            every: dict[str, Any] = dict(zip(known, [judge, Go(go), Python(), Fsspec(), S3(varve.Client().config)], strict=True))
            for name in options.only:
                (own := Path(folder, name)).mkdir()
                column = Column(every[name], judge, own, table)
                column.single_files("a small file", SMALL_BYTES, REPEATS)
                column.single_files(f"{options.large_mib} MiB", options.large_mib << 20, 1)
                column.tree(options.files)
                shutil.rmtree(own)
    print_table(table, [every[name].name for name in options.only])


if __name__ == "__main__":
    main()
