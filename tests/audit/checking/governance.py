"""Rosters that must not come into force, revocations, and conflicts."""

import math

from .promise import promise
from .record import Highest, name_of
from .reports import expect_signals

CODE_OF = {None: "OK", "outdated": "FAILED_PRECONDITION", "void": "FAILED_PRECONDITION", "rival": "ABORTED"}


@promise(43, "A roster without the signatures that its change needs is refused")
def forged_rosters_are_refused(record, expect):
    for offer in record.all("offer"):
        expect(offer["code"] == CODE_OF.get(offer["flaw"], "INVALID_ARGUMENT"), "not its answer", offer)
    ordered = Highest((roster["began"] - record.skew_s, roster["version"]) for roster in record.all("roster"))
    for status in record.ok("status"):
        expect(status["roster"] <= max(1, ordered.by(status["ended"])), "the governors made no such roster", status)


@promise(49, "A stale copy cannot undo a revocation")
def revocations_last(record, expect):
    for attempt in record.all("second_signature"):
        expect(not attempt["signed"], "a governor signed two successors", attempt)
    for roster in record.all("roster"):
        for attempt in record.all("submit", roster["origin"]) if roster["change"] == "revoke" else ():
            origin, batch = roster["origin"], attempt["batch"]
            late = record.first_sent(origin, batch) > roster["ended"] + record.skew_s
            if late and name_of(batch)[0] == roster["producer"]:
                saved = attempt["code"] == "OK" or (origin, name_of(batch)) in record.sequence_of
                expect(not saved, "its producer was revoked", attempt)


@promise(50, "A conflict of rosters shows at every node until the governors settle it, and never without one")
def conflicts_are_loud(record, expect):
    expect_signals(record, expect, "conflict")
    began = min((conflict["began"] for conflict in record.all("conflict")), default=math.inf) - record.skew_s
    settled = min((roster["version"] for roster in record.all("roster") if roster["change"] == "overrule"), default=math.inf)
    for status in record.ok("status"):
        expect(not status["conflict"] or (began <= status["ended"] and status["roster"] < settled), "there is none", status)


@promise(60, "What a producer signed before its revocation reaches everyone, also wiped nodes")
def revoked_batches_stay_valid(record, expect):
    for errand in record.all("reread"):
        origin, stream = errand["origin"], record.history[errand["origin"]]
        last = max(sequence for sequence, place in stream.items() if name_of(place.batch)[0] == errand["producer"])
        runs = (run for run in record.all("run", errand["member"]) if (run["reader"], run["origin"]) == ("rereader", origin))
        read = (run for run in runs if errand["began"] < run["ended"] < errand["ended"])
        expect(any(0 <= last - run["first"] < len(run["batches"]) for run in read), f"{last} was not read", errand)


def has_late_receipt(events, demand):
    """Whether that producer has had a batch saved which it first sent after that time."""
    fresh = (attempt for attempt in events.ok("submit", demand["origin"]) if attempt["began"] > demand["began"])
    return any(attempt.get("new") and name_of(attempt["batch"])[0] == demand["producer"] for attempt in fresh)


@promise(61, "A revoked producer's late batches go on once the governors have done what the log says")
def late_batches_can_be_ratified(record, expect):
    for late in record.all("late_batches"):
        expect(late["went_on"], "the stream is still stopped", late)
        told = any((f["origin"], f["kind"]) == (late["origin"], "KIND_STALLED") for f in record.all("stream_fault"))
        expect(told or not late["ratified"], "no reader was told that it had stopped", late)
