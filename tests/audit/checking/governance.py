"""Rosters that must not come into force, revocations, and conflicts."""

from .promise import promise
from .record import Highest, name_of

CODE_OF = {None: "OK", "outdated": "FAILED_PRECONDITION", "void": "FAILED_PRECONDITION", "rival": "ABORTED"}
UNDECIDED = {"UNAVAILABLE", "DEADLINE_EXCEEDED"}


@promise(43, "A roster without the signatures that its change needs is refused")
def forged_rosters_are_refused(record, expect):
    for offer in record.all("offer"):
        codes = UNDECIDED if offer["flaw"] == "cut off" else {CODE_OF.get(offer["flaw"], "INVALID_ARGUMENT")}
        expect(offer["code"] in codes, "not its answer", offer)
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


@promise(50, "Two rival rosters never both take effect")
def rivals_never_conflict(record, expect):
    for status in record.ok("status"):
        expect(not status["conflict"], "two are in force", status)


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


@promise(61, "A revoked producer's late batches are set aside, and the stream goes on with all others")
def late_batches_hold_up_nothing(record, expect):
    for late in record.all("late_batches"):
        expect(late["set_aside"], "its origin has not set them aside", late)
        for attempt in record.ok("submit", late["origin"]):
            if attempt.get("new") and late["began"] + record.skew_s < attempt["began"] < late["ended"]:
                name = name_of(attempt["batch"])
                is_delivered = (late["origin"], name) in record.sequence_of
                expect(is_delivered != (name[0] == late["producer"]), f"delivered: {is_delivered}", attempt)
