"""A stream that was forked on purpose."""

import collections
import math

from .promise import promise
from .record import LOSES_DATA
from .reports import expect_signals


def was_told_of_fork(events, demand):
    def is_told(fault):
        return (fault["reader"], fault["kind"]) == ("ledger", "KIND_FORKED") and fault["ended"] <= demand["ended"]

    return all(any(map(is_told, events.all("doomed stream_fault", member))) for member in demand["present"])


@promise(24, "A fork shows in every status and every ledger's subscription, and no ledger reads both sides")
def forks_are_loud(record, expect):
    expect_signals(record, expect, "is forked")
    for demand in record.all("fork"):
        expect(was_told_of_fork(record, demand), "not every ledger was told", demand)
    waived = min((waiver["ended"] for waiver in record.all("waiver")), default=math.inf) - record.skew_s
    for fault in record.all("doomed stream_fault"):
        if fault["reader"] == "ledger":
            # A node that loses its side of the fork may fetch the other, where its ledger's cursor does not fit.
            changed_sides = fault["kind"] == "KIND_OTHER_HISTORY" and record.faults(LOSES_DATA, fault["member"], waived, fault["ended"])
            expect((fault["kind"] == "KIND_FORKED" or changed_sides) and fault["ended"] > waived, "no cause", fault)
    starts = {}
    for run in record.all("doomed run"):
        starts[run["incarnation"]] = min(run["first"], starts.get(run["incarnation"], math.inf))
    parting, sides = max(starts.values(), default=0), collections.defaultdict(set)
    for run in record.all("doomed run"):
        if run["reader"] == "ledger" and run["first"] + len(run["batches"]) > parting:
            sides[run["member"]].add(run["incarnation"])
    for member, incarnations in sides.items():
        expect(len(incarnations) == 1, f"it read both sides from {parting} on", (member, incarnations))
