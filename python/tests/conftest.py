"""These tests need a running cluster and its admin key, which they find as any client does. `make test` starts one."""

import gc
import os
import time
import warnings
from dataclasses import replace

import fsspec
import pytest
from proxy import Proxy

import varve

NEEDS_PANDAS = pytest.mark.skipif(fsspec.__version__.startswith("2024."), reason="pandas refuses an fsspec so old")


def new_namespace(client, **settings):
    return client.create_namespace("py-" + os.urandom(6).hex(), **settings).name


def eventually(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.fixture(scope="session")
def client():
    with varve.Client() as client:
        yield client


@pytest.fixture
def dropping():
    """For a test that drops files. They would fail the next test's first call, and then the whole run."""
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", ".*was not published")
        yield
        gc.collect()
    varve._writers._forget()


@pytest.fixture
def ns(client):
    return new_namespace(client)


@pytest.fixture
def proxy(client):
    with Proxy(client.config.urls()[0]) as proxy:
        yield proxy


@pytest.fixture
def behind(client, proxy):
    """A client that reaches the cluster only through the proxy."""
    with varve.Client(replace(client.config, endpoints=[proxy.url])) as behind:
        yield behind
