"""Prints what a reader gets from each cache if another's append conflicts just when its copy has been found."""

import os
import tempfile
from contextlib import suppress
from unittest.mock import patch

import fsspec

import varve


def read_beside_a_conflict(client, kind, storage):
    path = client.create_namespace("py-" + os.urandom(6).hex()).name + "/log"
    cache = fsspec.filesystem(kind, target_protocol="varve", cache_storage=storage)
    client.put(path, b"old")
    loser = cache.open(path, "ab")
    client.put(path, b"new")
    look = type(cache)._check_file

    def look_and_conflict(*arguments):
        found = look(*arguments)
        with suppress(varve.Conflict):
            loser.close()
        return found

    with patch.object(type(cache), "_check_file", look_and_conflict):
        try:
            with cache.open(path) as file:
                return file.read().decode()
        except TypeError:
            return "TypeError"


if __name__ == "__main__":
    with varve.Client() as client:
        for kind in ("simplecache", "filecache"):
            with tempfile.TemporaryDirectory() as storage:
                print(read_beside_a_conflict(client, kind, storage))
