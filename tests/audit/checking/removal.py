"""Members that are removed while their nodes run."""

import math

from .promise import promise
from .reports import expect_signals, within


def origins_of(record, change):
    return [roster["origin"] for roster in record.all("roster") if roster["change"] == change]


def expect_no_saving(record, expect, origin, states):
    since = min((s["ended"] for s in record.ok("status", origin) if s["state"] in states), default=math.inf)
    for attempt in record.all("submit", origin):
        if attempt.get("new") and attempt["began"] > since:
            expect(attempt["code"] != "OK", f"it had said {states}", attempt)


@promise(44, "A planned removal loses no batch that has a receipt")
def leaving_loses_nothing(record, expect):
    expect_signals(record, expect, "leaving")
    for origin in origins_of(record, "leave"):
        expect_no_saving(record, expect, origin, ("leaving", "removed"))
        for attempt in record.ok("submit", origin):
            expect(record.lasted(attempt["receipt"]), f"the stream ends at {record.end_of(origin)}", attempt)


def knows_its_end(events, demand):
    """Its status lists every batch with a receipt beyond the end that the others give."""
    origin = demand["origin"]
    ends = [end for status in within(demand, events.ok("former")) for former, end in status["ends"] if former == origin]
    last = max((attempt["receipt"][2] for attempt in events.ok("submit", origin)), default=0)

    def lists_them(status):
        first, until = status["beyond_end"] or (ends[0], ends[0] - 1)
        return status["state"] == "removed" and first == ends[0] and until >= last

    return bool(ends) and any(map(lists_them, within(demand, events.ok("status", origin))))


@promise(45, "An expelled member stops saving, and lists its batches beyond the end")
def the_expelled_stop(record, expect):
    expect_signals(record, expect, "removed")
    for origin in origins_of(record, "remove"):
        expect_no_saving(record, expect, origin, ("removed",))
    for demand in record.all("told"):
        expect(knows_its_end(record, demand), f"the stream ends at {record.end_of(demand['origin'])}", demand)
