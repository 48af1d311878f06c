"""S3's tools make a folder by an empty object whose key ends in a slash."""

import base64
import hmac
import http.client
import time
from contextlib import closing
from urllib.parse import urlencode

import fsspec
import pytest

import varve


def through_s3(client, method, path, statuses=(200, 204)):
    expires = int(time.time()) + 600
    signature = hmac.digest(client.config.secret_key.encode(), f"{method}\n\n\n{expires}\n/{path}".encode(), "sha1")
    query = urlencode({"AWSAccessKeyId": client.config.access_key, "Expires": expires, "Signature": base64.b64encode(signature)})
    with closing(http.client.HTTPConnection(client.config.urls()[0].partition("://")[2])) as connection:
        connection.request(method, f"/{path}?{query}")
        assert connection.getresponse().status in statuses


def test_a_marker_does_not_stand_for_the_file_of_its_name(client, ns):
    fs = fsspec.filesystem("varve")
    through_s3(client, "PUT", f"{ns}/a/")
    client.put(f"{ns}/a", b"1")
    fs.rm(f"{ns}/a", recursive=True)
    assert not fs.isfile(f"{ns}/a")
    with pytest.raises(FileNotFoundError):
        fs.mv(f"{ns}/a", f"{ns}/b", recursive=True)


def test_revert_does_not_say_that_a_markers_deletion_changed_nothing(client, ns):
    for method in ("PUT", "DELETE"):
        through_s3(client, method, f"{ns}/empty/")
    with pytest.raises(varve.NotFound, match="folder markers are not reverted"):
        client.revert(f"{ns}@v2")


def test_a_folder_that_holds_only_markers_is_neither_listed_nor_found(client, ns):
    fs = fsspec.filesystem("varve")
    for marker in ("empty/", "empty/inner/", "full/", "full/empty/"):
        through_s3(client, "PUT", f"{ns}/{marker}")
    client.put(f"{ns}/full/file", b"")
    assert (fs.ls(ns, detail=False), [file.path for file in client.ls(ns)]) == ([f"{ns}/full"], ["full/"])
    assert fs.glob(f"{ns}/*/*") == fs.ls(f"{ns}/full", detail=False) == [f"{ns}/full/file"]
    assert [fs.exists(f"{ns}/{path}") for path in ("empty", "full/empty", "full")] == [False, False, True]


def move_in_an_fs_transaction(client, fs, ns, key):
    with fs.transaction as txn:
        txn.key = key
        fs.mv(f"{ns}/s", f"{ns}/d", recursive=True)


def move_at_a_transactions_address(client, fs, ns, key):
    with client.transaction(ns, key=key) as txn:
        fs.mv(txn.url("s"), txn.url("d"), recursive=True)


@pytest.mark.parametrize("move", [move_in_an_fs_transaction, move_at_a_transactions_address])
@pytest.mark.parametrize("key", ["", "job"])
def test_a_folder_that_moves_in_a_transaction_takes_its_markers(client, ns, move, key):
    names = ["", "a", "empty/"]
    for name in names:
        through_s3(client, "PUT", f"{ns}/s/{name}")
    move(client, fsspec.filesystem("varve"), ns, key)
    for name in names:
        through_s3(client, "HEAD", f"{ns}/d/{name}")
        through_s3(client, "HEAD", f"{ns}/s/{name}", [404])
