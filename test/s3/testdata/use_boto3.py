"""Sends a tree to BUCKET/tree/ and fetches it back, and then tries what else jobs do with boto3."""

import hashlib
import os
import pathlib
import ssl
import sys
import urllib.error
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

bucket, source, back = sys.argv[1], pathlib.Path(sys.argv[2]), pathlib.Path(sys.argv[3])
no_retries = Config(retries={"total_max_attempts": 1})
s3 = boto3.client("s3", config=no_retries)


def refused(code, call, **arguments):
    try:
        call(Bucket=bucket, **arguments)
    except ClientError as error:
        assert error.response["Error"]["Code"] == code, error
    else:
        raise AssertionError(f"{arguments} did not give {code}")


def listed(operation, element, field, **arguments):
    pages = s3.get_paginator(operation).paginate(Bucket=bucket, PaginationConfig={"PageSize": 2}, **arguments)
    return [entry[field] for page in pages for entry in page.get(element, [])]


def read(key, **arguments):
    return s3.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read()


def round_trip():
    keys = sorted((f"tree/{path.relative_to(source)}" for path in source.rglob("*") if path.is_file()), key=str.encode)
    for key in keys:
        s3.upload_file(str(source / key.removeprefix("tree/")), bucket, key)
    folders = sorted({"/".join(key.split("/")[:2]) + "/" for key in keys if key.count("/") > 1}, key=str.encode)
    for operation in ["list_objects", "list_objects_v2"]:
        assert listed(operation, "Contents", "Key") == keys
        assert listed(operation, "CommonPrefixes", "Prefix", Prefix="tree/", Delimiter="/") == folders
    for key in keys:
        path = back / key.removeprefix("tree/")
        path.parent.mkdir(parents=True, exist_ok=True)
        s3.download_file(bucket, key, str(path))


def etags_and_checksums():
    data = (source / "models/large.bin").read_bytes()
    parts = [data[i : i + (8 << 20)] for i in range(0, len(data), 8 << 20)]
    etag = hashlib.md5(b"".join(hashlib.md5(part).digest() for part in parts)).hexdigest()
    assert s3.head_object(Bucket=bucket, Key="tree/models/large.bin")["ETag"] == f'"{etag}-3"'
    assert read("tree/models/large.bin", PartNumber=2) == parts[1]
    assert read("tree/models/large.bin", Range="bytes=8388600-8388620") == data[8388600:8388621]
    for algorithm in ["CRC32", "SHA1", "SHA256"]:
        put = s3.put_object(Bucket=bucket, Key="summed", Body=b"bytes", ChecksumAlgorithm=algorithm)
        got = s3.get_object(Bucket=bucket, Key="summed", ChecksumMode="ENABLED")
        assert got["Body"].read() == b"bytes" and got["Checksum" + algorithm] == put["Checksum" + algorithm]
        assert got["ETag"] == f'"{hashlib.md5(b"bytes").hexdigest()}"'
    refused("BadDigest", s3.put_object, Key="summed", Body=b"other", ChecksumSHA256=put["ChecksumSHA256"])


def metadata_and_copies():
    attributes = {"ContentType": "image/tiff", "CacheControl": "no-cache", "Metadata": {"sensor": "B8A"}}
    s3.put_object(Bucket=bucket, Key="tile", Body=b"pixels", **attributes)
    s3.copy_object(Bucket=bucket, Key="kept", CopySource=f"{bucket}/tile")
    s3.copy_object(Bucket=bucket, Key="replaced", CopySource=f"{bucket}/tile", MetadataDirective="REPLACE", Metadata={"new": "1"})
    assert attributes.items() <= s3.head_object(Bucket=bucket, Key="kept").items()
    assert s3.head_object(Bucket=bucket, Key="replaced")["Metadata"] == {"new": "1"} and read("replaced") == b"pixels"
    refused("NotImplemented", s3.put_object, Key="secret", ServerSideEncryption="AES256")


def versions():
    ids = [s3.put_object(Bucket=bucket, Key="notes", Body=body)["VersionId"] for body in [b"one", b"two", b"three"]]
    marker = s3.delete_object(Bucket=bucket, Key="notes")["VersionId"]
    refused("NoSuchKey", s3.get_object, Key="notes")
    assert listed("list_object_versions", "Versions", "VersionId", Prefix="notes") == ids[::-1]
    assert listed("list_object_versions", "DeleteMarkers", "VersionId", Prefix="notes") == [marker]
    assert read("notes", VersionId=ids[1]) == b"two"
    assert s3.get_object(Bucket=f"{bucket}--{ids[0]}", Key="notes")["Body"].read() == b"one"


def fetch(url, **request):
    tls = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    try:
        return urllib.request.urlopen(urllib.request.Request(url, **request), context=tls).read()
    except urllib.error.HTTPError as error:
        return error.code


def presigned_urls():
    for version in ["s3", "s3v4"]:
        sign = boto3.client("s3", config=Config(signature_version=version)).generate_presigned_url
        where = {"Bucket": bucket, "Key": f"shared/{version} ü+x"}
        put = sign("put_object", {**where, "ContentType": "text/plain"})
        assert fetch(put, method="PUT", data=b"hello", headers={"Content-Type": "text/plain"}) == b""
        get, typed = sign("get_object", where), sign("get_object", {**where, "ResponseContentType": "text/csv"})
        assert fetch(get) == b"hello"
        assert fetch(typed) == (b"hello" if version == "s3v4" else 403)
        assert fetch(get, method="DELETE") == fetch(get.replace("shared", "sharee")) == fetch(typed.replace("csv", "html")) == 403
        assert fetch(sign("get_object", where, ExpiresIn=-5)) in (400, 403)


def presigned_urls_open_nothing_else():
    """Version 2 signs a text that more than one request could stand for."""
    sign = boto3.client("s3", config=Config(signature_version="s3")).generate_presigned_url
    report, copy = {"Bucket": bucket, "Key": "shared/report"}, {"Bucket": bucket, "Key": "shared/copy"}
    shared = s3.put_object(**report, Body=b"shared")["VersionId"]
    s3.put_object(**report, Body=b"private")

    named = {**report, "VersionId": shared, "ResponseContentDisposition": "attachment; filename=R&D"}
    sign_v4 = boto3.client("s3", config=Config(signature_version="s3v4")).generate_presigned_url
    assert fetch(sign_v4("get_object", named)) == b"shared"
    assert fetch(sign("get_object", {**report, "VersionId": shared})) == b"shared"
    assert fetch(sign("get_object", {**report, "ResponseContentDisposition": "attachment; filename=R&D"})) == 403
    chosen = sign("get_object", {**report, "ResponseContentDisposition": f"attachment; filename=a&versionId={shared}"})
    assert fetch(chosen.replace("%26versionId%3D", "&versionId=")) == 403
    get = sign("get_object", named)
    assert fetch(get.replace(f"versionId={shared}&", "").replace("R%26D", f"R%26D%26versionId%3D{shared}")) in (400, 403)

    put = sign("copy_object", {**copy, "CopySource": {**report, "VersionId": shared}})
    assert b"CopyObjectResult" in fetch(put, method="PUT")
    for _ in range(30):  # Which of two spellings counted was once left to chance.
        fetch(f"{put}&X-Amz-Copy-Source={bucket}/shared/report", method="PUT")
        assert s3.get_object(**copy)["Body"].read() == b"shared"


for step in [round_trip, etags_and_checksums, metadata_and_copies, versions, presigned_urls, presigned_urls_open_nothing_else]:
    step()
