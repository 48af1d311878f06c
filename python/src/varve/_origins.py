"""The labels by which a copy from another namespace says where it is from, as `varve cp` does."""

import os
from dataclasses import dataclass, field

from .address import Address

#: So many fit in a commit's labels. One with more sources names the first.
_MOST_SOURCES = 12


@dataclass
class Origins:
    """Those of one commit."""

    #: By namespace and ref, as the caller has named them: the file or the folder that holds all, and the version that was read.
    _sources: dict[str, tuple[Address, int | None]] = field(default_factory=dict)

    def has(self, named: Address) -> bool:
        return named.host in self._sources

    def begin(self, named: Address, version: int | None) -> None:
        """A branch or a transaction has no version."""
        self._sources[named.host] = named, version

    def widen(self, named: Address) -> None:
        earlier, version = self._sources[named.host]
        if earlier.path != named.path:
            shared = os.path.commonprefix([earlier.path, named.path])
            self._sources[named.host] = named.with_path(shared[: shared.rfind("/") + 1]), version

    def labels(self) -> dict[str, str]:
        labels = {}
        for number, (named, version) in enumerate(list(self._sources.values())[:_MOST_SOURCES], 1):
            key = "source" if number == 1 else f"source-{number}"
            labels[key] = str(named if len(self._sources) == 1 else named.with_path(""))
            if version is not None:
                labels[f"{key}-version"] = str(version)
        return labels
