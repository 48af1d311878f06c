"""A way in which half a file is still published, since the library never hears of the exception. It prints the files."""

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


leave_open()

for published in client.ls("unheard"):
    print(published.path, client.read(f"unheard/{published.path}").decode())
