"""A read is of one range of one version, or it raises. So is a walk, and all that is read under a pin."""

import gzip
import os
import pickle
import threading
from collections.abc import Callable
from dataclasses import replace
from operator import methodcaller
from pathlib import Path
from typing import Any

import fsspec
import pytest
from conftest import eventually, new_namespace
from proxy import Proxy, Request, cut_reply, pass_on, refuse

import varve
from varve import Client, Copy, Put

OLD, NEW = os.urandom(4000), os.urandom(4000)


def through(client: Client, proxy: Proxy) -> Any:
    return fsspec.filesystem("varve", **client.storage_options | {"endpoints": [proxy.url]}, skip_instance_cache=True)


def block_cache(storage: Path, **options: Any) -> Any:
    return fsspec.filesystem("blockcache", target_protocol="varve", cache_storage=str(storage), **options)


@pytest.mark.parametrize("kind", [*fsspec.caching.caches, "on disk"])
def test_an_open_file_keeps_its_contents_with_every_cache(client: Client, ns: str, tmp_path: Path, kind: str) -> None:
    client.put(f"{ns}/a", OLD)
    fs, options = (block_cache(tmp_path), {}) if kind == "on disk" else (fsspec.filesystem("varve"), {"cache_type": kind})
    with fs.open(f"{ns}/a", block_size=100, **options) as file:
        first = file.read(10)
        client.put(f"{ns}/a", NEW)
        assert first + file.read() == OLD


@pytest.mark.parametrize("new", [NEW, NEW * 2, NEW[:150], b""], ids=len)
@pytest.mark.parametrize("own", [False, True])
def test_a_block_cache_mixes_no_file_with_its_successor(client: Client, ns: str, tmp_path: Path, own: bool, new: bytes) -> None:
    client.put(f"{ns}/a", OLD)
    cache = block_cache(tmp_path)
    with cache.open(f"{ns}/a", block_size=100) as earlier:
        first = earlier.read(10)
        (cache.pipe_file if own else client.put)(f"{ns}/a", new)
        with cache.open(f"{ns}/a", block_size=100) as later:
            assert (later.read(), first + earlier.read()) == (new, OLD)


def test_a_block_cache_fetches_a_block_once_until_it_is_dropped(client: Client, proxy: Proxy, ns: str, tmp_path: Path) -> None:
    client.put(f"{ns}/a.gz", packed := gzip.compress(OLD))
    cache = fsspec.filesystem("blockcache", fs=through(client, proxy), cache_storage=str(tmp_path))
    for drop, fetches in (
        (lambda: None, 1),
        (cache.clear_expired_cache, 1),
        (lambda: cache.pop_from_cache(f"{ns}/a.gz"), 2),
        (lambda: cache.clear_expired_cache(-1), 3),
        (cache.clear_cache, 4),
    ):
        drop()
        assert (cache.cat(f"{ns}/a.gz"), proxy.routes.count("files")) == (packed, fetches)
    assert block_cache(tmp_path, compression="infer").open(f"{ns}/a.gz").read() == OLD


def read_into(file: Any) -> bytes:
    buffer = bytearray(5000)
    return bytes(buffer[: file.readinto(buffer)])


READS = {
    "all": methodcaller("read"),
    "some": methodcaller("read", 5000),
    "into": read_into,
    "line": methodcaller("readline"),
    "lines": lambda file: b"".join(file.readlines()),
    "next": next,
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
@pytest.mark.parametrize("kind", ["client", "parts", "readahead", "bytes", "mmap", "blockcache"])
def test_a_read_that_fails_skips_nothing(client: Client, proxy: Proxy, ns: str, kind: str, read: Callable[[Any], bytes]) -> None:
    client.put(f"{ns}/a", line := OLD.replace(b"\n", b"."))
    fs = through(client, proxy)
    with fs.client.open(f"{ns}/a") if kind == "client" else fs.open(f"{ns}/a", block_size=1000, cache_type=kind) as file:
        later = [pass_on] if kind != "client" and read in (READS["line"], next) else []
        proxy.next["files"] += [*later, cut_reply, refuse("damaged")]
        with pytest.raises(varve.Damaged):
            read(file)
        assert (file.tell(), read(file)) == (0, line)


def cut_before(header: str, end: bytes) -> Callable[[Request], None]:
    def fault(request: Request) -> None:
        status, headers, _ = request.forward()
        lines = [f"HTTP/1.1 {status} OK", *(f"{name}: {value}" for name, value in headers.items() if name != header), ""]
        request.wfile.write("\r\n".join(lines).encode() + end)
        request.close_connection = True

    return fault


@pytest.mark.parametrize("end", [b"", b"Content-", b"\r", b"\r\n"])
def test_a_reply_that_is_cut_in_its_headers_is_not_believed(behind: Client, proxy: Proxy, ns: str, end: bytes) -> None:
    proxy.next["publish"].append(cut_before("Content-Length", end))
    assert behind.put(f"{ns}/a", OLD).version == 1
    proxy.next["files"].append(cut_before("Content-Range", end))
    assert behind.read(f"{ns}/a", -100) == OLD[-100:]


@pytest.mark.parametrize("code", ["denied", "damaged", "not_found", "invalid"])
def test_no_refusal_looks_to_zarr_2_like_an_absent_chunk(client: Client, proxy: Proxy, ns: str, code: str) -> None:
    """It takes any OSError for one, and any key that is left out."""
    client.put(f"{ns}/cube/0", b"1")
    mapping, proxy.always["files"] = through(client, proxy).get_mapper(f"{ns}/cube"), refuse(code)
    for read in lambda: mapping["0"], lambda: mapping.getitems(["0"], on_error="omit"):
        with pytest.raises(varve.VarveError) as refusal:
            read()
        assert not isinstance(refusal.value, OSError | KeyError)


@pytest.mark.parametrize("code", ["denied", "full"])
def test_a_mapping_hides_no_removal_that_has_failed(client: Client, proxy: Proxy, ns: str, code: str) -> None:
    client.publish(ns, [Put("out/0", b"old"), Put("out/inner/0", b"old")])
    mapping = through(client, proxy).get_mapper(f"{ns}/out")
    proxy.always["publish"] = proxy.always["Commit"] = refuse(code)
    for remove in mapping.clear, lambda: mapping.__delitem__("0"), lambda: mapping.pop("0"):
        with pytest.raises(varve.VarveError):
            remove()
    proxy.always.clear()
    for key in "absent", "inner":
        with pytest.raises(KeyError):
            del mapping[key]
    for whole in mapping, mapping, mapping.fs.get_mapper(ns):
        whole.clear()
    assert list(client.ls(ns)) == []


@pytest.mark.parametrize("call", ["walk", "du"])
def test_a_walk_and_a_sum_are_of_one_version(client: Client, proxy: Proxy, ns: str, call: str) -> None:
    def list_and_move(request: Request) -> None:
        reply = request.forward()
        client.publish(ns, [Copy("d/in/", "d/out/", recursive=True, move=True)])
        request.answer(*reply)

    client.publish(ns, [Put("d/in/deep/a", b"123"), Put("d/top", b"1")])
    fs = through(client, proxy)
    proxy.next["List"].append(list_and_move)
    if call == "du":
        assert fs.du(f"{ns}/d") == 4
    else:
        walked = [(f"{ns}/d", ["in"], ["top"]), (f"{ns}/d/in", ["deep"], []), (f"{ns}/d/in/deep", [], ["a"])]
        assert list(fs.walk(f"{ns}/d")) == walked


@pytest.mark.parametrize("path", ["", "/d", "/d/a", "/d/e", "/typo"])
@pytest.mark.parametrize("options", [{}, {"maxdepth": 1}, {"maxdepth": 2}, {"topdown": False}, {"detail": True}], ids=str)
def test_a_walk_gives_what_fsspec_s_own_does(client: Client, ns: str, path: str, options: dict[str, Any]) -> None:
    client.publish(ns, [Put(path, b"1") for path in ("d/a", "d/e", "d/e/f/g", "d/h/i", "d2/a")])
    fs = fsspec.filesystem("varve")
    assert list(fs.walk(ns + path, **options)) == list(fsspec.AbstractFileSystem.walk(fs, ns + path, **options))


def expire_first(client: Client, ns: str) -> None:
    for _ in range(3):
        client.put(f"{ns}/other", b"")
    eventually(lambda: client.namespace(ns).oldest > 1)


def test_a_pickled_file_outlasts_its_version_as_the_original_does(client: Client) -> None:
    client.put(f"{(ns := new_namespace(client, keep_versions=1))}/a", OLD)
    file = fsspec.filesystem("varve").open(f"{ns}/a")
    expire_first(client, ns)
    assert pickle.loads(pickle.dumps(file)).read() == file.read() == OLD


def test_what_has_no_versions_cannot_be_pinned(client: Client, ns: str) -> None:
    for changing in client.create_branch(ns, "work"), client.transaction(ns):
        with pytest.raises(varve.Invalid, match="cannot be pinned"), client.pinned(changing.url()):
            pass


def test_a_pin_holds_its_version_before_there_is_any_limit(client: Client, ns: str) -> None:
    with client.pinned(ns):
        assert client.namespace(ns).transactions == 1
    assert client.namespace(ns).transactions == 0


def test_a_renewal_that_gets_no_answer_holds_up_no_other(client: Client, proxy: Proxy, ns: str) -> None:
    ended = threading.Event()
    proxy.next["RenewTransaction"].append(lambda _: ended.wait())
    try:
        with Client(replace(client.config, endpoints=[proxy.url], answer_timeout=600)).pinned(ns):
            eventually(lambda: proxy.routes.count("RenewTransaction") > 1)
    finally:
        ended.set()


@pytest.mark.parametrize("call", ["ls", "find"])
def test_a_listing_holds_its_version(client: Client, proxy: Proxy, monkeypatch: pytest.MonkeyPatch, call: str) -> None:
    def list_and_expire(request: Request) -> None:
        reply, head = request.forward(), client.namespace(ns).head
        for _ in range(3):
            client.put(f"{ns}/other", b"")
        eventually(lambda: client.namespace(ns).oldest > head)
        request.answer(*reply)

    ns = new_namespace(client, keep_versions=1)
    client.publish(ns, [Put(f"d/{n}", b"") for n in range(5)])
    fs, proxy.always["List"] = through(client, proxy), list_and_expire
    monkeypatch.setattr(varve.filesystem, "LONGEST_PAGE", 2)
    assert len(list(fs.client.ls(f"{ns}/d", page_size=2) if call == "ls" else fs.find(f"{ns}/d"))) == 5
    next(fs.client.ls(f"{ns}/d", page_size=2))
    assert client.namespace(ns).transactions == 0


def expiring(client: Client, ns: str) -> Callable[[Request], None]:
    """Once the request has been answered, the version that it has read expires, unless it is held."""

    def answer_and_expire(request: Request) -> None:
        reply, head = request.forward(), client.namespace(ns).head
        for _ in range(3):
            client.put(f"{ns}/other", b"")
        eventually(lambda: client.namespace(ns).oldest > head)
        request.answer(*reply)

    return answer_and_expire


def test_a_diff_holds_the_newest_version(client: Client, proxy: Proxy, behind: Client) -> None:
    client.put(f"{(ns := new_namespace(client, keep_versions=1))}/first", b"")
    client.create_snapshot(ns, "paper")
    client.publish(ns, [Put(f"d/{n}", b"") for n in range(1500)])
    proxy.always["Diff"] = expiring(client, ns)
    assert len(list(behind.diff(f"{ns}@paper/d/"))) == 1500
    assert client.namespace(ns).transactions == 0


def test_an_append_outlasts_the_version_that_it_began_at(client: Client, proxy: Proxy) -> None:
    def expire_and_pass_on(request: Request) -> None:
        expire_first(client, ns)
        eventually(lambda: client.namespace(ns).transactions == 0)
        pass_on(request)

    client.put(f"{(ns := new_namespace(client, keep_versions=1))}/log", OLD)
    proxy.next["files"].append(expire_and_pass_on)
    with through(client, proxy).open(f"{ns}/log", "ab") as file:
        file.write(added := NEW * 64)  # So much takes the old block in, which must then be read.
    assert not proxy.next["files"] and client.read(f"{ns}/log") == OLD + added


def test_an_append_that_only_names_blocks_outlasts_its_version_too(client: Client, proxy: Proxy) -> None:
    client.put(f"{(ns := new_namespace(client, keep_versions=1))}/log", OLD)
    with through(client, proxy).open(f"{ns}/log", "ab") as file:
        file.write(NEW)
        expire_first(client, ns)
    assert client.read(f"{ns}/log") == OLD + NEW
