"""A client belongs to the process that has made it, and ends with that.

A forked child has none of its threads, but shares its sockets. Whatever the child sent or cancelled there would break
its parent's calls.
"""

import ctypes
import multiprocessing.util
import os
import threading
import weakref
from typing import Callable, Container, Optional, TypeVar

from .errors import Error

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


def at_exit(finish: Callable[[], None]) -> multiprocessing.util.Finalize:
    """Unlike atexit, this also runs in a worker of multiprocessing, and never in a forked child."""
    return multiprocessing.util.Finalize(None, finish, exitpriority=0)


def await_answers(
    progress: threading.Condition,
    is_done: Callable[[], bool],
    timeout: Optional[float],
    answering: Container[threading.Thread],
) -> bool:
    if threading.current_thread() in answering and not is_done():
        raise RuntimeError("a producer's callback must not wait for answers, since its own thread gives them")
    return progress.wait_for(is_done, timeout and min(timeout, threading.TIMEOUT_MAX))
