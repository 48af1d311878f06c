"""Access keys. All of this needs the cluster's admin."""

import base64
import math
import secrets
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Any, Literal

from ._writing import Writing
from .errors import Conflict, Invalid

Right = Literal["read", "write", "admin"]
_MOST_RACES = 64


@dataclass(frozen=True)
class AccessKey:
    """Its secret is told only by the call that makes it."""

    name: str
    access_key: str
    admin: bool
    #: By scope, such as "tiles", "lab7-*", "tiles/raw/" or "tiles@paper".
    rights: Mapping[str, str]
    expires: datetime | None
    secret_key: str = field(default="", repr=False)
    #: While the cluster's token is being changed: what the holder's `ca_file` must have.
    authorities: str = field(default="", repr=False)
    #: The gateways that have not heard of a new secret, and go on taking the previous one.
    unheard_by: tuple[str, ...] = ()

    @classmethod
    def _decode(cls, key: Mapping[str, Any]) -> "AccessKey":
        rights = {_scope_of(grant): grant["right"].lower() for grant in key["grants"]}
        expires_unix = int(key.get("expires_unix", 0))
        expires = datetime.fromtimestamp(expires_unix, UTC) if expires_unix else None
        secret, authorities = key["secret_key"], key.get("authorities", "")
        return cls(key["name"], key["access_key"], key["admin"], rights, expires, secret, authorities, tuple(key["unheard_by"]))


def _scope_of(grant: Mapping[str, str]) -> str:
    snapshot, folder = grant.get("snapshot", ""), grant.get("folder", "")
    return grant["namespace"] + (snapshot and f"@{snapshot}") + (folder and f"/{folder}")


def _grant_of(scope: str, right: str) -> dict[str, str]:
    host, _, folder = scope.removeprefix("varve://").partition("/")
    namespace, pinned, snapshot = host.partition("@")
    if right not in ("read", "write", "admin") or pinned and not snapshot or folder.endswith("*"):
        raise Invalid(f"{right!r} in {scope!r} is no right: give read, write or admin, in NAMESPACE[@SNAPSHOT][/FOLDER/]")
    grant = {"namespace": namespace, "right": right.upper(), "snapshot": snapshot, "folder": as_folder(folder)}
    return {name: value for name, value in grant.items() if value}


def as_folder(path: str) -> str:
    return path and path.removesuffix("/") + "/"


def whole_seconds(life: timedelta | float) -> str:
    """It refuses 0, which the API would take for no end."""
    seconds = life.total_seconds() if isinstance(life, timedelta) else life
    if isinstance(seconds, bool) or not isinstance(seconds, int | float) or not 0 < seconds < math.inf:
        raise Invalid(f"give a timedelta or a number of seconds above 0, and not {life!r}")
    return str(math.ceil(seconds))


def new_nonce() -> str:
    return base64.b64encode(secrets.token_bytes(16)).decode()


class Keys(Writing):
    """The part of a Client that makes and ends access keys."""

    def create_key(self, name: str, rights: Mapping[str, Right], *, life: timedelta | float | None = None) -> AccessKey:
        """Makes one with rights by scope, such as {"tiles/raw/": "write"}. It works until it is revoked, or for `life`."""
        request = {"name": name, "grants": [_grant_of(scope, right) for scope, right in rights.items()], "nonce": new_nonce()}
        if life is not None:
            request["life_seconds"] = whole_seconds(life)
        advice = "if the key is listed, revoke it; then create it again"
        return AccessKey._decode(self._session.change("", "CreateKey", request, advice))

    def keys(self) -> list[AccessKey]:
        """Returns those that are not revoked."""
        return [AccessKey._decode(key) for key in self._session.query("", "ListKeys", {})["keys"]]

    def rotate_key(self, name: str, *, overlap: timedelta | float | None = None) -> AccessKey:
        """Gives one a new secret. The present one ends at once, or after the overlap."""
        request = {"name": name, "nonce": new_nonce(), "overlap_seconds": whole_seconds(overlap) if overlap else "0"}
        return AccessKey._decode(self._change_once("RotateKey", request))

    def revoke_key(self, name: str) -> None:
        """Ends one for good. It raises Pending until every gateway has heard."""
        # By its access key, so that a late retry cannot revoke a successor of the same name.
        access_key = next((key.access_key for key in self.keys() if key.name == name), "")
        advice = "it is safe to repeat, unless the name has a new owner"
        self._session.change("", "RevokeKey", {"name": name, "access_key": access_key}, advice)

    def _change_once(self, method: str, request: Mapping[str, Any]) -> Mapping[str, Any]:
        """The request names the map's epoch, so that no late copy of it undoes a later change. Its first refusal tells that."""
        seen = 0
        for _ in range(_MOST_RACES):
            try:
                return self._session.change("", method, {**request, "seen_epoch": str(seen)}, "it is safe to ask again")
            except Conflict as conflict:
                if conflict.head <= seen:
                    raise
                seen = conflict.head
        raise Conflict("too many others are changing it at once; nothing was applied")
