"""Reads the records of a subscriber's batches."""

import logging
from collections import deque
from typing import Callable, NamedTuple, Optional

from .envelope import BadEnvelope, unpack_records
from .node import Cursor, Position
from .subscriber import Batch, Subscriber

# By origin: the sequence of a batch, and how many of its records have been read.
HalfRead = dict[int, tuple[int, int]]
OnUnreadable = Callable[[Batch, BadEnvelope], object]


class Record(NamedTuple):
    origin: int
    sequence: int  # of its batch
    index: int  # type: ignore[assignment]
    producer: int
    payload: bytes


def log_unreadable(batch: Batch, why: BadEnvelope) -> None:
    logging.getLogger("tallyrun").error("batch %d of member %d is passed over: %s", batch.sequence, batch.origin, why)


class Unpacker:
    """Unpacks one batch at a time, and knows how far its records have been taken. No I/O."""

    def __init__(self, cursor: Cursor, on_unreadable: OnUnreadable, half_read: Optional[HalfRead]) -> None:
        # After the batches whose every record was handed out. Store or commit this, never the subscriber's.
        self.cursor: Cursor = dict(cursor)
        # What was handed out beyond the cursor.
        self.half_read: HalfRead = dict(half_read or {})
        self._on_unreadable = on_unreadable
        self._batches: deque[Batch] = deque()
        self._payloads: list[bytes] = []  # of the first batch, once it is open
        self._index = 0

    def _add(self, batches: list[Batch], after: Cursor) -> None:
        """A stream that is new to the cursor gets the place where it begins."""
        for batch in batches:
            self.cursor.setdefault(batch.origin, Position(batch.sequence))
        for origin, position in after.items():
            self.cursor.setdefault(origin, position)
        self._batches.extend(batches)

    def _take(self) -> Optional[Record]:
        while not self._payloads:
            if not self._batches:
                return None
            self._open(self._batches[0])
        batch, index = self._batches[0], self._index
        record = Record(batch.origin, batch.sequence, index, batch.producer, self._payloads[index])
        self._index += 1
        self.half_read[batch.origin] = batch.sequence, self._index
        if self._index == len(self._payloads):
            self._pass()
        return record

    def _open(self, batch: Batch) -> None:
        try:
            self._payloads = unpack_records(batch.payload)
        except BadEnvelope as why:
            self._on_unreadable(batch, why)
        sequence, count = self.half_read.get(batch.origin, (0, 0))
        self._index = count if sequence == batch.sequence else 0
        if self._index >= len(self._payloads):
            self._pass()

    def _pass(self) -> None:
        batch, self._payloads = self._batches.popleft(), []
        self.cursor[batch.origin] = batch.position
        self.half_read.pop(batch.origin, None)


class RecordReader(Unpacker):
    """Iterates over the records of a subscriber, which nothing else may read.

    A plain batch or a bad envelope goes to `on_unreadable`, and reading goes on behind it. If that raises, the batch
    comes again. To resume within a batch, subscribe from the earlier `cursor`, and give the earlier `half_read`.
    """

    def __init__(
        self,
        subscriber: Subscriber,
        *,
        on_unreadable: OnUnreadable = log_unreadable,
        half_read: Optional[HalfRead] = None,
    ) -> None:
        super().__init__(subscriber.cursor, on_unreadable, half_read)
        self._subscriber = subscriber

    def __iter__(self) -> "RecordReader":
        return self

    def __next__(self) -> Record:
        while (record := self._take()) is None:
            self._add(next(self._subscriber), self._subscriber.cursor)
        return record
