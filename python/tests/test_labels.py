"""Commits and snapshots keep their labels."""

import pytest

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
