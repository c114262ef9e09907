"""Batches that are saved but not committed."""

from .numbers import GAPS_KEPT
from .promise import promise
from .record import digest_of, name_of
from .removal import origins_of
from .saving import without_a_quorum


def is_overtaken(record, origin, name):
    producer, number = name
    used = {its_number for (at, (by, its_number)) in record.sequence_of if (at, by) == (origin, producer)}
    return sum(each > number and each - 1 not in used for each in used) > GAPS_KEPT


@promise(73, "What any surviving member holds is read, or set aside for a cause and with an alarm")
def orphans_come_back(record, expect):
    """That it is read only once is promise 3."""
    for tail in record.all("tail"):
        origin = tail["origin"]
        expect(tail["done"], "it was never handed back", tail)
        saved = [attempt for attempt in record.ok("submit", origin) if attempt["ended"] < tail["began"]]
        epoch = max((attempt["receipt"][1] for attempt in saved), default=0)
        for attempt in saved:
            if attempt["receipt"][1] == epoch and attempt["receipt"][2] < tail["next_held"]:
                name = name_of(attempt["batch"])
                sequence = record.sequence_of.get((origin, name))
                is_read = sequence and record.history[origin][sequence].batch == attempt["batch"]
                has_cause = is_read or sequence or tail["too_late"] or is_overtaken(record, origin, name)
                expect(is_read or (has_cause and tail["alarmed"]), "a member held it", (tail, attempt))


@promise(74, "Await follows a batch to where it is committed, and never calls it lost")
def batches_are_followed(record, expect):
    for call in record.all("follow"):
        origin, _, sequence, digest = call["receipt"]
        is_beyond_the_end = origin in origins_of(record, "remove") and sequence > record.end_of(origin)
        if call["code"] == "OK":
            expect(record.lasted(call["found"]) and call["found"][3] == digest, "it is not there", call)
        elif call["code"] == "ABORTED" or (call["code"] == "FAILED_PRECONDITION" and is_beyond_the_end):
            expect(all(digest_of(place.batch) != digest for place in record.history[origin].values()), "read", call)
        else:
            expect(call["code"] not in ("NOT_FOUND", "FAILED_PRECONDITION"), "it is called lost", call)


@promise(75, "Nobody reads what was saved without a quorum, until there is one")
def delivery_waits_for_a_quorum(record, expect):
    for fault in record.all("fault"):
        origins = without_a_quorum(record, fault)
        for run in record.all("run") if origins else ():
            if run["origin"] in origins and fault["applied"] < run["ended"] < fault["lifted"]:
                sent = record.sent_at(run["origin"], run["first"] + len(run["batches"]) - 1)
                expect(not record.surely_during(fault, sent, run["ended"]), "no quorum can have had it", run)
