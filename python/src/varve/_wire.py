"""A publish's parts, and its reply, in protobuf's binary form. The numbers are those of varve.proto.

Nothing else needs that form, and the protobuf package would tie a job to a version that its frameworks may not share.
"""

import base64
from collections.abc import Mapping
from functools import lru_cache
from typing import Any

from ._types import content_type_of
from .changes import Change, Copy, Delete, Put, Restore
from .errors import Invalid


def change_part(change: Change, size: int, appends: bool = False) -> bytes:
    fields = _text(1, change.path)
    match change:
        case Put():
            metadata, headers = _pairs(2, change.metadata), _pairs(601, change.s3_headers)
            content_type = content_type_of(change.path) if change.content_type is None else change.content_type
            fields += _bytes(3, _text(1, content_type) + metadata + _number(4, size) + headers + _number(165, appends or None))
        case Delete():
            fields += _number(2, change.recursive) + _bytes(4, _number(1, change.missing_ok))
        case Copy():
            copy = _text(1, change.source) + _text(2, change.source_ref) + _number(3, change.move)
            fields += _number(2, change.recursive) + _bytes(5, copy)
        case Restore():
            return _part(_bytes(1, fields + _number(2, True) + _bytes(7, _text(1, change.source_ref))))
    if isinstance(change, Put | Delete) and change.if_etag is not None:
        if not change.if_etag:
            raise Invalid(f"if_etag of {change.path!r} is empty, as in a listing; take it from stat, or give if_seen the File")
        fields += _text(205, change.if_etag)
    if change.if_seen is not None:
        version, written = change.if_seen._stamp
        fields += _bytes(108, _number(1, version) + _number(2, written))
    return _part(_bytes(1, fields + _number(6, change.if_version)))


def data_part(size: int) -> bytes:
    return _part(_number(2, size))


def known_part(sha256: str, size: int) -> bytes:
    return _part(_bytes(5, _text(1, sha256) + _number(2, size)))


def end_part(crc32c: int) -> bytes:
    return _part(_fixed(3, crc32c, 4))


def commit_part(request_id: Mapping[str, str], options: Mapping[str, Any]) -> bytes:
    fields = _fixed(1, int(request_id["namespace_id"]), 8) + _number(2, int(request_id["birth_ms"]))
    fields = _bytes(1, fields + _bytes(3, base64.b64decode(request_id["nonce"])))
    fields += _text(2, options.get("message", "")) + _text(3, options.get("idempotency_key", ""))
    fields += b"".join(_text(195, label) for label in options.get("labels", ()))
    if "write_name" in options:
        fields += _bytes(521, options["write_name"])
    if "key_digest" in options:
        fields += _bytes(105, options["key_digest"])
    return _part(_bytes(4, fields + _number(4, options.get("if_head")) + _text(5, options.get("author", ""))))


def outcome(data: bytes) -> dict[str, Any]:
    """Raises IndexError or KeyError if the data is no message."""
    numbers, at = {}, 0
    while at < len(data):
        tag, at = _read_varint(data, at)
        if tag & 7 in (0, 2):
            numbers[tag], at = _read_varint(data, at)
        at += {0: 0, 1: 8, 2: numbers.get(tag, 0), 5: 4}[tag & 7]
    return {"version": numbers.get(1 << 3, 0), "replayed": bool(numbers.get(2 << 3)), "logged_ms": numbers.get(3 << 3, 0)}


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while data[at] & 0x80:
        value, shift, at = value | (data[at] & 0x7F) << shift, shift + 7, at + 1
    return value | data[at] << shift, at + 1


@lru_cache(maxsize=4096)  # Tags and lengths come again and again.
def _varint(value: int) -> bytes:
    if not 0 <= value < 1 << 64:
        raise Invalid(f"{value} is neither a version nor a size")
    out = bytearray()
    while value > 0x7F:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)
    return bytes(out)


def _part(message: bytes) -> bytes:
    return _varint(len(message)) + message


def _number(field: int, value: int | None) -> bytes:
    return b"" if value is None else _varint(field << 3) + _varint(value)


def _fixed(field: int, value: int, width: int) -> bytes:
    return _varint(field << 3 | (1 if width == 8 else 5)) + value.to_bytes(width, "little")


def _bytes(field: int, value: bytes) -> bytes:
    return _varint(field << 3 | 2) + _varint(len(value)) + value


def _pairs(field: int, pairs: Mapping[str, str] | None) -> bytes:
    return b"".join([_bytes(field, _text(1, name) + _text(2, value)) for name, value in pairs.items()]) if pairs else b""


def _text(field: int, value: str) -> bytes:
    try:
        return _bytes(field, value.encode()) if value else b""
    except UnicodeEncodeError:
        raise Invalid(f"{value!r} is not UTF-8") from None
