"""Transactions. All of one's state is in the namespace's log, so any number of processes may write into it."""

import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import replace
from types import TracebackType
from typing import TYPE_CHECKING, Any, Literal

from ._session import Message
from ._writers import check_all_closed, raise_if_dropped
from .address import Address
from .changes import Change, Content, Put
from .errors import Conflict, Denied, Invalid, NotFound, Overloaded, Unavailable, Unknown, VarveError
from .records import Outcome
from .transfers import Progress

if TYPE_CHECKING:
    from .client import Client

#: Who wins on a path that another commit has changed since the base. With "" that is a Conflict.
OnConflict = Literal["", "ours", "theirs"]

# Within the shortest time for which a transaction may idle.
_SOONEST_RENEWAL = 0.25
# Within the 15 s after which one that writes looks abandoned, and holds its access key's other jobs to the cap.
_LATEST_RENEWAL = 10
# How many renewals may be unanswered at once, and the most seconds by which one holds up the next.
_MOST_RENEWALS, _MOST_PATIENCE = 8, 4


class Transaction:
    """Reads its own writes over its base, and commits them at once. It can be pickled, to be handed to a worker.

    A `with` block keeps it alive, and commits it at the end, or aborts it on an exception. A Conflict leaves it open.
    A branch is one too, which only `abort` deletes.
    """

    def __init__(
        self,
        client: "Client",
        address: Address,
        base: int | None = None,
        options: Message | None = None,
        on_conflict: OnConflict = "",
        branch_id: int = 0,
    ) -> None:
        if not (address.in_transaction or address.named):
            raise Invalid(f"{address} is in neither a transaction nor a branch")
        self._on_conflict = on_conflict
        self._client, self._address, self._options = client, address.with_path(""), options or {}
        self.namespace, self.ref = address.namespace, address.ref
        #: The version that it began at, if it was begun through this handle.
        self.base = base
        #: It keeps `commit` and `abort` from a later branch of the same name. With 0 they mean the last that was given it,
        #: but are Invalid for a day after an earlier one has ended, unless the same client made the open one.
        self.branch_id = branch_id
        if branch_id and base is not None:
            client._session.branches[self.namespace, self.ref] = branch_id
        #: Once it has committed: its version, and whether an earlier commit with the same key made that.
        self.version: int | None = None
        self.replayed = False
        self._ended, self._pid = False, os.getpid()
        # It stops the renewals of the present `with` block. One that has lost its commit may have another.
        self._left = threading.Event()

    def __reduce__(self) -> tuple[Any, ...]:
        return Transaction, (self._client, self._address, self.base, self._options, self._on_conflict, self.branch_id)

    def __repr__(self) -> str:
        return f"<Transaction {self._address}>"

    @contextmanager
    def _kept_alive(self) -> Iterator[None]:
        """A `with` block that ends nothing."""
        try:
            self.__enter__()
            yield
        finally:
            self._left.set()

    def __enter__(self) -> "Transaction":
        self._left.set()
        self._pid, self._left = os.getpid(), threading.Event()
        if self._address.in_transaction:
            threading.Thread(target=self._keep_alive, args=(self._left,), name=f"varve {self.ref}", daemon=True).start()
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None) -> None:
        # A forked child that leaves the block must not end its parent's transaction.
        if self._pid != os.getpid():
            return
        try:
            if self._ended:
                return
            if kind is None:
                self.commit()
            else:
                self.abandon()
        except (Conflict, Unknown, Unavailable, Overloaded):
            raise  # It stays open for its time to live, so that commit() can be called again.
        except VarveError:
            self.abandon()
            raise
        finally:
            self._left.set()

    def url(self, path: str = "") -> str:
        """Returns the address of a path in the transaction, for fsspec, the command line or a Client."""
        return str(self._address.with_path(path))

    def _at(self, path: str) -> Address:
        return replace(self._address, path=path, _branch_id=self.branch_id)

    def put(
        self,
        path: str,
        content: Content,
        *,
        content_type: str | None = None,
        metadata: Mapping[str, str] | None = None,
        if_version: int | None = None,
    ) -> None:
        self.publish([Put(path, content, content_type=content_type, metadata=metadata, if_version=if_version)])

    def publish(self, changes: Iterable[Change], *, progress: Progress | None = None) -> None:
        """Writes several changes. Up to 1,000 are one atomic write."""
        self._client.publish(self._at(""), changes, progress=progress)

    def upload(
        self,
        local: str | os.PathLike[str],
        path: str = "",
        *,
        follow_links: bool = False,
        keep_links: bool = False,
        workers: int = 4,
        progress: Progress | None = None,
    ) -> None:
        self._client.upload(
            local, self._at(path), follow_links=follow_links, keep_links=keep_links, workers=workers, progress=progress
        )

    def delete(self, path: str, *, recursive: bool = False) -> None:
        self._client.delete(self._at(path), recursive=recursive)

    def read(self, path: str, start: int = 0, end: int | None = None) -> bytes:
        return self._client.read(self.url(path), start, end)

    def commit(self, *, on_conflict: OnConflict = "") -> Outcome:
        """Makes one version, and is safe to repeat. The first committer wins on each path.

        Once a branch's name has been given again, it needs the `branch_id`, which the handle from `create_branch` has.

        The loser gets a Conflict with the `paths`, and stays open: write those again, or choose a side. "ours" makes them
        what the transaction sees there, unless it wrote one on a condition, and "theirs" leaves them as they are now.
        """
        raise_if_dropped()
        if self._address.in_transaction:
            check_all_closed(self._address.host)
        side = on_conflict or self._on_conflict
        advice = f"commit {self.url()} again: a transaction commits at most once"
        if not self._address.in_transaction:
            advice = f"merge {self.url()} again: a branch is merged at most once"
        try:
            outcome = Outcome._decode(
                self._end(
                    "CommitTransaction", lambda id: {"on_conflict": side, "options": {**self._options, "request_id": id}}, advice
                )
            )
        except Conflict as conflict:
            conflict.transaction = self.url()
            raise
        self.version, self.replayed = outcome.version, outcome.replayed
        self._ended = True
        self._left.set()
        return outcome

    def abort(self) -> None:
        """Ends the transaction, and is safe to repeat. One that has committed is a Conflict."""
        self._ended = True
        self._left.set()
        session, advice = self._client._session, "it is safe to abort it again"
        if self._address.in_transaction:
            session.change(self.namespace, "AbortTransaction", self._request(), advice)
        else:
            advice = "it is safe to delete it again"
            # A branch's name can be given again, so a late copy of this request must do nothing.
            self._end("AbortTransaction", lambda id: {"request_id": id}, advice)

    def abandon(self) -> None:
        """Aborts it if that can be done. Otherwise it expires. A branch stays."""
        if self._address.in_transaction:
            with suppress(VarveError):
                self.abort()

    def renew(self) -> float:
        """Starts its idle time afresh, as every use does, and returns for how many seconds it may idle."""
        return int(self._client._session.query(self.namespace, "RenewTransaction", self._request())["ttl_ms"]) / 1000

    def _end(self, method: str, fields: Callable[[Message], Message], advice: str) -> Message:
        """If a branch's name alone is refused, and the open branch is this client's own, the request goes again with the ID."""
        session, key = self._client._session, (self.namespace, self.ref)
        own = session.branches.get(key, 0)

        def send(meant: Message) -> Message:
            return session.write(self.namespace, method, lambda id: {**self._request(), **meant, **fields(id)}, advice)

        try:
            answer = send({})
        except Invalid:
            if self.branch_id or not own or all(b.branch_id != own for b in self._client.branches(self.namespace)):
                raise
            answer = send({"branch_id": own})
        if self.branch_id in (0, own):
            session.branches.pop(key, None)
        return answer

    def _request(self) -> Message:
        meant = {"branch_id": self.branch_id} if self.branch_id else {}
        return {"namespace": self.namespace, "transaction": self.ref, **meant}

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
        while not left.wait(pause) and not gone.is_set() and room.acquire():
            (renewal := threading.Thread(target=renew, name=f"varve {self.ref}", daemon=True)).start()
            renewal.join(patience)
            patience = min(2 * patience, _MOST_PATIENCE) if renewal.is_alive() else _SOONEST_RENEWAL
