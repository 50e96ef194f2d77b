"""Changes the objects of a local index store."""

import struct
import zlib
from contextlib import contextmanager

CHECKSUM_LINE_LENGTH = 10


@contextmanager
def edit_object(path):
    """Yield the object's bytes without their checksums, and then write them with new ones."""
    is_head = path.name == "head"
    content = bytearray(path.read_bytes()[: -4 - CHECKSUM_LINE_LENGTH * is_head])
    yield content
    content += zlib.crc32(content).to_bytes(4, "little")
    content += f"\n{zlib.crc32(content):08x}\n".encode() * is_head
    path.write_bytes(content)


def update_integer_field(path, field, compute_value):
    """Apply `compute_value` to the first 8-byte integer that is named `field`."""
    # In MessagePack, 0xA0 starts a short string, and 0xCF an integer of 8 bytes.
    prefix = bytes([0xA0 + len(field)]) + field.encode() + b"\xcf"
    with edit_object(path) as content:
        offset = content.index(prefix) + len(prefix)
        [value] = struct.unpack_from(">Q", content, offset)
        struct.pack_into(">Q", content, offset, compute_value(value))
