"""What a folder's files become in a namespace, and back on a disk."""

import json
import os
import unicodedata
from pathlib import Path

import fsspec
import pytest
from conftest import new_namespace
from test_branches import contents

import varve
from varve import Put


@pytest.fixture
def fs():
    return fsspec.filesystem("varve")


def types(client, at):
    return {file.path: file.content_type for file in client.ls(at, recursive=True)}


def test_a_file_gets_the_type_that_every_client_gives_its_path(client, ns):
    wanted = json.loads((Path(__file__).parents[2] / "client/testdata/content-types.json").read_text())
    client.publish(ns, [Put(path, b"") for path in wanted])
    assert types(client, ns) == wanted


def test_every_way_to_write_gives_the_type_and_a_copy_keeps_it(client, fs, ns, tmp_path):
    (local := tmp_path / "local.tif").touch()
    client.put(f"{ns}/put.csv", b"")
    client.upload(local, f"{ns}/upload.csv")
    with client.transaction(ns) as txn:
        txn.put("txn.csv", b"")
    fs.pipe(f"{ns}/pipe.csv", b"")
    fs.put(str(local), f"{ns}/fs.csv")
    fs.touch(f"{ns}/open.csv")
    assert list(types(client, ns).values()) == ["text/csv"] * 6
    client.put(f"{ns}/put.csv", b"", content_type="")
    fs.cp(f"{ns}/put.csv", f"{(other := new_namespace(client))}/copy.csv")
    assert types(client, other) == {"copy.csv": ""}
    assert [(each.path, each.same_bytes) for each in client.diff(f"{ns}@v6")] == [("put.csv", True)]


@pytest.mark.parametrize("target", ["../../blob", "{top}/up/a", "../../up/a", "top/../blob", "../../nowhere", "out"])
def test_a_link_that_leads_out_of_the_folder_is_published_only_if_that_is_asked_for(client, ns, tmp_path, target):
    (up := tmp_path / "up").joinpath("d").mkdir(parents=True)
    for file in (up / "a", tmp_path / "blob"):
        file.write_bytes(b"weights")
    links = {"top": "..", "out": "../../blob", "inner": "../a", "loop": "loop", "link": target.format(top=tmp_path)}
    for name, text in links.items():
        (up / "d" / name).symlink_to(text)
    with pytest.raises(varve.Invalid, match="d/link: .*follow_links.*keep_links") as refusal:
        client.upload(up, ns)
    assert [name for name in links if f"d/{name}:" in str(refusal.value)] == ["out", "link"]
    with client.transaction(ns) as txn:
        txn.upload(up, keep_links=True)
    assert (txn.version, client.read(f"{ns}/d/link")) == (1, links["link"].encode())


def test_put_publishes_what_a_link_points_to_and_leaves_no_folder_out(client, fs, ns, tmp_path):
    (up := tmp_path / "up").mkdir()
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs/1").write_bytes(b"weights")
    (up / "model").symlink_to("../blobs/1")
    (tmp_path / "named").symlink_to("up")
    fs.put(f"{tmp_path}/named", f"{ns}/d", recursive=True)
    (up / "folder").symlink_to("../blobs")
    with pytest.raises(varve.Invalid, match="folder is a link to a folder"):
        fs.put(str(up), f"{ns}/e", recursive=True)
    assert contents(client, ns) == {"d/model": b"weights"}


def confuse_names(monkeypatch):
    """Has names within a folder ignore case and form, as on macOS."""

    def confused(call):
        def spelt(name, *arguments, dir_fd=None, **options):
            name = name if dir_fd is None else unicodedata.normalize("NFD", name).lower()
            return call(name, *arguments, dir_fd=dir_fd, **options)

        return spelt

    for call in ("open", "lstat", "unlink", "mkdir"):
        monkeypatch.setattr(os, call, confused(getattr(os, call)))


@pytest.mark.parametrize(
    "pair", [("IMG.tif", "img.tif"), ("D/a", "d/A"), ("caf\xe9", "cafe\u0301"), ("a" * 254 + "A", "a" * 255)]
)
@pytest.mark.parametrize("through", ["client", "fsspec"])
def test_two_names_are_an_error_only_where_they_are_one_file(client, fs, ns, tmp_path, monkeypatch, pair, through):
    def download(to):
        client.download(ns, to) if through == "client" else fs.get(f"{ns}/", str(to), recursive=True)

    def saved(to):
        return {str(path.relative_to(to)) for path in to.rglob("*") if path.is_file()}

    client.publish(ns, [Put(path, path.encode()) for path in pair])
    download(tmp_path / "apart")
    with monkeypatch.context() as patch, pytest.raises(varve.Invalid, match="would both be the file"):
        confuse_names(patch)
        download(tmp_path / "confused")
    assert (saved(tmp_path / "apart"), saved(tmp_path / "confused")) == (set(pair), set())


def test_two_files_of_a_list_do_not_land_on_one_name(client, fs, ns, tmp_path):
    client.publish(ns, [Put("june/a", b"1"), Put("july/a", b"2")])
    with pytest.raises(varve.Invalid, match="would both be the file"):
        fs.get([f"{ns}/june/a", f"{ns}/july/a"], str(tmp_path))
