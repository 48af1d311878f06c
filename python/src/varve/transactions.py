"""Transactions. All of one's state is in the namespace's log, so any number of processes may write into it."""

import os
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from types import TracebackType
from typing import Any, Literal

from ._held import check_none_held
from ._leases import Lease
from ._session import Message
from ._writers import check_all_closed, raise_if_dropped
from ._writing import Writing
from .address import Address
from .changes import Change, Content, Put
from .errors import Conflict, Invalid, Overloaded, Unavailable, Unknown, VarveError
from .records import Outcome
from .transfers import Progress

#: Who wins on a path that another commit has changed since the base. With "" that is a Conflict.
OnConflict = Literal["", "ours", "theirs"]


class Transaction(Lease):
    """Reads its own writes over its base, and commits them at once. It can be pickled, to be handed to a worker.

    A `with` block keeps it alive, and commits it at the end, or aborts it on an exception. A Conflict leaves it open.
    A branch is one too, which only `abort` deletes.
    """

    def __init__(
        self,
        client: Writing,
        address: Address,
        base: int | None = None,
        options: Message | None = None,
        on_conflict: OnConflict = "",
        branch_id: int = 0,
    ) -> None:
        if not (address.in_transaction or address.named):
            raise Invalid(f"{address} is in neither a transaction nor a branch")
        super().__init__(client._session, address, base)
        self._client, self._options, self._on_conflict = client, options or {}, on_conflict
        #: It keeps `commit` and `abort` from a later branch of the same name. With 0 they mean the last that was given it,
        #: but are Invalid for a day after an earlier one has ended, unless the same client made the open one.
        self.branch_id = branch_id
        if branch_id and base is not None:
            client._session.branches[self.namespace, self.ref] = branch_id
        #: Once it has committed: its version, and whether an earlier commit with the same key made that.
        self.version: int | None = None
        self.replayed = False

    def __reduce__(self) -> tuple[Any, ...]:
        return Transaction, (self._client, self._address, self.base, self._options, self._on_conflict, self.branch_id)

    def __repr__(self) -> str:
        return f"<Transaction {self._address}>"

    def __enter__(self) -> "Transaction":
        self._start_renewing()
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

    def commit(self, *, on_conflict: OnConflict = "", if_state: str | None = None) -> Outcome:
        """Makes one version, and is safe to repeat. The first committer wins on each path.

        Once a branch's name has been given again, it needs the `branch_id`, which the handle from `create_branch` has.

        The loser gets a Conflict with the `paths`, and stays open: write those again, or choose a side. "ours" makes them
        what the transaction sees there, unless it wrote one on a condition, and "theirs" leaves them as they are now.

        With `if_state`, from `Client.review_branch`, a branch that has been written since is a Conflict.
        """
        if if_state is not None and not (isinstance(if_state, str) and if_state):
            raise Invalid(f"if_state is the `state` of a review, and not {if_state!r}")
        raise_if_dropped()
        check_none_held(self._address.host)
        if self._address.in_transaction:
            check_all_closed(self._address.host)
        fields: Message = {"on_conflict": on_conflict or self._on_conflict}
        if if_state:  # A gateway of the release before refuses the field.
            fields["if_state"] = if_state
        advice = f"commit {self.url()} again: a transaction commits at most once"
        if not self._address.in_transaction:
            advice = f"merge {self.url()} again: a branch is merged at most once"
        try:
            outcome = Outcome._decode(
                self._end("CommitTransaction", lambda id: {**fields, "options": {**self._options, "request_id": id}}, advice)
            )
        except Conflict as conflict:
            conflict.transaction = self.url()
            raise
        self.version, self.replayed = outcome.version, outcome.replayed
        self._ended = True
        self._left.set()
        return outcome

    def _send_abort(self) -> None:
        if self._address.in_transaction:
            return super()._send_abort()
        # A branch's name can be given again, so a late copy of this request must do nothing.
        self._end("AbortTransaction", lambda id: {"request_id": id}, "it is safe to delete it again")

    def _end(self, method: str, fields: Callable[[Message], Message], advice: str) -> Message:
        """If a branch's name alone is refused, and the open branch is this client's own, the request goes again with the ID."""
        session, key = self._session, (self.namespace, self.ref)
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
        return super()._request() | ({"branch_id": self.branch_id} if self.branch_id else {})
