"""Where a cluster is, found as the command line finds it."""

import json
import os
import sys
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from urllib.parse import urlsplit

from .errors import Invalid


@dataclass(frozen=True)
class Config:
    """Says where a cluster is, who is calling, and how patient to be. Times are in seconds."""

    #: Gateways, as URLs or as HOST:PORT, which means TLS if there is a key or a ca_file.
    endpoints: Sequence[str]
    access_key: str = ""
    secret_key: str = field(default="", repr=False)
    #: The authorities that the gateways' certificates may come from. Empty means the system's.
    ca_file: str = ""
    # only_endpoints makes the client's peers known in advance; no gain was measured. It is off because commits batch better
    # at a namespace's own gateways (journal 61). Turn it on when traffic must take given addresses, as through a proxy, or
    # in a test.
    #: Use no gateway but the endpoints, whichever a reply names.
    only_endpoints: bool = False
    #: How long an operation is tried again while it makes no progress.
    retry_budget: float = 15.0
    #: How long to wait for a gateway that shows no sign of life.
    silence_timeout: float = 4.0
    #: How long to wait for the next byte from one that does. It should outlast the gateway's own limits.
    answer_timeout: float = 40.0
    #: Every other cluster refuses the client. Empty means the cluster of the first gateway that answers.
    cluster_id: str = ""

    @staticmethod
    def load(file: str | os.PathLike[str] | None = None, endpoints: Sequence[str] = ()) -> "Config":
        """Reads the file, or VARVE_CONFIG, or a default place, and then the environment's key and authority.

        With endpoints it looks in no default place, since a key from there may not be meant for them.
        """
        file = file or os.environ.get("VARVE_CONFIG") or (None if endpoints else _default_file())
        config = _read(Path(file)) if file else Config(endpoints=())
        config = replace(
            config, endpoints=endpoints or config.endpoints, ca_file=os.environ.get("VARVE_CA_FILE") or config.ca_file
        )
        if not config.endpoints:
            raise Invalid("no cluster is known: give a config or endpoints, set VARVE_CONFIG, or start one with `varve dev`")
        if "VARVE_ACCESS_KEY" in os.environ:
            return replace(config, access_key=os.environ["VARVE_ACCESS_KEY"], secret_key=os.environ.get("VARVE_SECRET_KEY", ""))
        return config

    def _authorities(self) -> str:
        """The text of `ca_file`, as OpenSSL takes it: in ASCII, whatever mark, line ends and comments it was saved with."""
        data = Path(self.ca_file).read_bytes()
        text = data.decode(json.detect_encoding(data), "ignore")
        return "\n".join(text.encode("ascii", "ignore").decode().splitlines()) + "\n"

    def urls(self) -> list[str]:
        """Returns the endpoints, so that no secret goes without TLS unless one says http://."""
        scheme = "https://" if self.secret_key or self.ca_file else "http://"
        endpoints = [self.endpoints] if isinstance(self.endpoints, str) else self.endpoints
        urls = [(endpoint if "://" in endpoint else scheme + endpoint).removesuffix("/") for endpoint in endpoints]
        if not urls or not all(map(is_endpoint, urls)):
            raise Invalid(f"{urls} are not endpoints: write HOST:PORT or https://HOST:PORT")
        return list(dict.fromkeys(urls))


def is_endpoint(url: str) -> bool:
    try:
        parts = urlsplit(url)
        return parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0 and not set(url) & set("?#@ ")
    except ValueError:
        return False


def _read(file: Path) -> Config:
    try:
        fields = json.loads(file.read_bytes())
        ca_file = str(file.absolute().parent / fields["ca_file"]) if fields.get("ca_file") else ""
        if not isinstance(fields["endpoints"], list):
            raise TypeError
        endpoints, only = tuple(fields["endpoints"]), fields.get("only_endpoints", False)
        key = fields.get("access_key", ""), fields.get("secret_key", "")
        return Config(endpoints, *key, ca_file, only, cluster_id=fields.get("cluster_id", ""))
    except OSError as error:
        raise Invalid(f"cannot read the config: {error}") from None
    except (ValueError, KeyError, TypeError, AttributeError):
        raise Invalid(f'{file} is not a config: it must be JSON with a list of "endpoints"') from None


def _default_file() -> Path | None:
    home = Path(os.path.expanduser("~"))
    configs = {"darwin": home / "Library/Application Support", "win32": os.environ.get("APPDATA")}.get(sys.platform)
    places = (
        Path(configs or os.environ.get("XDG_CONFIG_HOME") or home / ".config", "varve/config.json"),
        Path(os.environ.get("XDG_DATA_HOME") or home / ".local/share", "varve/dev/cluster.json"),
    )
    return next(filter(os.path.exists, places), None)
