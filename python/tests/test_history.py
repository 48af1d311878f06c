"""Thinning, snapshots of one folder, and what holds the room."""

import fsspec
import pytest

import varve


def test_a_folders_snapshot_has_and_keeps_only_that_folder(client, ns):
    fs = fsspec.filesystem("varve")
    client.put(f"{ns}/june/a", b"old tile")
    client.put(f"{ns}/model", b"old checkpoint")
    with pytest.raises(varve.Invalid):
        client.create_snapshot(f"{ns}/june", "cited")
    assert client.create_snapshot(f"{ns}/june/", "cited").version == 2
    client.put(f"{ns}/june/a", b"new")
    client.put(f"{ns}/model", b"new")

    assert [(snapshot.name, snapshot.folder) for snapshot in client.snapshots(ns)] == [("cited", "june/")]
    assert fs.cat(f"{ns}@cited/june/a") == b"old tile"
    assert fs.find(f"{ns}@cited") == [f"{ns}@cited/june/a"]
    assert [difference.path for difference in client.diff(f"{ns}@cited")] == ["june/a"]
    with pytest.raises(varve.Invalid):
        client.revert(f"{ns}@cited")

    usage = client.history_usage(ns)
    assert (usage.folders["june/"].snapshot_bytes, usage.folders[""].retained_bytes) == (8, 14)
    assert usage.snapshots["cited"].own_bytes == 8

    client.publish(ns, [varve.Restore("", "cited")])
    assert (fs.cat(f"{ns}/june/a"), fs.cat(f"{ns}/model")) == (b"old tile", b"new")


def test_thinning_needs_another_limit(client, ns):
    with pytest.raises(varve.Invalid, match="need one of those"):
        client.create_namespace(f"{ns}-thin", keep_daily_ms=86_400_000)
    assert client.create_namespace(f"{ns}-thin", keep_versions=1, keep_daily_ms=86_400_000).thinned_versions == 0
