"""A job that pauses keeps its transaction from looking abandoned."""

from conftest import eventually
from proxy import Proxy

from varve import Client


def test_one_that_may_idle_for_hours_is_renewed_within_seconds(behind: Client, proxy: Proxy, ns: str) -> None:
    with behind.transaction(ns, ttl=24 * 3600):
        eventually(lambda: proxy.routes.count("RenewTransaction") > 1)
