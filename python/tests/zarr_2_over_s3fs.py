"""Zarr 2 over s3fs reads no zeros where it cannot read. test/python runs this with those two on its path."""

import json
import os
import socket
from pathlib import Path

import pytest
import zarr

import varve

client = varve.Client()
ns = client.create_namespace("zarr-" + os.urandom(6).hex()).name
branch = client.create_branch(ns, "work")
options = {
    "endpoint_url": json.loads(Path(os.environ["VARVE_CONFIG"]).read_text())["s3_endpoint"],
    "key": client.config.access_key,
    "secret": client.config.secret_key,
    "config_kwargs": {"s3": {"addressing_style": "path"}, "region_name": "us-east-1", "retries": {"total_max_attempts": 1}},
}
store = zarr.storage.FSStore(f"s3://{ns}--work/cube", **options)
store.fs.retries = 1
array = zarr.open(store, mode="w", shape=(6,), chunks=(2,), dtype="i4")
array[:4] = [1, 2, 3, 4]
assert array[:].tolist() == [1, 2, 3, 4, 0, 0]
array.attrs["scale"] = 2
for bucket, changed, plain in (
    (f"{ns}--work", {"key": None, "secret": None, "anon": True}, PermissionError),
    (f"{ns}--work", {"secret": "another"}, PermissionError),
    (f"{ns}-deleted", {}, FileNotFoundError),
):
    refused = zarr.storage.FSStore(f"s3://{bucket}/cube", **options | changed)
    refused.fs.retries = 1
    with pytest.raises(Exception, match="0xa7"):
        print(zarr.Array(store, chunk_store=refused)[:])
    with pytest.raises(Exception, match="0xa7"):
        print(zarr.attrs.Attributes(refused).asdict())
    with pytest.raises(plain):
        refused.fs.cat_file(f"{bucket}/scan.tif")
# This is the request for a chunk's size, so it cannot be told "no" either.
with pytest.raises(Exception, match="0xa7"):
    print(refused.fs.exists(f"{ns}-deleted/2024"))
assert not refused.fs.exists(f"{ns}-deleted/scan.tif")
# Zarr's own cache takes any error for an absent chunk. It does so with no gateway at all, so no reply could prevent it.
with socket.socket() as deaf:
    deaf.bind(("127.0.0.1", 0))
    nowhere = zarr.storage.FSStore(
        f"s3://{ns}--work/cube", **options | {"endpoint_url": f"http://127.0.0.1:{deaf.getsockname()[1]}"}
    )
    nowhere.fs.retries = 1
    assert zarr.Array(store, chunk_store=zarr.LRUStoreCache(nowhere, None))[:].tolist() == [0] * 6
    with pytest.raises(Exception, match="Could not connect"):
        print(zarr.Array(store, chunk_store=nowhere)[:])
branch.commit()
with pytest.raises(Exception, match="0xa7"):
    print(array[:])
