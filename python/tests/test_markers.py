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


def through_s3(client, method, path):
    expires = int(time.time()) + 600
    signature = hmac.digest(client.config.secret_key.encode(), f"{method}\n\n\n{expires}\n/{path}".encode(), "sha1")
    query = urlencode({"AWSAccessKeyId": client.config.access_key, "Expires": expires, "Signature": base64.b64encode(signature)})
    with closing(http.client.HTTPConnection(client.config.urls()[0].partition("://")[2])) as connection:
        connection.request(method, f"/{path}?{query}")
        assert connection.getresponse().status in (200, 204)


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
