"""Futures that know whether anybody has looked at their error, so that none goes unnoticed."""

import logging
import threading
from typing import Any, Optional, Sequence

from .errors import AlreadySaved, OutcomeUnknown
from .process import released
from .promise import Promise


class Unnoticed:
    """The errors of batches that are not saved, or may not be, and that no caller has seen."""

    def __init__(self) -> None:
        self.errors: dict[int, BaseException] = {}  # by their `id`, in the order in which they came

    def raise_gravest(self) -> None:
        """An unknown outcome comes first: after `Refused`, a caller might send all batches anew."""
        if errors := list(self.errors.values()):
            gravest = max(errors, key=lambda error: isinstance(error, OutcomeUnknown))
            self.errors.pop(id(gravest), None)
            raise gravest

    def log(self) -> None:
        errors, self.errors = list(self.errors.values()), {}
        log_failures(f"{len(errors)} batches", errors)


def log_failures(what: str, errors: Sequence[Optional[BaseException]]) -> None:
    unknown = [error for error in errors if isinstance(error, OutcomeUnknown)]
    doubts = f"; the numbers {[error.sequence for error in unknown]} may be saved" if unknown else ""
    if errors:
        logging.getLogger("tallyrun").error("%s got no receipt: %r%s", what, (unknown or errors)[0], doubts)


class Answer(Promise):
    def __init__(self, unnoticed: Unnoticed, producers_lock: "threading.RLock") -> None:
        super().__init__()
        self._unnoticed, self._producers_lock = unnoticed, producers_lock

    def give(self, outcome: Any) -> None:
        if isinstance(outcome, BaseException) and not isinstance(outcome, AlreadySaved):
            self._unnoticed.errors[id(outcome)] = outcome
        super().give(outcome)

    def exception(self, timeout: Optional[float] = None) -> Optional[BaseException]:
        with released(self._producers_lock):
            error = super().exception(timeout)
        self._unnoticed.errors.pop(id(error), None)
        return error

    def result(self, timeout: Optional[float] = None) -> Any:
        try:
            with released(self._producers_lock):
                return super().result(timeout)
        except Exception as error:
            self._unnoticed.errors.pop(id(error), None)
            raise
