"""A job that pauses keeps its transaction from looking abandoned."""

import threading

from conftest import eventually
from proxy import Proxy

from varve import Client
from varve._later import start_later


def test_one_that_may_idle_for_hours_is_renewed_within_seconds(behind: Client, proxy: Proxy, ns: str) -> None:
    with behind.transaction(ns, ttl=24 * 3600):
        eventually(lambda: proxy.routes.count("RenewTransaction") > 1)


def test_a_thread_is_started_later_only_if_it_is_still_wanted() -> None:
    unwanted, ran = threading.Event(), list[str]()
    unwanted.set()
    for round in (1, 2):  # The second may find the starter's own thread gone.
        start_later(0.01, unwanted, lambda: ran.append("unwanted"), "test")
        start_later(0.01, threading.Event(), lambda: ran.append("wanted"), "test")
        eventually(lambda: ran == ["wanted"] * round)  # noqa: B023
