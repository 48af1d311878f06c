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
from varve import Client, Put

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
