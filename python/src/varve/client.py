"""The client. Wherever it takes an address, that is varve://NAMESPACE[@REF]/PATH, with or without its varve://."""

import math
import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import asdict
from typing import Any

from ._gateways import chance
from ._labels import Labels, joined
from ._leases import begin
from ._publish import commit_options
from ._reading import Where
from ._review import review
from ._session import Message, Session
from ._usage import measure_history
from ._watch import Watch
from .address import Address
from .config import Config
from .errors import Conflict, Invalid, NoSuchFile
from .records import HistoryUsage, Namespace, Outcome, Review, Snapshot
from .sharing import Sharing
from .transactions import OnConflict, Transaction


class Client(Sharing):
    """Speaks to one cluster, and fails over, retries and backs off by itself.

    Threads may share it, it goes on working after a fork, and it can be pickled (with its secret).
    A write that raises any VarveError but Unknown was not applied, and never will be.
    Its methods that read files are those of Reading, those that write them Writing's, and those that share Sharing's.
    """

    def __init__(self, config: Config | str | os.PathLike[str] | None = None, *, endpoints: Sequence[str] = ()) -> None:
        """Takes a Config as it is. Otherwise it finds its cluster as the command line does: see Config.load."""
        self.config = config if isinstance(config, Config) else Config.load(config, endpoints)
        super().__init__(Session(self.config))

    def __reduce__(self) -> tuple[Any, ...]:
        return Client, (self.config,)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Drops the idle connections."""
        self._session.transport.close()

    @property
    def storage_options(self) -> dict[str, Any]:
        """What fsspec, xarray or pandas need to reach this client's cluster, with its key."""
        return asdict(self.config)

    # Transactions and branches

    def transaction(
        self,
        namespace: str,
        *,
        message: str = "",
        author: str = "",
        key: str = "",
        if_head: int | None = None,
        ttl: float = 0,
        size: int = 0,
        on_conflict: OnConflict = "",
        labels: Labels = None,
    ) -> Transaction:
        """Begins a transaction. It expires once unused for `ttl` seconds, or with 0 for the gateway's default.

        `size` is the most that it will upload. That much room is set aside now, so that a refusal comes before the work.
        If `key` has made a version, it begins where the first run did, so that the job finds the same.
        Once that version has expired, it raises AlreadyCommitted.
        """
        fields = {"ttl_ms": math.ceil(ttl * 1000), "author": author, "bytes": size, "idempotency_key": key}
        return self._begin(_whole(namespace), fields, commit_options(message, author, key, if_head, labels), on_conflict)

    def join(
        self, address: Where, *, message: str = "", author: str = "", key: str = "", branch_id: int = 0, labels: Labels = None
    ) -> Transaction:
        """Returns a handle on a transaction or a branch that any process began. A `with` block around it commits it."""
        return Transaction(self, _whole(address), None, commit_options(message, author, key, None, labels), branch_id=branch_id)

    def create_branch(self, address: Where, name: str, *, author: str = "") -> Transaction:
        """Makes a transaction that has a name and does not expire, at the address's version. Its address is NAMESPACE@NAME."""
        if not name:
            raise Invalid("a branch needs a name")
        return self._begin(_whole(address), {"branch": name, "author": author}, {"message": f"merge {name}"})

    def review_branch(self, address: Where, *, branch_id: int = 0) -> Review:
        """A merge's dry run, which changes nothing. Give its `state` to `merge_branch` to merge just what was reviewed."""
        return review(self, Address.parse(address), branch_id)

    def merge_branch(
        self,
        address: Where,
        *,
        message: str = "",
        author: str = "",
        key: str = "",
        on_conflict: OnConflict = "",
        if_state: str | None = None,
        if_head: int | None = None,
        branch_id: int = 0,
        labels: Labels = None,
    ) -> Outcome:
        """Makes one version of all that the branch has changed, which ends it. See Transaction.commit."""
        message = message or f"merge {Address.parse(address).ref}"
        options = commit_options(message, author, key, if_head, labels)
        return Transaction(self, _whole(address), None, options, branch_id=branch_id).commit(
            on_conflict=on_conflict, if_state=if_state
        )

    def delete_branch(self, address: Where, *, branch_id: int = 0) -> None:
        """Drops all that was written to it. One that was merged is gone already."""
        with suppress(Conflict):
            self.join(address, branch_id=branch_id).abort()

    def _begin(self, at: Address, fields: Message, options: Message, on_conflict: OnConflict = "") -> Transaction:
        begun = begin(self._session, at, fields)
        address, branch_id = Address(at.namespace, begun["transaction"]), int(begun.get("branch_id", 0))
        return Transaction(self, address, int(begun["version"]), options, on_conflict, branch_id)

    # Watching

    def watch(self, address: Where, *, after: int | None = None) -> Watch:
        """Yields each version after that one, or after the newest, that changes the namespace or something in the folder.

        It gives each once and in order, and waits out any outage. It raises NotFound if versions have expired before it could
        give them, and Damaged if a recovery has lost the one that it had reached.
        """
        at = Address.parse(address)
        if at.ref:
            raise Invalid(f"a watch follows the newest version, and takes no @{at.ref}; give `after` instead")
        if at != at.as_folder():
            with suppress(NoSuchFile):
                self.stat(at)
                raise Invalid(f"{at} is a file, and only a namespace or a folder can be watched")
        return Watch(self._session, at.as_folder(), after)

    # Snapshots

    def create_snapshot(self, address: Where, name: str, *, labels: Labels = None) -> Outcome:
        """Names the address's version for ever. The same name for the same version succeeds again, as a replay.

        With a folder, such as "tiles/2027/06/", the snapshot has and keeps only that.
        """
        at = Address.parse(address)
        if at != at.as_folder():
            raise Invalid(f"a snapshot is of a namespace or of a folder; for a folder write {at}/")
        request: Message = {"namespace": at.namespace, "ref": at.ref, "name": name, **({"folder": at.path} if at.path else {})}
        request |= {"labels": joined(labels)} if labels else {}
        advice = "it is safe to repeat: the same name for the same version succeeds"
        return Outcome._decode(
            self._session.write(at.namespace, "CreateSnapshot", lambda id: {**request, "request_id": id}, advice)
        )

    def history_usage(self, address: Where) -> HistoryUsage:
        """Adds up the files of a folder that only older versions have, by what keeps them. It goes through all kept changes."""
        return measure_history(self._session, Address.parse(address))

    def delete_snapshot(self, namespace: str, name: str) -> None:
        """Lets its version expire like any other. The name stays taken."""
        request = {"namespace": namespace, "name": name}
        advice = "it is safe to repeat: if the snapshot was deleted, it is then not found"
        self._session.write(namespace, "DeleteSnapshot", lambda id: {**request, "request_id": id}, advice, removes=True)

    def snapshots(self, namespace: str) -> Iterator[Snapshot]:
        page: Message = {"next": ""}
        while True:
            page = self._ask(Address.parse(namespace), "ListSnapshots", {"from": page["next"]})
            yield from map(Snapshot._decode, page["snapshots"])
            if not page["next"]:
                return

    # Namespaces

    # reuse spares a wait of two hours. It is off because a job that is late or run again could meet the new namespace
    # (journal 102). Turn it on to make a scratch namespace anew.
    def create_namespace(self, name: str, *, replicas: int = 0, reuse: bool = False, **settings: Any) -> Namespace:
        """The settings are those of the API, such as protection="replicated" or keep_versions=100.

        The name of a deleted namespace rests for about two hours, so that no late job meets a new one. `reuse` takes it sooner,
        but S3 cannot write there until the rest is over. Either way, the versions go on above the earlier ones.
        """
        # With an ID of the client's making, a retry can tell its own namespace from somebody else's.
        number = str(chance.getrandbits(63) | 1 << 33)
        request = {"name": name, "replicas": replicas, "reuse": reuse, "settings": settings, "id": number}
        advice = "see whether the namespace exists, and create it again if not"
        created = self._session.change("", "CreateNamespace", request, advice)
        self._session.forget(name)
        return Namespace._decode(created)

    def namespace(self, name: str) -> Namespace:
        return Namespace._decode(self._session.query(name, "GetNamespace", {"name": name}))

    def set_quota(self, name: str, quota_bytes: int | None) -> None:
        """Limits what a namespace may store and stage, or with None lifts the limit. It takes the cluster's admin."""
        if quota_bytes is not None and (isinstance(quota_bytes, bool) or not isinstance(quota_bytes, int) or quota_bytes <= 0):
            raise Invalid(f"a quota is a whole number of bytes above 0, or None, and not {quota_bytes!r}")
        request = {"name": name, "settings": {"quota_bytes": str(quota_bytes or 0)}}
        self._session.write(name, "UpdateNamespace", lambda id: {**request, "request_id": id}, "it is safe to set it again")

    def namespaces(self) -> list[str]:
        """Returns the names of those that the key may use."""
        return [entry["name"] for entry in self._session.query("", "ListNamespaces", {})["namespaces"]]


def _whole(address: Where) -> Address:
    if (at := Address.parse(address)).path:
        raise Invalid(f"{at} has a path, but a transaction or a branch is of a whole namespace")
    return at
