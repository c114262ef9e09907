"""Puts off a worker's death by SIGTERM, whatever its main thread is doing.

In a worker, the signal's default action is a handler in C, which wakes a thread of ours. One in Python would not do:
only the main thread can set or run that. See journal/bug-terminated-workers.md.
"""

import _signal
import os
import signal
import threading
import time
from typing import Any, Callable

from . import native

# Not for good, since the caller may hold a lock that one of its callbacks needs.
_HOLD_BACK_SECONDS = 5

_set_handler, _get_handler = _signal.signal, _signal.getsignal


def replace_default_action() -> None:
    """Also whenever the program puts the default back. It still sees SIG_DFL, and its own handler prevails."""
    _signal.signal, _signal.getsignal = _set_handler_or_ours, _get_handler_or_default


def _set_handler_or_ours(number: int, handler: Any) -> Any:
    if (number, handler) != (signal.SIGTERM, signal.SIG_DFL):
        return _as_seen(_set_handler(number, handler))
    before = _set_handler(number, _terminate)  # the true default would kill, if only for a moment
    native.handle_termination(False)
    return _as_seen(before)


def _get_handler_or_default(number: int) -> Any:
    return _as_seen(_get_handler(number))


def _as_seen(handler: Any) -> Any:
    return _signal.SIG_DFL if handler is _terminate else handler


def _terminate(*_: object) -> None:
    native.terminate(signal.SIGTERM)


class Reprieve:
    """While it is granted, SIGTERM first runs `finish`, on a thread of its own. A second one kills at once."""

    def __init__(self, finish: Callable[[], None]) -> None:
        self._finish = finish
        self._pipe: tuple[int, ...] = ()
        self._reset()
        os.register_at_fork(after_in_child=self._reset)

    def grant(self, holder: object) -> None:
        with self._lock:
            if not self._pipe:
                self._pipe = os.pipe()
                native.watch(self._pipe[1])
                threading.Thread(target=self._watch, name="tallyrun-reprieve", daemon=True).start()
        native.add_reprieves(holder not in self._holders)
        self._holders[holder] = 1
        native.handle_termination(True)

    def release(self, holder: object) -> None:
        native.add_reprieves(-self._holders.pop(holder, 0))

    def hold_back(self) -> None:
        """The program runs on during `finish`. This keeps it from giving us what we would have no time to save."""
        if self._is_terminated and not threading.current_thread().name.startswith("tallyrun-"):
            time.sleep(_HOLD_BACK_SECONDS)

    def _watch(self) -> None:
        os.read(self._pipe[0], 1)
        self._is_terminated = True
        try:
            self._finish()
        finally:
            _terminate()

    def _reset(self) -> None:
        for end in self._pipe:
            os.close(end)
        self._pipe, self._lock, self._is_terminated = (), threading.RLock(), False
        self._holders: dict[object, int] = {}
