"""Files that are never closed, and that the library misjudges. It prints those that are published."""

import gc
from contextlib import suppress

import fsspec

import varve

client, fs = varve.Client(), fsspec.filesystem("varve")
client.create_namespace("unheard")


def write_and_swallow(file):
    with suppress(ZeroDivisionError):
        file.write(b"half")
        raise ZeroDivisionError


write_and_swallow(fs.open("unheard/swallowed", "wb"))

cycle = [fs.open("unheard/collected", "wb")]
cycle[0].write(b"whole")
cycle.append(cycle)
del cycle
gc.collect()

for published in client.ls("unheard"):
    print(published.path, client.read(f"unheard/{published.path}").decode())
