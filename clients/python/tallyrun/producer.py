import logging
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Callable, Optional

import grpc

from .answers import Answer, Unnoticed
from .commits import Commits
from .errors import Error, OutcomeUnknown, Refused, reason_of
from .node import PASSING, RECONNECT_SECONDS, Node
from .outbox import Entry, Outbox
from .process import AtExit, await_answers, check_own, is_inherited, own, released, reprieve
from .search import Search
from .v1.submission_pb2 import DescribeRequest

_ACCIDENTS = {grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.CANCELLED, grpc.StatusCode.DEADLINE_EXCEEDED}
# Where commits take a millisecond, a call for each would double a producer's work.
_BETWEEN_QUESTIONS_SECONDS = 0.02
# On a narrow link, an answer can wait long behind the batches of a subscriber.
_QUESTION_SECONDS_MIN, _QUESTION_SECONDS_MAX = 1.0, 30.0


class Producer:
    """Signs payloads and has them saved, many at a time, each exactly once. For any number of threads.

    A refused batch is offered again when the node's hint says, for `patience` seconds; later ones may overtake it.
    One whose outcome is unknown is repeated for as long as it takes, unless a proxy keeps rejecting it.
    Only one Producer may use a key at a time.

    It keeps each batch until it is committed, up to `uncommitted_bytes`, and sends it again if the node may have lost
    it. If it is then committed elsewhere, `on_moved` is called with both receipts, on the producer's thread.

    Leaving a `with` block waits for all answers, and raises a Refused or OutcomeUnknown that nobody has looked at.
    It also stays for the commits, within the node's timeout. The program's end waits for `patience` seconds.
    Any other failure that nobody has looked at is logged when the producer ends. A forked child cannot use it.
    """

    def __init__(
        self,
        node: Node,
        key,
        *,
        patience: float = 30.0,
        window_bytes: int = 32 << 20,
        uncommitted_bytes: int = 256 << 20,
        on_moved: Optional[Callable[[Any, Any], None]] = None,
    ):
        self._node, self._patience, self._window_bytes = node, patience, window_bytes
        producer, self._identity = _introduce(node, key)
        self._outbox = Outbox(key, self._identity, producer, uncommitted_bytes, patience)
        # Only while it has left no outcome unknown.
        self._farewell: Optional[DescribeRequest] = DescribeRequest(producer=producer, ends_turn=self._identity.turn)
        self._lock = threading.RLock()
        self._sendable, self._answered, self._searchable = (threading.Condition(self._lock) for _ in range(3))
        self._unanswered: set[Entry] = set()
        self._unanswered_bytes = 0
        self._unnoticed = Unnoticed()
        self._commits = Commits(node.moved, on_moved)
        self._call = self._question = None
        self._closed = False
        self._search = Search(node, self._identity.member, producer, patience)
        self._threads = [
            threading.Thread(target=run, name="tallyrun-producer", daemon=True)
            for run in (self._run, self._look_up, self._watch_commits)
        ]
        for thread in self._threads:
            thread.start()
        self._at_exit = AtExit(own(self)._close_at_exit)
        self._at_exit.schedule()

    def submit(self, payload: bytes, *, sequence: Optional[int] = None) -> Future:
        """Returns a future of the receipt, or of Refused, AlreadySaved or OutcomeUnknown. Blocks on a full window.

        To be exactly once across a crash of this process too, keep a `sequence` with each payload, and submit
        both again afterwards. The future's callbacks run on the producer's threads, and must not block or submit.
        """
        check_own(self)
        reprieve.hold_back()
        deadline = time.monotonic() + self._patience
        answer = Answer(self._unnoticed, self._lock)
        entry = Entry(bytes(memoryview(payload)), deadline, pinned=sequence is not None, future=answer)
        entry.sequence = sequence or 0
        # gRPC would end the whole call over a far too large one.
        limit = self._identity.payload_bytes_max
        if not 0 < len(entry.payload) <= limit:
            failure = entry.failure if entry.payload else Refused  # the limit may once have been higher
            entry.future.give(failure("bad_size", f"a batch has from 1 to {limit} bytes"))
            return entry.future
        with self._answered:
            self._await(lambda: self._closed or self._unanswered_bytes < self._window_bytes)
            if self._closed:
                raise entry.failure("closed", "the producer is closed")
            if error := self._outbox.add(entry, sequence):
                entry.future.give(error)
                return entry.future
            self._unanswered_bytes += entry.cost()
            self._unanswered.add(entry)
            self._sendable.notify_all()
        if self._closed:  # perhaps by a signal's handler, in the midst of this
            self._give_up("closed", "the producer is closed", lambda each: each is entry)
        return entry.future

    def flush(self, timeout: Optional[float] = None) -> bool:
        """Waits until every batch submitted so far is answered, one way or another. False if time ran out first."""
        check_own(self)
        with self._answered:
            self._sendable.notify_all()  # a signal's handler may have interrupted `submit`
            awaited = list(self._unanswered)
            return self._await(lambda: all(entry.is_answered for entry in awaited), timeout)

    def wait_for(self, level: str) -> None:
        """Flushes, and waits within the node's timeout until each batch with a receipt is "committed", wherever.

        With "majority" or "all", so many must hold them too. Refused or OutcomeUnknown means that some batch may have
        lost its place, and could not be saved again.
        """
        self.flush()
        with self._answered:
            awaited = set(self._commits.awaited)
            is_done = self._await(lambda: awaited.isdisjoint(self._commits.awaited), self._node.timeout)
            receipts = self._commits.unconfirmed_at(level)
        self._commits.raise_failure()
        if not is_done:
            raise Error("deadline_exceeded", "some batches are saved, but not known to be committed")
        if level != "committed":
            self._node.wait_for_spread(receipts, level)
            self._commits.on_confirmed(receipts, level)

    def stay_for_commits(self) -> None:
        """As wait_for("committed"), but if time runs out it only logs that: the batches are saved all the same."""
        try:
            self.wait_for("committed")
        except Error as error:
            if error is self._commits.failure:
                raise
            logging.getLogger("tallyrun").warning("%s", error)

    def close(self):
        """Stops at once. An unanswered batch is Refused if never sent and without a `sequence`, else OutcomeUnknown."""
        if is_inherited(self):
            return
        with self._answered:
            self._closed = True
            for call in filter(None, (self._call, self._question)):
                call.cancel()
            self._answered.notify_all()
            self._searchable.notify_all()
        self._search.cancel()
        with released(self._lock):
            for thread in self._threads:
                thread.join()
        self._unnoticed.log()
        self._commits.log_unnoticed()
        self._end_turn()
        self._at_exit.cancel()

    def __enter__(self):
        return self

    def __exit__(self, _kind, error, _trace):
        if is_inherited(self):
            return
        try:
            if error is None or (isinstance(error, SystemExit) and not error.code):
                self.stay_for_commits()
                self._unnoticed.raise_gravest()
        finally:
            self.close()

    def _close_at_exit(self) -> None:
        try:
            if self.flush(self._patience):
                self.stay_for_commits()
        finally:
            self.close()

    def _end_turn(self) -> None:
        """If that is lost, the key's next user only leaves a gap."""
        farewell, self._farewell = self._farewell, None
        if farewell:
            with suppress(grpc.RpcError, Error, ValueError):  # the last, if the node is closed
                self._node.submission.Describe(farewell, timeout=_QUESTION_SECONDS_MIN)

    def _await(self, is_done: Callable[[], bool], timeout: Optional[float] = None) -> bool:
        return await_answers(self._answered, is_done, timeout, self._threads)

    def _run(self):
        try:
            while not self._closed:
                self._converse()
                self._give_up("unreachable", "the node is out of reach", self._is_overdue)
                time.sleep(RECONNECT_SECONDS)
                if not self._closed:
                    self._node.reconnect()
        finally:
            self._closed = True
            self._give_up("closed", "the producer is closed", lambda entry: True)

    def _look_up(self):
        while True:
            with self._searchable:
                self._searchable.wait_for(lambda: self._closed or self._outbox.to_look_up)
                if self._closed:
                    return
                numbers = set(self._outbox.to_look_up)
            digests = self._search.digests_of(numbers, self._outbox.digest_of)
            with self._sendable:
                settled = [pair for each in numbers for pair in self._outbox.on_looked_up(each, digests.get(each))]
                self._sendable.notify_all()
            self._settle(settled)

    def _watch_commits(self):
        seconds = _QUESTION_SECONDS_MIN
        while True:
            with self._answered:
                request = self._answered.wait_for(lambda: self._closed or self._outbox.next_question())
                if self._closed:
                    return
                asked_at = time.monotonic()
                self._question = self._node.submission.Await.future(request, timeout=seconds)
            try:
                response = _await_call(self._question, self._give_up_if_full)
                self._on_committed(request.receipt, response.moved if response.HasField("moved") else request.receipt)
            except grpc.FutureCancelledError:
                continue
            except grpc.RpcError as failure:
                self._on_unconfirmed(request.receipt, failure)
            taken = time.monotonic() - asked_at
            seconds = min(max(2 * taken, _QUESTION_SECONDS_MIN), _QUESTION_SECONDS_MAX)
            time.sleep(max(0.0, _BETWEEN_QUESTIONS_SECONDS - taken))

    def _on_committed(self, asked, receipt):
        with self._sendable:
            entries = self._outbox.on_committed(asked, receipt)
            self._sendable.notify_all()
        self._commits.tell_of_moves(entries)
        with self._answered:
            self._commits.on_committed(entries)
            self._answered.notify_all()

    def _on_unconfirmed(self, asked, failure):
        if reason_of(failure) in PASSING:
            return self._give_up_if_full()
        with self._sendable:
            settled = self._outbox.on_unconfirmed(asked, reason_of(failure), failure.details())
            self._sendable.notify_all()
        self._settle(settled)

    def _give_up_if_full(self) -> None:
        if self._outbox.is_full():
            self._give_up("uncommitted", "too many batches wait for their commit", self._is_overdue)

    def _node_answers(self) -> bool:
        def meanwhile() -> None:
            self._give_up("unreachable", "the node is out of reach", self._is_overdue)
            if self._closed or self._answers_at_once():
                greeting.cancel()

        greeting = own(self._node.submission.Describe.future(DescribeRequest(), timeout=_QUESTION_SECONDS_MAX))
        try:
            identity = _await_call(greeting, meanwhile)
        except grpc.FutureCancelledError:
            return False
        except grpc.RpcError as failure:
            # A node that has left the roster has no identity, but still answers retries.
            if has_left := failure.code() == grpc.StatusCode.FAILED_PRECONDITION:
                self._outbox.on_left(time.monotonic())
            return bool(has_left)
        return (identity.network, identity.member) == (self._identity.network, self._identity.member)

    def _answers_at_once(self) -> bool:
        """An earlier call may hang at a proxy that has since been pointed at the member's other node."""
        try:
            self._node.submission.Describe(DescribeRequest(), timeout=_QUESTION_SECONDS_MIN)
        except grpc.RpcError:
            return False
        return True

    def _converse(self):
        connected, over = threading.Event(), threading.Event()
        with self._sendable:
            if self._closed:
                return
            self._call = self._node.submission.SubmitStream(self._requests(connected, over))
        try:
            # A batch handed to a call that cannot connect would be in doubt for nothing. Only an answer
            # that comes after the call's start shows that the node was there for it.
            if not self._node_answers():
                return
            connected.set()
            for response in self._call:
                with self._sendable:
                    now = time.monotonic()
                    settled = [pair for outcome in response.outcomes for pair in self._outbox.on_outcome(outcome, now)]
                    self._sendable.notify_all()
                    if self._outbox.to_look_up:
                        self._searchable.notify_all()
                self._settle(settled)
        except grpc.RpcError as failure:
            if failure.code() not in _ACCIDENTS:
                with self._sendable:
                    settled = self._outbox.on_rejected(failure.details())
                self._settle(settled)
        finally:
            with self._sendable:
                over.set()
                connected.set()
                for call in filter(None, (self._call, self._question)):
                    call.cancel()
                self._outbox.on_broken()
                self._sendable.notify_all()

    def _requests(self, connected: threading.Event, over: threading.Event):
        """gRPC draws from this on a thread of its own, which may outlive the call."""
        connected.wait()
        while request := self._next_request(over):
            yield request

    def _next_request(self, over: threading.Event):
        with self._sendable:
            # gRPC knows of a break before the thread that reads the answers does.
            while not over.is_set() and not self._call.done():
                if request := self._outbox.next_request(now := time.monotonic()):
                    return request
                rest = self._outbox.resting_until - now
                self._sendable.wait(rest if rest > 0 else None)
        return None

    def _give_up(self, reason: str, message: str, hopeless):
        with self._answered:
            settled = self._outbox.give_up(reason, message, hopeless)
        self._settle(settled)

    def _settle(self, settled):
        with self._answered:
            settled = [(entry, result) for entry, result in settled if self._commits.is_first_answer(entry, result)]
        for entry, result in settled:
            if isinstance(result, OutcomeUnknown):
                self._farewell = None
            entry.future.give(result)
        with self._answered:
            for entry, _ in settled:
                entry.is_answered = True
                self._unanswered.discard(entry)
                self._unanswered_bytes -= entry.cost()
            self._answered.notify_all()

    def _is_overdue(self, entry: Entry) -> bool:
        return self._outbox.is_overdue(entry, time.monotonic())


def _await_call(call: Any, meanwhile: Callable[[], None]) -> Any:
    while True:
        try:
            return call.result(timeout=1)
        except grpc.FutureTimeoutError:
            meanwhile()


def _introduce(node: Node, key):
    """Asks which producer the key is, and its last number. Within the node's timeout, it waits out a start."""
    deadline = time.monotonic() + node.timeout
    while True:
        try:
            # Asking about some producer waits for the node's recovery. Until then its roster may be an old one.
            identity = node.describe(0)
            # A revoked key saves nothing new, but must be able to ask what has become of its batches.
            for producer in (*identity.producers, *identity.revoked_producers):
                if producer.public_key == bytes(key.verify_key):
                    return producer.id, node.describe(producer.id, begins_turn=True)
            raise Refused("unknown_producer", "the roster has no such key among this member's producers")
        except Error as error:
            if error.reason != "unavailable" or time.monotonic() > deadline:
                raise
        time.sleep(RECONNECT_SECONDS)
