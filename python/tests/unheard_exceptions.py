"""Files that are never closed, and that the library misjudges. It prints those that are published, with their contents."""

import gc
import gzip
import io
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import fsspec
from pyarrow.fs import FSSpecHandler, PyFileSystem

import varve

client, fs = varve.Client(), fsspec.filesystem("varve")
client.create_namespace("unheard")


def broken_off():
    yield b"half"
    raise ZeroDivisionError


def swallow(file):
    with suppress(ZeroDivisionError):
        file.writelines(broken_off())


def write_members():
    file = fs.open("unheard/members", "wb")
    with gzip.open(file, "wb") as member:
        member.write(b"half")
    raise ZeroDivisionError


class Holder:
    def __init__(self):
        self.file = fs.open("unheard/finalizer", "wb")

    def write(self):
        self.file.writelines(broken_off())

    def __del__(self):
        self.file.close()


def write_in_steps():
    file = fs.open("unheard/generator", "wb")
    file.write(b"half")
    yield
    file.write(b"rest")


# Halves.
swallow(fs.open("unheard/outlived", "wb"))
swallow(PyFileSystem(FSSpecHandler(fs)).open_output_stream("unheard/arrow", buffer_size=99))
swallow(io.BufferedWriter(fsspec.open("simplecache::varve://unheard/wrapped", "wb").open()))
with suppress(pickle.PicklingError):
    pickle.dump([bytes(100_000), lambda: 1], fs.open("unheard/argument", "wb"))
with suppress(ZeroDivisionError):
    write_members()
with suppress(ZeroDivisionError):
    Holder().write()
with ThreadPoolExecutor() as pool:
    pool.submit(fs.open("unheard/thread", "wb").writelines, broken_off())
next(write_in_steps())
JOB = "import fsspec, sys; fs = fsspec.filesystem('varve'); "
subprocess.run([sys.executable, "-c", JOB + "fs.ls(''); f = fs.open('unheard/quit', 'wb'); f.write(b'half'); sys.exit(1)"])

# Whole files.
gc.collect()  # So that no collection comes while the file lives, which would change the order of the finalizers.
cycle = [fs.open("unheard/collected", "w")]
cycle[0].write("whole")
cycle.append(cycle)
del cycle
gc.collect()
fsspec.open("simplecache::varve://unheard/cached", "wb").open().write(b"whole")
subprocess.run([sys.executable, "-c", JOB + "f = fs.open('unheard/exit', 'wb'); f.write(b'whole')"], check=True)

for published in client.ls("unheard"):
    data = client.read(f"unheard/{published.path}")
    if published.path == "argument":  # It has the first item, and not the mark of a pickle's end.
        data = b"half" if data.endswith(bytes(100_000)) else data
    print(published.path, (gzip.decompress(data) if published.path == "members" else data).decode())
