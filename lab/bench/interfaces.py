"""The everyday operations, as a user of each interface would write them. An interface lacks those that it has no call for.

An address is NAMESPACE/PATH, and a folder's ends in a slash.
"""

import base64
import json
import subprocess
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3

import varve
from varve.filesystem import VarveFileSystem

#: As many as boto3's own transfers use.
S3_THREADS = 10


def split(address: str) -> tuple[str, str]:
    namespace, _, path = address.partition("/")
    return namespace, path


def is_folder(address: str) -> bool:
    return address.endswith("/")


class CommandLine:
    name = "command line"

    def __init__(self, program: Path) -> None:
        self._program = program

    def run(self, *words: object) -> bytes:
        return subprocess.run([self._program, *map(str, words)], check=True, stdout=subprocess.PIPE).stdout

    def _on(self, command: str, address: str, *more: object) -> bytes:
        return self.run(command, *["-r"] * is_folder(address), f"varve://{address}", *more)

    def upload(self, local: Path, address: str) -> None:
        self.run("put", *["-r"] * is_folder(address), local, f"varve://{address}")

    def upload_again(self, local: Path, address: str) -> None:
        self.run("sync", local, f"varve://{address}")

    def download(self, address: str, local: Path) -> None:
        self._on("get", address, local)

    def download_again(self, address: str, local: Path) -> None:
        self.run("sync", f"varve://{address}", local)

    def read(self, address: str, start: int, end: int) -> bytes:
        return self._on("cat", address, "--range", f"{start}-{end - 1}")

    def size(self, address: str) -> int:
        return int(json.loads(self._on("stat", address, "--json"))["size"])

    def paths(self, address: str) -> list[str]:
        return [file["path"] for file in json.loads(self._on("ls", address, "--json"))]

    def copy(self, address: str, to: str) -> None:
        self._on("cp", address, f"varve://{to}")

    copy_across = copy

    def move(self, address: str, to: str) -> None:
        self._on("mv", address, f"varve://{to}")

    def delete(self, address: str) -> None:
        self._on("rm", address)

    def snapshot(self, namespace: str, name: str) -> None:
        self.run("snapshot", "create", f"varve://{namespace}", name)

    def verify(self, address: str) -> int:
        return int(json.loads(self.run("verify", f"varve://{address}", "--json"))["files"])


class Go:
    name = "Go"

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self._process = process

    def _run(self, *words: object) -> Any:
        assert self._process.stdout is not None
        print(json.dumps(list(map(str, words))), file=self._process.stdin, flush=True)
        answer, failed = json.loads(self._process.stdout.readline())
        if failed:
            raise RuntimeError(f"the Go client failed at {words}")
        return answer

    def upload(self, local: Path, address: str) -> None:
        self._run("upload", address, local)

    def download(self, address: str, local: Path) -> None:
        self._run("download" if is_folder(address) else "get", address, local)

    def read(self, address: str, start: int, end: int) -> bytes:
        return base64.b64decode(self._run("read", address, start, end - start))

    def size(self, address: str) -> int:
        return int(self._run("size", address))

    def paths(self, address: str) -> list[str]:
        return list(self._run("list", address))

    def copy(self, address: str, to: str) -> None:
        self._run("copy", address, split(to)[1])

    def move(self, address: str, to: str) -> None:
        self._run("move", address, split(to)[1])

    def delete(self, address: str) -> None:
        self._run("delete", address)

    def snapshot(self, namespace: str, name: str) -> None:
        self._run("snapshot", namespace, name)


class Python:
    name = "Python"

    def __init__(self) -> None:
        self._client = varve.Client()

    def upload(self, local: Path, address: str) -> None:
        self._client.upload(local, address)

    def download(self, address: str, local: Path) -> None:
        self._client.download(address, local)

    download_again = download

    def read(self, address: str, start: int, end: int) -> bytes:
        return self._client.read(address, start, end)

    def size(self, address: str) -> int:
        return self._client.stat(address).size

    def paths(self, address: str) -> list[str]:
        return [file.path for file in self._client.ls(address, recursive=True)]

    def copy(self, address: str, to: str, move: bool = False) -> None:
        namespace, path = split(address)
        self._client.publish(namespace, [varve.Copy(path, split(to)[1], recursive=is_folder(address), move=move)])

    def move(self, address: str, to: str) -> None:
        self.copy(address, to, move=True)

    def delete(self, address: str) -> None:
        self._client.delete(address, recursive=is_folder(address))

    def snapshot(self, namespace: str, name: str) -> None:
        self._client.create_snapshot(namespace, name)


class Fsspec:
    name = "fsspec"

    def __init__(self) -> None:
        self._fs = VarveFileSystem()

    def upload(self, local: Path, address: str) -> None:
        self._fs.put(f"{local}{'/' * is_folder(address)}", address, recursive=is_folder(address))

    def download(self, address: str, local: Path) -> None:
        self._fs.get(address, str(local), recursive=is_folder(address))

    download_again = download

    def read(self, address: str, start: int, end: int) -> bytes:
        return self._fs.cat_file(address, start, end)

    def size(self, address: str) -> int:
        return int(self._fs.size(address))

    def paths(self, address: str) -> list[str]:
        return [split(name)[1] for name in self._fs.find(address)]

    def copy(self, address: str, to: str) -> None:
        self._fs.copy(address, to, recursive=is_folder(address))

    copy_across = copy

    def move(self, address: str, to: str) -> None:
        self._fs.mv(address, to, recursive=is_folder(address))

    def delete(self, address: str) -> None:
        self._fs.rm(address, recursive=is_folder(address))


class S3:
    """boto3, which has no call for a folder but a listing and a delete. So it takes a request, and a commit, for each file."""

    name = "S3"

    def __init__(self, config: varve.Config) -> None:
        keys = {"aws_access_key_id": config.access_key, "aws_secret_access_key": config.secret_key}
        self._s3 = boto3.client("s3", "us-east-1", endpoint_url=config.urls()[0], verify=config.ca_file, **keys)

    def _each(self, do: Callable[[str], object], names: Iterable[str]) -> None:
        with ThreadPoolExecutor(S3_THREADS) as threads:
            list(threads.map(do, names))

    def _within(self, address: str) -> list[str]:
        return [path.removeprefix(split(address)[1]) for path in self.paths(address)] if is_folder(address) else [""]

    def upload(self, local: Path, address: str) -> None:
        bucket, key = split(address)
        if is_folder(address):
            names = [str(file.relative_to(local)) for file in local.rglob("*") if file.is_file()]
            self._each(lambda name: self._s3.put_object(Bucket=bucket, Key=key + name, Body=(local / name).read_bytes()), names)
        else:
            self._s3.upload_file(str(local), bucket, key)

    def download(self, address: str, local: Path) -> None:
        bucket, key = split(address)

        def save(name: str) -> None:
            (local / name).parent.mkdir(parents=True, exist_ok=True)
            (local / name).write_bytes(self._s3.get_object(Bucket=bucket, Key=key + name)["Body"].read())

        if is_folder(address):
            self._each(save, self._within(address))
        else:
            self._s3.download_file(bucket, key, str(local))

    def read(self, address: str, start: int, end: int) -> bytes:
        bucket, key = split(address)
        return bytes(self._s3.get_object(Bucket=bucket, Key=key, Range=f"bytes={start}-{end - 1}")["Body"].read())

    def size(self, address: str) -> int:
        bucket, key = split(address)
        return int(self._s3.head_object(Bucket=bucket, Key=key)["ContentLength"])

    def paths(self, address: str) -> list[str]:
        bucket, key = split(address)
        pages = self._s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=key)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def copy(self, address: str, to: str) -> None:
        (bucket, key), (to_bucket, to_key) = split(address), split(to)

        def copy_one(name: str) -> None:
            self._s3.copy_object(CopySource={"Bucket": bucket, "Key": key + name}, Bucket=to_bucket, Key=to_key + name)

        if is_folder(address):
            self._each(copy_one, self._within(address))
        else:
            self._s3.copy({"Bucket": bucket, "Key": key}, to_bucket, to_key)

    copy_across = copy

    def delete(self, address: str) -> None:
        bucket, key = split(address)
        objects = [{"Key": key + name} for name in self._within(address)]
        for first in range(0, len(objects), 1000):
            self._s3.delete_objects(Bucket=bucket, Delete={"Objects": objects[first : first + 1000]})
