"""Opening one snapshot to a reviewer, or to everyone. All but `publications` need the admin right in its namespace."""

import base64
import math
import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Any

from ._reading import Where
from ._writing import Writing
from .address import Address
from .errors import Conflict, Invalid

_MOST_RACES = 64


@dataclass(frozen=True)
class Share:
    """An access key that reads one snapshot for a time. Its secret and its link are told only when it is made."""

    name: str
    address: str
    access_key: str
    expires: datetime
    note: str
    #: The name of the key that made it.
    shared_by: str
    secret_key: str = field(default="", repr=False)
    #: It opens in a browser, and its files lie under `url + "files/"`.
    url: str = field(default="", repr=False)

    @classmethod
    def _decode(cls, key: Mapping[str, Any]) -> "Share":
        grant = key["grants"][0]
        address = str(Address(grant["namespace"], grant["snapshot"], grant["folder"]))
        expires = datetime.fromtimestamp(int(key["expires_unix"]), UTC)
        return cls(key["name"], address, key["access_key"], expires, key["note"], key["shared_by"], key["secret_key"], key["url"])


@dataclass(frozen=True)
class Publication:
    """A snapshot that anyone may read."""

    #: Its page. Its files lie under `url + "files/"`.
    url: str
    namespace: str
    snapshot: str
    version: int
    files: int
    bytes: int
    #: The SHA-256 of its manifest, in hexadecimal.
    digest: str
    title: str
    creators: tuple[str, ...]
    license: str
    doi: str

    @classmethod
    def _decode(cls, message: Mapping[str, Any]) -> "Publication":
        given = message["credits"]
        return cls(
            url=message["url"],
            namespace=message["namespace"],
            snapshot=message["snapshot"],
            version=int(message["version"]),
            files=int(message["files"]),
            bytes=int(message["bytes"]),
            digest=message["digest"],
            title=given["title"],
            creators=tuple(given["creators"]),
            license=given["license"],
            doi=given["doi"],
        )


class Sharing(Writing):
    """The part of a Client that shares and publishes."""

    def share(self, address: Where, life: timedelta | float, *, note: str = "") -> Share:
        """Makes a link and an access key for a snapshot, or a folder of it. They work for `life`, which may be in seconds."""
        at = Address.parse(address)
        seconds = life.total_seconds() if isinstance(life, timedelta) else life
        if isinstance(seconds, bool) or not isinstance(seconds, int | float) or not 0 < seconds < math.inf:
            raise Invalid(f"a share lasts for a time above 0, and not {life!r}")
        request = {
            "namespace": at.namespace,
            "snapshot": at.ref,
            "folder": at.path and at.path.removesuffix("/") + "/",
            "life_seconds": str(math.ceil(seconds)),
            "note": note,
            "nonce": base64.b64encode(secrets.token_bytes(16)).decode(),
        }
        advice = "if the share is listed, revoke it; then make it again"
        return Share._decode(self._session.change("", "CreateShare", request, advice))

    def shares(self, namespace: str) -> list[Share]:
        """Returns those that still work."""
        return [Share._decode(key) for key in self._session.query("", "ListShares", {"namespace": namespace})["keys"]]

    def revoke_share(self, namespace: str, name: str) -> None:
        """Ends a share for good. It raises Pending until every gateway has heard."""
        self._session.change("", "RevokeShare", {"namespace": namespace, "name": name}, "it is safe to repeat")

    def publish_snapshot(
        self, namespace: str, name: str, *, title: str = "", creators: Sequence[str] = (), license: str = "", doi: str = ""
    ) -> Publication:
        """Opens one snapshot to everyone, and gives it a page. If it has one, this changes what is given, and leaves the rest."""
        if isinstance(creators, str):
            raise Invalid("creators is a list of names")
        given = {"title": title, "creators": list(creators), "license": license, "doi": doi}
        return Publication._decode(
            self._change_once("PublishSnapshot", {"namespace": namespace, "snapshot": name, "credits": given})
        )

    def unpublish_snapshot(self, namespace: str, name: str) -> None:
        """Closes it again. It raises Pending until every gateway has heard."""
        self._change_once("UnpublishSnapshot", {"namespace": namespace, "snapshot": name})

    def publications(self, namespace: str = "") -> list[Publication]:
        """Returns those of a namespace, or else of all in which the key is an admin."""
        listed = self._session.query("", "ListPublications", {"namespace": namespace})["publications"]
        return [Publication._decode(message) for message in listed]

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
