"""An append sends and stores about its own bytes."""

import os
import random

import fsspec
import pytest
from conftest import new_namespace
from proxy import pass_on

import varve
from varve._appends import blocks_kept


@pytest.fixture
def fs(behind):
    return fsspec.filesystem("varve", **behind.storage_options, skip_instance_cache=True)


@pytest.fixture
def sent(proxy):
    """The lengths of the publishes' bodies."""
    lengths = []

    def count(request):
        lengths.append(len(request.body))
        pass_on(request)

    proxy.always["publish"] = count
    return lengths


def append(fs, path, data):
    with fs.open(path, "ab") as file:
        file.write(data)


def blocks(client, path):
    return varve.reader.look_up(client._session, varve.Address.parse(path))[1].blocks


@pytest.mark.parametrize(
    "length", [lambda _: 43, lambda r: r.randrange(1, 200), lambda r: int(2 ** r.uniform(0, 14))], ids=["even", "mixed", "wild"]
)
def test_a_log_of_many_appends_has_few_blocks_and_is_stored_few_times(length):
    chance, sizes, stored = random.Random(5), [], 0
    for _ in range(100_000):
        added = length(chance)
        kept = blocks_kept(sizes, added)
        sizes[kept:] = [sum(sizes[kept:]) + added]
        stored += sizes[-1]
        assert len(sizes) <= 50 + sum(sizes) // (1 << 20)
    assert stored <= 7 * sum(sizes)


@pytest.mark.parametrize("where", ["newest", "branch", "transaction"])
def test_appends_to_a_large_file_move_none_of_its_bytes(client, ns, fs, proxy, sent, where):
    whole = os.urandom(3 << 20)
    client.put(f"{ns}/log", whole, metadata={"lab": "7"})
    if where == "branch":
        client.create_branch(ns, "try")
    path = {"newest": f"{ns}/log", "branch": f"{ns}@try/log"}.get(where) or client.transaction(ns).url("log")
    for _ in range(70):
        append(fs, path, line := os.urandom(100))
        whole += line
    assert sum(sent) < 70 * 2000 and proxy.file_bytes < 70 * 300
    assert client.read(path) == whole and client.stat(path).metadata == {"lab": "7"}
    assert len(blocks(client, path)) < 16


def test_every_version_of_an_appended_file_reads_in_every_way(client, fs, tmp_path):
    ns, whole, lengths = new_namespace(client, block_size=64 << 10), b"", []
    for size in [1, 70_000, 0, 5, 200_000, *[9000] * 20, 3]:
        append(fs, f"{ns}/log", data := os.urandom(size))
        whole += data
        lengths.append((client.stat(f"{ns}/log").version, len(whole)))
    for version, length in lengths:
        assert client.read(f"{ns}@v{version}/log") == whole[:length]
    assert client.read(f"{ns}/log", 69_990, 280_000) == whole[69_990:280_000]
    client.download(f"{ns}/", tmp_path)
    assert (tmp_path / "log").read_bytes() == whole


def test_an_appender_can_read_back_and_cut_the_old_bytes(client, ns, fs):
    client.put(f"{ns}/log", b"0123456789")
    with fs.open(f"{ns}/log", "ab") as file:
        assert file.tell() == 10
        file.write(b"abc")
        file.seek(8)
        assert file.read(4) == b"89ab"
        file.truncate(5)
        file.write(b"x")
    assert client.read(f"{ns}/log") == b"01234x"


@pytest.mark.parametrize("ref", ["", "@try"])
@pytest.mark.parametrize("other", [lambda client, path: client.put(path, b"other"), lambda client, path: client.delete(path)])
def test_an_append_that_joins_blocks_loses_to_a_write_in_between(client, ns, fs, ref, other):
    client.put(f"{ns}/first", b"")
    client.create_branch(ns, "try")
    client.put(path := f"{ns}{ref}/log", b"1")
    file = fs.open(path, "ab")
    file.write(b"long enough to take the first block in")
    other(client, path)
    with pytest.raises(varve.Conflict):
        file.close()
    assert not fs.exists(path) or client.read(path) == b"other"


def test_every_way_of_writing_leaves_out_the_blocks_that_are_stored(client, behind, fs, sent, tmp_path):
    ns, start = new_namespace(client, block_size=1 << 20), os.urandom(5 << 20)
    client.put(f"{ns}/first", start)

    def in_a_transaction(path, data):
        with behind.transaction(ns) as txn:
            txn.put(path.partition("/")[2], data)

    def through_a_file(path, data):
        with fs.open(path, "wb") as file:
            file.write(data)

    def from_the_disk(path, data):
        (tmp_path / "local").write_bytes(data)
        behind.upload(tmp_path / "local", path)

    for number, write in enumerate([behind.put, fs.pipe, in_a_transaction, through_a_file, from_the_disk]):
        sent.clear()
        write(path := f"{ns}/{number}", data := start + os.urandom(1000))
        assert sum(sent) < 4000 and client.read(path) == data
