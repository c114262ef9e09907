"""Which batch has a number, when the node has forgotten its receipt. Only the stream itself can tell."""

import threading
from typing import Callable

import grpc

from .errors import Error
from .node import Node
from .v1.delivery_pb2 import SubscribeRequest


class Search:
    def __init__(self, node: Node, origin: int, producer: int, patience: float):
        self._node, self._origin, self._producer = node, origin, producer
        self._timeout = min(max(patience, node.timeout), 86400)  # gRPC takes no infinity
        self._lock, self._call, self._cancelled = threading.Lock(), None, False

    def digests_of(self, numbers: set[int], digest_of: Callable[[int, bytes], bytes]) -> dict[int, bytes]:
        """Without those that are trimmed, that this client may not read, or that are not found in time."""
        found = {}
        try:
            for batch in self._retained():
                if batch.producer == self._producer and batch.producer_sequence in numbers:
                    found[batch.producer_sequence] = digest_of(batch.producer_sequence, batch.payload)
                    if len(found) == len(numbers):
                        break
        except (Error, grpc.RpcError):
            pass
        if self._call:
            self._call.cancel()
        return found

    def cancel(self):
        with self._lock:
            self._cancelled = True
            if self._call:
                self._call.cancel()

    def _retained(self):
        status = self._node.status()
        own = next((each for each in [*status.members, *status.former_members] if each.id == self._origin), None)
        request = SubscribeRequest(origins=[self._origin], start="START_OLDEST", mode="MODE_TENTATIVE")
        with self._lock:
            if self._cancelled or not own or own.first_sequence >= own.next_sequence:
                return
            self._call = self._node.delivery.Subscribe(request, timeout=self._timeout)
        for response in self._call:
            for run in response.runs:
                yield from run.batches
                if run.first_sequence + len(run.batches) >= own.next_sequence:
                    return
