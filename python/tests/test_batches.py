"""Many small files take few requests, and are checked like any others."""

import base64
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest
from conftest import new_namespace
from proxy import cut_reply, error_page, refuse

import varve
from varve import Put
from varve._processes import Processes


@pytest.fixture
def files(client, ns):
    files = {f"d/{i % 7}/{'é' * (i // 10)}{i}": os.urandom(i) for i in range(600)}
    client.publish(ns, [Put(path, data, metadata={"n": path}, s3_headers={"Expires": "0"}) for path, data in files.items()])
    return files


@pytest.fixture
def fs(behind):
    return fsspec.filesystem("varve", **behind.storage_options)


def saved(top):
    return {str(file.relative_to(top)): file.read_bytes() for file in top.rglob("*") if file.is_file()}


@pytest.mark.parametrize("through", ["client", "fsspec"])
def test_a_folder_takes_a_few_requests_and_a_repeat_fetches_only_what_differs(behind, fs, proxy, ns, files, tmp_path, through):
    def download():
        proxy.routes, proxy.file_bytes = [], 0
        behind.download(ns, tmp_path) if through == "client" else fs.get(f"{ns}/", str(tmp_path), recursive=True)
        assert saved(tmp_path) == files and len(proxy.routes) < 20

    proxy.next["ReadFiles"].extend([cut_reply, error_page, refuse("unavailable")])
    download()
    (tmp_path / "d/3/3").write_bytes(b"bad")
    download()
    assert proxy.file_bytes == 3


@pytest.fixture
def shared(monkeypatch):
    """Says of each batch whether another process has saved it."""
    outcomes, do = [], Processes.do

    def noted(*arguments):
        outcomes.append(done := do(*arguments))
        return done

    monkeypatch.setattr("varve._downloads._BATCHES_PER_PROCESS", 1)
    monkeypatch.setattr("varve._processes._cores", lambda: 4)
    monkeypatch.setattr(Processes, "do", noted)
    return outcomes


def test_other_processes_save_a_large_folder(client, ns, files, tmp_path, shared):
    progress = []
    client.download(ns, tmp_path, progress=lambda *told: progress.append(told))
    total = sum(map(len, files.values()))
    assert (saved(tmp_path), shared, progress[-1]) == (files, [True] * 3, (total, total))


def test_what_another_process_leaves_undone_is_done_by_the_caller(client, ns, files, tmp_path, shared, monkeypatch):
    monkeypatch.setattr("varve._processes._PROGRAM", "print('not this')")
    client.download(ns, tmp_path)
    assert (saved(tmp_path), shared) == (files, [False] * 3)


def test_an_error_in_another_process_reaches_the_caller(client, ns, files, tmp_path, shared):
    (tmp_path / "d/3/3").mkdir(parents=True)
    with pytest.raises(IsADirectoryError):
        client.download(ns, tmp_path)
    assert False in shared and saved(tmp_path).items() < files.items()


def test_a_file_that_appears_in_an_empty_folder_meanwhile_is_replaced(behind, proxy, client, ns, tmp_path):
    def intrude(request):
        (tmp_path / "b").write_bytes(b"another's")
        request.answer(*request.forward())

    files = {"a": b"1", "b": b"2", "c": b"3"}
    client.publish(ns, [Put(path, data, metadata={"mtime": "5.25"}) for path, data in files.items()])
    proxy.next["ReadFiles"].append(intrude)
    behind.download(ns, tmp_path)
    assert saved(tmp_path) == files and {file.stat().st_mtime for file in tmp_path.iterdir()} == {5.25}


def test_cat_and_a_copy_to_another_namespace_read_in_batches(client, fs, proxy, ns, files, monkeypatch):
    monkeypatch.setattr("varve._batches._KEPT_BYTES", 1000)
    client.put(f"{ns}/d/large", files.setdefault("d/large", os.urandom(2 << 20)))
    got = fs.cat([f"{ns}/{path}" for path in [*files, "absent"]], on_error="return")
    assert isinstance(got.pop(f"{ns}/absent"), FileNotFoundError)
    assert got == {f"{ns}/{path}": data for path, data in files.items()}

    other = new_namespace(client)
    fs.copy(f"{ns}/d/", f"{other}/d/", recursive=True)
    assert fs.cat(f"{other}/d", recursive=True, on_error="omit") == {f"{other}/{path}": data for path, data in files.items()}
    assert len(proxy.routes) < 100
    copy = client.stat(f"{other}/d/3/3")
    assert (copy.metadata, copy.s3_headers) == ({"n": "d/3/3"}, {"Expires": "0"})


def spoil(value, chance):
    """Returns a JSON value with one part of it dropped, doubled or replaced."""
    if not isinstance(value, dict | list) or not value or chance.random() < 0.1:
        return chance.choice([None, [], {}, -1, "7", "", base64.b64encode(b"wrong").decode()])
    value, key = value.copy(), chance.choice(list(value) if isinstance(value, dict) else range(len(value)))
    if (lot := chance.random()) < 0.1:
        del value[key]
    elif lot < 0.2 and isinstance(value, list):
        value.insert(0, value[key])
    else:
        value[key] = spoil(value[key], chance)
    return value


def test_a_spoilt_reply_gives_the_right_bytes_or_an_error(client, behind, proxy, ns, tmp_path):
    files, chance, failed = {"a": b"right", "b": b"other"}, random.Random(1), 0
    client.publish(ns, [Put(path, data) for path, data in files.items()])

    def spoilt(request):
        status, _, body = request.forward()
        request.answer(status, {"Content-Type": "application/json"}, json.dumps(spoil(json.loads(body), chance)).encode())

    for attempt in range(400):
        proxy.next["ReadFiles"].append(spoilt)
        try:
            behind.download(ns, top := tmp_path / str(attempt))
            assert saved(top) == files
        except varve.VarveError:
            failed += 1
            assert saved(top).items() <= files.items()
    assert failed > 50


def test_an_open_file_does_not_answer_for_its_removed_snapshot(client, fs, ns):
    client.put(f"{ns}/a", b"old")
    client.create_snapshot(ns, "cited")
    with fs.open(cited := f"{ns}@cited/a"):
        assert fs.size(cited) == 3
        client.delete_snapshot(ns, "cited")
        for ask in (fs.size, fs.modified, fs.info, fs.open):
            with pytest.raises(varve.NotFound):
                ask(cited)


@pytest.mark.parametrize("threads", [1, 20])
def test_parts_that_are_read_out_of_order_are_not_fetched_again_and_again(client, fs, proxy, ns, threads):
    client.put(f"{ns}/a", data := os.urandom(1_500_000))
    starts = random.Random(1).sample(range(0, len(data), 15_000), 100)
    with fs.open(f"{ns}/a") as file, ThreadPoolExecutor(threads) as pool:
        parts = pool.map(lambda start: file.cache._fetch(start, start + 20_000), starts)
        assert list(parts) == [data[start : start + 20_000] for start in starts]
        assert proxy.routes.count("files") in (2, 3)  # One reply may serve two blocks.
        assert len(data) <= proxy.file_bytes <= len(data) + (64 << 10)
        assert file.read() == data and file.read(2 << 20) == b""
