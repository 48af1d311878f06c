"""Which gateway an attempt goes to, and when the next attempt is due."""

import hashlib
import random
import time
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from .config import Config, is_endpoint
from .errors import BY_CODE, AlreadyCommitted, Invalid, NoSuchFile, NotFound, Pending, Unavailable, VarveError

# Jobs seed the random module. Drawing from it would upset their sequence, and make them all retry in step.
chance = random.SystemRandom()

_MOST_HOMES = 4096
_LEAST_AVOID, _MOST_AVOID = 5.0, 60.0
_LEAST_BACKOFF, _MOST_BACKOFF = 0.02, 1.0


@dataclass
class Failure(Exception):
    """How one attempt went wrong. The flags that are not explained here are those of the API's Error."""

    error: VarveError
    #: The error is a gateway's own word.
    answered: bool = False
    #: The request may have been acted on, and nobody has said how.
    doubt: bool = False
    status: int = 0
    settled: bool = False
    stale_request: bool = False
    in_progress: bool = False
    send_bytes: bool = False
    #: Why the gateway's certificate was refused, if it was.
    distrust: str = ""

    @staticmethod
    def silence(url: str, cause: object, doubt: bool = True) -> "Failure":
        return Failure(Unavailable(f"no answer from {url}: {cause}"), doubt=doubt)

    @staticmethod
    def refusal(status: int, fields: Mapping[str, Any]) -> "Failure":
        kind = BY_CODE[fields["code"]]
        paths = {entry["path"]: int(entry["version"]) for entry in fields["paths"]}
        error = (NoSuchFile if kind is NotFound and paths else kind)(fields["message"])
        if unheard_by := fields.get("unheard_by"):
            error = Pending(fields["message"])
            error.unheard_by = tuple(unheard_by)
        if committed := int(fields.get("committed_version", 0)):
            error = AlreadyCommitted(fields["message"])
            error.version = committed
        error.paths, error.head, error.retry_after = paths, int(fields["head"]), fields["retry_after_ms"] / 1000
        doubt = error.code == "unknown" and not fields["stale_request"]
        flags = fields["settled"], fields["stale_request"], fields["in_progress"], fields.get("send_bytes", False)
        return Failure(error, True, doubt, status, *flags)

    @property
    def passing(self) -> bool:
        """Another attempt might fare better."""
        return self.error.code in ("unavailable", "overloaded", "unknown")

    def unapplied(self) -> VarveError:
        """The error of a request that is known to have changed nothing."""
        return Unavailable(str(self.error)) if self.error.code == "unknown" else self.error


class Gateways:
    """It needs no lock: each step is one operation on a dict, and a lost update costs only a worse choice."""

    def __init__(self, config: Config) -> None:
        self.listed = config.urls()
        # Without TLS, a named address might be another cluster's, and would be sent the key in the clear.
        secure = all(url.startswith("https://") for url in self.listed)
        self._may_add = secure and len(self.listed) > 1 and not config.only_endpoints
        self._own_order = chance.sample(self.listed, len(self.listed))
        self._salt = chance.getrandbits(32)
        self._homes: dict[str, tuple[str, list[str]]] = {}
        self._avoided: dict[str, tuple[float, float]] = {}

    def hear(self, namespace: str, header: str | None) -> None:
        """Takes note of the gateways that a reply names. Small requests that meet there form batches."""
        if not header or self._homes.get(namespace, ("",))[0] == header:
            return
        known = {url.partition("://")[2]: url for url in self.listed}
        urls = {word: known.get(address := word.removeprefix("+"), "https://" + address) for word in header.split()}
        named = [url for word, url in urls.items() if not word.startswith("+")]  # The others are standbys, and come after.
        usable = [url for url in urls.values() if url in self.listed or self._may_add and is_endpoint(url)]
        home = sorted(_ranked(usable, self._salt), key=lambda url: url not in named)
        # Clients that cannot use the named gateways agree on as many of their own.
        others = _ranked([url for url in self.listed if url not in home], header)
        if len(self._homes) >= _MOST_HOMES:
            self._homes.clear()
        self._homes[namespace] = header, home + _ranked(others[: len(named)], self._salt) + others[len(named) :]

    def order(self, namespace: str | None) -> list[str]:
        """Returns the gateways, best first: for small work in a namespace, or with None for work that is best spread."""
        if namespace is None:
            urls = chance.sample(self.listed, len(self.listed))
        else:
            urls = self._homes.get(namespace, ("", self._own_order))[1]
        if not self._avoided:
            return urls
        now = time.monotonic()
        return sorted(urls, key=lambda url: now < self._avoided.get(self._account(url), (0, 0))[0])

    def avoid(self, url: str) -> None:
        """Shuns a gateway, for twice as long each time. Operations that fail together count once."""
        now = time.monotonic()
        until, span = self._avoided.get(self._account(url), (0, 0))
        if now >= until:
            span = min(max(2 * span, _LEAST_AVOID), _MOST_AVOID)
            self._avoided[self._account(url)] = now + span * chance.uniform(1, 1.5), span

    def trust(self, url: str) -> None:
        self._avoided.pop(self._account(url), None)

    def _account(self, url: str) -> str:
        # Those that are not listed fail as one: behind a firewall, each of hundreds would cost a time-out.
        return url if url in self.listed else "unlisted"


def _ranked(urls: list[str], key: object) -> list[str]:
    return sorted(urls, key=lambda url: hashlib.sha256(f"{key} {url}".encode()).digest())


class Attempts:
    """Leads one operation from gateway to gateway. Its budget runs from its first failure."""

    def __init__(self, gateways: Gateways, namespace: str | None, budget: float) -> None:
        self._gateways, self._namespace, self._budget = gateways, namespace, budget
        self._tried: list[str] = []
        self._url = ""
        self._stay = False
        self._distrusted: set[str] = set()
        self._refusal: Failure | None = None
        self.progressed()

    def progressed(self) -> None:
        self._deadline: float | None = None
        self._backoff, self._failures = _LEAST_BACKOFF, 0

    def next(self) -> str:
        if self._stay:
            return self._url
        order = self._gateways.order(self._namespace)
        if all(url in self._tried for url in order):
            self._tried.clear()
        self._url = next(url for url in order if url not in self._tried)
        return self._url

    def record(self, failure: Failure | None) -> None:
        """Notes how the attempt ended. None is success."""
        # The work in progress may be the gateway's own, which another would begin again.
        self._stay = failure is not None and failure.answered and failure.in_progress
        if failure is None or not failure.passing:
            # Only now is it plain that earlier refusals were those gateways' own trouble, and not the namespace's.
            for url in self._tried:
                self._gateways.avoid(url)
            self._gateways.trust(self._url)
        elif not failure.answered:
            self._tried.append(self._url)
            self._gateways.avoid(self._url)
        elif not failure.in_progress and failure.error.code != "overloaded":
            # Overload is waited out where it was met. To take it elsewhere would spread it to other namespaces.
            self._tried.append(self._url)

    def wait(self, failure: Failure) -> None:
        """Sleeps until the next attempt is due. If there is no time for one, it raises the failure that tells most."""
        if failure.distrust:
            # One address may have become another cluster's. Once all are refused, waiting will not help.
            self._distrusted.add(self._url)
            if self._distrusted.issuperset(self._gateways.listed):
                raise Failure(Invalid(failure.distrust))
            self._refusal = self._refusal or failure
        if failure.in_progress:
            self._deadline = None
        if failure.answered:
            self._refusal = failure
        self._failures += 1
        pause = 0.0
        if failure.answered or self._failures >= len(self._gateways.listed):
            pause = max(self._backoff, failure.error.retry_after) * chance.uniform(1, 1.5)
            self._backoff = min(2 * self._backoff, _MOST_BACKOFF)
        self._deadline = self._deadline or time.monotonic() + self._budget
        if time.monotonic() + pause >= self._deadline:
            raise self._refusal or failure
        time.sleep(pause)
