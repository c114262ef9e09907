"""All the clients of one node, from the first batch to the last."""

import asyncio
import random
import signal

from tallyrun.v1 import operation_pb2, operation_pb2_grpc

from .node import CALL_TIMEOUT_S, Node
from .ordered import OrderedLedger
from .probes import Probes
from .producers import Careful, Hasty, Skipping
from .readers import Browser, Historian, Ledger, Named, Sweeper
from .roles import Trespasser

PATIENCE_S = 240
FAREWELL_S = 3


async def enrol(folder, member, address, journal):
    """Creates the named consumers. All nodes need theirs before any load, lest it be trimmed."""
    node = Node(folder, member, address, journal)
    async with asyncio.timeout(PATIENCE_S):
        for reader in (Ledger(node, None), Named(node, None)):
            while not await reader.commit():
                await asyncio.sleep(0.2)


async def offer(folder, member, address, journal, roster, flaw):
    """Goes past the program's own commands, which would turn most flawed rosters away before a node saw them."""
    node = Node(folder, member, address, journal)
    request = operation_pb2.ApplyRosterRequest(roster_toml=roster.read_text())
    async with node.connect() as channel:
        with node.call("offer", flaw=flaw):
            await operation_pb2_grpc.OperationStub(channel).ApplyRoster(request, timeout=CALL_TIMEOUT_S)


async def visit(node, *parts):
    """A guest's clients. They are stopped only when its node is gone for good, and so never finish."""
    tasks = [asyncio.create_task(part) for part in parts]
    await node.closing.wait()
    for task in (await asyncio.wait(tasks, timeout=FAREWELL_S))[0]:
        task.result()


async def record(folder, member, address, journal, seed):
    """Runs until SIGTERM, then ends its own stream and reads all streams to their ends.

    SIGUSR1 asks for a batch of 16 MiB, and SIGUSR2 turns a flood on or off. Send none before its first line.
    """
    node = Node(folder, member, address, journal)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, node.closing.set)

    def make(client, *more):
        return client(node, random.Random(f"{seed} {member} {client.__name__}"), *more)

    ledger, named, careful, hasty = make(Ledger), make(Named), make(Careful), make(Hasty)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, hasty.toggle_flood)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, setattr, careful, "wants_the_largest", True)
    print(f"Recording member {member}.", flush=True)
    probes = make(Probes, ledger)
    if member not in node.origins:
        return await visit(node, hasty.run(), careful.run(), make(Historian).run(), probes.keep_asking_for_status())

    async def produce():
        if member == 0:
            await careful.save_the_largest()
        await careful.run()

    async def produce_and_close():
        await asyncio.gather(hasty.run(), make(Skipping).run(), produce())
        await careful.close()

    async def read_and_sweep():
        await ledger.run()
        await make(Sweeper).run()

    parts = {
        "producers": produce_and_close(),
        "ledger": read_and_sweep(),
        "named consumer": named.run(),
        "ordered ledger": make(OrderedLedger).run(),
        "browser": make(Browser).run(),
        "historian": make(Historian).run(),
        "trespasser": make(Trespasser).run(),
        "commits": asyncio.gather(ledger.keep_committing(), named.keep_committing()),
        "probes": asyncio.gather(*probes.tasks()),
    }
    tasks = {asyncio.ensure_future(part): name for name, part in parts.items()}
    await node.closing.wait()
    done, stuck = await asyncio.wait(tasks, timeout=PATIENCE_S)
    for task in done:
        task.result()
    node.note("finish", stuck=[tasks[task] for task in stuck])
