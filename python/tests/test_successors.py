"""A name can be given again. Work that began in a namespace never goes on in its successor."""

import subprocess
import sys

import fsspec
import pytest

import varve


def fill(client, ns, word):
    client.publish(ns, [varve.Put(f"{i}-{word}", word.encode()) for i in range(1001)] + [varve.Put("file", word.encode())])


def renew(client, ns):
    client._session.change(ns, "DeleteNamespace", {"name": ns}, "")
    client.create_namespace(ns, reuse=True)
    fill(client, ns, "new")


@pytest.mark.parametrize("pages", [lambda c, ns: c.ls(ns), lambda c, ns: c.diff(f"{ns}@v0")], ids=["ls", "diff"])
def test_pages_do_not_go_on_in_a_successor(client, ns, pages):
    fill(client, ns, "old")
    found = pages(client, ns)
    next(found)
    renew(client, ns)
    with pytest.raises(varve.NotFound):
        list(found)


def test_a_freed_name_rests_and_its_versions_go_on(client, ns):
    old = client.put(f"{ns}/file", b"old").version
    client._session.change(ns, "DeleteNamespace", {"name": ns}, "")
    with pytest.raises(varve.Conflict, match="rests"):
        client.create_namespace(ns)
    empty = client.create_namespace(ns, reuse=True).head
    new = client.put(f"{ns}/file", b"new").version
    assert old < empty < new
    assert [entry.version for entry in client.log(ns)] == [new]
    assert [d.path for d in client.diff(f"{ns}@v0")] == ["file"]
    with pytest.raises(varve.NotFound, match="deleted"):
        client.read(f"{ns}@v{old}/file")
    assert [client.create_snapshot(ns, "paper").replayed for _ in range(2)] == [False, True]


def test_a_pinned_address_does_not_come_to_mean_a_successor(client, ns):
    fill(client, ns, "old")
    with client.pinned(f"{ns}/file") as pinned, varve.Client() as other:
        renew(client, ns)
        for read in client.read, client.stat, client.open, other.read, lambda at: list(client.ls(at)):
            with pytest.raises(varve.NotFound):
                read(pinned)
        with pytest.raises(varve.NotFound):
            client.publish(ns, [varve.Restore("", source_ref="v1")])
        assert client.read(f"{ns}/file") == b"new"
    with pytest.raises(varve.NotFound):
        client.read(pinned)


def test_a_pinned_address_means_no_successor_in_another_process(client, ns):
    def read_elsewhere():
        job = "import sys, varve; print(varve.Client().read(sys.argv[1]).decode())"
        done = subprocess.run([sys.executable, "-c", job, pinned], capture_output=True, text=True)
        return done.stdout + done.stderr

    fill(client, ns, "old")
    with client.pinned(f"{ns}/file") as pinned:
        assert read_elsewhere() == "old\n"
        renew(client, ns)
        assert "NotFound" in read_elsewhere()


@pytest.mark.parametrize(
    "use",
    [
        lambda c, at: c.read(at.with_path("file")),
        lambda c, at: list(c.log(at)),
        lambda c, at: list(c.diff(at)),
        lambda c, at: list(c.diff(f"{at.namespace}@v0", at.ref)),
        lambda c, at: list(c.ls(f"{at.host}~0")),
        lambda c, at: c.du(at),
        lambda c, at: c._begin(at, {"read_only": True, "ttl_ms": 30_000}, {}).abort(),
        lambda c, at: c.publish(at.namespace, [varve.Restore("", source_ref=at.ref)]),
        lambda c, at: c.publish(at.namespace, [varve.Copy("file", "copy", source_ref=at.ref)]),
        lambda c, at: fsspec.filesystem("varve").copy(f"{at.host}/file", f"{at.namespace}/copy"),
    ],
)
def test_a_pinned_address_that_is_kept_serves_as_a_ref_of_its_own_namespace_alone(client, ns, use):
    client.put(f"{ns}/file", b"old")
    with client.pinned(ns) as pinned:
        at = varve.Address.parse(pinned)
    use(client, at)
    client._session.change(ns, "DeleteNamespace", {"name": ns}, "")
    client.create_namespace(ns, reuse=True)
    client.put(f"{ns}/file", b"new")
    with pytest.raises(varve.NotFound):
        use(client, at)
    with pytest.raises(varve.NotFound):
        client.create_snapshot(at, "paper")
    with client.pinned(ns) as pinned:
        client.create_snapshot(pinned, "paper")
