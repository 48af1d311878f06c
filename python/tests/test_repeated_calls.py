"""A call that returns normally has done what it was asked, also when it is a repeat."""

import io
from pathlib import Path

import fsspec
import pytest

import varve
from varve import Client


@pytest.mark.parametrize("protocol", ["varve", "simplecache"])
@pytest.mark.parametrize("step", ["close", "commit"])
def test_the_repeat_of_a_close_that_failed_is_no_success(client: Client, ns: str, protocol: str, step: str) -> None:
    fs = fsspec.filesystem(protocol, target_protocol="varve")
    file = fs.open(f"{ns}/a", "wb", autocommit=step == "close", if_version=7)
    if step == "commit":
        file.close()
    try:
        getattr(file, step)()
    except varve.Conflict:
        with pytest.raises(varve.VarveError):
            getattr(file, step)()
    with pytest.raises(varve.VarveError):
        getattr(file, step)()
    assert client.namespace(ns).head == 0


@pytest.mark.parametrize("layer", ["", "simplecache::"])
@pytest.mark.parametrize(("mode", "compression"), [("xb", None), ("xt", None), ("xb", "gzip")])
def test_wrappers_that_close_again_hide_no_error(client: Client, ns: str, layer: str, mode: str, compression: str | None) -> None:
    with pytest.raises(varve.Conflict), fsspec.open(f"{layer}varve://{ns}/a", mode, compression=compression):
        client.put(f"{ns}/a", b"another's")


def test_a_file_that_a_lost_transaction_has_read_is_not_published_as_empty(client: Client, ns: str) -> None:
    source, lost = io.BytesIO(b"result"), client.transaction(ns)
    lost.put("a", source)
    lost.abort()
    with pytest.raises(varve.Invalid, match="at its end"):
        client.put(f"{ns}/a", source)
    source.seek(0)
    client.put(f"{ns}/a", source)
    assert client.read(f"{ns}/a") == b"result"


def test_no_condition_is_dropped(client: Client, ns: str) -> None:
    fs = fsspec.filesystem("varve")
    fs.pipe({f"{ns}/a": b"another's", f"{ns}/b": b"mine"})
    for call in (
        lambda: fsspec.open(f"varve://{ns}/a", "wb", key="job"),
        lambda: fsspec.open(f"varve://{ns}/a", "wb", IfNoneMatch="*"),
        lambda: fs.cp(f"{ns}/b", f"{ns}/a", mode="create"),
        lambda: fs.mv(f"{ns}/b", f"{ns}/a", mode="create"),
    ):
        with pytest.raises(varve.Invalid):
            call()


def test_what_a_failed_sync_has_set_aside_is_not_published(client: Client, ns: str, tmp_path: Path) -> None:
    (aside := tmp_path / f".varve-{'A' * 26}.replaced").mkdir()
    for local in aside / "old", tmp_path / f".varve-{'B' * 26}.replaced", tmp_path / "new":
        local.write_bytes(b"")
    fs = fsspec.filesystem("varve")
    client.upload(tmp_path, f"{ns}/upload/")
    fs.put(f"{tmp_path}/", f"{ns}/put", recursive=True)
    assert fs.find(ns) == [f"{ns}/put/new", f"{ns}/upload/new"]


@pytest.mark.parametrize(("mode", "compression"), [("xb", None), ("xt", None), ("xb", "gzip"), ("xt", "gzip")])
def test_nor_is_the_repeat_of_a_wrapper_s_close(client: Client, ns: str, mode: str, compression: str | None) -> None:
    opened = fsspec.open(f"varve://{ns}/a", mode, compression=compression)
    opened.open()
    files = opened, fsspec.filesystem("varve").open(f"{ns}/a", mode, compression=compression)
    client.put(f"{ns}/a", b"another's")
    for file in files:
        for error in varve.Conflict, varve.Invalid:
            with pytest.raises(error):
                file.close()
