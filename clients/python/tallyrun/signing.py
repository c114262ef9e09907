import hashlib
import re
import struct
from pathlib import Path
from typing import Optional, Union

from nacl.signing import SigningKey

from .pkcs11 import SCHEME, TokenKey

LEAF_BYTES = 4096


def read_key(path, passphrase: Optional[bytes] = None) -> Union[SigningKey, TokenKey]:
    """Takes a file that `tallyrun keygen` wrote, an Ed25519 key in PEM, or a PKCS#11 URI."""
    if str(path).lower().startswith(SCHEME):
        return TokenKey(str(path))
    if re.search(f"{SCHEME}|pin-value", str(path), re.IGNORECASE):  # an error about the file would show the PIN
        raise ValueError(f"a PKCS#11 URI must begin with {SCHEME}")
    text = Path(path).read_text("utf-8-sig")
    if digits := re.match(r"\s*([0-9a-fA-F]{64})(?!\S)", text):
        return SigningKey(bytes.fromhex(digits[1]))
    if "PRIVATE KEY-----" not in text:
        raise ValueError(f"{path} is not a key file; it should hold 64 hexadecimal digits, or a private key in PEM")

    from cryptography.hazmat.primitives import serialization as pem
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    key = pem.load_pem_private_key(text.encode(), passphrase)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError(f"the key in {path} must be Ed25519")
    return SigningKey(key.private_bytes(pem.Encoding.Raw, pem.PrivateFormat.Raw, pem.NoEncryption()))


def batch_digest(network: bytes, origin: int, producer: int, sequence: int, payload: bytes) -> bytes:
    """What a producer signs, as types.proto lays it out."""
    digest = hashlib.sha256(b"tallyrun batch v2" + network + struct.pack("<IIQ", origin, producer, sequence))
    view = memoryview(payload)
    for start in range(0, len(view), LEAF_BYTES):
        digest.update(hashlib.sha256(view[start : start + LEAF_BYTES]).digest())
    return digest.digest()
