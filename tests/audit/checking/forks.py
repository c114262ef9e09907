"""A stream that was forked on purpose."""

import collections
import math

from .promise import promise
from .record import LOSES_DATA
from .reports import expect_signals


def was_told_of_fork(events, demand):
    def is_told(fault):
        told = fault["reader"], fault["origin"], fault["kind"]
        return told == ("ledger", demand["origin"], "KIND_FORKED") and fault["ended"] <= demand["ended"]

    return all(any(map(is_told, events.all("doomed stream_fault", member))) for member in demand["present"])


def expect_ledgers_told(record, expect, evidence):
    for demand in record.all("fork"):
        if demand["evidence"] == evidence:
            expect(was_told_of_fork(record, demand), "not every ledger was told", demand)


def expect_one_side_each(record, expect, origin):
    runs, starts = [run for run in record.all("doomed run") if run["origin"] == origin], {}
    for run in runs:
        starts[run["incarnation"]] = min(run["first"], starts.get(run["incarnation"], math.inf))
    parting, sides = max(starts.values(), default=0), collections.defaultdict(set)
    for run in runs:
        if run["reader"] == "ledger" and run["first"] + len(run["batches"]) > parting:
            sides[run["member"]].add(run["incarnation"])
    for member, incarnations in sides.items():
        expect(len(incarnations) == 1, f"it read both sides from {parting} on", (member, incarnations))


@promise(24, "A fork shows in every status and every ledger's subscription, and no ledger reads both sides")
def forks_are_loud(record, expect):
    expect_signals(record, expect, "is forked")
    expect_ledgers_told(record, expect, "blocks")
    forked_at = {forking["origin"]: forking["ended"] - record.skew_s for forking in record.all("forking")}
    for fault in record.all("doomed stream_fault"):
        if fault["reader"] == "ledger" and fault["origin"] not in record.liars:
            forked = forked_at.get(fault["origin"], math.inf)
            # A node that loses its side of the fork may fetch the other, where its ledger's cursor does not fit.
            changed_sides = fault["kind"] == "KIND_OTHER_HISTORY" and record.faults(LOSES_DATA, fault["member"], forked, fault["ended"])
            expect((fault["kind"] == "KIND_FORKED" or changed_sides) and fault["ended"] > forked, "no cause", fault)
    for origin in forked_at:
        expect_one_side_each(record, expect, origin)


@promise(66, "A floor that contradicts a node's copy is reported as a fork")
def false_floors_are_forks(record, expect):
    expect_ledgers_told(record, expect, "floor")
