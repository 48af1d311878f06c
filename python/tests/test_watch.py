"""A watch gives each new version once and in order."""

import threading
from itertools import islice

import pytest

import varve


def test_a_watch_begins_when_it_is_made_and_goes_on_from_where_it_has_reached(client, ns):
    client.put(f"{ns}/a/old", b"1")
    watch = client.watch(f"{ns}/a")
    client.put(f"{ns}/a/x", b"2", message="second")
    client.put(f"{ns}/ab/x", b"3")
    first = next(watch)
    assert (first.version, first.message, first.changes, first.recovered_from, watch.reached) == (2, "second", 1, None, 2)

    writer = threading.Thread(target=client.put, args=(f"{ns}/a/b/y", b"4"))
    writer.start()
    assert next(watch).version == 4
    writer.join()
    assert [each.version for each in islice(client.watch(ns, after=first.version), 2)] == [3, 4]


def test_a_watch_refuses_what_it_cannot_follow(client, ns):
    client.put(f"{ns}/file", b"1")
    for address, after in [(f"{ns}/file", None), (f"{ns}@v1", None), (ns, -1), (ns, "1")]:
        with pytest.raises(varve.Invalid):
            client.watch(address, after=after)
    with pytest.raises(varve.NotFound):
        client.watch(ns, after=2)
