"""Whole operations, across their attempts. Here every answer is kept true, or says that it does not know."""

import base64
import os
import time
from collections.abc import Callable, Mapping
from copy import copy
from dataclasses import dataclass, field
from typing import Any, TypeVar

from ._gateways import Attempts, Failure
from ._same import Same, same_for
from ._transport import Transport
from .address import Address
from .config import Config
from .errors import Pending, Unavailable, Unknown

T = TypeVar("T")
Message = dict[str, Any]

_MOST_CLOCKS = 4096


@dataclass(frozen=True)
class Clock:
    """What was last heard of a namespace's logged time, on which request IDs are born."""

    namespace_id: int
    logged_ms: int
    heard: float = field(default_factory=time.monotonic)

    def age(self) -> float:
        return time.monotonic() - self.heard

    def mint(self) -> Message:
        birth_ms, nonce = self.logged_ms + int(self.age() * 1000), base64.b64encode(os.urandom(16)).decode()
        return {"namespace_id": str(self.namespace_id), "birth_ms": str(birth_ms), "nonce": nonce}


class Session:
    def __init__(self, config: Config) -> None:
        self.config = config
        self._transports = {os.getpid(): Transport(config)}
        self._clocks: dict[str, Clock] = {}
        #: The IDs of the branches that it has made and not ended, by namespace and name.
        self.branches: dict[tuple[str, str], int] = {}

    @property
    def transport(self) -> Transport:
        """A forked child gets its own, so it never speaks on a connection of its parent's."""
        if (transport := self._transports.get(os.getpid())) is None:
            transport = Transport(self.config)
            self._transports = {os.getpid(): transport}
        return transport

    def attempts(self, near: str | None) -> Attempts:
        return Attempts(self.transport.gateways, near, self.config.retry_budget)

    def query(self, namespace: str, method: str, request: Mapping[str, Any], same: Same | None = None) -> Message:
        """Calls a method that changes nothing."""
        try:
            return self._repeat(namespace, lambda url: self.transport.call(url, namespace, method, request, same))
        except Failure as failure:
            raise copy(failure.unapplied()) from None  # Its context holds the original, which would make a cycle.

    def query_aside(self, namespace: str, method: str, request: Mapping[str, Any], same: Same) -> Message:
        """A query at the gateway that this client has drawn by chance, and not at the namespace's own."""
        try:
            return self._repeat("", lambda url: self.transport.call(url, namespace, method, request, same))
        except Failure as failure:
            raise copy(failure.unapplied()) from None

    def ask(self, at: Address, method: str, request: Mapping[str, Any], same: Same | None = None) -> Message:
        """A query about an address's namespace. If the address is pinned, no later namespace of that name answers it."""
        return self.query(at.namespace, method, {"namespace": at.namespace, **request}, same or same_for(self.config, at))

    def is_at_level_three(self, namespace: str) -> bool:
        """Of the cluster, which any namespace's description tells. Only such a one has limited access keys."""
        described = self.query(namespace, "GetNamespace", {"name": namespace})
        return bool(described.get("cluster_level") or described.get("limited"))

    def change(self, namespace: str, method: str, request: Mapping[str, Any], advice: str) -> Message:
        """Calls a method that is safe to repeat, but has no request ID to settle."""
        doubt = False

        def attempt(url: str) -> Message:
            nonlocal doubt
            try:
                return self.transport.call(url, namespace, method, request)
            except Failure as failure:
                doubt |= failure.doubt
                raise

        try:
            return self._repeat(namespace, attempt)
        except Failure as failure:
            raise (_unknown(failure, advice) if doubt and not failure.settled else failure.unapplied()) from None

    def write(
        self, namespace: str, method: str, request: Callable[[Message], Message], advice: str, removes: bool = False
    ) -> Message:
        """Calls a method whose request holds an ID.

        If it removes, the log's record is not enough: a gateway must also have told every replica. So it ends a doubt
        by being sent again, and not by Settle.
        """

        def send(url: str, write: Write) -> Message:
            return self.transport.call(url, namespace, method, request(write.mint()))

        def again(request_id: Message) -> Message:
            return self._repeat(namespace, lambda url: self.transport.call(url, namespace, method, request(request_id)))

        return Write(self, namespace, advice, resolve=again if removes else None).run(send)

    def settle(self, namespace: str, request_id: Message) -> Message:
        request = {"namespace": namespace, "request_id": request_id}
        return self._repeat(namespace, lambda url: self.transport.call(url, namespace, "Settle", request))

    def _repeat(self, namespace: str, attempt: Callable[[str], T]) -> T:
        attempts = self.attempts(namespace)
        while True:
            try:
                result = attempt(attempts.next())
            except Failure as failure:
                attempts.record(failure)
                if not failure.passing or failure.settled or failure.stale_request:
                    del attempts  # Here and below: an earlier refusal in it would make a cycle that holds the callers' frames.
                    raise
                attempts.wait(failure)
            else:
                attempts.record(None)
                del attempts
                return result

    def clock(self, namespace: str, max_age: float = float("inf")) -> Clock:
        clock = self._clocks.get(namespace)
        if clock is None or clock.age() > max_age:
            described = self.query(namespace, "GetNamespace", {"name": namespace})
            clock = self.hear(namespace, Clock(int(described["id"]), int(described["logged_ms"])))
        return clock

    def hear(self, namespace: str, clock: Clock) -> Clock:
        if len(self._clocks) >= _MOST_CLOCKS:
            self._clocks.clear()
        self._clocks[namespace] = clock
        return clock

    def forget(self, namespace: str) -> None:
        self._clocks.pop(namespace, None)


class Write:
    """One write to a namespace's log.

    Each attempt has an ID of its own, and the next begins only when the last can never be applied: it was refused,
    or Settle has cancelled it. So at most one is ever in doubt, and only the log's record ends that doubt.
    """

    def __init__(
        self,
        session: Session,
        namespace: str,
        advice: str,
        spread: bool = False,
        resolve: Callable[[Message], Message] | None = None,
    ) -> None:
        self._resolve = resolve or (lambda request_id: session.settle(namespace, request_id))
        self._session, self._namespace, self._advice = session, namespace, advice
        self._id: Message | None = None
        self.attempts = session.attempts(None if spread else namespace)

    def mint(self, max_age: float = float("inf")) -> Message:
        """Gives the attempt its ID. Until then it can apply nothing."""
        self._id = self._session.clock(self._namespace, max_age).mint()
        return self._id

    def run(self, send: Callable[[str, "Write"], Message]) -> Message:
        try:
            while True:
                try:
                    return self._applied(self._attempt(send))
                except Failure as failure:
                    self._prepare_again(failure)
        except Failure as failure:
            raise failure.unapplied() from None

    def _attempt(self, send: Callable[[str, "Write"], Message]) -> Message:
        """Returns the outcome, raises a Failure if the attempt can never be applied, and else raises Unknown."""
        self._id = None
        self._session.clock(self._namespace)  # Its reply may also name the gateways to choose from.
        try:
            outcome = send(self.attempts.next(), self)
        except Failure as failure:
            self.attempts.record(failure)
            if not failure.doubt or self._id is None:
                raise
            return self._settle(self._id, failure)
        self.attempts.record(None)
        return outcome

    def _settle(self, request_id: Message, cause: Failure) -> Message:
        try:
            return self._resolve(request_id)
        except Failure as failure:
            if failure.settled and not failure.doubt:
                raise
            raise _unknown(failure if isinstance(failure.error, Pending) else cause, self._advice) from None

    def _prepare_again(self, failure: Failure) -> None:
        if failure.stale_request:
            # An ID that does not fit the namespace's clock is no fault of the caller's.
            self._session.forget(self._namespace)
            failure.error = Unavailable(str(failure.error))
        if not failure.passing:
            raise failure
        self.attempts.wait(failure)

    def _applied(self, outcome: Message) -> Message:
        if self._id is not None and (logged_ms := int(outcome.get("logged_ms", 0))):
            self._session.hear(self._namespace, Clock(int(self._id["namespace_id"]), logged_ms))
        return outcome


def _unknown(cause: Failure, advice: str) -> Unknown:
    if isinstance(cause.error, Pending):
        return cause.error
    return Unknown(f"the request may or may not have been applied ({cause.error}); {advice}")
