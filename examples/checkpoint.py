"""Publishes a sharded safetensors checkpoint as one commit, and brings it back."""

import tempfile
from pathlib import Path

import numpy
from safetensors.numpy import load, load_file, save_file
from scratch import FOLDER, RUN, namespace

import varve

client = varve.Client()
url = f"varve://{namespace()}/{FOLDER}/step-1000/"
weights = {f"layer{i}": numpy.random.default_rng(i).random((1024, 1024), dtype="float32") for i in range(4)}


def show(done: int, total: int) -> None:
    if done == total:
        print(f"moved {total:,} bytes")


with tempfile.TemporaryDirectory() as saved, tempfile.TemporaryDirectory() as restored:
    for name, tensor in weights.items():
        save_file({name: tensor}, Path(saved, f"{name}.safetensors"))

    # With a key, a job that crashed before it heard the answer can simply be run again.
    outcome = client.upload(saved, url, message="step 1000", key=f"{RUN}-step-1000", progress=show)
    again = client.upload(saved, url, message="step 1000", key=f"{RUN}-step-1000")
    assert again.replayed and again.version == outcome.version

    client.download(url, restored, progress=show)
    loaded = {name: tensor for file in Path(restored).iterdir() for name, tensor in load_file(file).items()}

assert loaded.keys() == weights.keys() and all((loaded[name] == weights[name]).all() for name in weights)
assert (load(client.read(url + "layer2.safetensors"))["layer2"] == weights["layer2"]).all()
print(f"{url} is version {outcome.version}, and came back bit for bit")
