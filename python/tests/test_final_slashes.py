"""What means a folder never costs the file of the same name, through any of fsspec's layers."""

import pickle
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import fsspec
import pytest
from test_branches import contents

import varve
from varve import Client, Put

LAYERS = ["", "simplecache", "filecache", "blockcache", "dir"]


def layered(layer: str, ns: str, tmp_path: Path) -> tuple[Any, str]:
    """A file system, and what its names begin with."""
    fs = fsspec.filesystem("varve")
    if layer == "dir":
        return fsspec.filesystem("dir", path=ns, fs=fs), ""
    return fsspec.filesystem(layer, fs=fs, cache_storage=str(tmp_path)) if layer else fs, f"{ns}/"


EMPTYING: dict[str, Callable[[Any, str], Any]] = {
    "glob": lambda fs, top: fs.rm(fs.glob(f"{top}/**")),
    "glob, recursive": lambda fs, top: fs.rm(fs.glob(f"{top}/**"), recursive=True),
    "glob of the folder": lambda fs, top: fs.rm(fs.glob(f"{top}/") + fs.glob(f"{top}/*")),
    "two stars twice": lambda fs, top: fs.rm(f"{top}/**/**"),
    "find": lambda fs, top: fs.rm(fs.find(f"{top}/")),
    "find with folders": lambda fs, top: fs.rm(fs.find(f"{top}/", withdirs=True)),
    "ls": lambda fs, top: fs.rm(fs.ls(f"{top}/", detail=False)),
    "rm": lambda fs, top: fs.rm(f"{top}/", recursive=True),
}


@pytest.mark.parametrize("layer", LAYERS)
@pytest.mark.parametrize("call", EMPTYING)
def test_no_listing_of_a_folder_names_the_file(client: Client, ns: str, tmp_path: Path, layer: str, call: str) -> None:
    client.publish(ns, [Put(path, b"kept") for path in ("model", "model/x")])
    fs, top = layered(layer, ns, tmp_path)
    EMPTYING[call](fs, f"{top}model")
    with suppress(FileNotFoundError):
        EMPTYING[call](fs, f"{top}model")
    assert contents(client, ns) == {"model": b"kept"}


def test_a_folder_whose_name_is_its_own_is_listed(client: Client, ns: str) -> None:
    client.put(f"{ns}/model/x", b"")
    fs, both = fsspec.filesystem("varve"), [f"{ns}/model", f"{ns}/model/x"]
    assert fs.glob(f"{ns}/model/**") == fs.find(f"{ns}/model/", withdirs=True) == both
    assert fs.glob(f"{ns}/model/") == both[:1]
    assert fs.find(both[1]) == fs.glob(both[1]) == fs.ls(both[1], detail=False) == both[1:]


@pytest.mark.parametrize("layer", LAYERS[1:])
def test_no_layer_writes_to_a_name_with_a_final_slash(client: Client, ns: str, tmp_path: Path, layer: str) -> None:
    client.put(f"{ns}/old", b"kept")
    fs, top = layered(layer, ns, tmp_path)
    for call in (
        lambda: fs.open(f"{top}old/", "wb").close(),
        lambda: fs.open(f"{top}old/", mode="a").close(),
        lambda: fs.pipe(f"{top}old/", b""),
        lambda: fs.pipe({f"{top}new": b"", f"{top}old/": b""}),
        lambda: fs.pipe_file(f"{top}old/", b""),
        lambda: fs.touch(f"{top}old/"),
    ):
        with pytest.raises(varve.Invalid, match="names a folder"):
            call()
    assert client.namespace(ns).head == 1


@pytest.mark.parametrize("url", ["varve://{}/old/", "simplecache::varve://{}/old/", "dir://old/::varve://{}"])
@pytest.mark.parametrize("mode", ["wb", "w", "ab"])
def test_fsspec_opens_no_url_with_a_final_slash_for_writing(client: Client, ns: str, url: str, mode: str) -> None:
    client.put(f"{ns}/old", b"kept")
    url = url.format(ns)
    for opener in (
        lambda: fsspec.open(url, mode),
        lambda: fsspec.open_files([url.replace("old/", "new"), url], mode),
        lambda: fsspec.open_files(url, mode, expand=False),
    ):
        with pytest.raises(varve.Invalid, match="names a folder"), opener():
            pass
    assert client.namespace(ns).head == 1


def test_the_call_that_loads_the_library_is_refused_too(client: Client, ns: str) -> None:
    program = f"import fsspec; fsspec.open_files('varve://{ns}/old/', 'wb', expand=False)"
    assert "names a folder" in subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stderr


def test_files_are_still_written_into_a_folder(client: Client, ns: str) -> None:
    with fsspec.open_files(f"varve://{ns}/parts/", "wb", num=2), fsspec.open(f"dir://a::varve://{ns}/top/", "wb"):
        pass
    with fsspec.open_files([f"varve://{ns}/a", f"varve://{ns}/a/b"], "wb"):
        pass
    assert list(contents(client, ns)) == ["a", "a/b", "parts/0.part", "parts/1.part", "top/a"]


@pytest.mark.parametrize("folder", [False, True])
def test_no_file_is_read_by_a_name_with_a_final_slash(client: Client, ns: str, folder: bool) -> None:
    client.publish(ns, [Put(path, b"") for path in ("model", "model/x" if folder else "other")])
    fs, path = fsspec.filesystem("varve"), f"{ns}/model/"
    assert (fs.isdir(path), fs.exists(path), fs.isfile(path)) == (folder, folder, False)
    for read in fs.cat, fs.cat_file, fs.open:
        with pytest.raises(FileNotFoundError):
            read(path)
    with suppress(FileNotFoundError):
        fs.cp_file(path, f"{ns}/copy")
    assert client.namespace(ns).head == 1


@pytest.mark.parametrize("layer", LAYERS[1:])
@pytest.mark.parametrize("cached", [False, True])
def test_no_layer_reads_a_file_by_such_a_name(client: Client, ns: str, tmp_path: Path, layer: str, cached: bool) -> None:
    client.put(f"{ns}/model", b"the file")
    fs, top = layered(layer, ns, tmp_path)
    assert not cached or fs.cat(f"{top}model") == b"the file"
    reads = [fs.open, fs.cat, fs.cat_file, fs.head, fs.read_text]
    if layer != "dir":  # In fsspec 2024 its `cat_ranges` raises no error.
        reads.append(lambda path: fs.cat_ranges([path], 0, 1, on_error="raise"))
    for read in reads:
        with pytest.raises(FileNotFoundError):
            read(f"{top}model/")
    assert (fs.isfile(f"{top}model/"), fs.exists(f"{top}model/")) == (False, False)


@pytest.mark.parametrize("layer", ["", "simplecache::", "filecache::", "dir"])
@pytest.mark.parametrize("mode", ["rb", "r"])
def test_fsspec_opens_no_url_with_a_final_slash_for_reading(client: Client, ns: str, layer: str, mode: str) -> None:
    client.put(f"{ns}/model", b"the file")
    url = f"dir://model/::varve://{ns}" if layer == "dir" else f"{layer}varve://{ns}/model/"
    for opener in (
        lambda: fsspec.open(url, mode),
        lambda: pickle.loads(pickle.dumps(fsspec.open(url, mode))),
        lambda: fsspec.open_files(url, mode),
        lambda: fsspec.open_files(url.replace("model/", "mod*/"), mode),
        lambda: fsspec.open_files([url.replace("model/", "model"), url], mode),
    ):
        with pytest.raises(FileNotFoundError), opener():
            pass


def test_a_folder_is_still_opened_to_learn_its_file_system_and_its_path(client: Client, ns: str) -> None:
    client.put(f"{ns}/model/x", b"inner")
    folder = fsspec.open(f"varve://{ns}/model/")
    assert (folder.path, folder.fs.cat(f"{folder.path}/x")) == (f"{ns}/model", b"inner")


def test_a_pattern_of_namespaces_spares_the_file_too(client: Client, ns: str, monkeypatch: pytest.MonkeyPatch) -> None:
    client.publish(ns, [Put(path, b"kept") for path in ("model", "model/x")])
    fs = fsspec.filesystem("varve", skip_instance_cache=True)
    monkeypatch.setattr(fs.client, "namespaces", lambda: [ns])  # It would walk those of every other test.
    assert fs.find("", maxdepth=1, withdirs=True) == [ns] and fs.find("") == [f"{ns}/model", f"{ns}/model/x"]
    fs.rm(f"{ns}*/model/**")
    assert contents(client, ns) == {"model": b"kept"}


def test_no_folder_is_moved_without_recursive(client: Client, ns: str) -> None:
    client.publish(ns, [Put(path, b"") for path in ("model", "model/x")])
    with pytest.raises(FileNotFoundError):
        fsspec.filesystem("varve").mv(f"{ns}/model/", f"{ns}/other")
    assert client.namespace(ns).head == 1
