"""Undoing one commit."""

import hashlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace

from ._labels import Labels
from ._publish import Publish, commit_options
from ._reading import Reading
from ._sources import Item
from .address import Address
from .changes import ABSENT, Change, Copy, Delete
from .errors import Conflict, Invalid, NoSuchFile, NotFound, Unavailable, Unknown
from .records import Outcome

_NO_VERSION = 2**64 - 1
#: From here on, a gap may lie before a version.
_SECOND_ERA = 10**13


def revert(client: Reading, at: Address, message: str, author: str, key: str, labels: Labels) -> Outcome:
    if not at.ref or client._may_change(at):
        raise Invalid(f"say which commit to undo, as in {at.namespace}@v42, or @~0 for the last")

    def commit(changes: Sequence[Change], message: str, if_head: int | None = None) -> Outcome:
        options = commit_options(message, author, key, if_head, labels)
        if key:
            # By the time of a repeat, a ref such as ~0 means another commit. The command line makes the same digest.
            options["key_digest"] = hashlib.sha256(f"revert {at.ref}/{at.path}".encode(errors="replace")).digest()
        return Publish(client._session, Address(at.namespace), list(map(Item, changes)), options, lambda _: None).run("")

    if key:
        # The log looks at a key before any condition, so a commit that can never apply finds out whether this is a repeat.
        try:
            with suppress(Conflict):
                return commit([Delete("nothing", if_version=_NO_VERSION)], "", _NO_VERSION)
        except Unknown:
            raise Unavailable("the namespace did not say whether the key has been used; nothing was applied") from None
    named = client._ask(at, "List", {"ref": at.ref, "prefix": "/"})
    if named.get("folder"):
        raise Invalid(f"{at.ref} is a snapshot of one folder, and so names no commit; roll back to it instead")
    version, head = int(named["at"]), replace(at, ref="")
    before, after = head.pin(max(version, 1) - 1), head.pin(version)
    if version >= _SECOND_ERA:
        before = replace(head, ref=f"v{version}~1")

    def undo(versions: Mapping[str, int]) -> Outcome:
        changes: list[Change] = [
            Delete(path, if_version=versions[path])
            if kind == "added"
            else Copy(path, path, source_ref=before.ref, if_version=versions[path])
            for path, kind in kinds.items()
        ]
        return commit(changes, message or f"revert {after}")

    with client._steady(before):
        if not (kinds := _differences(client, before, after.ref)):
            raise NotFound(f"version {version} changed no file at {head}, and S3's folder markers are not reverted")
        # The log is asked first, since only it can recognise a repeat under the same key.
        with suppress(Conflict):
            return undo({path: ABSENT if kind == "deleted" else version for path, kind in kinds.items()})
        # Files that were written since may still be the same, as after a later commit has been reverted.
        with client._steady(head) as pinned:
            now = Address.parse(pinned)
            versions = {path: _version(client, now.with_path(path)) for path in kinds}
            changed = {path: versions[path] for path in _differences(client, after, now.ref) if path in kinds}
        if not changed:
            return undo(versions)
        conflict = Conflict(f"later commits have changed what {after.ref} did; revert those first")
        conflict.paths, conflict.head = changed, now.version or 0
        raise conflict


def _differences(client: Reading, at: Address, to_ref: str) -> dict[str, str]:
    with suppress(NoSuchFile):
        return {difference.path: difference.kind for difference in client.diff(at, to_ref)}
    return {}


def _version(client: Reading, file: Address) -> int:
    try:
        return client.stat(file).version
    except NoSuchFile:
        return ABSENT
