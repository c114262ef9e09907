"""Single questions and bad input, asked again and again beside the load."""

import asyncio
import time

from tallyrun.v1 import delivery_pb2, delivery_pb2_grpc, monitoring_pb2, submission_pb2, types_pb2

from .node import CALL_TIMEOUT_S
from .submitting import Signer, Single

UNUSED_NUMBER = 1 << 40
STALL_S = 1


class Probes:
    def __init__(self, node, random, ledger):
        self._node, self._random, self._ledger = node, random, ledger
        self._signer = Signer(node, "hasty")

    def tasks(self):
        pauses_s = {
            self.describe: 0.1,
            self.fetch: 0.1,
            self.bad_batch: 0.5,
            self.foreign_cursor: 1,
            self.one_bad_position: 1,
            self.stranger: 10,
            self.own_lateness: 0,
        }
        return [self.keep_asking_for_status(), *(self._repeat(probe, pause_s) for probe, pause_s in pauses_s.items())]

    def keep_asking_for_status(self):
        return self._repeat(self.status, 0.4)

    async def _repeat(self, probe, pause_s):
        while not self._node.closing.is_set():
            await probe()
            await asyncio.sleep(pause_s)

    async def status(self):
        with self._node.call("status") as call:
            request = monitoring_pb2.GetStatusRequest()
            status = await self._node.monitoring.GetStatus(request, timeout=CALL_TIMEOUT_S)
            call.update(
                state=status.state,
                roster=status.roster_version,
                waiting_for=list(status.waiting_for),
                first={member.id: member.first_sequence for member in status.members},
                next={member.id: member.next_sequence for member in status.members},
                forked=[member.id for member in status.members if member.forked],
                suspect=[member.id for member in status.members if member.altered_chunks or member.malformed_datagrams],
                absent=[member.id for member in status.members if member.absent],
                silent=[member.id for member in status.members if not member.live],
                pinned_by=list(status.pinned_by),
                conflict=status.roster_conflict,
                beyond_end=[status.beyond_end.first, status.beyond_end.last] if status.HasField("beyond_end") else None,
            )

    async def describe(self):
        producer = self._random.choice(list(self._node.producers.values()))
        with self._node.call("describe", producer=producer) as call:
            request = submission_pb2.DescribeRequest(producer=producer)
            identity = await self._node.submission.Describe(request, timeout=CALL_TIMEOUT_S)
            call.update(last=identity.producer_sequence_last)

    async def fetch(self):
        position = self._ledger.positions[self._random.choice(self._node.origins)]
        back = int(self._random.expovariate(1 / 500)) - 5
        asked = {"origin": position.origin, "sequence": max(1, position.next_sequence - back)}
        with self._node.call("fetch", **asked) as call:
            request = delivery_pb2.FetchRequest(**asked)
            run = await self._node.delivery.Fetch(request, timeout=CALL_TIMEOUT_S)
            self._node.note_run(run, reader="fetch")
            call.update(got=[run.origin, run.first_sequence, len(run.batches)])

    async def bad_batch(self):
        elsewhere = (self._node.member + 1) % len(self._node.origins)
        flaw, changes = self._random.choice(
            [
                ("bad_signature", {"origin": elsewhere}),
                ("unknown_producer", {"producer": 99}),
                ("bad_size", {"payload": b""}),
            ]
        )
        fields = {"payload": b"bad", "producer_sequence": UNUSED_NUMBER, **changes}
        await Single(self._node).attempt(self._signer.sign(**fields), flaw=flaw)

    async def foreign_cursor(self):
        true = self._ledger.positions[self._random.choice(self._node.origins)]
        if not true.hash:
            return
        false = types_pb2.Position(origin=true.origin, next_sequence=true.next_sequence, hash=true.hash[::-1])
        cursor = types_pb2.Cursor(positions=[false])
        request = delivery_pb2.SubscribeRequest(origins=[false.origin], cursor=cursor)
        with self._node.call("foreign_cursor", runs=0) as call:
            async for response in self._node.delivery.Subscribe(request, timeout=2):
                call["runs"] += len(response.runs)

    async def one_bad_position(self):
        """Subscribes to every stream, and reads on until another stream has come after the bad one's fault."""
        positions = dict(self._ledger.positions)
        true = positions[self._random.choice(self._node.origins)]
        if not true.hash:
            return
        foreign = types_pb2.Position(origin=true.origin, next_sequence=true.next_sequence, hash=true.hash[::-1])
        flaw = self._random.choice(["foreign", "oldest"])
        positions[true.origin] = foreign if flaw == "foreign" else types_pb2.Position(origin=true.origin)
        request = delivery_pb2.SubscribeRequest(cursor=types_pb2.Cursor(positions=positions.values()), linger_ms=50)
        with self._node.call("bad_position", origin=true.origin, flaw=flaw, faults=[], served=[], went_on=False) as call:
            responses = self._node.delivery.Subscribe(request, timeout=4)
            async for response in responses:
                call["went_on"] = bool(call["faults"] and response.runs)
                kinds = (fault.kind for fault in response.faults if fault.origin == true.origin)
                call["faults"] += map(delivery_pb2.StreamFault.Kind.Name, kinds)
                call["served"] += [run.first_sequence for run in response.runs if run.origin == true.origin][:1]
                if call["went_on"] or call["served"]:
                    responses.cancel()
                    break

    async def own_lateness(self):
        """On a starved machine the clients stand still too. That excuses nothing, but tells whose silence it was."""
        began = time.time()
        await asyncio.sleep(0.1)
        if time.time() - began > STALL_S:
            self._node.note("stall", began=began)

    async def stranger(self):
        async with self._node.connect(name=None) as channel:
            with self._node.call("stranger"):
                request = delivery_pb2.ListConsumersRequest()
                await delivery_pb2_grpc.DeliveryStub(channel).ListConsumers(request, timeout=2)
