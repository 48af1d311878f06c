"""Publishing a large file again heals it, although nothing has yet met its rot. The argument is the cluster's folder."""

import random
import sys
import tempfile
from pathlib import Path

import varve

BLOCK_BYTES = 8 << 20

client = varve.Client()
client.create_namespace("rotting", protection="replicated", block_size=BLOCK_BYTES)
# It is large enough to be hashed first, so that the blocks which the namespace has are not sent.
data = random.Random(1).randbytes(5 * BLOCK_BYTES)
local = Path(tempfile.mkdtemp(), "checkpoint")
local.write_bytes(data)
client.upload(local, "rotting/first")

doomed, rotted = data[4 * BLOCK_BYTES - 100 :][:64], 0
for path in Path(sys.argv[1]).glob("*/store/large/**/*"):
    if path.is_file() and (at := path.read_bytes().find(doomed)) >= 0:
        with path.open("r+b") as file:
            file.seek(at)
            file.write(b"rot!rot!")
        rotted += 1
assert rotted >= 3, rotted

client.upload(local, "rotting/again")
assert client.read("rotting/again") == data
assert client.read("rotting/first") == data
