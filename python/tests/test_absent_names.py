"""A name that is absent, as at a first write or a repeat, never comes to mean its neighbours."""

from collections.abc import Callable
from contextlib import suppress
from glob import escape
from pathlib import Path
from typing import Any

import fsspec
import pytest
import zarr
from test_branches import contents

import varve
from varve import Client, Delete, Put

NAMES = ["scan[1]", "scan[1,2]", "scan[0-9]", "scan?"]


@pytest.fixture
def fs() -> Any:
    return fsspec.filesystem("varve")


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("inner", ["", "/a", "/*"])
@pytest.mark.parametrize("given", [str, Path, lambda path: [path]], ids=["text", "path", "list"])
def test_no_call_takes_or_replaces_other_files_for_an_absent_name(
    client: Client, fs: Any, ns: str, tmp_path: Path, name: str, inner: str, given: Callable[[str], Any]
) -> None:
    client.publish(ns, [Put(path, b"kept") for path in ("scan1/a", "out/a", "out/scan1/a")])
    for local in tmp_path / "a", tmp_path / "scan1/a":
        local.parent.mkdir(exist_ok=True)
        local.write_bytes(b"local")
    source = given(f"{ns}/{name}{inner}")
    for call in (
        lambda: fs.rm(source, recursive=True),
        lambda: fs.mv(source, f"{ns}/moved", recursive=True),
        lambda: fs.cat(source),
        lambda: fs.cp(source, f"{ns}/out", recursive=True),
        lambda: fs.get(source, tmp_path, recursive=True),
        lambda: fs.put(given(f"{tmp_path}/{name}{inner}"), f"{ns}/out", recursive=True),
    ):
        with pytest.raises(FileNotFoundError):
            call()
    assert (client.namespace(ns).head, {local.read_bytes() for local in tmp_path.rglob("a")}) == (1, {b"local"})


@pytest.mark.parametrize("name", [*NAMES, "scan*"])
def test_a_removal_that_is_repeated_spares_the_neighbours(client: Client, fs: Any, ns: str, name: str) -> None:
    client.publish(ns, [Put(name, b""), Put("scan1", b"kept")])
    for _ in range(2):
        with suppress(FileNotFoundError, varve.Invalid):
            fs.rm(f"{ns}/{name}")
    assert client.read(f"{ns}/scan1") == b"kept"


def test_a_star_is_a_pattern_and_what_glob_gives_is_removed(client: Client, fs: Any, ns: str) -> None:
    client.publish(ns, [Put(path, b"") for path in ("tmp-1/a", "tmp-2/a", "d/scan*", "d/scan1", "kept")])
    fs.rm(f"{ns}/tmp-*", recursive=True)
    fs.rm(fs.glob(f"{ns}/d/scan?"))
    assert list(contents(client, ns)) == ["kept"]


@pytest.mark.parametrize("name", [*NAMES, "scan*"])
def test_a_new_store_neither_deletes_nor_reads_its_neighbours(client: Client, fs: Any, ns: str, name: str) -> None:
    client.put(f"{ns}/scan1/a", b"kept")
    mapping = fs.get_mapper(f"{ns}/{name}")
    assert (mapping.get("a"), mapping.getitems(["a", "b"], on_error="omit")) == (None, {})
    with pytest.raises(KeyError):
        del mapping["a"]
    mapping.clear()
    zarr.open_group(f"varve://{ns}/{name}", mode="w")
    assert set(contents(client, ns)) == {"scan1/a", f"{name}/zarr.json"}


def test_a_name_may_be_escaped_and_a_pattern_in_a_list_may_match_nothing(client: Client, fs: Any, ns: str) -> None:
    client.publish(ns, [Put(path, b"") for path in ("r[1]/a", "r[1]/b", "r[1]/c.tif", "r1/a")])
    fs.rm(escape(f"{ns}/r[1]/a"))
    fs.mv(escape(f"{ns}/r[1]/b"), f"{ns}/moved")
    fs.rm([f"{ns}/r[1]/*.tif", f"{ns}/r[1]/*.png"])
    assert list(contents(client, ns)) == ["moved", "r1/a"]


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("call", ["rm", "mv"])
def test_a_name_beside_a_star_stands_for_itself(client: Client, fs: Any, ns: str, name: str, call: str) -> None:
    client.publish(ns, [Put(f"d/{name}.tif", b"meant"), Put("d/scan1.tif", b"kept"), Put("out/scan1.tif", b"kept too")])
    pattern = f"{ns}/d/{name}*"
    assert fs.cat(pattern) == {f"{ns}/d/{name}.tif": b"meant"}
    fs.cp(pattern, f"{ns}/copies/")
    assert fs.find(f"{ns}/copies") == [f"{ns}/copies/{name}.tif"]
    remove = (lambda: fs.rm(pattern)) if call == "rm" else (lambda: fs.mv(pattern, f"{ns}/moved/"))
    remove()
    for repeat in remove, lambda: fs.cp(pattern, f"{ns}/out/"):
        with pytest.raises(FileNotFoundError):
            repeat()
    assert (fs.find(f"{ns}/d"), client.read(f"{ns}/out/scan1.tif")) == ([f"{ns}/d/scan1.tif"], b"kept too")


@pytest.mark.parametrize("layer", ["", "simplecache::"])
def test_open_files_of_a_list_opens_those_very_names(client: Client, ns: str, layer: str) -> None:
    client.publish(ns, [Put(name, name.encode()) for name in [*NAMES, "scan*", "scan1"]])
    with fsspec.open_files([f"{layer}varve://{ns}/{name}" for name in [*NAMES, "scan*", "*1"]]) as files:
        assert [file.read().decode() for file in files] == [*NAMES, "scan*", "scan1"]
    with pytest.raises(FileNotFoundError), fsspec.open_files([f"{layer}varve://{ns}/scan[12]"]):
        pass


def test_an_escaped_name_is_not_passed_over(client: Client, fs: Any, ns: str, tmp_path: Path) -> None:
    client.publish(ns, [Put("run[1]/a", b""), Put("x", b"")])
    client.download(ns, tmp_path)
    folder, file = escape(f"{ns}/run[1]"), f"{ns}/x"
    for call in (
        lambda: fs.rm(folder),
        lambda: fs.mv(folder, f"{ns}/moved"),
        lambda: fs.cp([folder, file], f"{ns}/copies/"),
        lambda: fs.get([folder, file], f"{tmp_path}/got/"),
        lambda: fs.get([escape(f"{ns}/a*b"), file], f"{tmp_path}/got/"),
        lambda: fs.put([escape(f"{tmp_path}/run[1]"), f"{tmp_path}/x"], f"{ns}/put/"),
    ):
        with pytest.raises(FileNotFoundError):
            call()
    assert client.namespace(ns).head == 1


@pytest.mark.parametrize("layer", ["", "simplecache::"])
def test_open_files_of_one_pattern_keeps_to_its_folder(client: Client, ns: str, layer: str) -> None:
    client.publish(ns, [Put("run[1]/a.csv", b"own"), Put("run1/a.csv", b"other")])
    with fsspec.open_files(f"{layer}varve://{ns}/run[1]/*.csv") as files:
        assert [file.read() for file in files] == [b"own"]


@pytest.mark.parametrize("layer", ["", "simplecache::"])
def test_a_url_with_two_colons_is_not_taken_for_its_start(client: Client, ns: str, layer: str) -> None:
    client.publish(ns, [Put("scores", b"kept"), Put("run/a", b"kept")])
    top = f"{layer}varve://{ns}"
    for call in (
        lambda: fsspec.open(f"{top}/scores::v2.csv", "wb"),
        lambda: fsspec.open_files([f"{top}/run/a", f"{top}/scores::v2.csv"]),
        lambda: zarr.open_group(f"{top}/run::2/cube.zarr", mode="w"),
        lambda: fsspec.filesystem("varve", fo="/v2.csv", target_protocol="file"),
    ):
        with pytest.raises(varve.Invalid, match="::"):
            call()


@pytest.mark.parametrize("pattern", ["*", "*/*.tif", "**", "**/*.tif", "scene-*/b4.tif"])
@pytest.mark.parametrize("call", ["mv", "cp", "put"])
def test_a_pattern_keeps_the_name_of_its_only_folder(
    client: Client, fs: Any, ns: str, tmp_path: Path, call: str, pattern: str
) -> None:
    for night in "12":
        client.put(f"{ns}/{night}/scene-{night}/b4.tif", night.encode())
        client.download(f"{ns}/{night}/", tmp_path / night)
        getattr(fs, call)(f"{tmp_path if call == 'put' else ns}/{night}/{pattern}", f"{ns}/done/", recursive=True)
    assert fs.cat(f"{ns}/done", recursive=True, on_error="omit") == {f"{ns}/done/scene-{n}/b4.tif": n.encode() for n in "12"}


def test_where_fsspec_demands_that_it_be_dropped_no_file_is_replaced(client: Client, fs: Any, ns: str) -> None:
    client.publish(ns, [Put("in/scene-2/b4.tif", b"2"), Put("done/b4.tif", b"1")])
    with pytest.raises(varve.Invalid, match="would replace"):
        fs.cp(f"{ns}/in/**/scene-*", f"{ns}/done/", recursive=True)
    fs.mv(f"{ns}/in/**/scene-*", f"{ns}/done/", recursive=True)
    assert contents(client, ns) == {"done/b4.tif": b"1", "done/scene-2/b4.tif": b"2"}


def test_a_final_slash_never_means_a_file(client: Client, fs: Any, ns: str) -> None:
    kept = {path: path.encode() for path in ("model", "log", "old", "d/top")}
    client.publish(ns, [Put(path, path.encode()) for path in (*kept, "model/scratch", "log/1", "d/inner/a")])
    fs.rm(f"{ns}/model/", recursive=True)
    fs.mv(f"{ns}/log/", f"{ns}/old/", recursive=True)
    fs.rm(f"{ns}/d/*/", recursive=True)
    for call in (
        lambda: fs.rm(f"{ns}/model/", recursive=True),
        lambda: fs.rm(f"{ns}/model/"),
        lambda: fs.rm([f"{ns}/model/"]),
        lambda: fs.rm_file(f"{ns}/model/"),
        lambda: fs.mv(f"{ns}/log/", f"{ns}/old/", recursive=True),
        lambda: fs.mv([f"{ns}/log/"], [f"{ns}/old"]),
    ):
        with pytest.raises(FileNotFoundError):
            call()
    assert contents(client, ns) == kept | {"old/1": b"log/1"}


EMPTYING: dict[str, Callable[[Any, str], Any]] = {
    "rm": lambda fs, ns: fs.rm(f"{ns}/model/**"),
    "mv": lambda fs, ns: fs.mv(f"{ns}/model/**", f"{ns}/old/", recursive=True),
    "zarr": lambda fs, ns: [zarr.open_group(f"varve://{ns}/model/", mode="w"), fs.rm(f"{ns}/model/zarr.json")],
    "clear": lambda fs, ns: fs.get_mapper(f"{ns}/model/").clear(),
}


@pytest.mark.parametrize("call", EMPTYING)
def test_emptying_a_folder_spares_the_file_of_its_name(client: Client, fs: Any, ns: str, call: str) -> None:
    client.publish(ns, [Put(path, path.encode()) for path in ("model", "model/x", "old")])
    EMPTYING[call](fs, ns)
    with suppress(FileNotFoundError):
        EMPTYING[call](fs, ns)
    assert contents(client, ns) == {"model": b"model", "old": b"old"} | ({"old/x": b"model/x"} if call == "mv" else {})


def test_no_file_is_written_to_a_name_with_a_final_slash(client: Client, fs: Any, ns: str) -> None:
    client.publish(ns, [Put("model", b"kept"), Put("new", b"")])
    for call in (
        lambda: fs.mv([f"{ns}/new"], [f"{ns}/model/"]),
        lambda: fs.put_file(__file__, f"{ns}/model/"),
        lambda: fs.pipe(f"{ns}/model/", b""),
        lambda: fs.pipe({f"{ns}/model/": b""}),
        lambda: fs.open(f"{ns}/model/", "wb"),
    ):
        with pytest.raises(varve.Invalid, match="names a folder"):
            call()
    assert client.namespace(ns).head == 1


@pytest.mark.parametrize("call", ["cp", "mv", "rm", "get", "put"])
def test_a_pattern_of_all_folders_takes_their_files(client: Client, fs: Any, ns: str, tmp_path: Path, call: str) -> None:
    inner = {name: name.encode() for name in ("a/f", "b/c/f", "top")}
    old = {f"data/{name}": data for name, data in inner.items()}
    new = {f"to/{name}": data for name, data in inner.items()}
    client.publish(ns, [Put(name, data) for name, data in (old | {"data": b"kept"}).items()])
    if call == "rm":
        fs.rm(f"{ns}/data/**/", recursive=True)
    elif call == "get":
        fs.get(f"{ns}/data/**/", f"{tmp_path}/got/", recursive=True)
        fs.put(f"{tmp_path}/got/", f"{ns}/to/", recursive=True)
    elif call == "put":
        for name, data in old.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_bytes(data)
        fs.put(f"{tmp_path}/data/**/", f"{ns}/to/", recursive=True)
    else:
        getattr(fs, call)(f"{ns}/data/**/", f"{ns}/to/", recursive=True)
    assert contents(client, ns) == {"data": b"kept"} | {"rm": {}, "mv": new}.get(call, old | new)


@pytest.mark.parametrize("options, files", [({"recursive": True, "maxdepth": 1}, ["top"]), ({}, ["a/f", "top"])])
def test_a_copy_of_all_folders_takes_the_files_that_it_reaches(
    client: Client, fs: Any, ns: str, tmp_path: Path, options: dict[str, Any], files: list[str]
) -> None:
    client.publish(ns, [Put(name, b"") for name in ("data", "data/a/f", "data/top")])
    fs.get(f"{ns}/data/**", f"{tmp_path}/data/")
    fs.put(f"{tmp_path}/data/**/", f"{ns}/put/", **options)
    fs.cp(f"{ns}/data/**/", f"{ns}/cp/", **options)
    fs.rm(f"{ns}/data/**/")
    assert list(contents(client, ns)) == sorted(
        ["data", "data/a/f", "data/top"] + [f"{to}/{f}" for to in ("put", "cp") for f in files]
    )


def test_a_pattern_in_a_list_keeps_the_folders_that_it_matches(client: Client, fs: Any, ns: str, tmp_path: Path) -> None:
    for night in "mon", "tue":
        client.publish(ns, [Put(name, b"") for name in (f"runs/{night}/out.csv", f"runs/{night}/out.log", f"logs/{night}")])
        fs.mv([f"{ns}/runs/*/out.csv", f"{ns}/runs/*/out.log", f"{ns}/runs/*/none", f"{ns}/logs/{night}"], f"{ns}/old/")
    client.publish(ns, [Delete("old/mon"), Delete("old/tue")])
    fs.cp([f"{ns}/old/*"], f"{ns}/cp/", recursive=True)
    fs.get([f"{ns}/old/*"], f"{tmp_path}/", recursive=True)
    fs.put([f"{tmp_path}/*/*"], f"{ns}/put/")
    names = [f"{top}/{night}/out.{kind}" for top in ("cp", "old", "put") for night in ("mon", "tue") for kind in ("csv", "log")]
    assert list(contents(client, ns)) == names
