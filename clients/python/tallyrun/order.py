"""Reads all streams in the network's one order. See order.proto."""

import time
from typing import Callable, Iterator, NamedTuple, Sequence

import grpc

from .errors import CursorError, reason_of
from .node import PASSING, RECONNECT_SECONDS, Cursor, Node, Position
from .process import check_own, is_inherited, own
from .subscriber import Batch, take_runs
from .v1.delivery_pb2 import Run
from .v1.order_pb2 import ReadOrderRequest, ReadOrderResponse

# Refusals that may pass, or may need an operator: the node does not know this user, or has enough readers.
_LASTING = "without TLS", "too many calls"


class CutPart(NamedTuple):
    cut: int
    batches: list[Batch]
    digest: bytes  # empty unless the cut ends with these batches


def _skip_yielded(response: ReadOrderResponse, yielded: list[bytes], runs_before: int) -> Sequence[Run]:
    """A new call may have reached a node that has another cut of that number."""
    repeated = yielded[runs_before:runs_before + len(response.runs)]
    is_shorter = response.digest and runs_before + len(response.runs) < len(yielded)
    if is_shorter or any(run.hash != it for run, it in zip(response.runs, repeated)):
        raise CursorError("failed_precondition",
                          f"the part of cut {response.cut} that was read comes from another history")
    return response.runs[len(repeated):]


def read_order(node: Node, after: int = 0, digest: bytes = b"",
               on_wait: Callable[[str], None] = lambda reason: None) -> Iterator[CutPart]:
    """Iterates for ever over the cuts after that one, across restarts of the node. A large cut has several parts.

    Store a cut's number and digest with its effects, and go on from those. Raises CursorError if the network has no
    order, the digest is of another history, or the next cut is trimmed. Discard the parts of an unfinished cut then.

    Now and then a cut has no batches. `on_wait` is told why the node waits, and "" once that is over.
    """
    yielded: list[bytes] = []  # the block hashes of the next cut's runs, which a new call sends again
    cursor: Cursor = {}
    waiting = ""
    while True:
        runs_received = 0
        call = own(node.order.Read(ReadOrderRequest(after=after, digest=digest)))
        try:
            for response in call:
                if response.waiting.reason != waiting:
                    on_wait(waiting := response.waiting.reason)
                runs = _skip_yielded(response, yielded, runs_received)
                runs_received += len(response.runs)
                yielded += [run.hash for run in runs]
                if response.digest:
                    after, digest, yielded, runs_received = response.cut, response.digest, [], 0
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
