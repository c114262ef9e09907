"""Producers' numbers that come late."""

import bisect
import collections

from .promise import promise
from .record import Highest, name_of
from .saving import is_beyond_a_boundary, may_have_gone_with_a_disk

GAPS_KEPT = 256


class Runs:
    """The runs of consecutive numbers that a producer has used."""

    def __init__(self):
        self._used, self._starts = set(), []

    def add(self, number):
        if number in self._used:
            return
        self._used.add(number)
        if number + 1 in self._used:
            del self._starts[bisect.bisect_left(self._starts, number + 1)]
        if number - 1 not in self._used:
            bisect.insort(self._starts, number)

    def start_of(self, rank):
        """Counted from the highest run; 0 if there are not so many."""
        return self._starts[-rank] if rank <= len(self._starts) else 0


@promise(42, "A number is overtaken only with 256 gaps above it, and none is saved there")
def late_numbers_are_judged_exactly(record, expect):
    """So a number in the gap just below the 256th run is in time, and one below the 257th is not."""
    floors = collections.defaultdict(list)
    for origin, stream in record.history.items():
        runs = collections.defaultdict(Runs)
        for sequence, place in sorted(stream.items()):
            producer, number = name_of(place.batch)
            own = runs[producer]
            if own.start_of(GAPS_KEPT + 1):
                expect(number > own.start_of(GAPS_KEPT + 1), "saved below the highest runs", (origin, sequence, place))
            own.add(number)
            floors[origin, producer].append((record.first_sent(origin, place.batch), own.start_of(GAPS_KEPT + 1)))
        # Until it heard of the revocation, the origin also counted the batches that it then set aside.
        for attempt in sorted(record.ok("submit", origin), key=lambda it: it["receipt"][2]):
            producer, number = name = name_of(attempt["batch"])
            if (origin, name) not in record.sequence_of and is_beyond_a_boundary(record, attempt):
                runs[producer].add(number)
                floor = runs[producer].start_of(GAPS_KEPT + 1)
                floors[origin, producer].append((record.first_sent(origin, attempt["batch"]), floor))
    floors = collections.defaultdict(lambda: Highest([]), {key: Highest(pairs) for key, pairs in floors.items()})
    for attempt in record.all("submit"):
        if attempt.get("reason") == "overtaken":
            producer, number = name_of(attempt["batch"])
            floor = floors[attempt["member"], producer].by(attempt["ended"])
            expect(number < floor or may_have_gone_with_a_disk(record, attempt), f"the runs begin at {floor}", attempt)
