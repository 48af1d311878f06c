"""Two ways in which half a file is still published, since the library never hears of the exception. It prints the files."""

import gc
from contextlib import suppress

import fsspec

import varve

client = varve.Client()
client.create_namespace("unheard")


def leave_open():
    file = fsspec.filesystem("varve").open("unheard/dropped", "wb")
    file.write(b"half")
    raise ZeroDivisionError


with suppress(ZeroDivisionError):
    leave_open()
gc.collect()

with suppress(ZeroDivisionError), fsspec.open("simplecache::varve://unheard/cached", "wb") as file:
    file.write(b"half")
    raise ZeroDivisionError

for published in client.ls("unheard"):
    print(published.path, client.read(f"unheard/{published.path}").decode())
