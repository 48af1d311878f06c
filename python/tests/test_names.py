"""A name means one thing, and the same as at the command line. What is absent, or is not done, is an error."""

import errno
import os
from functools import partial
from glob import escape

import fsspec
import pytest
from test_branches import contents

import varve
from varve import Put


@pytest.fixture
def fs():
    return fsspec.filesystem("varve")


MAGIC = pytest.mark.parametrize("name", ["scan[1]", "scan?", "scan*", "s[", "**"])


@MAGIC
@pytest.mark.parametrize("inner", ["", "/a"], ids=["file", "folder"])
@pytest.mark.parametrize("given", [str, lambda path: [path]], ids=["alone", "listed"])
@pytest.mark.parametrize("ref", ["", "@work"])
def test_a_name_that_exists_is_no_pattern(client, fs, ns, tmp_path, name, inner, given, ref):
    client.publish(ns, [Put(f"d/{name}{inner}", b"meant"), Put(f"d/scan1{inner}", b"other")])
    client.create_branch(ns, "work")
    at, recursive = ns + ref, bool(inner)
    source = given(f"{at}/d/{name}")
    lands = inner if given is str else inner or f"/{name}"
    fs.get(source, str(tmp_path / "got"), recursive=recursive)
    assert {str(path): path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()} == {
        f"{tmp_path}/got{lands}": b"meant"
    }
    assert fs.cat(f"{at}/d/{name}{inner}") == b"meant"
    fs.cp(source, f"{at}/copy", recursive=recursive)
    if "*" in name:
        for remove in fs.rm, partial(fs.mv, path2=f"{at}/moved"):
            with pytest.raises(varve.Invalid, match="both a name and a pattern"):
                remove(source, recursive=recursive)
        source = given(f"{at}/d/{escape(name)}")
    fs.mv(source, f"{at}/moved", recursive=recursive)
    assert contents(client, at) == {f"copy{lands}": b"meant", f"moved{lands}": b"meant", f"d/scan1{inner}": b"other"}
    client.put(f"{at}/d/{name}{inner}", b"again")
    fs.rm(source, recursive=recursive)
    assert fs.find(f"{at}/d") == [f"{at}/d/scan1{inner}"]


@MAGIC
def test_a_local_name_that_exists_is_no_pattern(client, fs, ns, tmp_path, name):
    (tmp_path / name).write_bytes(b"meant")
    (tmp_path / "scan1").write_bytes(b"other")
    fs.put(str(tmp_path / name), f"{ns}/a")
    assert contents(client, ns) == {"a": b"meant"}


def test_a_folder_that_exists_stands_for_itself_in_a_pattern(client, fs, ns):
    client.publish(ns, [Put(path, b"") for path in ("run[1]/a.tif", "run[1]/b.txt", "run1/a.tif", "x1", "x2")])
    fs.rm([f"{ns}/run[1]/*.tif", *fs.glob(f"{ns}/x[12]")])
    assert list(contents(client, ns)) == ["run1/a.tif", "run[1]/b.txt"]


def test_an_address_is_the_file_or_the_folder_of_that_name(client, ns):
    for path in ("run1/a", "run10/a", "both", "both/a", "file", "file2"):
        client.put(f"{ns}/{path}", b"1")

    def meanings(path):
        listed, differing = client.ls(f"{ns}/{path}", recursive=True), client.diff(f"{ns}@v0/{path}")
        return [[each.path for each in found] for found in (listed, differing)], [e.version for e in client.log(f"{ns}/{path}")]

    assert meanings("run1") == meanings("run1/") == ([["run1/a"], ["run1/a"]], [1])
    assert meanings("file") == ([["file"], ["file"]], [5])
    assert meanings("both") == ([["both/a"], ["both", "both/a"]], [3])
    for prefix in "ru", "fil":
        with pytest.raises(varve.NoSuchFile):
            list(client.ls(f"{ns}/{prefix}"))
    client.put(f"{ns}/both/b", b"1")
    assert client.du(f"{ns}/both").files == 2
    assert [list(client.diff(f"{ns}@v6/{path}")) for path in ("run1", "run1/", "file")] == [[], [], []]
    client.delete(f"{ns}/run1", recursive=True)
    assert [entry.version for entry in client.log(f"{ns}/run1")] == [8, 1]


@pytest.mark.parametrize("path", ["typo", "typo/", "d/a/"])
@pytest.mark.parametrize("read", ["ls", "log", "diff", "du"])
def test_a_path_that_is_absent_is_an_error(client, ns, read, path):
    assert list(client.ls(ns)) == list(client.log(ns)) == list(client.diff(ns)) == []
    client.put(f"{ns}/d/a", b"")
    with pytest.raises(varve.NoSuchFile):
        list(getattr(client, read)(f"{ns}/{path}"))


def test_mkdir_makes_a_namespace_and_a_write_to_a_mistyped_one_does_not(client, fs, ns):
    fs.mkdir(f"{ns}-a")
    fs.makedirs(f"varve://{ns}-b/")
    assert client.namespace(f"{ns}-a").head == client.namespace(f"{ns}-b").head == 0
    fs.mkdir(f"{ns}/folder")
    fs.makedirs(ns, exist_ok=True)
    with pytest.raises(FileExistsError):
        fs.mkdir(ns)
    for call in fs.mkdir, fs.makedirs, lambda path: fsspec.open(f"varve://{path}", "wb"):
        with pytest.raises(varve.NotFound):
            call(f"{ns}-typo/a")


def test_a_call_that_would_pass_over_what_it_was_given_is_an_error(client, fs, ns, tmp_path):
    client.publish(ns, [Put("a", b""), Put("d/a", b"")])
    with pytest.raises(OSError) as refusal:
        fs.rmdir(f"{ns}/d")
    assert refusal.value.errno == errno.ENOTEMPTY
    for call in (
        lambda: fs.rm([f"{ns}/a", f"{ns}/d"]),
        lambda: fs.mv(f"{ns}/d", f"{ns}/e"),
        lambda: fs.mv([f"{ns}/d"], [f"{ns}/e"], recursive=True),
        lambda: fs.rm([f"{ns}/a", f"{ns}/typo"], recursive=True),
        lambda: fs.cp([f"{ns}/a", f"{ns}/typo"], [f"{ns}/b", f"{ns}/c"], recursive=True),
        lambda: fs.get([f"{ns}/a", f"{ns}/typo"], str(tmp_path), recursive=True),
    ):
        with pytest.raises(FileNotFoundError):
            call()
    assert (client.namespace(ns).head, os.listdir(tmp_path)) == (1, [])


def test_a_list_may_name_a_folder_together_with_all_that_is_in_it(client, fs, ns):
    client.publish(ns, [Put(path, b"") for path in ("a", "d/a", "d/e/b")])
    with pytest.raises(FileNotFoundError):
        fs.rm(fs.ls(f"{ns}/d", detail=False))
    fs.rm(fs.glob(f"{ns}/d/**"))
    assert (fs.find(ns), client.namespace(ns).head) == ([f"{ns}/a"], 2)


def test_on_error_decides_what_a_missing_name_does_to_a_recursive_call(client, fs, ns):
    client.put(f"{ns}/d/a", b"1")
    paths = [f"{ns}/d/a", f"{ns}/typo"]
    assert fs.cat(paths, recursive=True, on_error="omit") == {f"{ns}/d/a": b"1"}
    with pytest.raises(FileNotFoundError):
        fs.cp(paths, f"{ns}/e/", recursive=True)
    fs.cp(paths, f"{ns}/e/", recursive=True, on_error="ignore")
    assert fs.find(ns) == [f"{ns}/d/a", f"{ns}/e/a"]
