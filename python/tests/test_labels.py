"""Commits and snapshots keep their labels."""

import fsspec
import pytest
from conftest import new_namespace

import varve


def test_labels_come_back_from_the_log_and_the_snapshots(client, ns):
    client.put(f"{ns}/a", b"1", labels={"job": "7", "inputs": "a=b"})
    with client.transaction(ns, labels={"job": "8"}) as txn:
        txn.put("b", b"2")
    client.delete(f"{ns}/a")
    client.create_snapshot(ns, "paper", labels={"doi": "10.1/x"})
    assert [entry.labels for entry in client.log(ns)] == [{}, {"job": "8"}, {"job": "7", "inputs": "a=b"}]
    assert [entry.version for entry in client.log(ns, labels={"job": "8"})] == [2]
    assert next(client.snapshots(ns)).labels == {"doi": "10.1/x"}
    for bad in [{"a=b": "1"}, {"job": 7}, {"a b": "1"}]:
        with pytest.raises(varve.Invalid):
            client.put(f"{ns}/c", b"3", labels=bad)


def test_a_copy_from_another_namespace_records_its_source(client, ns):
    fs, raw = fsspec.filesystem("varve", skip_instance_cache=True), new_namespace(client)
    fs.pipe({f"{raw}/june/a1": b"1", f"{raw}/june/a2": b"2"})
    client.create_snapshot(raw, "paper")
    client.create_branch(raw, "draft")
    fs.pipe(f"{raw}/later", b"3")

    def labels():
        return next(client.log(ns)).labels

    fs.cp(f"{raw}/later", f"{ns}/one")
    assert labels() == {"source": f"varve://{raw}/later", "source-version": "2"}
    fs.cp(f"{raw}@paper/june/", f"{ns}/tree/", recursive=True)
    assert labels() == {"source": f"varve://{raw}@paper/june/", "source-version": "1"}
    fs.cp([f"{raw}@draft/june/a1", f"{raw}@v1/june/a2"], [f"{ns}/x", f"{ns}/y"])
    assert labels() == {"source": f"varve://{raw}@draft/", "source-2": f"varve://{raw}@v1/", "source-2-version": "1"}
    fs.mv(f"{raw}/later", f"{ns}/moved")
    assert (labels()["source-version"], next(client.log(raw)).labels) == ("2", {})
    fs.cp(f"{ns}/one", f"{ns}/two")
    assert labels() == {}
    with fs.transaction:
        fs.cp(f"{raw}/june/a1", f"{ns}/staged")
    assert client.read(f"{ns}/staged") == b"1"
