"""A result for each record. A batch's records share one answer, since a Future for each would cost most of the time."""

import asyncio
import threading
from typing import Any, Callable, Generator, NamedTuple, Optional

from .answers import log_failures
from .errors import AlreadySaved, OutcomeUnknown
from .process import released
from .promise import Promise


class RecordReceipt(NamedTuple):
    batch: Any  # the batch's receipt
    index: int  # type: ignore[assignment]


class RecordsUnknown(OutcomeUnknown):
    """The record's batch may be saved. To find out, give `envelope` and `sequence` to Producer.submit, once."""

    def __init__(self, unknown: OutcomeUnknown, envelope: bytes) -> None:
        super().__init__(unknown.reason, unknown.args[1], unknown.sequence)
        self.envelope = envelope


class SharedAnswer:
    def __init__(self, producers_lock: "threading.RLock") -> None:
        self.producers_lock = producers_lock
        self.receipt: Any = None
        self.error: Optional[BaseException] = None
        self.unnoticed = bytearray()  # 1 for each record whose error no caller has seen
        self.given = Promise()
        self.given_in_loop: dict[asyncio.AbstractEventLoop, asyncio.Future[None]] = {}

    def fail(self, error: BaseException, count: int) -> None:
        self.unnoticed = bytearray([not isinstance(error, AlreadySaved)]) * count
        self.error = error


class Failures:
    """The answers of records that are not saved, or may not be, until a caller has seen them."""

    _KEPT_MAX = 1024

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._answers: list[SharedAnswer] = []

    def add(self, answer: SharedAnswer) -> None:
        with self._lock:
            self._answers.append(answer)
            if len(self._answers) == 2 * self._KEPT_MAX:
                ranked = self._take_ranked()
                self._answers = ranked[:self._KEPT_MAX]
                _log(ranked[self._KEPT_MAX:])

    def raise_gravest(self) -> None:
        with self._lock:
            ranked = self._take_ranked()
            self._answers = ranked[1:]
        if ranked and ranked[0].error:
            raise ranked[0].error

    def log(self) -> None:
        _log(self._take_ranked())

    def _take_ranked(self) -> list[SharedAnswer]:
        """An unknown outcome comes first: after `Refused`, a caller might send all records anew."""
        with self._lock:
            answers, self._answers = [answer for answer in self._answers if 1 in answer.unnoticed], []
        return sorted(answers, key=lambda answer: not isinstance(answer.error, OutcomeUnknown))


def _log(ranked: list[SharedAnswer]) -> None:
    count = sum(answer.unnoticed.count(1) for answer in ranked)
    log_failures(f"{count} records", [answer.error for answer in ranked])


class RecordFuture:
    """Like the future of Producer.submit, with a RecordReceipt as its result. A coroutine can await it."""

    __slots__ = ("_answer", "_index")

    def __init__(self, answer: SharedAnswer) -> None:
        self._answer, self._index = answer, -1  # until its batch is sealed

    def done(self) -> bool:
        return self._answer.receipt is not None or self._answer.error is not None

    def exception(self, timeout: Optional[float] = None) -> Optional[BaseException]:
        if not self.done():
            with released(self._answer.producers_lock):
                self._answer.given.result(timeout)
        if self._answer.error:
            self._answer.unnoticed[self._index] = 0
        return self._answer.error

    def result(self, timeout: Optional[float] = None) -> RecordReceipt:
        if self._answer.receipt is None and (error := self.exception(timeout)):
            raise error.with_traceback(None)  # which would grow with each record
        return RecordReceipt(self._answer.receipt, self._index)

    def add_done_callback(self, callback: Callable[["RecordFuture"], object]) -> None:
        """It runs on the producer's threads, and must not block or send."""
        self._answer.given.add_done_callback(lambda _: callback(self))

    def __await__(self) -> Generator[Any, None, RecordReceipt]:
        if not self.done():
            loop, waiters = asyncio.get_running_loop(), self._answer.given_in_loop
            if loop not in waiters:
                waiters[loop] = asyncio.wrap_future(self._answer.given)
            yield from asyncio.shield(waiters[loop]).__await__()
        return self.result()
