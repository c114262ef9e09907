"""A future whose giver cannot be held up by a signal's handler that has interrupted one of its methods."""

import threading
from concurrent.futures import Future
from typing import Any, Optional

# Nobody else holds a future's lock for more than a few steps.
_INTERRUPTED_AFTER_SECONDS = 2


class _Interrupted(Exception):
    pass


class _Condition(threading.Condition):
    giver: Optional[int] = None

    def __enter__(self) -> bool:
        if self.giver != threading.get_ident():
            return super().__enter__()
        self.giver = None
        if not self.acquire(timeout=_INTERRUPTED_AFTER_SECONDS):
            raise _Interrupted
        return True


class Promise(Future[Any]):
    _condition: _Condition

    def __init__(self) -> None:
        super().__init__()
        self._condition = _Condition()
        self._stand_in: Optional[Future[Any]] = None  # answers until the handler has returned

    def give(self, outcome: Any) -> None:
        """A result, or an exception."""
        self._condition.giver = threading.get_ident()
        try:
            _set(self, outcome)
        except _Interrupted:
            self._stand_in = _set(Future(), outcome)
            threading.Thread(target=_set, args=(self, outcome), name="tallyrun-promise", daemon=True).start()

    def done(self) -> bool:
        return Future.done(self._stand_in or self)

    def exception(self, timeout: Optional[float] = None) -> Optional[BaseException]:
        return Future.exception(self._stand_in or self, timeout)

    def result(self, timeout: Optional[float] = None) -> Any:
        return Future.result(self._stand_in or self, timeout)


def _set(future: Future[Any], outcome: Any) -> Future[Any]:
    if isinstance(outcome, BaseException):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)
    return future
