"""A client that opens more calls, and sends larger requests, than it may."""

import asyncio

import grpc

from .node import CALL_TIMEOUT_S, Node

CALLS = {"Delivery/Subscribe": ("reader", 300), "Submission/SubmitStream": ("submitter", 100), "Submission/Submit": ("submitter", 1100)}
CALLS_A_CONNECTION = 50
OPEN_S = 20  # A call has 30 s for its request.
SIZES = {"Delivery/ListConsumers": 4 << 10, "Delivery/Subscribe": 256 << 10, "Submission/Submit": 17 << 20}


async def open_calls(node, path, role, count):
    """None sends a request, so each one stays open until its deadline, unless the node ends it."""
    channels = [node.connect(f"role-{role}") for _ in range(count // CALLS_A_CONNECTION)]
    await asyncio.gather(*(channel.channel_ready() for channel in channels))
    calls = [channel.stream_stream(f"/tallyrun.v1.{path}")(timeout=OPEN_S) for channel in channels * CALLS_A_CONNECTION]
    refusals = [code.name for call in calls if (code := await call.code()) != grpc.StatusCode.DEADLINE_EXCEEDED]
    node.note("crowd", method=path.split("/")[1], open=count - len(refusals), codes=sorted(set(refusals)))
    await asyncio.gather(*(channel.close() for channel in channels))


def padding(size):
    """A message of so many bytes, with one field that no request has. Its length takes four."""
    length = size - 5
    return bytes([15 << 3 | 2, *(length >> shift & 0x7F | 0x80 for shift in (0, 7, 14)), length >> 21]) + bytes(length)


async def send_padding(node, path, size):
    async with node.connect() as channel:
        with node.call("large_request", method=path.split("/")[1], size=size):
            await channel.unary_stream(f"/tallyrun.v1.{path}")(padding(size), timeout=6 * CALL_TIMEOUT_S).read()


async def crowd(folder, member, address, journal):
    node = Node(folder, member, address, journal)
    for path, size in SIZES.items():
        await send_padding(node, path, size)
        await send_padding(node, path, size + 1)
    for path, (role, count) in CALLS.items():
        await open_calls(node, path, role, count)
