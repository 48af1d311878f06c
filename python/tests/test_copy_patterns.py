"""fsspec's own suite demands that `cp`, `get` and `put` match `?` and ranges. These tests show what holds all the same."""

from pathlib import Path

import fsspec
import pytest

from varve import Client, Put


@pytest.mark.parametrize("name", ["scan[0-9]", "scan?"])
@pytest.mark.parametrize("call", ["cp", "get", "put"])
def test_a_pattern_yields_to_a_name_that_exists_and_overwrites_nothing(ns: str, tmp_path: Path, call: str, name: str) -> None:
    remote, local = fsspec.filesystem("varve"), fsspec.filesystem("file", auto_mkdir=True)
    source, sources = (local, f"{tmp_path}/in") if call == "put" else (remote, f"{ns}/in")
    target, targets = (local, f"{tmp_path}/out") if call == "get" else (remote, f"{ns}/out")

    def copy_to(folder: str) -> dict[str, bytes]:
        getattr(remote, call)(f"{sources}/{name}", f"{targets}/{folder}/")
        return {path.rpartition("/")[2]: target.cat_file(path) for path in target.find(f"{targets}/{folder}")}

    source.pipe_file(f"{sources}/scan1", b"other")
    assert copy_to("matched") == {"scan1": b"other"}

    target.pipe_file(f"{targets}/taken/scan1", b"kept")
    with pytest.raises(FileNotFoundError):
        copy_to("taken")
    assert target.cat_file(f"{targets}/taken/scan1") == b"kept"

    source.pipe_file(f"{sources}/{name}", b"meant")
    assert copy_to("named") == {name: b"meant"}


def test_a_folder_that_is_copied_without_recursive_changes_nothing(client: Client, ns: str) -> None:
    client.publish(ns, [Put("folder/a", b"new"), Put("copy/a", b"kept")])
    fsspec.filesystem("varve").cp(f"{ns}/folder", f"{ns}/copy")
    assert client.namespace(ns).head == 1
