"""Readers of three kinds. Each subscription is short, so that resuming is tried all the time."""

import asyncio
import itertools

from tallyrun.v1 import delivery_pb2, monitoring_pb2, types_pb2

from .node import CALL_TIMEOUT_S
from .producers import LAST_WORDS

Request = delivery_pb2.SubscribeRequest


def cursor_of(positions):
    return types_pb2.Cursor(positions=list(positions.values()))


def describe(cursor):
    return {position.origin: max(position.next_sequence, 1) for position in cursor.positions}


class Reader:
    name = None
    event = "subscribe"

    def __init__(self, node, random):
        self.node, self.random = node, random
        self.positions = {o: types_pb2.Position(origin=o, next_sequence=1) for o in node.origins}
        self.closed, self.committed = set(), {}
        self._calls = itertools.count()

    def is_done(self):
        return self.closed == set(self.node.origins)

    async def subscribe(self, request, dawdle_s=0):
        """Reads until the call breaks or its time is up, and gives its status."""
        fields = {"reader": self.name, "call": next(self._calls), "origins": list(request.origins)}
        asked = {"cursor": describe(request.cursor), "consumer": request.consumer}
        faulted = False
        with self.node.call(self.event, **fields, **asked) as call:
            responses = self.node.delivery.Subscribe(request, timeout=self.random.uniform(3, 12))
            async for response in responses:
                if response.HasField("start"):
                    start = describe(response.start)
                    self.node.note("start", began=call["began"], start=start, **fields, **asked)
                    if self.is_behind(start):
                        responses.cancel()
                        break
                    self.on_start(response.start)
                for run in response.runs:
                    self.node.note_run(run, reader=self.name, call=fields["call"])
                    self._advance(run)
                    call.setdefault("lowest", run.first_sequence)
                    call["highest"] = run.first_sequence + len(run.batches) - 1
                for fault in response.faults:
                    kind = delivery_pb2.StreamFault.Kind.Name(fault.kind)
                    self.node.note("stream_fault", origin=fault.origin, kind=kind, message=fault.message, **fields)
                # A stream that has stopped is taken up again by the next call, unless it has forked.
                stopped = any(fault.kind != delivery_pb2.StreamFault.KIND_FORKED for fault in response.faults)
                if self.is_done() or (stopped and not request.origins):
                    faulted = stopped
                    responses.cancel()
                    break
                await asyncio.sleep(dawdle_s)
        await asyncio.sleep(0.1)
        return "FAULT" if faulted else call["code"]

    def is_behind(self, start):
        return False

    def on_start(self, cursor):
        self.positions.update({position.origin: position for position in cursor.positions})

    def _advance(self, run):
        after = run.first_sequence + len(run.batches)
        position = types_pb2.Position(origin=run.origin, next_sequence=after, hash=run.hash)
        self.positions[run.origin] = position
        if run.batches[-1].payload == LAST_WORDS:
            self.closed.add(run.origin)

    async def name_every_stream(self):
        """After a lost disk, a stream stays lost until it is named, even if nothing of it was ever read."""
        with self.node.call("streams"):
            status = await self.node.monitoring.GetStatus(monitoring_pb2.GetStatusRequest(), timeout=CALL_TIMEOUT_S)
            for member in (*status.members, *status.former_members):
                self.positions.setdefault(member.id, types_pb2.Position(origin=member.id, next_sequence=1))

    async def commit(self):
        await self.name_every_stream()
        request = delivery_pb2.CommitRequest(consumer=self.name, cursor=cursor_of(self.positions))
        self.committed = describe(request.cursor)
        with self.node.call("commit", reader=self.name, cursor=self.committed) as call:
            await self.node.delivery.Commit(request, timeout=CALL_TIMEOUT_S)
        return call["code"] == "OK"

    async def keep_committing(self):
        """Stops at the close, so that the streams' ends stay for the last sweep."""
        while not self.node.closing.is_set():
            await self.commit()
            await asyncio.sleep(self.random.uniform(0.5, 3))


class Ledger(Reader):
    """Keeps its own cursor, and commits it only to hold back trimming."""

    name = "ledger"

    def on_start(self, cursor):
        pass

    async def run(self):
        while not self.is_done():
            await self.subscribe(Request(cursor=cursor_of(self.positions), linger_ms=10))


class Named(Reader):
    """Resumes by name alone. Once told that its cursor is lost, it brings its own."""

    name = "named"
    _lost = False

    def is_behind(self, start):
        """Its own commit has overtaken the subscription. Going back behind that would take batches that it has let go."""
        return any(start.get(origin, 1) < position for origin, position in self.committed.items())

    async def run(self):
        while not self.is_done():
            await self.name_every_stream()
            cursor = cursor_of(self.positions) if self._lost or self.node.closing.is_set() else None
            request = Request(consumer=self.name, cursor=cursor, linger_ms=50)
            if await self.subscribe(request) == "FAILED_PRECONDITION":
                self._lost = True

    async def commit(self):
        was_lost = self._lost
        if (confirmed := await super().commit()) and was_lost:
            self._lost = False
        return confirmed


class Browser(Reader):
    """Reads one stream from its oldest or newest batch, often slowly, and so from the disk."""

    name = "browser"

    async def run(self):
        while not self.node.closing.is_set():
            start = self.random.choice([Request.START_OLDEST, Request.START_OLDEST, Request.START_NEW])
            request = Request(origins=[self.random.choice(self.node.origins)], start=start, waited_ms=0)
            await self.subscribe(request, dawdle_s=self.random.choice([0, 0.5]))


class Historian(Reader):
    """Reads all that the node retains of each former member's stream, again and again."""

    name = "historian"
    event = "recall"

    async def run(self):
        while not self.node.closing.is_set():
            former = []
            with self.node.call("former") as call:
                request = monitoring_pb2.GetStatusRequest()
                former = (await self.node.monitoring.GetStatus(request, timeout=CALL_TIMEOUT_S)).former_members
                call["ends"] = [[m.id, m.end_sequence] for m in former if m.HasField("end_sequence")]
            requests = [Request(origins=[member.id], start=Request.START_OLDEST) for member in former]
            await asyncio.gather(asyncio.sleep(2), *map(self.subscribe, requests))


class Sweeper(Reader):
    """Reads all that the node retains, once, after the last fault."""

    name = "sweeper"

    async def run(self):
        resume = None
        while not self.is_done():
            code = await self.subscribe(Request(cursor=resume, start=Request.START_OLDEST))
            resume = cursor_of(self.positions) if code == "DEADLINE_EXCEEDED" else None
            if resume is None and not self.is_done():
                self.closed.clear()  # It begins again, and must reach every end again.
