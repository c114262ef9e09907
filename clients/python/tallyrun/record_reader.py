"""Reads the records of a subscriber's batches."""

import logging
from collections import deque
from typing import Any, Callable, NamedTuple, Optional

from .envelope import BadEnvelope, unpack_records
from .errors import StreamFault
from .node import Cursor, Position
from .subscriber import Batch, Subscriber

# By origin: the sequence of a batch, and how many of its records have been read. A tentative reader's batch can be
# replaced, so there the hash of its block follows.
HalfRead = dict[int, tuple[Any, ...]]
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

    def __init__(
        self, cursor: Cursor, on_unreadable: OnUnreadable, half_read: Optional[HalfRead], is_tentative: bool
    ) -> None:
        self._cursor: Cursor = dict(cursor)
        self._half_read: HalfRead = dict(half_read or {})
        self._is_tentative = is_tentative
        self._on_unreadable = on_unreadable
        self._batches: deque[Batch] = deque()
        self._payloads: list[bytes] = []  # of the first batch, once it is open
        self._index = 0

    @property
    def cursor(self) -> Cursor:
        """After the batches whose every record was handed out. Store or commit this, never the subscriber's."""
        return dict(self._cursor)

    @property
    def half_read(self) -> HalfRead:
        """What was handed out beyond the cursor."""
        return dict(self._half_read)

    def _add(self, batches: list[Batch], after: Cursor) -> None:
        """A stream that is new to the cursor gets the place where it begins."""
        for batch in batches:
            self._cursor.setdefault(batch.origin, Position(batch.sequence))
        for origin, position in after.items():
            self._cursor.setdefault(origin, position)
        self._batches.extend(batches)

    def _take(self) -> Optional[Record]:
        while not self._payloads:
            if not self._batches:
                return None
            self._open(self._batches[0])
        batch, index = self._batches[0], self._index
        record = Record(batch.origin, batch.sequence, index, batch.producer, self._payloads[index])
        self._index += 1
        place = batch.sequence, self._index
        self._half_read[batch.origin] = (*place, batch.position.hash) if self._is_tentative else place
        if self._index == len(self._payloads):
            self._pass()
        return record

    def _open(self, batch: Batch) -> None:
        sequence, count, *block = self._half_read.get(batch.origin, (0, 0))
        if sequence == batch.sequence and block and block[0] != batch.position.hash:
            raise StreamFault("other_history", f"the half-read batch {sequence} has been replaced", batch.origin)
        try:
            self._payloads = unpack_records(batch.payload)
        except BadEnvelope as why:
            self._on_unreadable(batch, why)
        self._index = count if sequence == batch.sequence else 0
        if self._index >= len(self._payloads):
            self._pass()

    def _pass(self) -> None:
        batch, self._payloads = self._batches.popleft(), []
        self._cursor[batch.origin] = batch.position
        self._half_read.pop(batch.origin, None)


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
        super().__init__(subscriber.cursor, on_unreadable, half_read, subscriber.is_tentative)
        self._subscriber = subscriber

    def __iter__(self) -> "RecordReader":
        return self

    def __next__(self) -> Record:
        while (record := self._take()) is None:
            self._add(next(self._subscriber), self._subscriber.cursor)
        return record
