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


def test_a_folder_that_holds_only_its_marker_exists_until_it_is_removed(client, ns):
    fs, folder = fsspec.filesystem("varve"), f"{ns}/empty"
    through_s3(client, "PUT", folder + "/")
    assert fs.ls(ns, detail=False) == [folder]
    assert fs.exists(folder) and fs.isdir(folder) and not fs.exists(folder[:-1])
    assert fs.ls(folder) == [] and fs.find(folder) == []
    fs.rm(folder, recursive=True)
    assert fs.ls(ns) == [] and not fs.exists(folder)


def test_revert_does_not_say_that_a_markers_deletion_changed_nothing(client, ns):
    for method in ("PUT", "DELETE"):
        through_s3(client, method, f"{ns}/empty/")
    with pytest.raises(varve.NotFound, match="folder markers are not reverted"):
        client.revert(f"{ns}@v2")
