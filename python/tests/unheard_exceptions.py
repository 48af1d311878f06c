"""A way in which half a file is still published, since a destructor outside Python closes it. It prints the files."""

from contextlib import suppress

import fsspec
from pyarrow.fs import FSSpecHandler, PyFileSystem

import varve

client = varve.Client()
client.create_namespace("unheard")


def leave_open():
    stream = PyFileSystem(FSSpecHandler(fsspec.filesystem("varve"))).open_output_stream("unheard/dropped", buffer_size=100)
    stream.write(b"half")
    raise ZeroDivisionError


with suppress(ZeroDivisionError):
    leave_open()

for published in client.ls("unheard"):
    print(published.path, client.read(f"unheard/{published.path}").decode())
