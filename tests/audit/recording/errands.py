"""Clients that an episode sends to a node once."""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import time

from tallyrun.v1 import delivery_pb2, monitoring_pb2, types_pb2

from .node import CALL_TIMEOUT_S, Node
from .readers import Reader, Request, describe

PATIENCE_S = 120


async def stream_ends(node):
    status = await node.monitoring.GetStatus(monitoring_pb2.GetStatusRequest(), timeout=PATIENCE_S, wait_for_ready=True)
    return {member.id: member.next_sequence for member in status.members}


async def hold(folder, member, address, journal, consumer, only):
    """Commits a consumer that never reads, at the streams' present ends.

    It names every stream, or only one. If that makes a new consumer, it holds no other.
    """
    node = Node(folder, member, address, journal)
    ends = [(origin, end) for origin, end in (await stream_ends(node)).items() if only in (None, origin)]
    positions = (types_pb2.Position(origin=origin, next_sequence=end) for origin, end in ends)
    cursor = types_pb2.Cursor(positions=positions)
    request = delivery_pb2.CommitRequest(consumer=consumer, cursor=cursor, only_these_streams=only is not None, rewind=True)
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with node.call("hold", consumer=consumer, cursor=describe(request.cursor)) as call:
                await node.delivery.Commit(request, timeout=CALL_TIMEOUT_S)
            if call["code"] == "OK":
                return
            await asyncio.sleep(0.2)


async def resume(folder, member, address, journal, consumer):
    """Subscribes by the name alone, and notes where the streams begin."""
    node = Node(folder, member, address, journal)
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with node.call("resume", consumer=consumer) as call:
                responses = node.delivery.Subscribe(Request(consumer=consumer), timeout=CALL_TIMEOUT_S)
                call["start"] = describe((await responses.read()).start)
                responses.cancel()
            if "start" in call or call["code"] == "FAILED_PRECONDITION":
                return
            await asyncio.sleep(0.2)


class Rereader(Reader):
    """Reads all that the node retains of one stream, up to where it ends now."""

    name = "rereader"
    _origin = _end = None

    def is_done(self):
        return self.positions[self._origin].next_sequence >= self._end

    async def run(self, origin):
        self._calls = itertools.count(os.getpid() * 1000)  # An earlier one may have read at this node.
        self._origin, self._end = origin, (await stream_ends(self.node))[origin]
        await self.subscribe(Request(origins=[origin], start=Request.START_OLDEST))
        while not self.is_done():
            await self.subscribe(Request(origins=[origin], cursor=types_pb2.Cursor(positions=[self.positions[origin]])))


async def reread(folder, member, address, journal, origin):
    async with asyncio.timeout(PATIENCE_S):
        await Rereader(Node(folder, member, address, journal), random.Random()).run(origin)


async def follow(folder, member, address, journal, program, nodes):
    """Notes what the C++ subscriber reads, until SIGTERM. All of it counts as one call, which begins at its first batches."""
    node, credentials, pipe = Node(folder, member, address, journal), (folder / "api.crt", folder / "api.key"), asyncio.subprocess.PIPE
    follower = await asyncio.create_subprocess_exec(program, nodes, *credentials, stdout=pipe, stderr=pipe)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, follower.terminate)
    fields, begun = {"reader": "follower", "call": os.getpid()}, {}
    with contextlib.suppress(asyncio.IncompleteReadError):
        while True:
            length = int(await follower.stdout.readuntil())
            for run in delivery_pb2.SubscribeResponse.FromString(await follower.stdout.readexactly(length)).runs:
                if run.origin not in begun:
                    begun[run.origin] = run.first_sequence
                    node.note("start", began=time.time(), start=begun, origins=[], cursor={}, consumer="", **fields)
                node.note_run(run, **fields)
    if await follower.wait() != -signal.SIGTERM:
        node.note("follower_failed", said=(await follower.stderr.read()).decode()[-300:])
