"""Ways in which half a file is still published, since the library never hears of the exception. It prints the files."""

import gzip
from contextlib import suppress

import fsspec

import varve

client = varve.Client()
client.create_namespace("unheard")


def leave_open():
    with suppress(ZeroDivisionError):
        file = fsspec.filesystem("varve").open("unheard/dropped", "wb")
        file.write(b"half")
        raise ZeroDivisionError


def write_members():
    file = fsspec.filesystem("varve").open("unheard/members", "wb")
    with gzip.open(file, "wb") as member:
        member.write(b"first")
    raise ZeroDivisionError


leave_open()
with suppress(ZeroDivisionError):
    write_members()

for published in client.ls("unheard"):
    data = client.read(f"unheard/{published.path}")
    print(published.path, (gzip.decompress(data) if published.path == "members" else data).decode())
