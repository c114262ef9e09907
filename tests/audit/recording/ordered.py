"""Readers of the one order. They wait until the governors have turned it on."""

import asyncio
import itertools
import random

from tallyrun.v1 import delivery_pb2, order_pb2, order_pb2_grpc

from .node import CALL_TIMEOUT_S, Node
from .producers import LAST_WORDS

CONSUMER = "ordered"


class OrderedLedger:
    """Goes on from the last whole cut, and commits its number. Beside it, older cuts are read again."""

    def __init__(self, node: Node, random: random.Random) -> None:
        self._node, self._random = node, random
        self._order = order_pb2_grpc.OrderStub(node.connect())
        self._digests = [b""]  # by number
        self._closed: set[int] = set()
        self._calls = itertools.count()

    async def run(self) -> None:
        await asyncio.gather(self._follow(), self._commit(), self._replay())

    def _has_begun(self) -> bool:
        return len(self._digests) > 1

    async def _follow(self) -> None:
        node = self._node
        while self._closed != set(node.origins) and (self._has_begun() or not node.closing.is_set()):
            await self._read("ledger", len(self._digests) - 1, self._digests[-1], self._random.uniform(3, 12))
            await asyncio.sleep(0.1 if self._has_begun() else 0.5)

    async def _commit(self) -> None:
        while not self._node.closing.is_set():
            if self._has_begun():
                request = delivery_pb2.CommitRequest(consumer=CONSUMER, cut=len(self._digests) - 1)
                with self._node.call("commit_cut", cut=request.cut):
                    await self._node.delivery.Commit(request, timeout=CALL_TIMEOUT_S)
            await asyncio.sleep(self._random.uniform(0.5, 3))

    async def _replay(self) -> None:
        """Some of these cuts are trimmed, and some were fetched after a lost disk."""
        while not self._node.closing.is_set():
            await asyncio.sleep(1)
            if self._has_begun():
                after = max(1, len(self._digests) - 1 - int(self._random.expovariate(1 / 150)))
                true = self._digests[after]
                reader, digest = self._random.choice([("replay", true), ("replay", b""), ("foreign", true[::-1])])
                await self._read(reader, after, digest, 2, cuts_max=10)

    async def _read(self, reader: str, after: int, digest: bytes, seconds: float, cuts_max: int | None = None) -> None:
        node, runs, payloads = self._node, [], []
        fields = {"reader": reader, "call": next(self._calls), "after": after}
        with node.call("read_order", **fields):
            responses = self._order.Read(order_pb2.ReadOrderRequest(after=after, digest=digest), timeout=seconds)
            async for response in responses:
                for run in response.runs:
                    node.note_run(run, reader="ordered")
                    runs.append([run.origin, run.first_sequence, len(run.batches)])
                    payloads.append((run.origin, run.batches[-1].payload))
                if not response.digest:
                    continue
                node.note("cut", number=response.cut, digest=response.digest[:8].hex(), runs=runs, **fields)
                if reader == "ledger":
                    self._digests.append(response.digest)
                    self._closed.update(origin for origin, payload in payloads if payload == LAST_WORDS)
                runs, payloads = [], []
                if cuts_max and response.cut >= after + cuts_max:
                    responses.cancel()
                    break
