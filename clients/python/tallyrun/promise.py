"""A future without a lock, so that its giver never waits for a thread that a signal's handler has interrupted.

Future's methods, `wait` and `as_completed` hold `_condition` so that `_state` stands still. Here it only pins what
their own thread sees. See journal/bug-producers-that-wait-or-keep-quiet.md.
"""

import _thread
import logging
import threading
from concurrent.futures import Future
from concurrent.futures._base import FINISHED, RUNNING
from functools import partial
from queue import SimpleQueue
from typing import Any, Callable, Optional

_Call = Callable[[], object]


def _make(call: Optional[_Call]) -> None:
    try:
        if call:
            call()
    except Exception:
        logging.getLogger("concurrent.futures").exception("a future's callback has failed")


class _Calls:
    """Each is made once, by whoever takes it out. That is a single step for the interpreter."""

    def __init__(self) -> None:
        self.are_due = False
        self._calls: dict[object, _Call] = {}

    def add(self, key: object, call: _Call) -> None:
        self._calls[key] = call
        if self.are_due:
            _make(self.take(key))

    def take(self, key: object) -> Optional[_Call]:
        return self._calls.pop(key, None)

    def make_all(self) -> None:
        self.are_due = True
        for key in self._calls.copy():
            _make(self.take(key))


class _View:
    """Takes the place of a Future's condition."""

    def __init__(self) -> None:
        self.wakers = _Calls()
        self._pinned: dict[int, list[bool]] = {}  # by thread; a signal's handler pins on top of what it interrupts

    def is_done(self) -> bool:
        pinned = self._pinned.get(threading.get_ident())
        return pinned[-1] if pinned else self.wakers.are_due

    def acquire(self) -> None:
        self._pinned.setdefault(threading.get_ident(), []).append(self.wakers.are_due)

    def release(self, *_: object) -> None:
        self._pinned[threading.get_ident()].pop()

    __enter__, __exit__ = acquire, release

    def wait(self, timeout: Optional[float]) -> None:
        (gate := threading.Lock()).acquire()
        self.wakers.add(gate, gate.release)
        gate.acquire(timeout=-1 if timeout is None else max(timeout, 0))
        self.wakers.take(gate)
        self._pinned[threading.get_ident()][-1] = self.wakers.are_due


class _Courier:
    """A waiter has locks of its own, so a thread of its own tells it, for as long as it lives."""

    def __init__(self) -> None:
        self.errands: SimpleQueue[Optional[_Call]] = SimpleQueue()
        _thread.start_new_thread(self._run, (self.errands,))

    def __del__(self) -> None:
        self.errands.put(None)

    @staticmethod
    def _run(errands: "SimpleQueue[Optional[_Call]]") -> None:
        while errand := errands.get():
            errand()
            del errand  # which would keep the waiter alive


class _Waiters:
    """Takes the place of a Future's list of the calls of `wait` and `as_completed` that watch it."""

    def __init__(self, promise: "Promise") -> None:
        self._promise, self._view = promise, promise._condition

    def append(self, waiter: Any) -> None:
        if not self._view.is_done():  # or else the waiter has counted it already
            if not hasattr(waiter, "courier"):
                waiter.courier = _Courier()
            self._view.wakers.add(waiter, partial(waiter.courier.errands.put, partial(self._tell, waiter)))

    def remove(self, waiter: Any) -> None:
        self._view.wakers.take(waiter)

    def _tell(self, waiter: Any) -> None:
        (waiter.add_result if self._promise._exception is None else waiter.add_exception)(self._promise)


class Promise(Future[Any]):
    """It is running from the start, since what has been sent cannot be called back."""

    def __init__(self) -> None:
        self._result: Any = None
        self._exception: Optional[BaseException] = None
        self._condition: Any = _View()
        self._callbacks = _Calls()

    def give(self, outcome: Any) -> None:
        """A result, or an exception."""
        assert not self.done()
        if isinstance(outcome, BaseException):
            self._exception = outcome
        else:
            self._result = outcome
        self._condition.wakers.make_all()
        self._callbacks.make_all()

    def done(self) -> bool:
        return self._condition.wakers.are_due

    def add_done_callback(self, fn: Callable[[Any], object]) -> None:
        if self.done():
            _make(partial(fn, self))
        else:
            self._callbacks.add(object(), partial(fn, self))

    @property
    def _state(self) -> str:
        return FINISHED if self._condition.is_done() else RUNNING

    @property
    def _waiters(self) -> _Waiters:
        return _Waiters(self)
