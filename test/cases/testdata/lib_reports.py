"""A cluster with one namespace, and clients of it that are given its endpoint, a region and its keys."""

import json
import os
import shutil
import subprocess
import sys

from lib import Cluster

CONTROL = "control" in sys.argv


def start(*ns_flags, flags=()):
    c = Cluster(flags=["--table-memory", "256MiB", *flags])
    c.must("ns", "create", "lab", *ns_flags)
    cfg = json.load(open(c.cfg))
    c.key, c.secret, c.url = cfg["access_key"], cfg["secret_key"], "http://" + c.addr("n1")
    os.environ.pop("AWS_CA_BUNDLE", None)
    os.environ.update(
        VARVE_CONFIG=c.cfg,
        AWS_ENDPOINT_URL=c.url,
        AWS_ACCESS_KEY_ID=c.key,
        AWS_SECRET_ACCESS_KEY=c.secret,
        AWS_REGION="us-east-1",
        AWS_DEFAULT_REGION="us-east-1",
        RCLONE_CONFIG=c.dir + "/rclone.conf",
        RCLONE_CONFIG_V_TYPE="s3",
        RCLONE_CONFIG_V_PROVIDER="Other",
        RCLONE_CONFIG_V_ENDPOINT=c.url,
        RCLONE_CONFIG_V_REGION="us-east-1",
        RCLONE_CONFIG_V_ACCESS_KEY_ID=c.key,
        RCLONE_CONFIG_V_SECRET_ACCESS_KEY=c.secret,
    )
    open(c.dir + "/rclone.conf", "w").close()
    return c


def boto(c, node="n1", **config):
    import boto3
    import botocore.config

    return boto3.client(
        "s3",
        endpoint_url="http://" + c.addr(node),
        region_name="us-east-1",
        aws_access_key_id=c.key,
        aws_secret_access_key=c.secret,
        config=botocore.config.Config(
            s3={"addressing_style": "path"}, **{"signature_version": "s3v4", "retries": {"total_max_attempts": 1}} | config
        ),
    )


def rclone(*a, **k):
    return subprocess.run([shutil.which("rclone") or ".tools/rclone", *a], capture_output=True, text=True, timeout=200, **k)


def attempt(f):
    try:
        return f()
    except Exception as e:
        return f"{type(e).__name__}: {e}"[:300]
