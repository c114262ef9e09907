"""Gathers small records into batches, so that one signature serves many."""

import atexit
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
from .producer import Producer
from .record_answers import Failures, RecordFuture, RecordsUnknown, SharedAnswer

# What a record takes of the buffer besides its bytes, so that empty ones are bounded too.
_RECORD_OVERHEAD = 64


def is_success(ending: Optional[BaseException]) -> bool:
    return ending is None or (isinstance(ending, SystemExit) and not ending.code)


@dataclass(eq=False)
class _Batch:
    due: float
    records: list[bytes] = field(default_factory=list)
    body_bytes: int = 0
    answer: SharedAnswer = field(default_factory=SharedAnswer)


class RecordProducer:
    """Has records saved, each exactly once, in the batches of a Producer of its own. For any number of threads.

    A batch goes when it has `batch_bytes` before `compression` ("none" or "zstd"), or `linger` seconds after its
    first record. Its records are saved together or not at all. A refused or resent batch may be overtaken.

    Leaving a `with` block waits for all answers, and raises a Refused or RecordsUnknown that nobody has looked at.
    After any other end, that is logged. It keeps each batch until it is committed, as a Producer does.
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
        self._unsent: deque[_Batch] = deque()  # only the last takes more records
        self._unanswered: set[_Batch] = set()
        self._unanswered_bytes = 0
        self._failures = Failures()
        self._closed = False
        threading.Thread(target=self._keep_submitting, name="tallyrun-records", daemon=True).start()
        atexit.register(self._close_at_exit)

    def send(self, record: bytes) -> RecordFuture:
        """Blocks while `buffer_bytes` are unanswered. Raises Refused for a record that is too large."""
        while (future := self.try_send(record)) is None:
            self.wait_for_room()
        return future

    def try_send(self, record: bytes) -> Optional[RecordFuture]:
        """Where `send` would block, this takes nothing and returns None."""
        if not isinstance(record, bytes):
            record = bytes(memoryview(record))
        size = len(record)
        if size > RECORD_BYTES_MAX:
            raise Refused("bad_size", f"a record has at most {RECORD_BYTES_MAX} bytes")
        with self._lock:
            if self._closed:
                raise Refused("closed", "the producer is closed")
            if not self._has_room():
                return None
            batch = self._batch_for(size + RECORD_HEADER_BYTES)
            batch.records.append(record)
            batch.body_bytes += size + RECORD_HEADER_BYTES
            self._unanswered_bytes += size + _RECORD_OVERHEAD
            return RecordFuture(batch.answer, len(batch.records) - 1)

    def wait_for_room(self, timeout: Optional[float] = None) -> None:
        """Returns when `try_send` is worth another try."""
        with self._lock:
            if not self._closed and not self._has_room():
                if len(self._unanswered) == 1:  # nothing else would make room
                    self._end_linger()
                self._progress.wait(timeout)

    def flush(self, timeout: Optional[float] = None) -> bool:
        """Waits until every record sent so far is answered, one way or another. False if time ran out first."""
        with self._lock:
            self._end_linger()
            awaited = set(self._unanswered)
            return self._progress.wait_for(lambda: awaited.isdisjoint(self._unanswered), timeout)

    def wait_for(self, level: str) -> None:
        """Flushes, and then does as Producer.wait_for."""
        self.flush()
        self._producer.wait_for(level)

    def raise_unnoticed(self) -> None:
        """Raises the gravest Refused or RecordsUnknown that nobody has looked at, if there is one."""
        self._failures.raise_gravest()

    def close(self) -> None:
        """Waits for all answers, stays for the commits, and raises what has gone unnoticed."""
        try:
            self.flush()
            self._producer.stay_for_commits()
            self.raise_unnoticed()
        finally:
            self.abort()

    def abort(self) -> None:
        """Stops at once. An unanswered record is Refused if it was never sent, and else RecordsUnknown."""
        with self._lock:
            self._closed = True
            self._progress.notify_all()
        self._producer.close()
        self.flush()
        self._failures.log()
        atexit.unregister(self._close_at_exit)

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

    def _has_room(self) -> bool:
        return self._unanswered_bytes < self._buffer_bytes or not self._unanswered

    def _batch_for(self, size: int) -> _Batch:
        if self._unsent:
            batch = self._unsent[-1]
            if batch.body_bytes + size <= self._batch_bytes and len(batch.records) < RECORDS_MAX:
                return batch
        self._end_linger()
        batch = _Batch(time.monotonic() + self._linger)
        self._unsent.append(batch)
        self._unanswered.add(batch)
        return batch

    def _end_linger(self) -> None:
        if self._unsent:
            self._unsent[-1].due = -math.inf
        self._due.notify()

    def _next_due(self) -> Optional[_Batch]:
        with self._lock:
            while self._unsent or not self._closed:
                left = self._unsent[0].due - time.monotonic() if self._unsent else math.inf
                if left <= 0:
                    return self._unsent.popleft()
                self._due.wait(min(left, 3600))
        return None

    def _keep_submitting(self) -> None:
        while batch := self._next_due():
            self._submit(batch)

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
        batch.answer.given.set_result(None)
        if batch.answer.error:
            self._failures.add(batch.answer)
        with self._lock:
            self._unanswered.discard(batch)
            self._unanswered_bytes -= batch.body_bytes + count * (_RECORD_OVERHEAD - RECORD_HEADER_BYTES)
            self._progress.notify_all()
