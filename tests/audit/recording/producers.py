"""Three producers of different tempers, and the batch that ends a run."""

import asyncio
import collections
import itertools
import time

from tallyrun.v1 import submission_pb2

from .node import CALL_TIMEOUT_S
from .submitting import Pipelined, Signer, Single, describe

LAST_WORDS = b"This is the last batch of this stream."
LEVELS = {
    "majority": submission_pb2.LEVEL_HELD_BY_MAJORITY,
    "all": submission_pb2.LEVEL_DELIVERED_TO_ALL,
}

# One flood is more than the whole network carries.
Mood = collections.namedtuple("Mood", "weight batches_a_second bytes_max")
MOODS = (Mood(4, 4, 100), Mood(4, 25, 8_000), Mood(2, 150, 600), Mood(1, 80, 200_000))
OPEN_BATCHES_MAX = 300
FOLLOWING_S = 30
GAPS_BACK = 246, 266  # A node remembers 256 runs.


async def wait_for(node, receipt, level):
    request = submission_pb2.AwaitRequest(receipt=receipt, level=LEVELS[level])
    with node.call("await", receipt=describe(receipt), level=level) as call:
        await node.submission.Await(request, timeout=CALL_TIMEOUT_S)
    # That is final: a governors' floor may have given up earlier batches of its incarnation.
    return "SPREAD" if call.get("message", "").startswith("the batch has spread") else call["code"]


async def follow(node, receipt, batch):
    number = {"producer": batch.producer, "producer_sequence": batch.producer_sequence}
    request = submission_pb2.AwaitRequest(receipt=receipt, level=submission_pb2.LEVEL_COMMITTED, **number)
    until = time.monotonic() + FOLLOWING_S
    while not node.closing.is_set():
        with node.call("follow", receipt=describe(receipt)) as call:
            response = await node.submission.Await(request, timeout=CALL_TIMEOUT_S)
            call["found"] = describe(response.moved if response.HasField("moved") else receipt)
        if call["code"] not in ("UNAVAILABLE", "DEADLINE_EXCEEDED") or time.monotonic() > until:
            return
        await asyncio.sleep(1)


class Hasty:
    """Pipelines at a changing rate, and drops most of what is refused."""

    def __init__(self, node, random):
        self._node, self._random = node, random
        self._signer, self._submitter = Signer(node, "hasty"), Pipelined(node)
        self._open = set()
        self._floods = False

    def toggle_flood(self):
        self._floods = not self._floods

    async def run(self):
        while not self._node.closing.is_set():
            (mood,) = self._random.choices(MOODS, [mood.weight for mood in MOODS])
            mood = MOODS[-1] if self._floods else mood
            until = time.monotonic() + self._random.uniform(2, 6)
            while time.monotonic() < until and not self._node.closing.is_set():
                await asyncio.sleep(self._random.expovariate(mood.batches_a_second))
                if len(self._open) < OPEN_BATCHES_MAX:
                    task = asyncio.create_task(self._produce(mood))
                    self._open.add(task)
                    task.add_done_callback(self._open.discard)
        await asyncio.gather(*self._open)

    async def _produce(self, mood):
        random = self._random
        batch = self._signer.sign(random.randbytes(random.randint(1, mood.bytes_max)))
        wait_ms = random.choice([0, 0, 20, 500])
        receipt = await self._submitter.insist(batch, self._gives_up, wait_ms, new=True)
        if receipt and random.random() < 0.05:
            await wait_for(self._node, receipt, random.choice(list(LEVELS)))
        if receipt and batch.producer_sequence % 32 == 0:
            await follow(self._node, receipt, batch)
        if receipt and random.random() < 0.03:
            await self._submitter.insist(batch, self._gives_up)

    def _gives_up(self):
        return self._node.closing.is_set() or self._random.random() < 0.8


class Careful:
    """Leaves no gaps, and keeps each batch until a majority holds it. Repeats old ones, too."""

    def __init__(self, node, random):
        self._node, self._random = node, random
        self._signer, self._submitter = Signer(node, "careful"), Single(node)
        self._kept = []
        self.wants_the_largest = False

    async def run(self):
        while not self._node.closing.is_set():
            if self.wants_the_largest:
                self.wants_the_largest = False
                await self.save_the_largest()
            batch = self._signer.sign(self._random.randbytes(self._random.randint(1, 2_000)))
            await self._secure(batch, "majority")
            self._kept.append(batch)
            await self._repeat(self._random.choice(self._kept))
            await asyncio.sleep(self._random.uniform(0, 0.3))

    async def save_the_largest(self):
        batch = self._signer.sign(self._random.randbytes(16 << 20))
        await self._secure(batch, "majority", wait_ms=30_000)

    async def close(self):
        await self._secure(self._signer.sign(LAST_WORDS), "all")

    async def _secure(self, batch, level, wait_ms=0):
        while receipt := await self._submitter.insist(batch, wait_ms=wait_ms, gapless=True):
            while (code := await wait_for(self._node, receipt, level)) not in ("OK", "SPREAD", "FAILED_PRECONDITION"):
                await asyncio.sleep(0.2)
            if code != "FAILED_PRECONDITION":
                return
            await asyncio.sleep(0.2)

    async def _repeat(self, old):
        if self._random.random() < 0.3:
            old = self._signer.sign(b"other", producer_sequence=old.producer_sequence)
        await self._submitter.attempt(old, gapless=True)


class Skipping:
    """Skips every other number. It fills some gaps about as far back as a node remembers, and repeats saved batches."""

    def __init__(self, node, random):
        self._node, self._random = node, random
        self._signer, self._submitter = Signer(node, "skipping"), Pipelined(node)
        self._gaps, self._saved = [], []

    async def run(self):
        numbers = itertools.count(2, 2)
        while not self._node.closing.is_set():
            burst = list(itertools.islice(numbers, 8))
            await asyncio.gather(*map(self._produce, burst))
            self._gaps += [number - 1 for number in burst]
            if (back := self._random.randint(*GAPS_BACK)) <= len(self._gaps):
                await self._produce(self._gaps.pop(-back))
            if self._saved:
                await self._submitter.attempt(self._random.choice(self._saved[-2 * back :]))
            await asyncio.sleep(0.3)

    async def _produce(self, number):
        batch = self._signer.sign(b"skip", producer_sequence=number)
        if await self._submitter.insist(batch, self._node.closing.is_set, new=True):
            self._saved.append(batch)
