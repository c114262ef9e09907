"""Receipts, retries and refusals."""

import collections
import math

from .promise import promise
from .record import DOWN, LOSES_OWN_STREAM, Highest, digest_of, name_of, quorum_of

LEASE_MAX_S = 15  # The documents say "about 6 s".
REASONS = {
    "RESOURCE_EXHAUSTED": {"network_busy", "queue_full", "disk_full", "disk_slow", "no_majority", "not_replicated"},
    "UNAVAILABLE": {"recovering", "disk_failed", "stopping", "unchecked"},
    "ALREADY_EXISTS": {"already_saved"},
    "OUT_OF_RANGE": {"too_old"},
    "ABORTED": {"overtaken"},
    "INVALID_ARGUMENT": {"bad_size", "conflict"},
    "PERMISSION_DENIED": {"unknown_producer", "bad_signature"},
    "FAILED_PRECONDITION": {"left"},
}


def is_refusal(attempt):
    return bool(attempt.get("reason")) and attempt["code"] != "UNAVAILABLE"


def may_have_gone_with_a_disk(record, attempt):
    losses = record.faults(LOSES_OWN_STREAM, attempt["member"], since=attempt["began"])
    return any(
        loss["applied"] + record.skew_s >= attempt["began"]
        and loss.get("copied_at", 0) - record.skew_s <= attempt["ended"]
        for loss in losses
    )


def is_beyond_the_end(record, attempt):
    """Its origin was expelled, and only it had the batch. Promise 45 says that it must list those."""
    origin = attempt["member"]
    return record.ordered_at({"remove"}, origin) < math.inf and attempt["receipt"][2] > record.end_of(origin)


def is_beyond_a_boundary(record, attempt):
    """Its origin was cut off while a producer was revoked. Promise 61 says what becomes of such batches."""
    cuts = record.faults({"isolate"}, attempt["member"], attempt["began"], attempt["ended"] + 1)
    lates = [late for late in record.all("late_batches") if late["origin"] == attempt["member"]]
    return any(cut["began"] <= late["began"] <= cut["ended"] for cut in cuts for late in lates)


def was_saved_late(record, answer):
    """That number had a receipt beyond a boundary, of which its origin had not yet learned."""
    origin, name = answer["member"], (answer["producer"], answer["last"])
    if not any(late["origin"] == origin and answer["began"] < late["ended"] for late in record.all("late_batches")):
        return False
    saved = (attempt for attempt in record.ok("submit", origin) if name_of(attempt["batch"]) == name)
    return any(is_beyond_a_boundary(record, attempt) for attempt in saved)


def may_be_revoked(record, attempt):
    return any(
        (roster["origin"], roster["producer"]) == (attempt["member"], name_of(attempt["batch"])[0])
        for roster in record.all("roster")
        if roster["change"] == "revoke" and roster["began"] - record.skew_s <= attempt["ended"]
    )


def without_a_quorum(record, fault):
    """The members that this fault leaves so, unless there are guests to make one up."""
    quorum, touched = quorum_of(len(record.members)), set(fault["members"])
    rest = set(record.members) - touched
    cut_off = touched if fault["kind"] == "isolate" and len(touched) < quorum else set()
    has_guests = any(r["change"] == "add" and r["began"] < fault["ended"] for r in record.all("roster"))
    return cut_off | (rest if fault["kind"] in DOWN | {"isolate"} and len(rest) < quorum and not has_guests else set())


@promise(1, "A receipt is true")
def receipts_are_true(record, expect):
    last_of_incarnation = {
        (origin, place.incarnation): sequence
        for origin, stream in record.history.items()
        for sequence, place in sorted(stream.items())
    }
    for attempt in record.ok("submit"):
        origin, incarnation, sequence, digest = attempt["receipt"]
        fits = (origin, digest) == (attempt["member"], digest_of(attempt["batch"]))
        in_the_tail = sequence > last_of_incarnation.get((origin, incarnation), 0)
        lasted = record.lasted(attempt["receipt"])
        may_move = not lasted and (may_have_gone_with_a_disk(record, attempt) or is_beyond_a_boundary(record, attempt))
        true = lasted or (in_the_tail and may_move) or is_beyond_the_end(record, attempt)
        expect(fits and true, "the stream does not have this batch there", attempt)


@promise(3, "Nothing is saved twice")
def nothing_is_saved_twice(record, expect):
    for origin, stream in record.history.items():
        for name, count in collections.Counter(name_of(p.batch) for p in stream.values()).items():
            expect(count == 1, "saved more than once", (origin, name))


@promise(4, "A refusal is true")
def refusals_are_true(record, expect):
    for attempt in filter(is_refusal, record.all("submit")):
        origin, batch, reason = attempt["member"], attempt["batch"], attempt["reason"]
        sequence = record.sequence_of.get((origin, name_of(batch)))
        is_saved = sequence and record.history[origin][sequence].batch == batch
        if reason in ("already_saved", "conflict"):
            expect(not (reason == "conflict" and is_saved), "told to sign it again, yet saved", attempt)
            expect(sequence or may_have_gone_with_a_disk(record, attempt), "not so", attempt)
        elif reason == "too_old":
            expect(not attempt.get("gapless"), "too old, though it left no gaps", attempt)
        elif reason == "overtaken":
            expect(not attempt.get("gapless") and not sequence, "overtaken, though gapless or saved", attempt)
        else:
            was_saved = is_saved and sequence <= record.saved[origin].by(attempt["began"])
            never_taken = all(map(is_refusal, record.attempts[origin, batch]))
            expect(not was_saved, "refused after it was saved", attempt)
            expect(not (is_saved and never_taken), "always refused, yet saved", attempt)


@promise(5, "Every attempt is answered, and overload is refused with a hint")
def nothing_is_dropped_silently(record, expect):
    for attempt in record.all("submit"):
        code, reason = attempt["code"], attempt.get("reason")
        if reason:
            stands_by = (code, reason) == ("UNAVAILABLE", "standby") and record.all("site", attempt["member"])
            expect(reason in REASONS.get(code, ()) or stands_by, "an answer without cause", attempt)
            expect(code != "RESOURCE_EXHAUSTED" or attempt["hint_ms"], "no hint", attempt)
            wrongly = reason in ("bad_size", *REASONS["PERMISSION_DENIED"]) and "flaw" not in attempt
            revoked = reason == "unknown_producer" and may_be_revoked(record, attempt)
            expect(not wrongly or revoked, "a good batch was called bad", attempt)
            if reason == "left":
                left = record.ordered_at({"leave", "remove"}, attempt["member"]) <= attempt["ended"]
                expect(left, "told that it has left, though it is a member", attempt)
        elif code == "DEADLINE_EXCEEDED":
            span = attempt["member"], attempt["began"], attempt["ended"]
            complaint = f"an untouched node never answered, and its clients stood still for {record.stalled(*span):.0f} s"
            expect(record.faults(None, *span), complaint, attempt)
    for stray in record.all("stray_outcome"):
        expect(False, "an outcome without a request", stray)


@promise(6, "Without a quorum, a node stops saving after a lease")
def a_minority_does_not_save(record, expect):
    for fault in record.all("fault"):
        for member in without_a_quorum(record, fault):
            for attempt in record.all("submit", member):
                late = record.surely_during(fault, attempt["began"] - LEASE_MAX_S, attempt["ended"])
                if late and attempt.get("new"):
                    expect(attempt["code"] != "OK", "saved while cut off", attempt)


@promise(7, "A node knows its producers' last numbers before it answers")
def describe_is_current(record, expect):
    for origin in record.members:
        numbers = collections.defaultdict(list)
        for sequence, place in record.history[origin].items():
            producer, number = name_of(place.batch)
            numbers[producer].append((sequence, number))
        highest = {producer: Highest(pairs) for producer, pairs in numbers.items()}
        for answer in record.ok("describe", origin):
            producer, last = answer["producer"], answer["last"]
            known = record.saved[origin].by(answer["began"])
            least = highest[producer].by(known + 1) if producer in highest else 0
            real = not last or (origin, (producer, last)) in record.sequence_of
            expect(last >= least, f"{least} was saved by then", answer)
            was_real = real or may_have_gone_with_a_disk(record, answer) or was_saved_late(record, answer)
            expect(was_real, "never saved", answer)
