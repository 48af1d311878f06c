"""Undoing one commit."""

from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from typing import TYPE_CHECKING

from .address import Address
from .changes import ABSENT, Change, Copy, Delete
from .errors import Conflict, Invalid, NoSuchFile, NotFound
from .records import Outcome

if TYPE_CHECKING:
    from .client import Client


def revert(client: "Client", at: Address, message: str, author: str, key: str) -> Outcome:
    if not at.ref or client._may_change(at):
        raise Invalid(f"say which commit to undo, as in {at.namespace}@v42, or @~0 for the last")
    version, head = client._base(at), replace(at, ref="")
    before, after = head.pin(max(version, 1) - 1), head.pin(version)

    def undo(versions: Mapping[str, int]) -> Outcome:
        changes: list[Change] = [
            Delete(path, if_version=versions[path])
            if kind == "added"
            else Copy(path, path, source_ref=before.ref, if_version=versions[path])
            for path, kind in kinds.items()
        ]
        return client.publish(at.namespace, changes, message=message or f"revert {after}", author=author, key=key)

    with client.pinned(before):
        if not (kinds := _differences(client, before, after.ref)):
            raise NotFound(f"version {version} changed nothing at {head}, so there is nothing to undo")
        # The log is asked first, since only it can recognise a repeat under the same key.
        with suppress(Conflict):
            return undo({path: ABSENT if kind == "deleted" else version for path, kind in kinds.items()})
        # Files that were written since may still be the same, as after a later commit has been reverted.
        with client.pinned(head) as pinned:
            now = Address.parse(pinned)
            versions = {path: _version(client, now.with_path(path)) for path in kinds}
            changed = {path: versions[path] for path in _differences(client, after, now.ref) if path in kinds}
        if not changed:
            return undo(versions)
        conflict = Conflict(f"later commits have changed what {after.ref} did; revert those first")
        conflict.paths, conflict.head = changed, int(now.ref[1:])
        raise conflict


def _differences(client: "Client", at: Address, to_ref: str) -> dict[str, str]:
    folder = at.as_folder().path
    return {d.path: d.kind for d in client.diff(at, to_ref) if d.path == at.path or d.path.startswith(folder)}


def _version(client: "Client", file: Address) -> int:
    try:
        return client.stat(file).version
    except NoSuchFile:
        return ABSENT
