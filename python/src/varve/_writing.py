"""The part of the Client that writes files."""

import os
from collections.abc import Iterable, Mapping
from contextlib import nullcontext, suppress
from dataclasses import replace
from typing import Literal

from ._labels import Labels
from ._leases import Lease
from ._publish import Publish, commit_options
from ._reading import Reading, Where
from ._resume import sent_ahead, skipping, write_into
from ._revert import revert
from ._sources import prepare
from ._trees import local_files, local_path
from .address import Address
from .changes import Change, Content, Delete, Put
from .errors import Invalid, NotFound
from .records import Outcome
from .transfers import Progress, Transfer, branch_id_of

Protection = Literal["", "auto", "replicated", "erasure"]


class Writing(Reading):
    def publish(
        self,
        namespace: Where,
        changes: Iterable[Change],
        *,
        message: str = "",
        author: str = "",
        key: str = "",
        if_head: int | None = None,
        labels: Labels = None,
        protection: Protection = "",
        workers: int = 1,
        # With resume, a repeat after a cut at half moves under 60% of the bytes; its speed was not measured. It is off because
        # it opens a transaction, and has little in flight (journal 85). Turn it on for large uploads that may be cut off.
        resume: bool = False,
        progress: Progress | None = None,
    ) -> Outcome:
        """Makes one version out of all the changes, or does nothing. At a branch's or transaction's address it writes into that.

        Once a commit with `key` has succeeded, the same key gives the same version again, from any process.
        Of large files it sends only the blocks that the namespace lacks. With `resume`, or several `workers`, a repeat of one
        that was cut off goes on where it stopped.
        """
        to, options = Address.parse(namespace), commit_options(message, author, key, if_head, labels)
        if to.path or to.ref and (options or not (to.in_transaction or to.named)):
            raise Invalid(
                f"cannot publish to {to}: name a namespace, or a branch or transaction and leave the options to its commit"
            )
        to = self._bound(to)
        # A gateway sees a transaction in use only during a request, and a source may take far longer to read.
        with Lease(self._session, to)._kept_alive() if to.in_transaction else nullcontext(), prepare(changes) as items:
            transfer = Transfer(self._session, sum(item.size for item in items), progress, workers)
            with (
                sent_ahead(self._session, to, items, protection, transfer)
                if resume or workers > 1
                else nullcontext(skipping(self._session, to, items, protection, transfer)) as rest
            ):
                if not to.ref:
                    return Publish(self._session, to, rest, options, transfer.count).run(protection)
                write_into(self._session, to, rest, protection, transfer)
                return Outcome(0, False)

    def put(
        self,
        address: Where,
        content: Content,
        *,
        content_type: str | None = None,
        metadata: Mapping[str, str] | None = None,
        if_version: int | None = None,
        message: str = "",
        key: str = "",
        labels: Labels = None,
    ) -> Outcome:
        """Publishes one file."""
        at = Address.parse(address)
        put = Put(at.path, content, content_type=content_type, metadata=metadata, if_version=if_version)
        return self.publish(at.with_path(""), [put], message=message, key=key, labels=labels)

    def delete(
        self, address: Where, *, recursive: bool = False, message: str = "", key: str = "", labels: Labels = None
    ) -> Outcome:
        """Deletes a file, or with `recursive` a folder."""
        at = Address.parse(address).as_folder() if recursive else Address.parse(address)
        return self.publish(at.with_path(""), [Delete(at.path, recursive=recursive)], message=message, key=key, labels=labels)

    def upload(
        self,
        local: str | os.PathLike[str],
        address: Where,
        *,
        message: str = "",
        key: str = "",
        labels: Labels = None,
        # follow_links publishes the bytes behind a link; nothing was measured. It is off so that a tree comes back as it was
        # (journal 67 and 85). Turn it on when readers will not have the links' targets.
        follow_links: bool = False,
        # keep_links also publishes links that lead out of the folder. It is off because their text would pass for the files
        # (journal 106). Turn it on when readers have the same targets.
        keep_links: bool = False,
        workers: int = 4,
        progress: Progress | None = None,
    ) -> Outcome:
        """Publishes a local file, or the contents of a folder, as one commit. It keeps times, executable bits and links,
        and a repeat goes on where it stopped."""
        at = Address.parse(address)
        puts = local_files(local_path(local), at.path, follow_links, keep_links)
        return self.publish(
            at.with_path(""), puts, message=message, key=key, labels=labels, workers=workers, resume=True, progress=progress
        )

    def revert(self, address: Where, *, message: str = "", author: str = "", key: str = "", labels: Labels = None) -> Outcome:
        """Makes a version that undoes one commit, or its part under a path. If later ones have changed that, it is a Conflict."""
        return revert(self, Address.parse(address), message, author, key, labels)

    def _bound(self, at: Address) -> Address:
        """Ties an address to the branch that has its name now. If none has, the write says what is wrong."""
        if at.named and not at._branch_id:
            with suppress(NotFound, Invalid):
                return replace(at, _branch_id=branch_id_of(self._session, at))
        return at
