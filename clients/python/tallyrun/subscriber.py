import itertools
import threading
import time
from concurrent import futures
from contextlib import suppress
from typing import Any, Callable, Iterable, Iterator, NamedTuple, Optional

import grpc

from .errors import CursorError, Error, StreamFault, reason_of
from .node import RECONNECT_SECONDS, Cursor, Node, Position, cursor_from_message, cursor_to_message
from .process import check_own, is_inherited, own
from .v1 import delivery_pb2
from .v1.delivery_pb2 import SubscribeRequest
from .v1.monitoring_pb2 import GetStatusRequest

# The node's own verdicts. Whatever else ends a call is an accident of the connection.
_FINAL = {
    "out_of_range",
    "failed_precondition",
    "data_loss",
    "invalid_argument",
    "not_found",
    "unimplemented",
    "permission_denied",
}
_UNPLACED = "the node has yet to say which batches are new"
_KINDS = {number: name.removeprefix("KIND_").lower() for name, number in delivery_pb2.StreamFault.Kind.items()}


class Batch(NamedTuple):
    origin: int
    sequence: int
    producer: int
    producer_sequence: int
    payload: bytes
    # Where to resume this origin's stream once the batch is applied.
    position: Position


def take_runs(runs: Iterable[delivery_pb2.Run], cursor: Cursor) -> list[Batch]:
    """Also moves the cursor past them."""
    batches, make = [], tuple.__new__  # A named tuple's own constructor is Python code, and much slower.
    for run in runs:
        origin, block = run.origin, run.hash
        due = max(1, cursor.get(origin, Position(1))[0])
        if run.first_sequence != due:
            raise CursorError("internal", f"the node sent {origin}:{run.first_sequence} in place of {due}")
        for sequence, batch in enumerate(run.batches, due):
            position = cursor[origin] = make(Position, (sequence + 1, block))
            fields = origin, sequence, batch.producer, batch.producer_sequence, batch.payload, position
            batches.append(make(Batch, fields))
    return batches


class Subscriber:
    """Iterates over lists of batches: each stream in order, without gaps or repeats, across restarts of the node.

    A stream begins at its position in `cursor`; else where `consumer` last committed; else at `start`, which is
    "beginning", "oldest" or "new". For a consumer, `start` counts only when it is created.
    With "new", the constructor waits within the node's timeout until the node has fixed that place. A node that
    answers later still counts from when the subscriber was made.

    It gives only committed batches. While they do not commit, `waiting` says why, and `on_wait` is called whenever
    that changes. With the `mode` "tentative" it gives batches sooner, and later a list that may be empty, whenever
    `committed` has moved. One that is taken back meanwhile shows as the fault "other_history".

    When one stream stops or forks, `on_fault` is called with a StreamFault, and the others go on. Without `on_fault`
    it is raised, so that it cannot go unnoticed. CursorError is raised when the subscription as a whole cannot go on.
    What has been raised once is raised again.
    """

    def __init__(
        self,
        node: Node,
        cursor: Optional[Cursor] = None,
        *,
        origins: Iterable[int] = (),
        consumer: str = "",
        start: str = "beginning",
        mode: str = "default",
        linger_ms: int = 0,
        on_fault: Optional[Callable[[StreamFault], None]] = None,
        on_wait: Optional[Callable[[str], None]] = None,
    ):
        # After the last list that was handed out.
        self.cursor: Cursor = dict(cursor or {})
        # By origin, for a tentative reader: the batches before this sequence are committed.
        self.committed: dict[int, int] = {}
        self.is_tentative = mode.lower() == "tentative"
        self.waiting = ""
        self._on_wait = on_wait
        self._node = node
        self._request = SubscribeRequest(
            origins=origins,
            consumer=consumer,
            start=f"START_{start.upper()}",
            mode=f"MODE_{mode.upper()}",
            linger_ms=linger_ms,
        )
        self._on_fault = on_fault
        self._reported = set()  # The node repeats its faults after each break.
        self._lock = threading.RLock()
        self._closed = threading.Event()
        self._call = None
        self._started = False
        self._failure = None
        # Once it has freed so large a block, glibc keeps the memory of one response for the next.
        bytes(16 << 20)
        own(self)
        self._responses = self._follow()
        self._opening: futures.Future[list[Any]] = futures.Future()  # what was read before the first `next`
        self._made_ns = time.monotonic_ns()
        self._is_late = False  # or else the first call stands for the making, and no clock has a say
        if self._request.start == SubscribeRequest.START_NEW:
            self._request.waited_ms, self._request.made_at_ms = 0, time.time_ns() // 1_000_000
            threading.Thread(target=self._open, name="tallyrun-subscriber", daemon=True).start()
        else:
            self._opening.set_result([])
        self._batches = self._unpack()
        self._await_start()

    def __iter__(self):
        return self

    def __next__(self) -> list[Batch]:
        check_own(self)
        # A generator that has raised would seem to have come to its end.
        if self._failure:
            raise self._failure
        try:
            return next(self._batches)
        except BaseException as failure:
            self._failure = failure
            raise

    def close(self):
        """Ends the iteration; from any thread."""
        if is_inherited(self):
            return
        with self._lock:
            self._closed.set()
            if self._call:
                self._call.cancel()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def _open(self) -> None:
        try:
            self._opening.set_result(list(itertools.islice(self._responses, 1)))
        except Exception as failure:
            self._opening.set_exception(failure)

    def _await_start(self) -> None:
        if futures.wait([self._opening], self._node.timeout).done:
            return
        # The first call may not have reached the node yet, and would count from when it does.
        # But an older node that answers has it, and would count from the next. Those name no network.
        with suppress(grpc.RpcError, Error, ValueError):  # the last, if the node is closed
            status = self._node.monitoring.GetStatus(GetStatusRequest(brief=True), timeout=min(self._node.timeout, 1))
            if not status.network:
                return
        with self._lock:
            self._is_late = True
            if self._call and self._request.waited_ms == 0:
                self._call.cancel()

    def _unpack(self) -> Iterator[list[Batch]]:
        try:
            if not self._opening.done():
                self._report_wait(delivery_pb2.SubscribeResponse(waiting={"reason": _UNPLACED}))
            for response in itertools.chain(self._opening.result(), self._responses):
                if (batches := self._advance(response)) or response.committed:
                    yield batches
        finally:
            self.close()

    def _follow(self) -> Iterator[Any]:
        while call := self._subscribe():
            try:
                yield from call
            except grpc.RpcError as failure:
                reason = reason_of(failure)
                is_one_too_many = reason == "resource_exhausted" and self._request.consumer and not self._started
                if reason in _FINAL or is_one_too_many:
                    raise CursorError(reason, failure.details()) from None
                # The machine's directory lacks this user or the node's group. That may need an operator.
                if failure.details().startswith("without TLS") and self._opening.done():
                    yield delivery_pb2.SubscribeResponse(waiting={"reason": failure.details()})
            if not self._closed.wait(RECONNECT_SECONDS):
                self._node.reconnect()

    def _subscribe(self):
        # Even an empty cursor would tell the node that we know better than a consumer that it has lost.
        if self.cursor:
            self._request.cursor.CopyFrom(cursor_to_message(self.cursor))
        with self._lock:
            if self._closed.is_set():
                return None
            if self._is_late and self._request.HasField("waited_ms"):
                self._request.waited_ms = min((time.monotonic_ns() - self._made_ns) // 1_000_000 + 1, 2**32 - 1)
            self._is_late = True
            self._call = self._node.delivery.Subscribe(self._request)
            return self._call

    def _report_faults(self, response):
        # Batches show that their stream has got over a fault that can pass.
        if self._reported:
            passing = ("damaged", "invalid", "incomplete", "stalled")
            self._reported -= {(run.origin, kind) for run in response.runs for kind in passing}
        for told in response.faults:
            fault = StreamFault(_KINDS.get(told.kind, "unspecified"), told.message, told.origin)
            if self._on_fault is None:
                raise fault
            if (fault.origin, fault.reason) not in self._reported:
                self._reported.add((fault.origin, fault.reason))
                self._on_fault(fault)

    def _report_wait(self, response: delivery_pb2.SubscribeResponse) -> None:
        # Each call begins without a wait.
        if (response.HasField("waiting") or response.HasField("start")) and response.waiting.reason != self.waiting:
            self.waiting = response.waiting.reason
            if self._on_wait:
                self._on_wait(self.waiting)

    def _advance(self, response) -> list[Batch]:
        self._report_wait(response)
        self._report_faults(response)
        if response.HasField("start"):
            # From here on the cursor says it all: "new" must not be applied again after a break.
            self.cursor.update(cursor_from_message(response.start))
            self._request.start = SubscribeRequest.START_BEGINNING
            self._started = True
            # Nor may the name go with it: a node that has lost the consumer would take what was read for a commit.
            self._request.consumer = ""
        cursor = dict(self.cursor)
        batches = take_runs(response.runs, cursor)
        self.cursor = cursor
        for position in response.committed:
            self.committed[position.origin] = max(self.committed.get(position.origin, 1), position.next_sequence)
        return batches
