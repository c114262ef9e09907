"""Reads from one cut to the next, in the order that every member gets."""

import time
from typing import Iterator, Optional

import grpc

from .errors import CursorError, Error, reason_of
from .node import PASSING, RECONNECT_SECONDS, Cursor, Node, Position, cursor_to_message
from .process import check_own, is_inherited, own
from .subscriber import Batch, take_runs
from .v1.certificate_pb2 import Certificate
from .v1.cuts_pb2 import ReadCutRequest


def cursor_after(cut: Certificate, start: Optional[Cursor] = None) -> Cursor:
    """Where a reader stands that began at `start` and has read all of this cut. It checks no signature."""
    cursor = dict(start or {})
    for origin, tip in ((each.origin, each.tip) for each in cut.tips):
        if tip.next_sequence > cursor.get(origin, Position(1))[0]:
            # A position names the last block that has batches.
            has_batches = int.from_bytes(tip.hash[:8], "little") == tip.mark
            cursor[origin] = Position(tip.next_sequence, tip.hash if has_batches else b"")
    return cursor


def read_cut(
    node: Node,
    cut: Certificate,
    start: Optional[Cursor] = None,
    *,
    seed: bytes = b"",
    progress: Optional[tuple[Cursor, int]] = None,
) -> Iterator[list[Batch]]:
    """Iterates over lists of the batches from `start` up to `cut`, across restarts of the node.

    `start` is where the cut before has ended, and `cursor_after(cut, start)` is where this one ends. To go on
    in the middle of a cut, also give `progress`: the positions after the batches that were applied, and the origin
    of the last. The `seed` may be the cut's height: see cuts.proto.

    Raises CursorError for a cut that cannot be read, and Error if nothing comes for the node's whole timeout.
    """
    request = ReadCutRequest(cut=cut, start=cursor_to_message(start or {}), seed=seed)
    positions, last_origin = progress or ({}, None)
    cursor = {**(start or {}), **positions}
    deadline = time.monotonic() + node.timeout
    while True:
        if last_origin is not None:
            request.progress.last_origin = last_origin
            request.progress.cursor.CopyFrom(cursor_to_message(cursor))
        call = own(node.cuts.ReadCut(request))
        try:
            for response in call:
                last_origin = response.runs[-1].origin
                yield take_runs(response.runs, cursor)
                check_own(call)
                deadline = time.monotonic() + node.timeout
            return
        except grpc.RpcError as failure:
            reason = reason_of(failure)
            if reason not in PASSING:
                raise CursorError(reason, failure.details()) from None
            if time.monotonic() >= deadline:
                raise Error("unavailable", failure.details()) from None
        finally:
            if not is_inherited(call):
                call.cancel()
        time.sleep(RECONNECT_SECONDS)
        node.reconnect()
