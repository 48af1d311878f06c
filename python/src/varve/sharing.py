"""Opening one snapshot to a reviewer, or to everyone. That takes an admin of its namespace."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Any

from ._reading import Where
from .address import Address
from .errors import Invalid
from .keys import Keys, as_folder, new_nonce, whole_seconds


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


class Sharing(Keys):
    """The part of a Client that shares and publishes."""

    def share(self, address: Where, life: timedelta | float, *, note: str = "") -> Share:
        """Makes a link and an access key for a snapshot, or a folder of it. They work for `life`, which may be in seconds."""
        at = Address.parse(address)
        request = {
            "namespace": at.namespace,
            "snapshot": at.ref,
            "folder": as_folder(at.path),
            "life_seconds": whole_seconds(life),
            "note": note,
            "nonce": new_nonce(),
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
