"""Puts off a process's death by SIGTERM, whatever its main thread is doing.

A handler in Python would not do. Only the main thread can set or run one, so a signal that comes just before that
thread blocks is never acted on. Our handler is C's `sigignore`: a SIGTERM leaves itself ignored, and a thread looks
for that trace. See journal/bug-terminated-workers.md.
"""

import ctypes
import os
import signal
import threading
import time
from contextlib import suppress
from typing import Callable, Optional

_LOOK_EVERY_SECONDS = 0.05
# Not for good, since the caller may hold a lock that one of its callbacks needs.
_HOLD_BACK_SECONDS = 5

_Handler = ctypes.c_size_t
_get_handler = ctypes.PYFUNCTYPE(_Handler, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))
_set_handler = ctypes.PYFUNCTYPE(_Handler, ctypes.c_int, _Handler)(("PyOS_setsig", ctypes.pythonapi))
_LEAVE_TRACE = ctypes.cast(ctypes.CDLL(None).sigignore, ctypes.c_void_p).value or 0


class Reprieve:
    """While it is granted, SIGTERM first runs `finish`, on a thread of its own. A program's own handler prevails."""

    def __init__(self, finish: Callable[[], None]) -> None:
        self._finish = finish
        self._lock = threading.RLock()
        self._holders: set[object] = set()
        self._watcher: Optional[threading.Thread] = None
        self._is_terminated = False
        self._pythons_handler: Optional[int] = None  # in C, behind all those in Python
        os.register_at_fork(after_in_child=self._end_in_child)

    def grant(self, holder: object) -> None:
        with self._lock:
            self._holders.add(holder)
            self._show_to_python()
            self._handle_by(_LEAVE_TRACE)
            if self._watcher is None:
                self._watcher = threading.Thread(target=self._watch, name="tallyrun-reprieve", daemon=True)
                self._watcher.start()

    def release(self, holder: object) -> None:
        with self._lock:
            if holder in self._holders:
                self._holders.remove(holder)
                if not self._holders:
                    self._end()

    def hold_back(self) -> None:
        """The program runs on during `finish`. This keeps it from giving us what we would have no time to save."""
        if self._is_terminated and not threading.current_thread().name.startswith("tallyrun-"):
            time.sleep(_HOLD_BACK_SECONDS)

    def _show_to_python(self) -> None:
        """A program that sets a handler for a while then puts this one back, which serves until the next look."""
        if _get_handler(signal.SIGTERM) == signal.SIG_DFL and self._is_left_alone():
            with suppress(ValueError):  # only the main thread may
                signal.signal(signal.SIGTERM, self._on_signal)
                self._pythons_handler = _get_handler(signal.SIGTERM)

    def _on_signal(self, *_: object) -> None:
        self._is_terminated = True
        if not self._holders:
            self._end()

    def _is_left_alone(self) -> bool:
        return signal.getsignal(signal.SIGTERM) in (signal.SIG_DFL, self._on_signal)

    def _handle_by(self, handler: int) -> None:
        ours = (signal.SIG_DFL, signal.SIG_IGN, _LEAVE_TRACE, self._pythons_handler)
        if _get_handler(signal.SIGTERM) not in ours or not self._is_left_alone():
            return
        before = _set_handler(signal.SIGTERM, handler)
        if before not in ours or not self._is_left_alone():  # the main thread has just set one
            _set_handler(signal.SIGTERM, before)
        elif before == signal.SIG_IGN:
            self._is_terminated = True
        elif before == self._pythons_handler and threading.current_thread() is not threading.main_thread():
            _wake_main_thread()

    def _watch(self) -> None:
        while not self._is_terminated:
            time.sleep(_LOOK_EVERY_SECONDS)
            with self._lock:
                # The program may put `_on_signal` back even after the last holder has gone.
                self._handle_by(_LEAVE_TRACE if self._holders else signal.SIG_DFL)
        self._handle_by(signal.SIG_DFL)  # a second one kills at once
        try:
            self._finish()
        finally:
            self._end()

    def _end(self) -> None:
        self._handle_by(signal.SIG_DFL)
        if signal.getsignal(signal.SIGTERM) == self._on_signal:
            with suppress(ValueError):
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if self._is_terminated:
            _set_handler(signal.SIGTERM, signal.SIG_DFL)  # the program's own may have called ours
            os.kill(os.getpid(), signal.SIGTERM)

    def _end_in_child(self) -> None:
        self._lock, self._watcher, self._is_terminated = threading.RLock(), None, False
        for holder in list(self._holders):
            self.release(holder)


def _wake_main_thread() -> None:
    """It may have blocked with `_on_signal` due. SIGURG is ignored both before and afterwards."""
    if signal.getsignal(signal.SIGURG) == signal.SIG_DFL and _get_handler(signal.SIGURG) in tuple(signal.Handlers):
        _set_handler(signal.SIGURG, _LEAVE_TRACE)
        signal.pthread_kill(threading.main_thread().ident or threading.get_ident(), signal.SIGURG)
