"""Reads all streams in the network's one order. See order.proto."""

import time
from typing import Callable, Iterator, NamedTuple

import grpc

from .errors import CursorError, reason_of
from .node import PASSING, RECONNECT_SECONDS, Cursor, Node, Position
from .process import check_own, is_inherited, own
from .subscriber import Batch, take_runs
from .v1.order_pb2 import ReadOrderRequest

# Refusals that may pass, or may need an operator: the node does not know this user, or has enough readers.
_LASTING = "without TLS", "too many calls"


class CutPart(NamedTuple):
    cut: int
    batches: list[Batch]
    digest: bytes  # empty unless the cut ends with these batches


def read_order(node: Node, after: int = 0, digest: bytes = b"",
               on_wait: Callable[[str], None] = lambda reason: None) -> Iterator[CutPart]:
    """Iterates for ever over the cuts after that one, across restarts of the node. A large cut has several parts.

    Store a cut's number and digest with its effects, and go on from those. Raises CursorError if the network has no
    order, the digest is of another history, or the next cut is trimmed.

    Now and then a cut has no batches. `on_wait` is told why the node waits, and "" once that is over.
    """
    runs_yielded = 0  # of the next cut, which a new call sends again
    cursor: Cursor = {}
    waiting = ""
    while True:
        runs_received = 0
        call = own(node.order.Read(ReadOrderRequest(after=after, digest=digest)))
        try:
            for response in call:
                if response.waiting.reason != waiting:
                    on_wait(waiting := response.waiting.reason)
                runs = response.runs[runs_yielded - runs_received:]
                runs_received += len(response.runs)
                runs_yielded = max(runs_yielded, runs_received)
                if response.digest:
                    after, digest, runs_yielded, runs_received = response.cut, response.digest, 0, 0
                for run in runs:
                    cursor.setdefault(run.origin, Position(run.first_sequence))
                if runs or response.digest:
                    yield CutPart(response.cut, take_runs(runs, cursor), response.digest)
                check_own(call)
        except grpc.RpcError as failure:
            if (reason := reason_of(failure)) not in PASSING:
                raise CursorError(reason, failure.details()) from None
            if failure.details().startswith(_LASTING) and failure.details() != waiting:
                on_wait(waiting := failure.details())
        finally:
            if not is_inherited(call):
                call.cancel()
        time.sleep(RECONNECT_SECONDS)
        node.reconnect()
