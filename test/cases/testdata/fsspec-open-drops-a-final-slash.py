# Shown by the author (a model) of the fix to final slashes.
"""P135: an address with a final slash means a folder.

Trigger, with no fault: `fsspec.open` writes to such an address. The file of that name is replaced.

Cause: fsspec strips the slash before it opens the path."""

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

client.create_namespace("tiles")
client.put("tiles/model", b"kept")
attempt(lambda: fsspec.open("varve://tiles/model/", "wb").open().close())
verdict(client.read("tiles/model") == b"kept", f"the file holds {client.read('tiles/model')}")
