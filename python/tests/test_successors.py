"""A name can be given again. Work that began in a namespace never goes on in its successor."""

import pytest

import varve


def fill(client, ns, word):
    client.publish(ns, [varve.Put(f"{i}-{word}", word.encode()) for i in range(1001)] + [varve.Put("file", word.encode())])


def renew(client, ns):
    client._session.change(ns, "DeleteNamespace", {"name": ns}, "")
    client.create_namespace(ns)
    fill(client, ns, "new")


@pytest.mark.parametrize("pages", [lambda c, ns: c.ls(ns), lambda c, ns: c.diff(f"{ns}@v0")], ids=["ls", "diff"])
def test_pages_do_not_go_on_in_a_successor(client, ns, pages):
    fill(client, ns, "old")
    found = pages(client, ns)
    next(found)
    renew(client, ns)
    with pytest.raises(varve.NotFound):
        list(found)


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
    assert client.read(pinned) == b"new"
