import time
from contextlib import suppress
from datetime import datetime, timezone
from operator import attrgetter
from typing import Any, Iterable, NamedTuple, Optional, Union

import grpc

from .errors import Error, reason_of
from .process import own
from .sites import Sites
from .v1 import audit_pb2, certificate_pb2, cuts_pb2, delivery_pb2, monitoring_pb2, submission_pb2, types_pb2

RECONNECT_SECONDS = 0.05

# The node is away, stopping, starting or busy, or has ended a long call. The last two: a proxy has reset the call.
PASSING = {"unavailable", "cancelled", "resource_exhausted", "deadline_exceeded", "internal", "unknown"}
_LEVELS = {
    "majority": submission_pb2.LEVEL_HELD_BY_MAJORITY,
    "committed": submission_pb2.LEVEL_COMMITTED,
    "all": submission_pb2.LEVEL_DELIVERED_TO_ALL,
}


class Position(NamedTuple):
    """How far a reader has come in one stream. The hash lets the node notice another history."""

    next_sequence: int
    hash: bytes = b""


# By origin.
Cursor = dict[int, Position]


def cursor_to_message(cursor: Cursor) -> types_pb2.Cursor:
    return types_pb2.Cursor(
        positions=[
            types_pb2.Position(origin=origin, next_sequence=next_sequence, hash=digest)
            for origin, (next_sequence, digest) in cursor.items()
        ]
    )


def cursor_from_message(cursor: types_pb2.Cursor) -> Cursor:
    return {position.origin: Position(position.next_sequence, position.hash) for position in cursor.positions}


class Node:
    """A connection to a node, for any number of threads. It connects when needed, and again after a break.

    Given a list of a member's several nodes, it follows the one that is in service. If an address is another member's
    or network's, all calls may fail with the Error "invalid_argument".
    `tls_*` are PEM files: all three, or none for a node on loopback. Each call waits for `timeout` seconds
    at most, also for a node that is not listening yet, and then raises Error. Renewed files count from the next call.
    """

    def __init__(self, address="127.0.0.1:7401", *, tls_ca=None, tls_certificate=None, tls_key=None, timeout=10.0):
        tls = [file for file in (tls_ca, tls_key, tls_certificate) if file]
        if len(tls) not in (0, 3):
            raise ValueError("give tls_ca, tls_certificate and tls_key together")
        if not address:
            raise ValueError("give at least one address")
        self._sites = Sites([address] if isinstance(address, str) else list(address), tls)
        self.timeout = timeout
        # Where this node's Producers have seen batches committed that had lost their place, by their first digests.
        self.moved: dict[bytes, types_pb2.Receipt] = {}

    @property
    def submission(self) -> Any:
        return self._sites.channel().submission

    @property
    def delivery(self) -> Any:
        return self._sites.channel().delivery

    @property
    def cuts(self) -> Any:
        return self._sites.channel().cuts

    @property
    def order(self) -> Any:
        return self._sites.channel().order

    @property
    def audit(self) -> Any:
        return self._sites.channel().audit

    @property
    def monitoring(self) -> Any:
        return self._sites.channel().monitoring

    def reconnect(self) -> None:
        """Waits briefly for a node that is away. Only a call that waits makes gRPC reconnect at once."""
        with suppress(grpc.RpcError, ValueError):  # the second, if it is closed meanwhile
            self.submission.Describe(submission_pb2.DescribeRequest(), timeout=0.5, wait_for_ready=True)

    def describe(self, producer: Optional[int] = None, *, begins_turn: bool = False) -> submission_pb2.Identity:
        request = submission_pb2.DescribeRequest(producer=producer, begins_turn=begins_turn)
        return self._call("submission.Describe", request)

    def status(self) -> monitoring_pb2.NodeStatus:
        return self._call("monitoring.GetStatus", monitoring_pb2.GetStatusRequest())

    def wait_for(self, receipts: Union[types_pb2.Receipt, Iterable[types_pb2.Receipt]], level: str):
        """Returns once these batches are "committed", or held by a "majority" or by "all". It outlasts a restart.

        Give it every receipt that matters, not only the last: an earlier batch may have lost its place with the
        node's disk, which is the Error "failed_precondition". Producer.wait_for and `follow` find its new one.
        """
        receipts = [receipts] if isinstance(receipts, types_pb2.Receipt) else receipts
        receipts = [self.moved.get(each.digest, each) for each in receipts]
        # A receipt vouches for the earlier ones of its own incarnation.
        last = {(each.origin, each.incarnation): each for each in sorted(receipts, key=lambda each: each.sequence)}
        deadline = time.monotonic() + self.timeout
        for _, receipt in sorted(last.items()):
            self._await(submission_pb2.AwaitRequest(receipt=receipt, level=_LEVELS[level]), deadline)

    def wait_for_spread(self, committed: Iterable[types_pb2.Receipt], level: str) -> None:
        """As wait_for, for receipts that are known to be committed. It does not matter if they are trimmed by now."""
        deadline = time.monotonic() + self.timeout
        for receipt in committed:
            request = submission_pb2.AwaitRequest(receipt=receipt, level=_LEVELS[level], known_committed=True)
            self._await(request, deadline)

    def follow(self, receipt: types_pb2.Receipt, producer: int, sequence: int, level: str) -> types_pb2.Receipt:
        """As wait_for, for the one batch of that number, wherever it is or comes to be. Returns its receipt there."""
        request = submission_pb2.AwaitRequest(
            receipt=receipt, level=_LEVELS[level], producer=producer, producer_sequence=sequence
        )
        response = self._await(request)
        return response.moved if response.HasField("moved") else receipt

    def certify(self, receipt: types_pb2.Receipt) -> certificate_pb2.CertifiedReceipt:
        """Waits until the batch is committed, and returns the proof of that, for Roster.verify_receipt."""
        receipt = self.moved.get(receipt.digest, receipt)
        request = submission_pb2.AwaitRequest(receipt=receipt, level=_LEVELS["committed"], certify=True)
        return self._await(request).certified

    def cut(self) -> certificate_pb2.Certificate:
        """Every stream as far as this node knows it to be committed, for read_cut and Roster.verify."""
        return self._persist("cuts.GetCut", cuts_pb2.GetCutRequest(), "no cut was certified")

    def holds(self, cut: certificate_pb2.Certificate) -> bool:
        """Whether this node has all of the cut now. A false, foreign or trimmed one is an Error."""
        return self._persist("cuts.HoldsCut", cuts_pb2.HoldsCutRequest(cut=cut), "the node cannot say").held

    def prove(self, cut: certificate_pb2.Certificate, origin: int, sequence: int) -> certificate_pb2.CertifiedReceipt:
        """The proof that any member's batch lies under a certificate, for Roster.verify_receipt."""
        request = cuts_pb2.ProveRequest(certificate=cut, origin=origin, sequence=sequence)
        return self._persist("cuts.Prove", request, f"batch {sequence} was not proven")

    def seek(self, since: datetime, origins: Iterable[int] = ()) -> Cursor:
        """Where a Subscriber must begin, to get all that was saved at or after that time; without a zone, UTC."""
        since = since.replace(tzinfo=since.tzinfo or timezone.utc)
        request = audit_pb2.SeekRequest(time_ms=max(0, int(since.timestamp() * 1000)), origins=origins)
        return cursor_from_message(self._persist("audit.Seek", request, "the node cannot say"))

    def commit(self, consumer: str, cursor: Cursor, *, only_these_streams=False, rewind: bool = False):
        """Tells the network that it may trim what `consumer` has passed. Other streams stay as they are.

        If this creates the consumer, that holds back all streams, or `only_these_streams`.
        The error "out_of_range" means that the positions are stored, but lie where the network may trim already.
        A position behind the consumer's is refused, unless you ask to `rewind`. So is one beyond what the node has.
        After a rewind, nothing is trimmed of the streams that it left out, until a commit names them.
        """
        request = delivery_pb2.CommitRequest(
            consumer=consumer, cursor=cursor_to_message(cursor), only_these_streams=only_these_streams, rewind=rewind
        )
        self._commit(request)

    def commit_cut(self, consumer: str, cut: int, digest: bytes = b"", *, rewind: bool = False) -> None:
        """As `commit`, for a reader of the order that has stored this cut. A digest of another history is refused."""
        self._commit(delivery_pb2.CommitRequest(consumer=consumer, cut=cut, cut_digest=digest, rewind=rewind))

    def _commit(self, request: delivery_pb2.CommitRequest) -> None:
        request.fence = 0
        while (response := self._call("delivery.Commit", request)).HasField("fence"):
            request.fence = response.fence

    def consumers(self) -> "list[delivery_pb2.ListConsumersResponse.Consumer]":
        return list(self._call("delivery.ListConsumers", delivery_pb2.ListConsumersRequest()).consumers)

    def close(self):
        """After its producers and subscribers are closed."""
        self._sites.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def _await(self, request, deadline: Optional[float] = None):
        failure = f"batch {request.receipt.sequence} is not known to have spread so far"
        return self._persist("submission.Await", request, failure, deadline)

    def _persist(self, method: str, request: Any, failure: str, deadline: Optional[float] = None) -> Any:
        """Calls again while the trouble is one that passes."""
        deadline, cause = deadline or time.monotonic() + self.timeout, ""
        while (left := deadline - time.monotonic()) > 0:
            try:
                return self._call(method, request, left)
            except Error as error:
                if error.reason not in PASSING:
                    raise
                if error.reason != "deadline_exceeded":
                    cause = f": {error.args[1]}"
            time.sleep(RECONNECT_SECONDS)
        raise Error("deadline_exceeded", failure + cause)

    def _call(self, method: str, request, timeout: Optional[float] = None):
        """An idle channel learns only from a call that its connection is gone. All these calls may be repeated."""
        deadline = time.monotonic() + (timeout or self.timeout)
        if self._sites.has_choice:
            return self._call_the_chosen(method, request, deadline)
        for is_last in False, True:
            try:
                return attrgetter(method)(self)(request, timeout=deadline - time.monotonic(), wait_for_ready=True)
            except grpc.RpcError as failure:
                if is_last or failure.code() != grpc.StatusCode.UNAVAILABLE:
                    raise Error(reason_of(failure), failure.details()) from None

    def _call_the_chosen(self, method: str, request: Any, deadline: float) -> Any:
        """It does not wait for one node, which might never return. Nor does it stay at one that the client leaves."""
        while True:
            call = own(attrgetter(method)(self).future(request, timeout=deadline - time.monotonic()))
            with suppress(grpc.RpcError, grpc.FutureCancelledError):
                return call.result()
            is_away = call.cancelled() or call.code() == grpc.StatusCode.UNAVAILABLE
            if not is_away or time.monotonic() + RECONNECT_SECONDS >= deadline:
                raise Error("unavailable" if is_away else reason_of(call), call.details())
            self.reconnect()
            time.sleep(RECONNECT_SECONDS)
