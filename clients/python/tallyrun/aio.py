"""Records and subscriptions for asyncio. What would block runs on a thread, and a cancelled call loses nothing.

For the calls of a Node, use asyncio.to_thread.
"""

import asyncio
import threading
from concurrent.futures import Future
from typing import Any, Callable, Optional

from . import record_producer, subscriber
from .node import Cursor, Node
from .record_answers import RecordFuture
from .record_reader import HalfRead, OnUnreadable, Record, Unpacker, log_unreadable

__all__ = ["RecordProducer", "RecordReader", "Subscriber"]


def _start(call: Callable[..., Any], *arguments: Any) -> asyncio.Future[Any]:
    """These waits can be endless. In an executor they would take its threads, and keep the program from ending."""
    future: Future[Any] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(call(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, name="tallyrun-aio", daemon=True).start()
    return asyncio.wrap_future(future)


class RecordProducer:
    """tallyrun.RecordProducer, with the same options. It is open within `async with`."""

    def __init__(self, node: Node, key: Any, **options: Any) -> None:
        self._open = lambda: record_producer.RecordProducer(node, key, **options)

    async def __aenter__(self) -> "RecordProducer":
        self._turn = asyncio.Lock()
        opening = _start(self._open)
        try:
            self._producer: record_producer.RecordProducer = await asyncio.shield(opening)
        except asyncio.CancelledError:
            opening.add_done_callback(lambda _: opening.exception() or _start(opening.result().abort))
            raise
        return self

    async def __aexit__(self, _kind: object, error: Optional[BaseException], _trace: object) -> None:
        try:
            if record_producer.is_success(error):
                await _start(self._producer.close)
        finally:
            await _start(self._producer.abort)

    async def send(self, record: bytes) -> RecordFuture:
        """Waits for room, and returns what to await for the receipt. If it is cancelled, the record is not sent."""
        async with self._turn:
            while (future := self._producer.try_send(record)) is None:
                await _start(self._producer.wait_for_room, 0.1)  # which a cancellation leaves behind
        return future

    async def flush(self) -> None:
        """Waits until every record sent so far is answered, one way or another."""
        await _start(self._producer.flush)

    async def wait_for(self, level: str) -> None:
        await _start(self._producer.wait_for, level)


class _HastySubscriber(subscriber.Subscriber):
    def _await_start(self) -> None:
        """Its constructor runs in the event loop."""


class Subscriber:
    """tallyrun.Subscriber, with the same options, for `async with` and `async for`. `on_fault` runs on a thread."""

    def __init__(self, node: Node, cursor: Optional[Cursor] = None, **options: Any) -> None:
        self._subscriber = _HastySubscriber(node, cursor, **options)
        self.is_tentative = self._subscriber.is_tentative
        # Both are as of the last list that was handed out. The thread may be one ahead.
        self.cursor: Cursor = dict(self._subscriber.cursor)
        self.committed: dict[int, int] = {}
        self._next: Optional[asyncio.Future[Optional[list[subscriber.Batch]]]] = None

    def close(self) -> None:
        self._subscriber.close()

    async def __aenter__(self) -> "Subscriber":
        try:
            await _start(subscriber.Subscriber._await_start, self._subscriber)
        except asyncio.CancelledError:
            self.close()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> "Subscriber":
        return self

    async def __anext__(self) -> list[subscriber.Batch]:
        while self._next is None or not self._next.done():
            if self._next is None:
                self._next = _start(next, self._subscriber, None)
            await asyncio.wait([self._next])
        batches, self._next = self._next.result(), None
        if batches is None:
            raise StopAsyncIteration
        self.cursor, self.committed = dict(self._subscriber.cursor), dict(self._subscriber.committed)
        return batches


class RecordReader(Unpacker):
    """tallyrun.RecordReader, for a Subscriber of this module and `async for`."""

    def __init__(
        self, batches: Subscriber, *, on_unreadable: OnUnreadable = log_unreadable, half_read: Optional[HalfRead] = None
    ) -> None:
        super().__init__(batches.cursor, on_unreadable, half_read, batches.is_tentative)
        self._subscriber = batches

    def __aiter__(self) -> "RecordReader":
        return self

    async def __anext__(self) -> Record:
        while (record := self._take()) is None:
            self._add(await self._subscriber.__anext__(), self._subscriber.cursor)
        return record
