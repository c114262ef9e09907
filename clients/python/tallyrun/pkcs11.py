"""An Ed25519 key on a PKCS#11 token, named by a URI of RFC 7512. It needs PyKCS11."""

import importlib
import os
import pickle
import re
import socket
import subprocess
import sys
import threading
import weakref
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, Optional
from urllib.parse import unquote_to_bytes

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from . import token_session
from .errors import Refused

SCHEME = "pkcs11:"
_FIELDS = {*token_session.TOKEN_FIELDS, "slot-id", "object", "id", "type", "pin-value", "pin-source", "module-path"}


class Signed(NamedTuple):
    signature: bytes


class _Session:
    """A running token_session.py. It ends once this object or this process has gone."""

    def __init__(self) -> None:
        self.owner = os.getpid()
        self._line, theirs = socket.socketpair()
        self._answers = self._line.makefile("rb")
        # Producers still sign while the program exits, and after a Ctrl-C.
        weakref.finalize(self, self._hang_up, self._line, self._answers).atexit = False
        with theirs:
            process = subprocess.Popen(
                [sys.executable, token_session.__file__],
                stdin=theirs.fileno(),
                env=os.environ | {"PYTHONPATH": os.pathsep.join(map(str, sys.path))},
                start_new_session=True,
            )
        threading.Thread(target=process.wait, daemon=True).start()

    def exchange(self, question: object) -> Any:
        try:
            self._line.sendall(pickle.dumps(question), socket.MSG_NOSIGNAL)
            return pickle.load(self._answers)
        except (EOFError, ConnectionError):
            return "its module has crashed"

    @staticmethod
    def _hang_up(line: socket.socket, answers: BinaryIO) -> None:
        answers.close()
        line.close()


class TokenKey:
    """Stands in for a SigningKey. While the token is away it raises Refused, with the reason "token"."""

    def __init__(self, uri: str) -> None:
        pairs = [part.partition("=") for part in re.split("[;?&]", uri[len(SCHEME):]) if part]
        is_well_formed = all(equals and name in _FIELDS for name, equals, _ in pairs)
        is_well_formed &= len({name for name, _, _ in pairs}) == len(pairs)
        # PyKCS11 prints a path that it cannot load.
        if not is_well_formed or any(name == "module-path" and "=" in value for name, _, value in pairs):
            raise ValueError("the PKCS#11 URI is malformed; write pkcs11:token=NAME;object=NAME?pin-source=FILE")
        importlib.import_module("PyKCS11")  # so that its absence is named
        self._fields = {name: unquote_to_bytes(value) for name, _, value in pairs}
        self._pin = self._fields.get("pin-value")
        self._wrong_pin: Optional[bytes] = None
        self._lock = threading.RLock()  # a signal's handler that signs gets a session of its own
        self._session: Optional[_Session]
        self._session, public_key = self._open()
        self.verify_key = VerifyKey(public_key)

    def sign(self, digest: bytes) -> Signed:
        with self._lock:
            # Only a session whose last exchange ended well is used again.
            session, self._session = self._session, None
            if session and session.owner == os.getpid():
                try:
                    return self._sign_in(session, digest)
                except Refused:
                    del session
            return self._sign_in(self._open()[0], digest)

    def _sign_in(self, session: _Session, digest: bytes) -> Signed:
        signature = self._checked(session.exchange(digest))
        try:
            self.verify_key.verify(digest, signature)
        except BadSignatureError:
            raise self._trouble("its signature does not fit the public key") from None
        self._session = session
        return Signed(signature)

    def _open(self) -> tuple[_Session, bytes]:
        try:
            session = _Session()
        except OSError as error:
            raise self._trouble(f"cannot start a process for its module: {error}") from None
        answer = session.exchange(self._fields)
        if answer is token_session.ASKS_FOR_PIN:
            answer = session.exchange(self._next_pin())
        if answer == token_session.WRONG_PIN:
            self._wrong_pin = self._pin
        return session, self._checked(answer)

    def _next_pin(self) -> Optional[bytes]:
        if source := self._fields.get("pin-source"):
            try:
                lines = Path(source.decode().removeprefix("file:")).read_bytes().splitlines()
            except OSError:
                raise self._trouble("cannot read the file that pin-source names") from None
            self._pin = lines[0].strip() if lines else self._pin  # a pipe can be read only once
        # A few tries would lock the token.
        if self._pin is not None and self._pin == self._wrong_pin:
            raise self._trouble(token_session.WRONG_PIN)
        return self._pin

    def _checked(self, answer: Any) -> bytes:
        if not isinstance(answer, bytes):
            raise self._trouble(answer)
        return answer

    def _trouble(self, what: str) -> Refused:
        # A mistyped URI could go on with its PIN.
        label = self._fields.get("token", b"").partition(b"=")[0].decode(errors="replace")
        return Refused("token", f'the PKCS#11 token "{label}": {what}')
