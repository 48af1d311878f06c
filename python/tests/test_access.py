"""Every operation, with every kind of key."""

import json
import ssl
from dataclasses import replace
from pathlib import Path

import fsspec
import pytest
from conftest import eventually, new_namespace

import varve

REFUSED, ANONYMOUS, ANY_KEY, READER, WRITER, OWNER, OPERATOR = range(7)
CALLERS = {"wrong": REFUSED, "revoked": REFUSED, "none": ANONYMOUS, "other lab": ANY_KEY}
CALLERS |= {"reader": READER, "writer": WRITER, "owner": OWNER}


def in_fs_transaction(fs, work):
    with fs.transaction:
        work()


def read_pinned(client, address):
    with client.pinned(address) as pinned:
        client.read(pinned)


def operations(c, fs, ns, txn, local):
    """Yields what each needs. Those that need READER are open to all once the namespace is public."""
    yield ANY_KEY, "namespaces", c.namespaces
    yield READER, "namespace", lambda: c.namespace(ns)
    yield READER, "read", lambda: c.read(f"{ns}@paper/kept")
    yield READER, "pinned", lambda: read_pinned(c, f"{ns}/kept")
    yield READER, "open", lambda: c.open(f"{ns}/kept").read()
    yield READER, "stat", lambda: c.stat(f"{ns}/kept")
    yield READER, "ls", lambda: list(c.ls(ns))
    yield READER, "log", lambda: list(c.log(f"{ns}/kept"))
    yield READER, "diff", lambda: list(c.diff(f"{ns}@paper"))
    yield READER, "snapshots", lambda: list(c.snapshots(ns))
    yield READER, "branches", lambda: c.branches(ns)
    yield READER, "read of a branch", lambda: c.read(f"{ns}@work/kept")
    yield READER, "download", lambda: c.download(ns, local)
    yield READER, "fs.cat", lambda: fs.cat(f"{ns}/kept")
    yield READER, "fs.exists", lambda: fs.exists(f"{ns}/kept")
    yield READER, "fs.glob", lambda: fs.glob(f"{ns}/*")
    yield READER, "fs.get", lambda: fs.get(f"{ns}/kept", str(local))
    yield READER, "fs.transaction that reads", lambda: in_fs_transaction(fs, lambda: fs.cat(f"{ns}/kept"))
    yield WRITER, "put", lambda: c.put(f"{ns}/new", b"new")
    yield WRITER, "streamed put", lambda: c.put(f"{ns}/large", bytes(2 << 20))
    yield WRITER, "delete", lambda: c.delete(f"{ns}/new")
    yield WRITER, "upload", lambda: c.upload(__file__, f"{ns}/")
    yield WRITER, "transaction", lambda: c.transaction(ns).abort()
    yield WRITER, "txn.put", lambda: c.join(txn).put("in", b"in")
    yield WRITER, "txn.read", lambda: c.join(txn).read("kept")
    yield WRITER, "txn.renew", lambda: c.join(txn).renew()
    yield WRITER, "txn.commit", lambda: c.join(txn).commit()
    yield WRITER, "create_snapshot", lambda: c.create_snapshot(ns, "another")
    yield WRITER, "create_branch", lambda: c.create_branch(ns, "mine")
    yield WRITER, "put on a branch", lambda: c.put(f"{ns}@work/in", b"in")
    yield WRITER, "merge_branch", lambda: c.merge_branch(f"{ns}@work", on_conflict="ours")
    yield WRITER, "delete_branch", lambda: c.delete_branch(f"{ns}@work")
    yield WRITER, "fs.touch", lambda: fs.touch(f"{ns}/touched")
    yield WRITER, "fs.mv", lambda: fs.mv(f"{ns}/kept", f"{ns}/moved")
    yield WRITER, "fs.rm", lambda: fs.rm(f"{ns}/moved")
    yield WRITER, "fs.transaction", lambda: in_fs_transaction(fs, lambda: fs.pipe(f"{ns}/piped", b""))
    yield OWNER, "delete_snapshot", lambda: c.delete_snapshot(ns, "paper")
    yield OPERATOR, "create_namespace", lambda: new_namespace(c)


def ask(client, method, **request):
    return client._session.change("", method, request, "")


def allowed(operation):
    try:
        operation()
    except varve.Denied:
        return False
    return True


def config_of(client, caller, ns):
    # One gateway makes the key and judges it, so that no news has to spread.
    config = replace(client.config, endpoints=client.config.urls()[:1])
    if caller in ("none", "wrong"):
        return replace(config, access_key=config.access_key if caller == "wrong" else "", secret_key="x" * (caller == "wrong"))
    right = {"reader": "READ", "writer": "WRITE"}.get(caller, "ADMIN")
    grant = {"namespace": "another-lab" if caller == "other lab" else ns, "right": right}
    key = ask(varve.Client(config), "CreateKey", name=ns, grants=[grant])
    config = replace(config, access_key=key["access_key"], secret_key=key["secret_key"])
    if caller == "revoked":
        ask(client, "RevokeKey", access_key=key["access_key"])
    eventually(lambda: allowed(varve.Client(config).namespaces) == (caller != "revoked"))
    return config


@pytest.mark.parametrize(("caller", "public"), [*((caller, False) for caller in CALLERS), ("none", True), ("revoked", True)])
def test_an_operation_is_allowed_to_just_those_who_may(client, caller, public, tmp_path):
    ns = new_namespace(client, keep_versions=100)
    client.put(f"{ns}/kept", b"kept")
    client.create_snapshot(ns, "paper")
    client.create_branch(ns, "work")
    txn, config, rank = client.transaction(ns, ttl=600).url(), config_of(client, caller, ns), CALLERS[caller]
    if public:
        ask(client, "SetPublic", namespace=ns, public=True, seen_epoch=str(2**63))
        eventually(lambda: allowed(lambda: varve.Client(config_of(client, "none", ns)).stat(f"{ns}/kept")))
    theirs = varve.Client(config)
    table = list(operations(theirs, fsspec.filesystem("varve", **theirs.storage_options), ns, txn, tmp_path))
    wanted = {name: rank >= needs or public and needs == READER and rank > REFUSED for needs, name, _ in table}
    assert {name: allowed(operation) for _, name, operation in table} == wanted
    if rank < WRITER:
        assert (client.namespace(ns).head, client.namespace(ns).transactions, list(client.diff(txn, ""))) == (1, 1, [])


def test_a_gateway_that_the_authority_does_not_vouch_for_is_told_nothing(client, ns):
    with pytest.raises(varve.Invalid, match="not trusted.*ca_file"):  # It does not wait, since that would not help.
        varve.Client(replace(client.config, ca_file="", retry_budget=60)).namespace(ns)


def test_one_gateway_whose_certificate_does_not_fit_is_passed_over(client, ns, monkeypatch):
    wrap, (misnamed, right) = ssl.SSLContext.wrap_socket, client.config.urls()[:2]

    def wrap_misnamed(tls, plain, server_hostname):
        return wrap(tls, plain, server_hostname="other" if misnamed.endswith(f":{plain.getpeername()[1]}") else server_hostname)

    monkeypatch.setattr(ssl.SSLContext, "wrap_socket", wrap_misnamed)
    monkeypatch.setattr("varve._gateways.chance.sample", lambda urls, _: urls)
    assert varve.Client(replace(client.config, endpoints=[misnamed, right])).namespace(ns).name == ns


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"], ids=repr)
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_config_and_its_authority_are_read_however_they_were_saved(client, ns, tmp_path, encoding, newline):
    config = json.dumps({**client.storage_options, "ca_file": "ca.pem"}, indent=1)
    for name, text in {"config.json": config, "ca.pem": Path(client.config.ca_file).read_text() + "# Zürich\n"}.items():
        (tmp_path / name).write_text(text, encoding, newline=newline)
    assert varve.Client(tmp_path / "config.json").namespace(ns).name == ns


def test_an_authority_s_file_that_is_empty_does_not_stand_for_the_system_s(client, tmp_path):
    (tmp_path / "ca.pem").touch()
    with pytest.raises(varve.Invalid, match="ca_file"):
        varve.Client(replace(client.config, ca_file=str(tmp_path / "ca.pem")))
