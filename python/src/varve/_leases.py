"""A transaction's life: its beginning, its renewals and its abort. That is all that a read's hold or an upload's holder needs."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from ._later import start_later
from ._session import Message, Session
from .address import Address
from .errors import Denied, Invalid, NotFound, VarveError

# Within the shortest time for which a transaction may idle.
_SOONEST_RENEWAL = 0.25
# Within the 15 s after which one that writes looks abandoned, and holds its access key's other jobs to the cap.
_LATEST_RENEWAL = 10
# How many renewals may be unanswered at once, and the most seconds by which one holds up the next.
_MOST_RENEWALS, _LONGEST_TIMEOUT = 8, 4


def begin(session: Session, at: Address, fields: Message) -> Message:
    request = {"namespace": at.namespace, "ref": at.ref, **fields}
    advice = "it is safe to begin another: one that nobody uses expires, and a branch's name is then reported as taken"
    return session.write(at.namespace, "BeginTransaction", lambda id: {**request, "request_id": id}, advice)


class Lease:
    def __init__(self, session: Session, address: Address, base: int | None = None) -> None:
        self._session, self._address = session, address.with_path("")
        self.namespace, self.ref = address.namespace, address.ref
        #: The version that it began at, if it was begun through this handle.
        self.base = base
        self._ended, self._pid = False, os.getpid()
        # It stops the renewals of the present `with` block. One that has lost its commit may have another.
        self._left = threading.Event()

    @staticmethod
    def _begin(session: Session, at: Address, fields: Message) -> "Lease":
        begun = begin(session, at, fields)
        return Lease(session, Address(at.namespace, begun["transaction"]), int(begun["version"]))

    @contextmanager
    def _kept_alive(self) -> Iterator[None]:
        """A `with` block that ends nothing."""
        try:
            self._start_renewing()
            yield
        finally:
            self._left.set()

    @contextmanager
    def _kept_and_abandoned(self) -> Iterator[None]:
        """A `with` block that abandons it at the end. A forked child that leaves the block must not end its parent's."""
        with self._kept_alive():
            try:
                yield
            finally:
                if self._pid == os.getpid():
                    self.abandon()

    def abort(self) -> None:
        """Ends the transaction, and is safe to repeat. One that has committed is a Conflict."""
        self._ended = True
        self._left.set()
        self._send_abort()

    def _send_abort(self) -> None:
        self._session.change(self.namespace, "AbortTransaction", self._request(), "it is safe to abort it again")

    def abandon(self) -> None:
        """Aborts it if that can be done. Otherwise it expires. A branch stays."""
        if self._address.in_transaction:
            with suppress(VarveError):
                self.abort()

    def renew(self) -> float:
        """Starts its idle time afresh, as every use does, and returns for how many seconds it may idle."""
        return int(self._session.query(self.namespace, "RenewTransaction", self._request())["ttl_ms"]) / 1000

    def _request(self) -> Message:
        return {"namespace": self.namespace, "transaction": self.ref}

    def _start_renewing(self) -> None:
        self._left.set()
        self._pid, self._left = os.getpid(), threading.Event()
        if self._address.in_transaction:
            start_later(_SOONEST_RENEWAL, self._left, partial(self._keep_alive, self._left), f"varve {self.ref}")

    def _keep_alive(self, left: threading.Event) -> None:
        """No renewal waits for the one before, since the wait for one that is lost may outlast the transaction."""
        pause, gone, room = _SOONEST_RENEWAL, threading.Event(), threading.Semaphore(_MOST_RENEWALS)

        def renew() -> None:
            nonlocal pause
            try:
                pause = min(max(_SOONEST_RENEWAL, self.renew() / 4), _LATEST_RENEWAL)
            except (NotFound, Invalid, Denied):
                gone.set()
            except VarveError:
                pause = _SOONEST_RENEWAL
            finally:
                room.release()

        patience = _SOONEST_RENEWAL
        while not left.is_set() and not gone.is_set() and room.acquire():
            (renewal := threading.Thread(target=renew, name=f"varve {self.ref}", daemon=True)).start()
            renewal.join(patience)
            patience = min(2 * patience, _LONGEST_TIMEOUT) if renewal.is_alive() else _SOONEST_RENEWAL
            left.wait(pause)
