"""A client belongs to the process that has made it, and ends with that.

A forked child has none of its threads, but shares its sockets. Whatever the child sent or cancelled there would break
its parent's calls.
"""

import ctypes
import logging
import multiprocessing.util
import os
import threading
import weakref
from contextlib import contextmanager, suppress
from typing import Callable, ClassVar, Container, Iterator, Optional, TypeVar

from .errors import Error
from .termination import Reprieve, replace_default_action

_Client = TypeVar("_Client")
_own: "weakref.WeakSet[object]" = weakref.WeakSet()
_inherited: set[object] = set()


def own(client: _Client) -> _Client:
    _own.add(client)
    return client


def is_inherited(client: object) -> bool:
    return client in _inherited


def check_own(client: object) -> None:
    if is_inherited(client):
        raise Error("inherited", 'this client belongs to the parent; start workers by "spawn", each with its own')


def _disown_all() -> None:
    for client in _own:
        _inherited.add(client)
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(client))  # gRPC cancels a call that is freed, even at the exit
    _own.clear()


os.register_at_fork(after_in_child=_disown_all)


class AtExit:
    """Unlike atexit, this also runs in a worker of multiprocessing, and never in a forked child.

    A pool ends its workers by SIGTERM, even when all has gone well. Unless the worker handles that, it runs then too.
    """

    _pending: ClassVar[dict["AtExit", None]] = {}  # the oldest first

    def __init__(self, finish: Callable[[], None]) -> None:
        self._finish = finish
        self._process = os.getpid()
        self._running = threading.Lock()

    def schedule(self) -> None:
        self._register()
        # A worker forgets what its module has registered while it was imported.
        multiprocessing.util.register_after_fork(self, AtExit._register_again)

    def cancel(self) -> None:
        self._pending.pop(self, None)
        self._finalizer.cancel()
        reprieve.release(self)

    @classmethod
    def run_all(cls) -> None:
        tried: set[AtExit] = set()
        while untried := [each for each in cls._pending.copy() if each not in tried]:  # the task may make more
            tried.add(each := untried[-1])
            try:
                each._run()
            except Exception:
                logging.getLogger("tallyrun").exception("a terminated worker's producer has failed")

    def _is_due(self) -> bool:
        return self in self._pending and self._process == os.getpid()

    def _register(self) -> None:
        self._finalizer = multiprocessing.util.Finalize(None, self._run, exitpriority=0)
        self._pending[self] = None
        if _is_worker():
            reprieve.grant(self)

    def _register_again(self) -> None:
        if self._is_due():
            self._register()

    def _run(self) -> None:
        if self._is_due():
            with self._running:
                if self._is_due():
                    self._finish()


reprieve = Reprieve(AtExit.run_all)


def _is_worker() -> bool:
    """One that is still importing its module has a name, but no parent yet."""
    return multiprocessing.current_process().name != "MainProcess"


# From a worker's start: its main thread may be about to set a handler when another makes a producer.
multiprocessing.util.register_after_fork(reprieve, lambda _: replace_default_action())
if _is_worker():
    replace_default_action()


@contextmanager
def released(lock: "threading.RLock") -> Iterator[None]:
    """For a wait on other threads. A signal's handler holds the locks of the call that it has interrupted."""
    depth = 0
    with suppress(RuntimeError):
        while True:
            lock.release()
            depth += 1
    try:
        yield
    finally:
        for _ in range(depth):
            lock.acquire()


def await_answers(
    progress: threading.Condition,
    is_done: Callable[[], bool],
    timeout: Optional[float],
    answering: Container[threading.Thread],
) -> bool:
    if threading.current_thread() in answering and not is_done():
        raise RuntimeError("a producer's callback must not wait for answers, since its own thread gives them")
    return progress.wait_for(is_done, timeout and min(timeout, threading.TIMEOUT_MAX))
