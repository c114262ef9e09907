"""An Ed25519 key on a PKCS#11 token, named by a URI of RFC 7512. It needs PyKCS11."""

import contextlib
import importlib
import re
import threading
from pathlib import Path
from typing import Any, Callable, NamedTuple, Optional
from urllib.parse import unquote_to_bytes

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .errors import Refused

_TOKEN_FIELDS = {"token": "label", "manufacturer": "manufacturerID", "model": "model", "serial": "serialNumber"}
_FIELDS = {*_TOKEN_FIELDS, "slot-id", "object", "id", "type", "pin-value", "pin-source", "module-path", "module-name"}
# As a module, it stands for all modules that are registered with p11-kit.
_PROXY = b"libp11-kit.so.0"
_CKK_EC_EDWARDS, _CKM_EDDSA = 0x40, 0x1057

# A module has one state for the whole process, so all keys share it.
_lock = threading.Lock()
_modules: dict[bytes, Any] = {}
# The session and the private key of each URI. A module that restarts gives their handles out anew.
_sessions: dict[bytes, dict[str, tuple[Any, Any]]] = {}


class Signed(NamedTuple):
    signature: bytes


class TokenKey:
    """Stands in for a SigningKey. While the token is away it raises Refused, with the reason "token"."""

    def __init__(self, uri: str) -> None:
        pairs = [part.partition("=") for part in re.split("[;?&]", uri.removeprefix("pkcs11:")) if part]
        is_well_formed = all(equals and name in _FIELDS for name, equals, _ in pairs)
        # PyKCS11 prints a path that it cannot load.
        if not is_well_formed or any(name == "module-path" and "=" in value for name, _, value in pairs):
            raise ValueError("the PKCS#11 URI is malformed; write pkcs11:token=NAME;object=NAME?pin-source=FILE")
        self._uri, self._fields = uri, {name: unquote_to_bytes(value) for name, _, value in pairs}
        self._path = self._fields.get("module-path", _PROXY)
        self._api: Any = importlib.import_module("PyKCS11")
        self._pin = self._fields.get("pin-value")
        self._wrong_pin: Optional[bytes] = None
        self.verify_key = VerifyKey(self._use(self._read_public_key))

    def sign(self, digest: bytes) -> Signed:
        signature = self._use(lambda session, key: bytes(session.sign(key, digest, self._api.Mechanism(_CKM_EDDSA))))
        try:
            self.verify_key.verify(digest, signature)
        except BadSignatureError:
            raise self._trouble("its signature does not fit the public key") from None
        return Signed(signature)

    def _trouble(self, what: str) -> Refused:
        # A mistyped URI could go on with its PIN.
        label = self._fields.get("token", b"").partition(b"=")[0].decode(errors="replace")
        return Refused("token", f'the PKCS#11 token "{label}": {what}')

    def _use(self, work: Callable[[Any, Any], bytes]) -> bytes:
        with _lock:
            sessions = _sessions.setdefault(self._path, {})
            if self._uri in sessions:
                with contextlib.suppress(self._api.PyKCS11Error):
                    return work(*sessions[self._uri])
                self._restart_module()
            try:
                sessions[self._uri] = self._open()
                return work(*sessions[self._uri])
            except (self._api.PyKCS11Error, Refused) as error:
                self._restart_module()
                raise (error if isinstance(error, Refused) else self._trouble(str(error))) from None

    def _restart_module(self) -> None:
        """Some look for tokens only as they start."""
        _sessions[self._path].clear()
        if self._path in _modules:
            _modules[self._path].lib.C_Finalize()

    def _open(self) -> tuple[Any, Any]:
        if self._path not in _modules:
            module = self._api.PyKCS11Lib()
            module.load(self._path.decode())
            _modules[self._path] = module
        module = _modules[self._path]
        module.lib.C_Initialize()
        slots = [slot for slot in module.getSlotList(tokenPresent=True) if self._is_in(slot, module.getTokenInfo(slot))]
        if not slots:
            raise self._trouble("it is not present; connect it, or check the URI and its module")
        if len(slots) > 1:
            raise self._trouble("several tokens match; name one with token= or serial=")
        session, traits = module.openSession(slots[0]), module.getTokenInfo(slots[0]).flags
        if traits & self._api.CKF_LOGIN_REQUIRED:
            self._log_in(session, has_pad=bool(traits & self._api.CKF_PROTECTED_AUTHENTICATION_PATH))
        return session, self._find(session, self._api.CKO_PRIVATE_KEY)

    def _is_in(self, slot: int, token: Any) -> bool:
        facts = {field: getattr(token, name).rstrip(" \0") for field, name in _TOKEN_FIELDS.items()}
        facts["slot-id"] = str(slot)
        is_named = all(self._fields.get(field, fact.encode()) == fact.encode() for field, fact in facts.items())
        return is_named and bool(token.flags & self._api.CKF_TOKEN_INITIALIZED)

    def _log_in(self, session: Any, has_pad: bool) -> None:
        if source := self._fields.get("pin-source"):
            try:
                lines = Path(source.decode().removeprefix("file:")).read_bytes().splitlines()
            except OSError:
                raise self._trouble("cannot read the file that pin-source names") from None
            self._pin = lines[0].strip() if lines else self._pin  # a pipe can be read only once
        if self._pin is None and not has_pad:
            raise self._trouble("it needs a PIN; end the URI with ?pin-source=FILE")
        # A few tries would lock the token.
        if self._pin is not None and self._pin == self._wrong_pin:
            raise self._trouble("the PIN is wrong")
        try:
            session.login(self._pin)
        except self._api.PyKCS11Error as error:
            if error.value in (self._api.CKR_PIN_INCORRECT, self._api.CKR_PIN_LEN_RANGE):
                self._wrong_pin = self._pin
                raise self._trouble("the PIN is wrong") from None
            if error.value != self._api.CKR_USER_ALREADY_LOGGED_IN:
                raise

    def _find(self, session: Any, half: int) -> Any:
        wanted: list[tuple[int, Any]] = [(self._api.CKA_CLASS, half), (self._api.CKA_KEY_TYPE, _CKK_EC_EDWARDS)]
        if "object" in self._fields:
            wanted.append((self._api.CKA_LABEL, self._fields["object"].decode()))
        if "id" in self._fields:
            wanted.append((self._api.CKA_ID, self._fields["id"]))
        found = session.findObjects(wanted)
        if len(found) == 1:
            return found[0]
        raise self._trouble("several keys match; name one with object=" if found else "it has no such Ed25519 key")

    def _read_public_key(self, session: Any, _private_key: Any) -> bytes:
        (point,) = session.getAttributeValue(self._find(session, self._api.CKO_PUBLIC_KEY), [self._api.CKA_EC_POINT])
        # Tokens give it bare, or after the two bytes that begin an octet string of DER.
        if len(point) not in (32, 34):
            raise self._trouble("the key is not Ed25519")
        return bytes(point[-32:])
