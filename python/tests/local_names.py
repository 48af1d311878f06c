"""Prints whether the names that `fsspec.open_local` gives are there when they are needed."""

import os
import tempfile

import fsspec

import varve
from varve._downloads import _Saver

client = varve.Client()
path = client.create_namespace("local-" + os.urandom(6).hex()).name + "/a"
client.put(path, b"old")
fetch, actions = _Saver._fetch_whole, []


def fetch_and_act(*arguments):
    fetch(*arguments)
    if actions:
        actions.pop()()


def new_cache(**options):
    return fsspec.filesystem("filecache", target_protocol="varve", skip_instance_cache=True, **options)


_Saver._fetch_whole = fetch_and_act

options = {"cache_storage": tempfile.mkdtemp()}
actions.append(lambda: new_cache(**options).pipe_file(path, b"new"))
print("overtaken", os.path.exists(fsspec.open_local(f"filecache::varve://{path}", filecache=options)))

options = {"cache_storage": tempfile.mkdtemp(), "check_files": True}
neighbour = new_cache(**options)
name = fsspec.open_local(f"filecache::varve://{path}", filecache=options)
actions.append(lambda: print("refetched", os.path.exists(name)))
neighbour.cat(path)
