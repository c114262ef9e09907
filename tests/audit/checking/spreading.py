"""Waiting for a majority or for all, and going on during faults."""

import itertools

from .promise import promise
from .record import ABSENT, LOSES_DATA, Highest


def out_of_reach(record, wait):
    """The members that surely could not get the batch between its sending and this answer."""
    origin, _, sequence, _ = wait["receipt"]
    sent, members = record.sent_at(origin, sequence), set()
    for fault in record.all("fault"):
        if fault["kind"] in ABSENT and record.surely_during(fault, sent, wait["ended"]):
            side = set(fault["members"])
            members |= set(record.members) - side if origin in side else side
    return members & set(record.members)


def is_confirmed(wait):
    """An error may say so too, if it cannot speak for the earlier batches of the incarnation."""
    return wait["code"] == "OK" or wait.get("message", "").startswith("the batch has spread")


def follows_a_floor(record, wait):
    """One that the governors had signed for its stream."""
    floors = (roster for roster in record.all("roster") if (roster["change"], roster["origin"]) == ("floor", wait["member"]))
    return any(floor["began"] - record.skew_s <= wait["ended"] for floor in floors)


@promise(8, "What a majority holds is never lost")
def a_majority_is_a_majority(record, expect):
    for wait in record.all("await"):
        lasted = record.lasted(wait["receipt"])
        if "the governors' floor" in wait.get("message", ""):
            expect(follows_a_floor(record, wait), "the governors have signed no floor", wait)
        expect(wait["code"] != "NOT_FOUND", "a receipt was denied", wait)
        if wait["code"] == "FAILED_PRECONDITION":
            expect(not lasted, "a saved batch was denied", wait)
        elif is_confirmed(wait):
            expect(lasted, "confirmed, and then lost", wait)
            too_few = lasted and 2 * len(out_of_reach(record, wait)) >= len(record.members)
            expect(not too_few, "no majority can have had it", wait)


def denials(record, member):
    """Each time that the member said how much of a stream it has at most."""
    for status in record.ok("status", member):
        if status["state"] == "serving":
            for origin, next_sequence in status["next"].items():
                yield status, origin, max(next_sequence, 1)
    for fetch in record.all("fetch", member):
        if fetch["code"] == "NOT_FOUND":
            yield fetch, fetch["origin"], fetch["sequence"]


@promise(9, "Delivered to all means on every member's disk")
def all_is_all(record, expect):
    waits = [wait for wait in record.all("await") if is_confirmed(wait) and wait["level"] == "all"]
    for wait in waits:
        expect(not out_of_reach(record, wait), "a member cannot have had it", wait)
    confirmed = {
        origin: Highest((w["ended"], w["receipt"][2]) for w in waits if w["member"] == origin)
        for origin in record.origins
    }
    for member in record.members:
        for event, origin, lacked in denials(record, member):
            sequence = confirmed[origin].by(event["began"] - record.skew_s)
            has_it = lacked > sequence or record.faults(
                LOSES_DATA, member, record.sent_at(origin, lacked), event["ended"]
            )
            expect(has_it, f"all were said to have {origin}/{sequence}", event)


def ledger_ends(events, member, time, origins=None):
    """The last sequence of each stream that the member's ledger had read by then."""
    ends, origins = {}, origins or events.members
    for run in events.latest("run", member, time):
        if run["reader"] == "ledger" and run["origin"] in origins:
            ends.setdefault(run["origin"], run["first"] + len(run["batches"]) - 1)
            if len(ends) == len(origins):
                break
    return [ends.get(origin, 0) for origin in origins]


def first_new_sequence(events, origin, demand):
    latest = events.latest("submit", origin, demand["ended"])
    recent = itertools.takewhile(lambda attempt: attempt["ended"] > demand["began"], latest)
    sequences = (
        attempt["receipt"][2]
        for attempt in recent
        if attempt["code"] == "OK" and attempt.get("new")
        if demand["began"] < attempt["began"]
    )
    return min(sequences, default=None)


def progress(events, demand):
    """For each stream: is its origin present, did it do as demanded, and the figures."""
    ledgers = [ledger_ends(events, member, demand["ended"]) for member in (*demand["present"], *demand.get("waiting", ()))]
    for origin in events.members:
        ends = [ledger[origin] for ledger in ledgers]
        new = first_new_sequence(events, origin, demand)
        is_present = origin in demand["present"]
        if is_present or (new and origin in demand.get("heard", ())):  # A stream that grows need never be level.
            yield is_present, new and min(ends) >= new, f"{origin} saved {new}, ledgers have {ends}"
        else:
            yield False, min(ends) == max(ends), f"of {origin}, ledgers have {ends}"


@promise(10, "Members that can reach a quorum, even through another, go on")
def the_present_go_on(record, expect):
    for demand in record.all("demand"):
        for present, holds, figures in progress(record, demand):
            if present:
                expect(holds, figures, demand)


@promise(11, "An absent origin's stream evens out")
def absent_streams_even_out(record, expect):
    for demand in record.all("demand"):
        for present, holds, figures in progress(record, demand):
            if not present:
                expect(holds, figures, demand)
