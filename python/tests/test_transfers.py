import io
import multiprocessing
import os
import signal

import fsspec
import pytest
from conftest import new_namespace
from proxy import pass_on, refuse

import varve
from varve import Put

MIB = 1 << 20


def kill_half_way(transfer):
    def progress(done, total):
        if 2 * done >= total:
            os.kill(os.getpid(), signal.SIGKILL)

    child = multiprocessing.get_context("fork").Process(target=transfer, args=(progress,))
    child.start()
    child.join()
    assert child.exitcode == -signal.SIGKILL


def count_uploads(proxy):
    sizes = []
    proxy.always["publish"] = lambda request: (sizes.append(len(request.body)), pass_on(request))
    return sizes


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("files", [1, 128])
def test_a_transfer_that_is_killed_half_way_goes_on_where_it_stopped(client, behind, proxy, tmp_path, monkeypatch, files):
    monkeypatch.setattr("varve._downloads.SHARE_BYTES", 8 * MIB)
    ns, up, down, total = new_namespace(client, block_size=MIB), tmp_path / "up", tmp_path / "down", 32 * MIB
    up.mkdir()
    data = {f"{i}": os.urandom(total // files) for i in range(files)}
    for name, content in data.items():
        (up / name).write_bytes(content)

    kill_half_way(lambda progress: client.upload(up, ns, progress=progress))
    sent, told = count_uploads(proxy), []
    assert behind.upload(up, ns, progress=lambda *now: told.append(now)).version == 1
    assert 0.3 * total < sum(sent) < 0.6 * total and told[-1] == (total, total)
    assert client.namespace(ns).transactions == 0

    kill_half_way(lambda progress: client.download(ns, down, progress=progress))
    for _ in range(2):
        behind.download(ns, down)
        assert 0.3 * total < proxy.file_bytes < 0.6 * total
    assert {file.name: file.read_bytes() for file in down.iterdir()} == data


def test_a_partial_file_of_other_bytes_does_no_harm(client, ns, tmp_path):
    client.put(f"{ns}/a", os.urandom(6 * MIB))
    with pytest.raises(ZeroDivisionError):
        client.download(ns, tmp_path, progress=lambda done, _: done < 5.5 * MIB or 1 / 0)
    assert [file.suffix for file in tmp_path.iterdir()] == [".partial"]
    client.put(f"{ns}/a", data := os.urandom(5 * MIB))
    client.download(ns, tmp_path)
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == {"a": data}


def test_blocks_that_were_let_go_are_sent_with_the_commit(client, behind, proxy, monkeypatch):
    monkeypatch.setattr("varve._resume.RESUMED_BYTES", 1)
    ns, data = new_namespace(client, block_size=4096), os.urandom(10_000)
    client.create_branch(ns, "work")
    client.put(f"{ns}/first", data)
    sent = count_uploads(proxy)
    proxy.next["publish"].append(refuse("unavailable", send_bytes=True))
    behind.publish(f"{ns}@work", [Put("a", io.BytesIO(data)), Put("empty", b"")], resume=True)
    assert len(sent) == 1 and sent[0] > len(data) and client.read(f"{ns}@work/a") == data


def test_times_modes_and_links_come_back(client, ns, tmp_path):
    up, down = tmp_path / "up", tmp_path / "down"
    (up / "d").mkdir(parents=True)
    (up / "run").write_bytes(b"#!")
    (up / "run").chmod(0o755)
    (up / "d/a").write_bytes(b"a")
    os.utime(up / "d/a", ns=(0, 1_811_808_000_250_000_000))
    for name, target in {"to-folder": "d", "dangling": "../nowhere"}.items():
        (up / name).symlink_to(target)
    client.upload(up, ns, keep_links=True)
    assert client.stat(f"{ns}/d/a").metadata == {"mtime": "1811808000.250000000"}
    assert client.stat(f"{ns}/dangling").metadata == {"mode": "120777"}
    for _ in range(2):
        client.download(ns, down)
        assert [os.readlink(down / name) for name in ("to-folder", "dangling")] == ["d", "../nowhere"]
        assert [os.access(down / name, os.X_OK) for name in ("run", "d/a")] == [True, False]
        assert (down / "d/a").stat().st_mtime_ns == 1_811_808_000_250_000_000
        (down / "run").chmod(0o644)
    os.mkfifo(up / "pipe")
    with pytest.raises(varve.Invalid, match="(?s)dangling.*pipe.*to-folder"):
        client.upload(up, ns, follow_links=True)


def test_a_download_stays_in_its_folder_and_saves_a_file_that_is_also_a_folder(client, ns, tmp_path):
    down, outside = tmp_path / "down", tmp_path / "outside"
    outside.mkdir()
    client.publish(ns, [Put("a", bytes(outside), metadata={"mode": "120777"})])
    client.publish(ns, [Put("a/b", b"1"), Put("a~1/c", b"2"), Put("a~2", b"3")])
    client.download(ns, down)
    assert ((down / "a/b").read_bytes(), os.readlink(down / "a~3")) == (b"1", str(outside))
    client.download(f"{ns}@v1", tmp_path / "again")
    with pytest.raises(varve.Invalid, match="outside"):
        client.download(ns, tmp_path / "again")
    assert list(outside.iterdir()) == []


@pytest.mark.parametrize("target", ["june", "../outside"])
@pytest.mark.parametrize("through", ["client", "fsspec"])
def test_nothing_is_downloaded_through_a_link_that_an_earlier_download_made(client, ns, tmp_path, target, through):
    down, fs = tmp_path / "down", fsspec.filesystem("varve", **client.storage_options)
    (tmp_path / "outside").mkdir()
    client.publish(ns, [Put("june/a", b"june"), Put("latest", target.encode(), metadata={"mode": "120777"})])
    client.download(ns, down)
    client.publish(ns, [varve.Delete("latest"), Put("latest/a", b"july"), Put("latest/deep/b", b"july")])
    with pytest.raises(varve.Invalid, match="latest is a link"):
        client.download(ns, down) if through == "client" else fs.get(f"{ns}/", str(down), recursive=True)
    assert (os.listdir(tmp_path / "outside"), os.listdir(down / "june")) == ([], ["a"])
    assert (down / "june/a").read_bytes() == b"june"
