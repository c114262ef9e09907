"""Gathers small records into batches, so that one signature serves many."""

import math
import threading
import time
from collections import deque
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Callable, Optional

from .envelope import BODY_BYTES_MAX, COMPRESSIONS, RECORD_BYTES_MAX, RECORD_HEADER_BYTES, RECORDS_MAX, pack_records
from .errors import OutcomeUnknown, Refused
from .node import Node
from .process import AtExit, await_answers, check_own, is_inherited, own, released, reprieve
from .producer import Producer
from .record_answers import Failures, RecordFuture, RecordsUnknown, SharedAnswer

# What a record takes of the buffer besides its bytes, so that empty ones are bounded too.
_RECORD_OVERHEAD = 64


def is_success(ending: Optional[BaseException]) -> bool:
    return ending is None or (isinstance(ending, SystemExit) and not ending.code)


@dataclass(eq=False)
class _Batch:
    due: float
    answer: SharedAnswer
    offers: list[tuple[bytes, RecordFuture]] = field(default_factory=list)
    body_bytes: int = 0
    is_sealed: bool = False
    records: list[bytes] = field(default_factory=list)  # those offered before it was sealed
    is_answered: bool = False

    def has_room(self, size: int, batch_bytes: int) -> bool:
        return not self.is_sealed and self.body_bytes + size <= batch_bytes and len(self.offers) < RECORDS_MAX

    def seal(self) -> None:
        for index, (record, future) in enumerate(self.offers):
            future._index = index
            self.records.append(record)
        self.offers, self.is_sealed = [], True


class RecordProducer:
    """Has records saved, each exactly once, in the batches of a Producer of its own. For any number of threads.

    A batch goes when it has `batch_bytes` before `compression` ("none" or "zstd"), or `linger` seconds after its
    first record. Its records are saved together or not at all. A refused or resent batch may be overtaken.

    Leaving a `with` block waits for all answers, and raises a Refused or RecordsUnknown that nobody has looked at.
    After any other end, that is logged. It keeps each batch until it is committed, as a Producer does.
    A signal's handler may send, flush and close. A forked child cannot use it.
    """

    def __init__(
        self,
        node: Node,
        key: Any,
        *,
        linger: float = 0.005,
        batch_bytes: int = 256 << 10,
        buffer_bytes: int = 32 << 20,
        # zstd spends CPU in vain on encrypted or compact records. Turn it on for text: see journal/records.md.
        compression: str = "none",
        patience: float = 30.0,
        on_moved: Optional[Callable[[Any, Any], None]] = None,
    ) -> None:
        if compression not in COMPRESSIONS:
            raise ValueError(f"compression is one of {COMPRESSIONS}")
        self._linger, self._batch_bytes, self._buffer_bytes = linger, min(batch_bytes, BODY_BYTES_MAX), buffer_bytes
        self._compression, self._patience = compression, patience
        self._producer = Producer(node, key, patience=patience, on_moved=on_moved)
        self._lock = threading.RLock()
        self._due, self._progress = threading.Condition(self._lock), threading.Condition(self._lock)
        self._unsent: deque[_Batch] = deque()
        self._filling = _Batch(math.inf, SharedAnswer(self._lock), is_sealed=True)
        self._sent: set[_Batch] = set()  # and unanswered
        self._unanswered_bytes = 0
        self._failures = Failures()
        self._closed = self._has_ended = False
        self._thread = threading.Thread(target=self._keep_submitting, name="tallyrun-records", daemon=True)
        self._thread.start()
        self._at_exit = AtExit(own(self)._close_at_exit)
        self._at_exit.schedule()

    def send(self, record: bytes) -> RecordFuture:
        """Blocks while `buffer_bytes` are unanswered. Raises Refused for a record that is too large."""
        while (future := self.try_send(record)) is None:
            self.wait_for_room()
        return future

    def try_send(self, record: bytes) -> Optional[RecordFuture]:
        """Where `send` would block, this takes nothing and returns None."""
        check_own(self)
        reprieve.hold_back()
        if not isinstance(record, bytes):
            record = bytes(memoryview(record))
        size = len(record)
        if size > RECORD_BYTES_MAX:
            raise Refused("bad_size", f"a record has at most {RECORD_BYTES_MAX} bytes")
        with self._lock:
            if not self._closed and not self._has_room():
                return None
            self._unanswered_bytes += size + _RECORD_OVERHEAD
            # A signal's handler may flush between any two steps, and gives up the lock while it waits.
            while not self._closed:
                batch = self._batch_for(size + RECORD_HEADER_BYTES)
                batch.body_bytes += size + RECORD_HEADER_BYTES
                batch.offers.append((record, future := RecordFuture(batch.answer)))
                if not (batch.is_sealed or self._closed) or future._index >= 0:
                    return future
            raise Refused("closed", "the producer is closed")

    def wait_for_room(self, timeout: Optional[float] = None) -> None:
        """Returns when `try_send` is worth another try."""
        check_own(self)
        with self._lock:
            self._await(self._make_room, timeout)

    def flush(self, timeout: Optional[float] = None) -> bool:
        """Waits until every record sent so far is answered, one way or another. False if time ran out first."""
        check_own(self)
        with self._lock:
            self._end_linger()
            awaited = [*reversed(self._unsent), *self._sent]
            return self._await(lambda: all(map(self._is_over, awaited)), timeout)

    def wait_for(self, level: str) -> None:
        """Flushes, and then does as Producer.wait_for."""
        self.flush()
        with released(self._lock):
            self._producer.wait_for(level)

    def raise_unnoticed(self) -> None:
        """Raises the gravest Refused or RecordsUnknown that nobody has looked at, if there is one."""
        self._failures.raise_gravest()

    def close(self) -> None:
        """Waits for all answers, stays for the commits, and raises what has gone unnoticed."""
        if is_inherited(self):
            return
        try:
            self.flush()
            with released(self._lock):
                self._producer.stay_for_commits()
            self.raise_unnoticed()
        finally:
            self.abort()

    def abort(self) -> None:
        """Stops at once. An unanswered record is Refused if it was never sent, and else RecordsUnknown."""
        if is_inherited(self):
            return
        with self._lock:
            self._closed = True
            self._progress.notify_all()
        with released(self._lock):
            self._producer.close()
        self.flush()
        self._failures.log()
        self._at_exit.cancel()

    def __enter__(self) -> "RecordProducer":
        return self

    def __exit__(self, _kind: object, error: Optional[BaseException], _trace: object) -> None:
        if is_success(error):
            self.close()
        else:
            self.abort()

    def _close_at_exit(self) -> None:
        try:
            if self.flush(self._patience):
                self._producer.stay_for_commits()
        finally:
            self.abort()

    def _await(self, is_done: Callable[[], bool], timeout: Optional[float]) -> bool:
        return await_answers(self._progress, is_done, timeout, (self._thread, *self._producer._threads))

    def _is_over(self, batch: _Batch) -> bool:
        """One that was begun after the end has only a record whose `send` has raised."""
        return batch.is_answered or (self._has_ended and not batch.is_sealed)

    def _has_room(self) -> bool:
        return self._unanswered_bytes < self._buffer_bytes or not (self._unsent or self._sent)

    def _make_room(self) -> bool:
        has_room = self._closed or self._has_room()
        if not has_room and not self._sent:  # nothing else would
            self._end_linger()
        return has_room

    def _batch_for(self, size: int) -> _Batch:
        batch = self._filling
        if not batch.has_room(size, self._batch_bytes):
            batch.due = -math.inf
            batch = _Batch(time.monotonic() + self._linger, SharedAnswer(self._lock))
            self._unsent.append(batch)
            self._due.notify()  # before a signal's handler can add to it, and wait for its answer
            self._filling = batch
        return batch

    def _end_linger(self) -> None:
        for batch in list(self._unsent):
            batch.due = -math.inf
        self._due.notify()

    def _next_due(self) -> Optional[_Batch]:
        with self._lock:
            while self._unsent or not self._closed:
                left = self._unsent[0].due - time.monotonic() if self._unsent else math.inf
                if left <= 0:
                    batch = self._unsent.popleft()
                    batch.seal()
                    self._sent.add(batch)
                    return batch
                self._due.wait(min(left, 3600))
            self._has_ended = True
        return None

    def _keep_submitting(self) -> None:
        while batch := self._next_due():
            if batch.records:
                self._submit(batch)
            else:
                self._settle(batch, None)

    def _submit(self, batch: _Batch) -> None:
        def settle(future: Future[Any]) -> None:
            error = future.exception()
            if isinstance(error, OutcomeUnknown):
                error = RecordsUnknown(error, envelope)
            self._settle(batch, error or future.result())

        try:
            envelope = pack_records(batch.records, self._compression)
            submitted = self._producer.submit(envelope)
        except Exception as error:
            self._settle(batch, error)
        else:
            submitted.add_done_callback(settle)

    def _settle(self, batch: _Batch, outcome: Any) -> None:
        count = len(batch.records)
        if isinstance(outcome, BaseException):
            batch.answer.fail(outcome, count)
        else:
            batch.answer.receipt = outcome
        batch.answer.given.give(None)
        if batch.answer.error:
            self._failures.add(batch.answer)
        with self._lock:
            batch.is_answered = True
            self._sent.discard(batch)
            self._unanswered_bytes -= sum(map(len, batch.records)) + count * _RECORD_OVERHEAD
            self._progress.notify_all()
