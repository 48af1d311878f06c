import os

import pytest
from conftest import new_namespace

import varve


@pytest.mark.parametrize("size", [500_000, 2_500_000])
def test_a_keyed_put_is_replayed_at_a_full_quota(client, size):
    ns, content = new_namespace(client, quota_bytes=size * 3 // 2), os.urandom(size)
    first = client.put(f"{ns}/a", content, key="job ü+1")
    again = client.put(f"{ns}/a", content, key="job ü+1")
    assert (again.version, again.replayed) == (first.version, True)
    with pytest.raises(varve.Invalid, match="use a new key"):
        client.put(f"{ns}/a", content[::-1], key="job ü+1")
    with pytest.raises(varve.Full):
        client.put(f"{ns}/a", content[::-1], key="job-2")


@pytest.mark.parametrize("size", [500_000, 2_500_000])
@pytest.mark.parametrize("announced", [False, True])
def test_so_is_a_keyed_transaction(client, size, announced):
    ns, content = new_namespace(client, quota_bytes=size * 3 // 2), os.urandom(size)
    for again in False, True:
        with client.transaction(ns, key="job", size=size * announced) as txn:
            txn.put("a", content)
        assert (txn.version, txn.replayed) == (1, again)
    with pytest.raises(varve.Full), client.transaction(ns, key="job") as txn:
        txn.put("a", content[::-1])
