"""Converts Arrow columns to Python values."""

from datetime import UTC, datetime, timedelta
from typing import Any, SupportsIndex

import pyarrow as pa

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


class NanosecondDatetime(datetime):
    """A value of a `timestamp_ns` column. Comparisons and arithmetic ignore `nanosecond`."""

    nanosecond = 0
    """The nanoseconds after `microsecond`, as in `pandas.Timestamp`."""

    def isoformat(self, sep: str = "T", timespec: str = "auto") -> str:
        if not self.nanosecond or timespec != "auto":
            return super().isoformat(sep, timespec)
        text, length = super().isoformat(sep, "microseconds"), len("1970-01-01T00:00:00.000000")
        return f"{text[:length]}{self.nanosecond:03}{text[length:]}"

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        return *super().__reduce_ex__(protocol), vars(self)


def convert_column(column: "pa.ChunkedArray[Any]") -> list[Any]:
    if column.type == pa.timestamp("us", "UTC"):
        # PyArrow takes about 6 microseconds for each value with a time zone.
        offsets_us = column.cast(pa.int64()).to_pylist()
        return [None if value is None else EPOCH + timedelta(0, 0, value) for value in offsets_us]
    try:
        return column.to_pylist()
    except ValueError:
        # PyArrow converts nanoseconds only if pandas is installed.
        return [_convert_scalar(scalar) for scalar in column]


def _convert_scalar(scalar: Any) -> Any:
    data_type = scalar.type
    if not scalar.is_valid:
        return None
    if pa.types.is_timestamp(data_type) and data_type.unit == "ns":
        offset_us, nanosecond = divmod(scalar.value, 1000)
        epoch = NanosecondDatetime(1970, 1, 1, tzinfo=UTC if data_type.tz else None)
        value = epoch + timedelta(0, 0, offset_us)
        value.nanosecond = nanosecond
        return value
    if pa.types.is_struct(data_type):
        return {name: _convert_scalar(member) for name, member in scalar.items()}
    if pa.types.is_map(data_type):
        return [tuple(_convert_scalar(entry).values()) for entry in scalar.values]
    if pa.types.is_list(data_type):
        return [_convert_scalar(element) for element in scalar.values]
    return scalar.as_py()
