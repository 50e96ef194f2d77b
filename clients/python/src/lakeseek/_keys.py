"""The text form of keys and bounds, and the hash that assigns a key to a shard."""

from base64 import b64decode, b64encode
from collections.abc import Iterable, Sequence
from datetime import date, datetime
from decimal import Decimal
from itertools import zip_longest
from typing import Any, NotRequired, SupportsIndex, TypedDict
from uuid import UUID

import mmh3

KeyPart = str | SupportsIndex | bytes | UUID | date | Decimal
Key = KeyPart | Sequence[KeyPart]
"""A value of the key column, or a tuple or list with one for each of several."""
KeyText = str | list[str]
Bound = str | SupportsIndex | date | datetime


class KeyType(TypedDict):
    type: str
    scale: NotRequired[int]


def format_key(key: Key) -> KeyText:
    texts = [format_value(part) for part in _list_parts(key)]
    return texts if isinstance(key, tuple | list) else texts[0]


def _list_parts(key: Key) -> Sequence[Any]:
    return key if isinstance(key, tuple | list) else [key]


def format_value(value: KeyPart | Bound) -> str:
    """Spell `value` as JSON rows do. A naive datetime is in the lookup's `time_zone`."""
    if isinstance(value, str):
        return value
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, bytes):
        return b64encode(value).decode()
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Decimal):
        return f"{value:f}"
    # A float may be a rounded id, which would select another key's rows.
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise TypeError(
            "a key or bound must be str, int, bytes, UUID, date, datetime or Decimal,"
            f" not {type(value).__name__}"
        )
    return str(int(value))


def find_key_encoding(keys: Iterable[Key]) -> str | None:
    """Return the value of `lakeseek-key-encoding`. A str spells a key of any type."""
    names = []
    for parts in zip_longest(*map(_list_parts, keys), fillvalue=""):
        typed_parts = (part for part in parts if not isinstance(part, str))
        encodings = {"base64" if isinstance(part, bytes) else "text" for part in typed_parts}
        if len(encodings) > 1:
            raise TypeError("keys must not mix bytes with other types")
        names.append(next(iter(encodings), "any"))
    return ",".join(names) if set(names) - {"any"} else None


def hash_key(key_types: Sequence[KeyType], key: KeyText) -> int | None:
    """Return the 31-bit hash that selects the shard, or None if `key` does not have `key_types`.

    For one part, it is Iceberg's bucket hash. Each part but the last follows its length.
    """
    try:
        pairs = zip(key_types, _list_parts(key), strict=True)
        *leading_parts, last_part = (_encode_key(key_type, text) for key_type, text in pairs)
    except (ValueError, OverflowError):
        return None
    prefix = b"".join(_encode_varint(len(part)) + part for part in leading_parts)
    return mmh3.hash(prefix + last_part) & 0x7FFF_FFFF


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _encode_key(key_type: KeyType, text: str) -> bytes:
    match key_type["type"]:
        case "int" | "long":
            return int(text).to_bytes(8, "little", signed=True)
        case "date":
            day_count = (date.fromisoformat(text) - date(1970, 1, 1)).days
            return day_count.to_bytes(8, "little", signed=True)
        case "binary" | "fixed":
            return b64decode(text)
        case "uuid":
            return UUID(text).bytes
        case "decimal":
            integer, _, fraction = text.partition(".")
            unscaled = int(integer + fraction.rstrip("0").ljust(key_type["scale"], "0"))
            length = max(unscaled, ~unscaled).bit_length() // 8 + 1
            return unscaled.to_bytes(length, "big", signed=True)
        case _:
            return text.encode()
