"""Thinning, snapshots of one folder, and what holds the room."""

import fsspec
import pytest
from fsspec.generic import rsync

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
    assert fs.find(f"{ns}@cited/june") == [f"{ns}@cited/june/a"]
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


@pytest.mark.parametrize("above", ["", "/2027"])
def test_rsync_takes_no_path_outside_a_folders_snapshot_for_deleted(client, ns, tmp_path, above):
    for path in ("2027/june/a", "2027/july/a"):
        client.put(f"{ns}/{path}", b"tile")
    client.create_snapshot(f"{ns}/2027/june/", "cited")
    client.create_snapshot(ns, "whole")
    rsync(f"varve://{ns}@whole", f"file://{tmp_path}", delete_missing=True)
    (stray := tmp_path / "2027/june/stray").touch()

    with pytest.raises(varve.Invalid, match="2027/june/"):
        rsync(f"varve://{ns}@cited{above}", f"file://{tmp_path}{above}", delete_missing=True)
    rsync(f"varve://{ns}@cited/2027/june", f"file://{tmp_path}/2027/june", delete_missing=True)
    assert not stray.exists()
    assert [path.read_bytes() for path in tmp_path.glob("2027/*/a")] == [b"tile", b"tile"]


@pytest.mark.parametrize("outside", ["", "/2027", "/2027/july"])
def test_no_listing_passes_a_folders_snapshot_off_as_a_whole_tree(client, ns, tmp_path, outside):
    """fsspec's own mount, and any tool that syncs, would go by these."""
    fs = fsspec.filesystem("varve")
    for path in ("2027/june/a", "2027/july/a"):
        client.put(f"{ns}/{path}", b"tile")
    client.create_snapshot(f"{ns}/2027/june/", "cited")
    for listing in (fs.ls, fs.find, fs.walk, fs.get_mapper, lambda path: fs.glob(f"{path}/**")):
        with pytest.raises(varve.Invalid, match=f"{ns}@cited/2027/june/"):
            list(listing(f"{ns}@cited{outside}"))
    fs.get(f"{ns}@cited/", f"{tmp_path}/", recursive=True)
    assert [path.read_bytes() for path in tmp_path.glob("2027/*/a")] == [b"tile"]
