"""The options of fsspec's writes. It passes on any, and most mean nothing here. But a condition is obeyed or refused."""

from typing import Any

from .address import Address
from .changes import ABSENT, Put
from .errors import Invalid
from .records import File

_OF_A_PUT = ("content_type", "metadata", "s3_headers", "if_version", "if_etag", "if_seen")
#: Metadata that an append makes false: the time, and the checksums of rclone and s3cmd.
_OF_OLD_BYTES = ("mtime", "md5chksum", "s3cmd-attrs")


def _is_condition(name: str, value: Any) -> bool:
    return value is not None and (name == "key" or name.lower().startswith("if"))


def refuse_conditions(options: dict[str, Any]) -> None:
    for name, value in options.items():
        if _is_condition(name, value):
            raise Invalid(f"this call cannot obey {name}; use Client.publish or a transaction. Nothing was applied")


def refuse_those_of_a_copy(options: dict[str, Any]) -> None:
    refuse_conditions(options)
    if (mode := options.get("mode", "overwrite")) != "overwrite":
        raise Invalid(f"a copy or a move cannot obey mode={mode!r}; publish a Copy with if_version=ABSENT. Nothing was applied")


def two_colons() -> Invalid:
    return Invalid("fsspec cuts a URL at its ::, so give such a path to the file system's own methods, or to a Client")


def refuse_those_of_a_file(options: dict[str, Any]) -> None:
    """`fsspec.open` gives its options to the file system, and none to the file."""
    for name, value in options.items():
        if _is_condition(name, value) or name == "autocommit" and not value:
            raise Invalid(f"{name} is for one file, so give it to fs.open, and not to fsspec.open or the file system")


def condition_of(mode: str) -> dict[str, Any]:
    if mode not in ("create", "overwrite"):
        raise Invalid(f"the mode is 'create' or 'overwrite', and not {mode!r}; to append, open the file with 'ab'")
    return {"if_version": ABSENT} if mode == "create" else {}


def put_of(at: Address, content: Any, options: dict[str, Any], **condition: Any) -> Put:
    """`condition` is that of the mode, and leaves no room for the caller's of the same kind."""
    given = {name: options[name] for name in _OF_A_PUT if name in options and name not in condition}
    refuse_conditions({name: value for name, value in options.items() if name not in given})
    return Put(at.path, content, **given, **condition)


def kept_from(old: Any) -> dict[str, Any]:
    """What an append keeps of the open file that it adds to, if there is one."""
    if old is None:
        return {}
    file: File = old.raw.file
    metadata = {key: value for key, value in file.metadata.items() if key not in _OF_OLD_BYTES}
    return {"content_type": file.content_type, "metadata": metadata, "s3_headers": file.s3_headers}


def unchanged(file: File) -> dict[str, Any]:
    """The condition that a path still has that file."""
    return {"if_version": file.version} if file.version else {"if_etag": file.etag, "if_seen": file}
