"""Labels are a mapping here, and a list of KEY=VALUE in the API."""

from collections.abc import Iterable, Mapping

from .errors import Invalid

Labels = Mapping[str, str] | None


def joined(labels: Labels) -> list[str]:
    if labels is not None and not isinstance(labels, Mapping):
        raise Invalid(f"labels are a mapping of keys to values, and not {labels!r}")
    for key, value in (labels or {}).items():
        if not isinstance(key, str) or not isinstance(value, str) or "=" in key:
            raise Invalid(f"a label is a key without '=' and a value, both of them text, and not {key!r}: {value!r}")
    return sorted(f"{key}={value}" for key, value in (labels or {}).items())


def split(labels: Iterable[str]) -> dict[str, str]:
    return {key: value for key, _, value in (label.partition("=") for label in labels)}
