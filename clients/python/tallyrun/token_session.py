"""One session on a PKCS#11 token, as a program of its own. It needs PyKCS11, and nothing else of this package.

A module has one state for a whole process, and some look for tokens only as they start. Here a module can start
anew without ending anybody else's sessions.

It reads pickles: the URI's fields, the PIN if it has asked for one, and then digests. It writes ASKS_FOR_PIN, the
public key, and then signatures. Instead of any of these it may write what went wrong, as text, and end.
"""

import importlib
import os
import pickle
import sys
from typing import Any, BinaryIO, Callable, Optional, Union

TOKEN_FIELDS = {"token": "label", "manufacturer": "manufacturerID", "model": "model", "serial": "serialNumber"}
ASKS_FOR_PIN = None
WRONG_PIN = "the PIN is wrong"

# As a module, it stands for all modules that are registered with p11-kit.
_PROXY = b"libp11-kit.so.0"
_CKK_EC_EDWARDS, _CKM_EDDSA = 0x40, 0x1057


class _Trouble(Exception):
    pass


class _Session:
    def __init__(self, api: Any, fields: dict[str, bytes], ask_for_pin: Callable[[], Optional[bytes]]) -> None:
        self._api, self._fields, self._module = api, fields, api.PyKCS11Lib()
        self._module.load(fields.get("module-path", _PROXY).decode())
        slot = self._find_token()
        self._session, traits = self._module.openSession(slot), self._module.getTokenInfo(slot).flags
        if traits & api.CKF_LOGIN_REQUIRED:
            self._log_in(ask_for_pin(), has_pad=bool(traits & api.CKF_PROTECTED_AUTHENTICATION_PATH))
        self._private_key = self._find(api.CKO_PRIVATE_KEY)

    def public_key(self) -> bytes:
        (point,) = self._session.getAttributeValue(self._find(self._api.CKO_PUBLIC_KEY), [self._api.CKA_EC_POINT])
        # Tokens give it bare, or after the two bytes that begin an octet string of DER.
        if len(point) not in (32, 34):
            raise _Trouble("the key is not Ed25519")
        return bytes(point[-32:])

    def sign(self, digest: bytes) -> bytes:
        return bytes(self._session.sign(self._private_key, digest, self._api.Mechanism(_CKM_EDDSA)))

    def _find_token(self) -> int:
        slots: list[int] = [slot for slot in self._module.getSlotList(tokenPresent=True) if self._is_in(slot)]
        if not slots:
            raise _Trouble("it is not present; connect it, or check the URI and its module")
        if len(slots) > 1:
            raise _Trouble("several tokens match; name one with token= or serial=")
        return slots[0]

    def _is_in(self, slot: int) -> bool:
        token = self._module.getTokenInfo(slot)
        facts = {field: getattr(token, name).rstrip(" \0") for field, name in TOKEN_FIELDS.items()}
        facts["slot-id"] = str(slot)
        is_named = all(self._fields.get(field, fact.encode()) == fact.encode() for field, fact in facts.items())
        return is_named and bool(token.flags & self._api.CKF_TOKEN_INITIALIZED)

    def _log_in(self, pin: Optional[bytes], has_pad: bool) -> None:
        if pin is None and not has_pad:
            raise _Trouble("it needs a PIN; end the URI with ?pin-source=FILE")
        try:
            self._session.login(pin)
        except self._api.PyKCS11Error as error:
            if error.value in (self._api.CKR_PIN_INCORRECT, self._api.CKR_PIN_LEN_RANGE):
                raise _Trouble(WRONG_PIN) from None
            if error.value != self._api.CKR_USER_ALREADY_LOGGED_IN:
                raise

    def _find(self, half: int) -> Any:
        wanted: list[tuple[int, Any]] = [(self._api.CKA_CLASS, half), (self._api.CKA_KEY_TYPE, _CKK_EC_EDWARDS)]
        if "object" in self._fields:
            wanted.append((self._api.CKA_LABEL, self._fields["object"].decode()))
        if "id" in self._fields:
            wanted.append((self._api.CKA_ID, self._fields["id"]))
        found = self._session.findObjects(wanted)
        if len(found) == 1:
            return found[0]
        raise _Trouble("several keys match; name one with object=" if found else "it has no such Ed25519 key")


def _serve(questions: BinaryIO, answers: int) -> None:
    def exchange(answer: Union[bytes, str, None]) -> Any:
        os.write(answers, pickle.dumps(answer))
        return pickle.load(questions)

    api = importlib.import_module("PyKCS11")
    try:
        session = _Session(api, pickle.load(questions), lambda: exchange(ASKS_FOR_PIN))
        digest = exchange(session.public_key())
        while True:
            digest = exchange(session.sign(digest))
    except (api.PyKCS11Error, _Trouble) as error:
        exchange(str(error))


if __name__ == "__main__":
    try:
        _serve(sys.stdin.buffer, answers=sys.stdin.fileno())  # a socket, since modules print to standard output
    except (EOFError, ConnectionError):
        pass
