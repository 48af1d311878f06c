"""What the library and fsspec do with a share, a publication and a folder's key."""

from dataclasses import replace

import fsspec
import pytest
from conftest import new_namespace

import varve


@pytest.fixture
def cited(client):
    ns = new_namespace(client, keep_versions=100)
    client.put(f"{ns}/data/raw/a", b"cited")
    client.put(f"{ns}/other", b"other")
    client.create_snapshot(ns, "paper")
    client.put(f"{ns}/other", b"embargoed")
    return ns


def holding(client, access_key="", secret_key=""):
    return varve.Client(replace(client.config, access_key=access_key, secret_key=secret_key))


def files_of(holder):
    return fsspec.filesystem("varve", access_key=holder.config.access_key, secret_key=holder.config.secret_key)


def read_in_every_way(reader, folder, tmp_path):
    fs = files_of(reader)
    assert reader.read(f"{folder}/a") == fs.cat(f"{folder}/a") == fs.open(f"{folder}/a").read() == b"cited"
    assert [file.path for file in reader.ls(f"{folder}/")] == ["data/raw/a"]
    assert fs.isdir(folder)
    assert not fs.exists(f"{folder}/none")
    assert fs.ls(folder, detail=False) == fs.find(folder) == fs.glob(f"{folder}/*") == [f"{folder}/a"]
    assert list(fs.cat(folder, recursive=True, on_error="omit").values()) == [b"cited"]
    assert fs.get_mapper(folder)["a"] == b"cited"
    fs.get(folder, str(tmp_path / "got"), recursive=True)
    assert (tmp_path / "got" / "a").read_bytes() == b"cited"


def test_a_share_reads_its_folder_until_it_is_revoked(client, cited, tmp_path):
    share = client.share(f"{cited}@paper/data/raw", 3600, note="reviewer")
    assert share.secret_key not in repr(share)
    assert client.shares(cited) == [replace(share, secret_key="", url="")]
    reviewer = holding(client, share.access_key, share.secret_key)
    read_in_every_way(reviewer, f"{cited}@paper/data/raw", tmp_path)
    for address in (f"{cited}@paper/other", f"{cited}/data/raw/a"):
        with pytest.raises(varve.Denied):
            reviewer.read(address)
    client.revoke_share(cited, share.name)
    with pytest.raises(varve.Denied):
        reviewer.read(f"{cited}@paper/data/raw/a")


def test_a_publication_is_read_without_a_key_until_it_is_withdrawn(client, cited, tmp_path):
    client.publish_snapshot(cited, "paper", title="Soundings", creators=["Survey Group"])
    page = client.publish_snapshot(cited, "paper", doi="https://doi.org/10.5555/1")
    assert (page.title, page.creators, page.doi, page.files) == ("Soundings", ("Survey Group",), "10.5555/1", 2)
    anyone = holding(client)
    assert anyone.publications(cited) == [page]
    read_in_every_way(anyone, f"{cited}@paper/data/raw", tmp_path)
    with pytest.raises(varve.Conflict):
        client.delete_snapshot(cited, "paper")
    client.unpublish_snapshot(cited, "paper")
    with pytest.raises(varve.Denied):
        anyone.read(f"{cited}@paper/other")


def test_a_folders_key_writes_there_in_every_way(client, cited, tmp_path):
    key = client.create_key(cited, {f"{cited}/data/raw": "write"})
    lab, folder = holding(client, key.access_key, key.secret_key), f"{cited}/data/raw"
    read_in_every_way(lab, folder, tmp_path)
    (tmp_path / "large").write_bytes(bytes(range(256)) * (160 << 10))
    lab.upload(tmp_path / "large", f"{folder}/large")
    for _ in range(2):
        with lab.transaction(cited, key="job") as txn:
            txn.put("data/raw/b", b"b")
    assert txn.version == client.namespace(cited).head
    fs = files_of(lab)
    with fs.transaction, fs.open(f"{folder}/c", "wb") as file:
        file.write(b"c")
    fs.cp(f"{folder}/c", f"{folder}/d")
    fs.mv(f"{folder}/d", f"{folder}/deep/e")
    fs.makedirs(f"{folder}/deep", exist_ok=True)
    fs.rm(f"{folder}/deep", recursive=True)
    assert [file.path.rsplit("/")[-1] for file in client.ls(f"{folder}/")] == ["a", "b", "c", "large"]
    with pytest.raises(varve.Denied):
        lab.put(f"{cited}/other", b"")


def test_a_key_is_made_given_a_new_secret_and_revoked(client, cited):
    key = client.create_key(cited, {f"{cited}@paper": "read", "lab7-*": "admin"}, life=3600)
    assert key.rights == {f"{cited}@paper": "read", "lab7-*": "admin"}
    assert key.expires
    assert replace(key, secret_key="") in list(client.keys())
    rotated = client.rotate_key(cited)
    assert holding(client, key.access_key, rotated.secret_key).read(f"{cited}@paper/other") == b"other"
    with pytest.raises(varve.Denied):
        holding(client, key.access_key, key.secret_key).read(f"{cited}@paper/other")
    for _ in range(2):
        client.revoke_key(cited)
    with pytest.raises(varve.Denied):
        holding(client, key.access_key, rotated.secret_key).read(f"{cited}@paper/other")


@pytest.mark.parametrize("life", [0, -1, True, "1h", float("nan")])
def test_a_share_needs_a_time(client, cited, life):
    with pytest.raises(varve.Invalid):
        client.share(f"{cited}@paper", life)
