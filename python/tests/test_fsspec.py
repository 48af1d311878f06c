import os
import pickle
import posixpath
import sys
from contextlib import suppress
from types import ModuleType

import fsspec
import pandas
import pytest
import xarray
from conftest import NEEDS_PANDAS, new_namespace
from fsspec.callbacks import Callback
from fsspec.tests import abstract
from proxy import refuse

import varve


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture(scope="class")
    @classmethod
    def fs(cls):
        return fsspec.filesystem("varve")

    @pytest.fixture(scope="class")
    @classmethod
    def fs_path(cls, client):
        return new_namespace(client)

    @pytest.fixture
    def fs_join(self):
        return posixpath.join

    @pytest.fixture
    def supports_empty_directories(self):
        return False


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass


@pytest.fixture
def fs():
    return fsspec.filesystem("varve")


def test_a_transaction_is_one_commit_and_reads_its_own_writes(client, fs, ns):
    fs.pipe({f"{ns}/old": b"old", f"{ns}/moving": b"moving"})
    with fs.transaction as txn:
        txn.message = "all at once"
        with fsspec.open(f"varve://{ns}/a", "w") as file:
            file.write("a")
        with fs.open(f"{ns}/e", "wb") as file:
            file.write(b"b")
        fs.rm(f"{ns}/old")
        fs.mv(f"{ns}/moving", f"{ns}/d/moved")
        assert fs.cat(f"{ns}/**/[am]*") == {f"{ns}/a": b"a", f"{ns}/d/moved": b"moving"}
        assert client.namespace(ns).head == 1
    assert (txn.version, next(client.log(ns)).message) == (2, "all at once")
    assert fs.find(ns) == [f"{ns}/a", f"{ns}/d/moved", f"{ns}/e"]


def test_get_fails_if_it_cannot_save_both_a_file_and_its_folder(fs, ns, tmp_path):
    fs.pipe({f"{ns}/d/a": b"file", f"{ns}/d/a/b": b"inner"})
    with pytest.raises((OSError, varve.VarveError)):
        fs.get(f"{ns}/d", str(tmp_path / "d"), recursive=True)


def test_a_transaction_that_fails_commits_nothing(client, fs, ns):
    other = new_namespace(client)
    fs.pipe({f"{ns}/count": b"1", f"{other}/input": b"input"})
    with pytest.raises(varve.Invalid, match="one namespace"), fs.transaction:
        fs.pipe(f"{ns}/a", fs.cat(f"{other}/input"))
        fs.pipe(f"{other}/b", b"")
    with pytest.raises(varve.Conflict) as lost, fs.transaction:
        seen = fs.cat(f"{ns}/count")
        client.put(f"{ns}/count", b"2")
        fs.pipe(f"{ns}/count", seen + b"+1")
    client.join(lost.value.transaction).abort()
    fs.touch(f"{ns}/after")
    assert [file.path for file in client.ls(ns)] == ["after", "count"]
    assert client.namespace(ns).transactions == client.namespace(other).transactions == 0


def test_each_bulk_call_is_one_commit(client, fs, ns, tmp_path):
    for name in "abc":
        (tmp_path / name).write_bytes(bytes(100))
    fs.put(f"{tmp_path}/", f"{ns}/1", recursive=True, callback=(callback := Callback()))
    fs.cp(f"{ns}/1", f"{ns}/2", recursive=True)
    fs.mv(f"{ns}/2", f"{ns}/3", recursive=True)
    fs.rm(f"{ns}/1", recursive=True)
    fs.rm(fs.glob(f"{ns}/3/[ab]"))
    fs.cp(f"{ns}@v1/1/a", f"{ns}/back")
    assert [entry.changes for entry in client.log(ns)] == [1, 2, 3, 6, 3, 3]
    assert (fs.find(ns), callback.value, callback.size) == ([f"{ns}/3/c", f"{ns}/back"], 300, 300)


def test_a_folder_is_removed_only_if_that_is_asked_for(fs, ns):
    fs.pipe(f"{ns}/d/a", b"")
    for path in (f"{ns}/d", f"{ns}/missing"):
        with pytest.raises(FileNotFoundError):
            fs.rm(path)
    with pytest.raises(FileNotFoundError):
        fs.rm(f"{ns}/missing", recursive=True)
    assert fs.ls(f"{ns}/d", detail=False) == fs.ls(f"{ns}/d/a", detail=False) == [f"{ns}/d/a"]


def test_files_move_between_namespaces(client, fs, ns):
    other, data = new_namespace(client), os.urandom(2 << 20)
    fs.pipe(f"{ns}/d/a", data, metadata={"lab": "12"})
    fs.mv(f"{ns}/d", f"{other}/e", recursive=True)
    assert (fs.find(ns), fs.cat(f"{other}/e/a"), client.stat(f"{other}/e/a").metadata) == ([], data, {"lab": "12"})


def test_an_open_file_keeps_its_contents_even_in_a_worker(fs, ns):
    fs.pipe(f"{ns}/a", b"0123456789")
    with fs.open(f"{ns}/a", block_size=2) as file:
        assert file.read(1) == b"0"
        fs.pipe(f"{ns}/a", b"other")
        assert pickle.loads(pickle.dumps(file)).read() == file.read() == b"123456789"


def test_a_description_leaves_the_secret_out_if_asked():
    fs = fsspec.filesystem("varve", endpoints=["a:1"], access_key="key", secret_key="hidden")
    assert "hidden" in fs.to_json()
    assert "hidden" not in fs.to_json(include_password=False)


def test_half_a_file_is_not_published(fs, ns):
    with pytest.raises(ZeroDivisionError), fs.open(f"{ns}/a", "wb") as file:
        file.write(b"half")
        raise ZeroDivisionError
    assert not fs.exists(f"{ns}/a")


@pytest.mark.parametrize(("mode", "error"), [("xb", FileExistsError), ("ab", varve.Conflict)])
def test_of_two_who_create_or_append_one_wins(fs, ns, mode, error):
    if mode == "ab":
        fs.pipe(f"{ns}/a", b"start,")
    with pytest.raises(error), fs.open(f"{ns}/a", mode) as loser, fs.open(f"{ns}/a", mode) as winner:
        loser.write(b"loser")
        winner.write(b"winner")
    assert fs.cat(f"{ns}/a") == (b"start,winner" if mode == "ab" else b"winner")


def test_what_cannot_be_seen_is_not_said_to_be_absent(proxy, ns):
    fs = fsspec.filesystem("varve", endpoints=[proxy.url], retry_budget=0.01)
    with pytest.raises(varve.NotFound):
        fs.exists(f"{ns}@v9/a")
    proxy.always.update(Stat=refuse("unavailable"), List=refuse("unavailable"))
    for question in (fs.exists, fs.isdir, fs.isfile, fs.find, fs.glob, lambda path: list(fs.walk(path))):
        with pytest.raises(varve.Unavailable):
            question(f"{ns}/a")


def test_a_compressed_file_is_published(fs, ns):
    with fs.open(f"{ns}/a.gz", "wb", compression="gzip") as file:
        file.write(b"text")
    with fs.open(f"{ns}/a.gz", compression="gzip") as file:
        assert file.read() == b"text"


@NEEDS_PANDAS
def test_pandas_writes_single_files(client, ns):
    table = pandas.DataFrame({"a": [1, 2]})
    table.to_csv(f"varve://{ns}/a.csv.gz", index=False)
    table.to_parquet(f"varve://{ns}/a.parquet", storage_options=client.storage_options)
    assert pandas.read_csv(f"varve://{ns}@v1/a.csv.gz").equals(table)
    assert pandas.read_parquet(f"varve://{ns}@v2/a.parquet").equals(table)


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_a_zarr_store_is_replaced_at_once_and_its_snapshot_stays(client, ns):
    old, new = xarray.Dataset({"a": ("x", [1, 2]), "gone": ("x", [3, 4])}), xarray.Dataset({"a": ("x", [5, 6, 7])})
    for dataset in (old, new):
        with varve.transaction(ns) as txn:
            dataset.to_zarr(txn.url("2027/cube.zarr"), mode="w")
    client.create_snapshot(f"{ns}@v1", "paper")
    assert xarray.open_zarr(f"varve://{ns}@paper/2027/cube.zarr").equals(old)
    assert xarray.open_zarr(f"varve://{ns}/2027/cube.zarr").equals(new)
    assert txn.version == 2 and not fsspec.filesystem("varve").exists(f"{ns}/2027/cube.zarr/gone")


def test_a_url_may_count_back(client, ns):
    for text in (b"1", b"2"):
        client.put(f"{ns}/a", text)
    with fsspec.open(f"varve://{ns}@~1/a") as file:
        assert file.read() == b"1"


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_a_job_that_overwrites_a_zarr_store_can_be_run_again(ns):
    def job(key, heat):
        with varve.transaction(ns, key=key) as txn:
            xarray.Dataset({"heat": ("day", heat)}).to_zarr(txn.url("cube.zarr"), mode="w")
        return txn.version, txn.replayed

    assert [job("a", [1, 2]), job("a", [1, 2]), job("b", [3]), job("b", [3])] == [(1, False), (1, True), (2, False), (2, True)]
    with pytest.raises(varve.Invalid):
        job("a", [4])
    with pytest.raises(FileNotFoundError):
        fsspec.filesystem("varve").rm(f"{ns}/nothing", recursive=True)


@pytest.mark.parametrize("folder", ["out", ""])
def test_a_job_that_clears_its_folder_in_an_fs_transaction_can_be_run_again(fs, ns, folder):
    def job():
        with fs.transaction as txn:
            txn.key = "job"
            with suppress(FileNotFoundError):
                fs.rm(f"{ns}/{folder}", recursive=True)
            fs.pipe(f"{ns}/out/a", b"a")
        return txn.version

    assert [job(), job()] == [1, 1]


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_the_job_in_the_readme_can_be_run_again(ns):
    with open("../README.md") as readme:
        job = readme.read().split("```python\n")[1].split("```")[0].replace('"tiles"', repr(ns))
    for replayed in (False, True):
        names = {"job_id": "job", "data": b"a", "dataset": xarray.Dataset({"heat": ("day", [1, 2, 3])})}
        exec(job, names)
        assert (names["txn"].version, names["txn"].replayed) == (1, replayed)


WRITES = {
    "rm": lambda fs, at: fs.rm(f"{at}/a"),
    "rm of a folder": lambda fs, at: fs.rm(at, recursive=True),
    "cp": lambda fs, at: fs.cp(f"{at}/a", f"{at}/b"),
    "mv": lambda fs, at: fs.mv(f"{at}/a", f"{at}/b"),
}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("kind", ["branch", "transaction"])
def test_a_write_that_would_outlive_the_abort_of_a_transaction_is_refused(client, fs, ns, kind, write):
    other = client.create_branch(ns, "work") if kind == "branch" else client.transaction(ns)
    other.put("a", b"old")
    with pytest.raises(varve.Invalid, match="outlive"), fs.transaction:
        assert fs.cat(other.url("a")) == b"old"
        WRITES[write](fs, f"{ns}@{other.ref}")
    assert fs.cat(other.url("*")) == {f"{ns}@{other.ref}/a": b"old"}


@pytest.mark.parametrize("mode", ["wb", "w+b"])
@pytest.mark.parametrize("size", [0, 2, 9, 17 << 20])
def test_a_file_can_be_truncated_and_read_back_as_a_local_one(fs, ns, tmp_path, mode, size):
    def work(file):
        with file:
            file.write(b"12345")
            said = [file.truncate(size), file.tell(), file.seek(1), file.read(2), file.readinto(bytearray(2)), file.seek(0, 2)]
            return [*said, file.write(b"end"), file.seek(-1, 1), file.truncate()]

    assert work(fs.open(f"{ns}/a", mode)) == work((tmp_path / "a").open("w+b"))
    assert fs.cat(f"{ns}/a") == (tmp_path / "a").read_bytes()


@pytest.mark.parametrize("place", ["namespace", "branch", "transaction"])
@pytest.mark.parametrize("layer", ["", "simplecache::", "filecache::"])
def test_info_tells_that_a_file_has_changed(client, ns, place, layer):
    """Hugging Face's `datasets` keeps its copy of a file for as long as one of these stays the same."""
    ref = {"namespace": "", "branch": "@" + client.create_branch(ns, "work").ref, "transaction": "@" + client.transaction(ns).ref}
    fs, path = fsspec.core.url_to_fs(f"{layer}varve://{ns}{ref[place]}/a")

    def marks_of(content):
        client.put(path, content)
        info, (listed,) = fs.info(path), fs.ls(path.removesuffix("a"), detail=True)
        assert info["ETag"] == listed["ETag"] == fs.info(path)["ETag"]
        return [info["ETag"], info["etag"], fs.ukey(path), fs.checksum(path)]

    old, new = marks_of(b"old"), marks_of(b"new")
    assert all(before != after for before, after in zip(old, new, strict=True))


@pytest.mark.parametrize("ref", ["", "@work"])
def test_expand_path_obeys_the_options_that_fsspec_gives_it(client, fs, ns, ref):
    top = ns + ref
    client.create_branch(ns, "work")
    fs.pipe({f"{top}/june/a": b"1", f"{top}/june/raw/b": b"2"})
    files = [f"{top}/june/a", f"{top}/june/raw/b"]
    for path in f"{top}/june", f"{top}/june/", f"{top}/j*", top, [f"{top}/june"]:
        assert fs.expand_path(path, recursive=True, withdirs=False) == files
    assert fs.expand_path(f"{top}/june", recursive=True, maxdepth=1, withdirs=False) == files[:1]
    assert fs.expand_path(f"{top}/june/*", withdirs=False) == files[:1]
    assert fs.expand_path(f"{top}/june/*", assume_literal=True) == [f"{top}/june/*"]
    with pytest.raises(FileNotFoundError):
        fs.expand_path(f"{top}/j*", withdirs=False)


@pytest.mark.skipif(fsspec.__version__ < "2027", reason="an older cat reads the folders too, over any file system")
@pytest.mark.parametrize("ref", ["", "@work"])
def test_a_recursive_cat_gives_a_folders_files(client, fs, ns, ref):
    client.create_branch(ns, "work")
    assert fs.cat(ns + ref, recursive=True) == {}
    fs.pipe(files := {f"{ns}{ref}/june/a": b"1", f"{ns}{ref}/june/raw/b": b"2"})
    assert fs.cat(f"{ns}{ref}/june", recursive=True) == fs.cat(ns + ref, recursive=True) == files
    with pytest.raises(FileNotFoundError):
        fs.cat(f"{ns}{ref}/july", recursive=True)


@pytest.mark.parametrize("package", ["lightning.fabric", "lightning_fabric"])
def test_lightning_is_told_that_a_folder_which_it_has_made_need_not_be_there(ns, monkeypatch, package):
    """Its CSVLogger asks this before it saves hyperparameters. A stand-in spares the tests PyTorch."""
    fs, local, memory = map(fsspec.filesystem, ("varve", "file", "memory"))
    cloud_io = ModuleType(f"{package}.utilities.cloud_io")
    monkeypatch.setitem(sys.modules, cloud_io.__name__, cloud_io)
    fs.makedirs(f"{ns}/logs", exist_ok=True)  # This release has no such question.
    cloud_io._is_object_storage = own = lambda other: other is memory
    for _ in range(2):
        fs.makedirs(f"{ns}/logs", exist_ok=True)
    assert list(map(cloud_io._is_object_storage, (fs, local, memory))) == [True, False, True]
    assert cloud_io._is_object_storage.__wrapped__ is own
    assert not fs.exists(f"{ns}/logs")
