"""fsspec lays caches, folders and archives over a file system. What holds for that holds through them."""

import gc
import io
import os
import zipfile
from contextlib import suppress

import fsspec
import pandas
import pytest
from conftest import NEEDS_PANDAS

import varve

CACHES = ["simplecache", "filecache", "blockcache"]


def layer(kind, tmp_path):
    beneath = fsspec.filesystem("varve", skip_instance_cache=True)
    options = {"path": "/"} if kind == "dir" else {"cache_storage": str(tmp_path / "cache")}
    return fsspec.filesystem(kind, fs=beneath, skip_instance_cache=True, **options)


def write(fs, path):
    with fs.open(path, "wb") as file:
        file.write(b"new")


HELD = {
    "open": write,
    "pipe": lambda fs, path: fs.pipe(path, b"new"),
    "touch": lambda fs, path: fs.touch(path),
    "write_text": lambda fs, path: fs.write_text(path, "new"),
    "write_bytes": lambda fs, path: fs.write_bytes(path, b"new"),
}
PASSING = {
    "put": lambda fs, path: fs.put(__file__, path),
    "put_file": lambda fs, path: fs.put_file(__file__, path),
    "cp": lambda fs, path: fs.cp(path, path + "2"),
    "mv": lambda fs, path: fs.mv(path, path + "2"),
    "rm": lambda fs, path: fs.rm(path),
    "delete": lambda fs, path: fs.delete(path),
    "rm_file": lambda fs, path: fs.rm_file(path),
}


@pytest.mark.parametrize("kind", [*CACHES, "dir"])
@pytest.mark.parametrize("call", HELD | PASSING)
def test_no_write_outlives_the_abort_of_a_layer_s_transaction(client, ns, tmp_path, kind, call):
    fs, act, refused = layer(kind, tmp_path), (HELD | PASSING)[call], kind == "simplecache" and call in PASSING
    client.put(f"{ns}/a", b"old")
    with pytest.raises(varve.Invalid if refused else ZeroDivisionError), fs.transaction:
        act(fs, f"{ns}/a")
        raise ZeroDivisionError
    assert (client.namespace(ns).head, fs.cat_file(f"{ns}/a")) == (1, b"old")
    if refused:
        act(fs, f"{ns}/a")
    else:
        fs.start_transaction()
        act(fs, f"{ns}/a")
        write(fs, f"{ns}/b")
        fs.end_transaction()
    assert client.namespace(ns).head == 2


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
@pytest.mark.parametrize("error", [ZeroDivisionError, varve.Invalid])
def test_a_cache_s_file_that_outlasts_the_transaction_beneath_is_not_published(client, ns, tmp_path, kind, error):
    cache = layer(kind, tmp_path)
    with pytest.raises(error), cache.fs.transaction:
        write(cache, f"{ns}/whole")
        file = cache.open(f"{ns}/a", "wb")
        if error is ZeroDivisionError:
            raise error
    with pytest.raises(varve.Invalid, match="was not published"):
        file.close()
    assert client.namespace(ns).head == 0


@pytest.mark.parametrize("kind", CACHES)
def test_a_cache_gets_a_name_as_it_is_and_no_two_files_to_one_place(client, ns, tmp_path, kind):
    cache = layer(kind, tmp_path)
    cache.fs.pipe({f"{ns}/{name}": name.encode() for name in ("a[1]", "a1", "d/a1")})
    cache.get(f"{ns}/a[1]", str(tmp_path / "out"))
    assert (tmp_path / "out").read_bytes() == b"a[1]"
    with pytest.raises(varve.Invalid, match="would both be"):
        cache.get([f"{ns}/a1", f"{ns}/d/a1"], f"{tmp_path}/flat/")
    assert not os.path.exists(tmp_path / "flat/a1")


def members(client, path):
    archive = zipfile.ZipFile(io.BytesIO(client.read(path)))
    return {name: archive.read(name) for name in archive.namelist()}


WRITING = {"zip": {"mode": "w"}}


@pytest.mark.parametrize("through", ["", "simplecache::"])
@NEEDS_PANDAS
def test_an_archive_in_a_chained_url_is_published_when_its_last_member_is_closed(client, ns, through):
    with fsspec.open(f"zip://a::{through}varve://{ns}/one", "wb", **WRITING) as file:
        file.write(b"1")
    assert members(client, f"{ns}/one") == {"a": b"1"}
    pandas.DataFrame({"x": [1]}).to_csv(f"zip://a::{through}varve://{ns}/table", index=False, storage_options=WRITING)
    assert members(client, f"{ns}/table") == {"a": b"x\n1\n"}
    for member in fsspec.open_files(f"zip://*.txt::{through}varve://{ns}/two", "w", num=2, **WRITING):
        with member as file:
            file.write("1")
    assert (members(client, f"{ns}/two"), client.namespace(ns).head) == ({"0.txt": b"1", "1.txt": b"1"}, 3)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("count", [1, 2])
@pytest.mark.parametrize("end", ["dropped", "exception"])
def test_an_archive_with_half_a_member_is_not_published(client, ns, mode, count, end, dropping):
    first, *rest = fsspec.open_files(f"zip://*::varve://{ns}/a", mode, num=count, **WRITING)
    if end == "dropped":
        first.open()
    else:
        with pytest.raises(ZeroDivisionError), first:
            raise ZeroDivisionError
    del first
    for member in rest:
        with suppress(ValueError), member:
            pass
    rest = member = None
    gc.collect()
    assert client.namespace(ns).head == 0
