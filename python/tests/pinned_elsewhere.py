"""Prints what another process reads at a pinned address, after its namespace has been deleted and its name given again."""

import subprocess
import sys

import varve

client = varve.Client()
client.create_namespace("tiles")
client.publish("tiles", [varve.Put("file", b"old")])
with client.pinned("tiles/file") as pinned:
    client._session.change("tiles", "DeleteNamespace", {"name": "tiles"}, "")
    client.create_namespace("tiles")
    client.publish("tiles", [varve.Put("file", b"new")])
    subprocess.run(
        [sys.executable, "-c", "import sys, varve; print(varve.Client().read(sys.argv[1]).decode())", pinned], check=False
    )
