# Shown by an independent tester (a model) of the fixes to the clients.
"""P135: an address with a final slash means a folder.

Trigger, with no fault: `fsspec.open`, or a cache, opens such an address for reading. It gives the file of that name.

Cause: fsspec strips the slash before it opens the path."""

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

client.create_namespace("tiles")
client.put("tiles/model", b"the file")
cache = fsspec.filesystem("simplecache", target_protocol="varve")
read = [attempt(lambda: fsspec.open("varve://tiles/model/").open().read()), attempt(lambda: cache.open("tiles/model/").read())]
verdict(b"the file" not in read, f"the reads gave {read}")
