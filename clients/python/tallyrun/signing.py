import hashlib
import struct
from pathlib import Path

from nacl.signing import SigningKey

LEAF_BYTES = 4096


def read_key(path) -> SigningKey:
    """Reads a file that `tallyrun keygen` wrote."""
    return SigningKey(bytes.fromhex(Path(path).read_text()))


def batch_digest(network: bytes, origin: int, producer: int, sequence: int, payload: bytes) -> bytes:
    """What a producer signs, as types.proto lays it out."""
    digest = hashlib.sha256(b"tallyrun batch v2" + network + struct.pack("<IIQ", origin, producer, sequence))
    view = memoryview(payload)
    for start in range(0, len(view), LEAF_BYTES):
        digest.update(hashlib.sha256(view[start : start + LEAF_BYTES]).digest())
    return digest.digest()
