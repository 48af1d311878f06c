"""What an open file and `cat_ranges` ask for."""

import os
import random
import threading
import tracemalloc

import fsspec
import pytest
from proxy import lose_request, pass_on

import varve

DATA = os.urandom(24 << 20)


@pytest.fixture
def fs(behind):
    return fsspec.filesystem("varve", **behind.storage_options, skip_instance_cache=True)


@pytest.fixture
def path(client, ns):
    client.put(f"{ns}/large", DATA)
    return f"{ns}/large"


@pytest.fixture(params=["client", "fsspec"])
def opener(request, behind, fs):
    return behind.open if request.param == "client" else fs.open


@pytest.mark.parametrize("sizes", [[5000], [1 << 20], [100, 300_000]])
def test_a_file_that_is_read_through_takes_few_requests_and_comes_once(opener, path, proxy, sizes):
    data = bytearray()
    with opener(path) as file:
        while len(data) < len(DATA):
            for size in sizes:
                data += file.read(size)
    assert data == DATA and proxy.routes.count("files") <= 4 and proxy.file_bytes == len(DATA)


def test_a_read_after_a_seek_fetches_little(opener, path, proxy):
    with opener(path) as file:
        for start in range(len(DATA) - 200_000, 0, -1_000_000):
            file.seek(start)
            assert file.read(4096) == DATA[start : start + 4096]
    assert proxy.file_bytes <= 25 * (260 << 10)


def test_any_mix_of_seeks_and_reads_gives_the_files_bytes(opener, path):
    chance = random.Random(3)
    with opener(path) as file:
        for _ in range(400):
            hop = int(2 ** chance.uniform(0, 25)) * chance.choice([-1, 0, 0, 1])
            start, size = file.seek((file.tell() + hop) % (len(DATA) + 10)), int(2 ** chance.uniform(0, 21))
            assert file.read(size) == DATA[start : start + size]


def test_ranges_are_fetched_side_by_side_from_one_version(client, fs, path, proxy):
    together = threading.Barrier(8, lambda: client.put(path, b"replaced"), timeout=30)

    def meet(request):
        together.wait()
        pass_on(request)

    proxy.next["files"].extend([meet] * 8 + [lose_request])
    starts = [*range(5, len(DATA), 500_000), -10]
    ends = [start + 1000 if start > 0 else None for start in starts]
    assert fs.cat_ranges([path] * len(starts), starts, ends) == [DATA[s:e] for s, e in zip(starts, ends, strict=True)]


def test_a_range_that_fails_is_returned_or_raised(fs, path):
    paths = [path, path + "-absent", path + "/"]
    first, absent, folder = fs.cat_ranges(paths, 1, 3)
    assert first == DATA[1:3] and isinstance(absent, varve.NoSuchFile) and isinstance(folder, varve.VarveError)
    with pytest.raises(varve.NoSuchFile):
        fs.cat_ranges(paths[:2], 1, 3, on_error="raise")
    with pytest.raises(ValueError):
        fs.cat_ranges(paths, [1], [3])


def test_a_whole_file_is_held_only_once_while_it_is_read(client, path):
    tracemalloc.start()
    try:
        assert client.read(path) == DATA
        assert tracemalloc.get_traced_memory()[1] < 1.6 * len(DATA)
    finally:
        tracemalloc.stop()
