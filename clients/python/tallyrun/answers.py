"""Futures that know whether anybody has looked at their error, so that none goes unnoticed."""

from concurrent.futures import Future
from typing import Any, Optional

from .errors import AlreadySaved, OutcomeUnknown


class Unnoticed:
    """The errors of batches that are not saved, or may not be, and that no caller has seen."""

    def __init__(self) -> None:
        self.errors: dict[int, BaseException] = {}  # by their `id`, in the order in which they came

    def raise_gravest(self) -> None:
        """An unknown outcome comes first: after `Refused`, a caller might send all batches anew."""
        errors = list(self.errors.values())
        if errors:
            raise max(errors, key=lambda error: isinstance(error, OutcomeUnknown))


class Answer(Future[Any]):
    def __init__(self, unnoticed: Unnoticed) -> None:
        super().__init__()
        self._unnoticed = unnoticed

    def set_exception(self, exception: Optional[BaseException]) -> None:
        if exception is not None and not isinstance(exception, AlreadySaved):
            self._unnoticed.errors[id(exception)] = exception
        super().set_exception(exception)

    def exception(self, timeout: Optional[float] = None) -> Optional[BaseException]:
        error = super().exception(timeout)
        self._unnoticed.errors.pop(id(error), None)
        return error

    def result(self, timeout: Optional[float] = None) -> Any:
        try:
            return super().result(timeout)
        except Exception as error:
            self._unnoticed.errors.pop(id(error), None)
            raise
