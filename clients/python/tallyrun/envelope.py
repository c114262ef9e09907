"""Many records as the payload of one batch. docs/records.md has the format."""

import struct
from typing import Sequence

import zstandard

from .errors import Error
from .native import is_sound_frame

_MAGIC, _VERSION = b"\x89TRE", 1
_HEADER = struct.Struct("<4sBBII")  # magic, version, compression, count, the body's size
_SIZE = struct.Struct("<I")

COMPRESSIONS = ("none", "zstd")
RECORDS_MAX = 65_536
RECORD_HEADER_BYTES = _SIZE.size
BODY_BYTES_MAX = (16 << 20) - _HEADER.size  # every node takes a batch of 16 MiB
RECORD_BYTES_MAX = BODY_BYTES_MAX - RECORD_HEADER_BYTES


class BadEnvelope(Error):
    """`reason` is "plain" for a batch that is no envelope, "unsupported" for a later format, or "malformed"."""


def pack_records(records: Sequence[bytes], compression: str = "none") -> bytes:
    """What zstd does not shrink stays uncompressed."""
    method = COMPRESSIONS.index(compression)
    body = b"".join([_SIZE.pack(len(record)) + record for record in records])
    if not 0 < len(records) <= RECORDS_MAX or len(body) > BODY_BYTES_MAX:
        raise ValueError(f"an envelope has from 1 to {RECORDS_MAX} records, in at most {BODY_BYTES_MAX} bytes")
    # Without the checksum, releases of zstd can read a damaged frame as different records.
    if method and len(frame := zstandard.ZstdCompressor(level=1, write_checksum=True).compress(body)) < len(body):
        return _HEADER.pack(_MAGIC, _VERSION, method, len(records), len(body)) + frame
    return _HEADER.pack(_MAGIC, _VERSION, 0, len(records), len(body)) + body


def unpack_records(payload: bytes) -> list[bytes]:
    """All of the records, or BadEnvelope. Whatever the payload, they come to at most 16 MiB."""
    if not payload.startswith(_MAGIC):
        raise BadEnvelope("plain", "a plain batch, not an envelope of records")
    if len(payload) < _HEADER.size:
        raise BadEnvelope("malformed", "the envelope's header is cut short")
    _, version, method, count, size = _HEADER.unpack_from(payload)
    if version != _VERSION or method >= len(COMPRESSIONS):
        raise BadEnvelope("unsupported", "the envelope's version or compression is unknown to this release")
    if not 0 < count <= RECORDS_MAX or size > BODY_BYTES_MAX:
        raise BadEnvelope("malformed", "the envelope's count or size is out of bounds")
    rest = payload[_HEADER.size:]
    body = _decompress(rest, size) if method else rest
    if len(body) != size:
        raise BadEnvelope("malformed", "the envelope's body is not of the stated size")
    return _split(body, count)


def _decompress(frame: bytes, size: int) -> bytes:
    try:
        # The library allocates what the frame says, so that is compared first.
        if frame.startswith(zstandard.FRAME_HEADER) and zstandard.frame_content_size(frame) == size:
            body = zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
            if is_sound_frame(bytes(frame), len(frame), size):
                return body
    except zstandard.ZstdError:
        pass
    raise BadEnvelope("malformed", "the envelope's body is not one sound zstd frame of the stated size")


def _split(body: bytes, count: int) -> list[bytes]:
    records, end, size_at = [], 0, _SIZE.unpack_from
    try:
        for _ in range(count):
            start = end + RECORD_HEADER_BYTES
            end = start + size_at(body, end)[0]
            records.append(body[start:end])
    except struct.error:
        pass
    if len(records) != count or end != len(body):
        raise BadEnvelope("malformed", "the envelope's records do not add up to its size")
    return records
