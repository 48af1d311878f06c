"""Says whether a folder that has only its marker is listed, and whether it exists."""

import fsspec
from conftest import new_namespace
from test_markers import through_s3

import varve

with varve.Client() as client:
    fs, ns = fsspec.filesystem("varve"), new_namespace(client)
    through_s3(client, "PUT", f"{ns}/empty/")
    print("listed", fs.ls(ns, detail=False) == [f"{ns}/empty"], "exists", fs.exists(f"{ns}/empty"))
