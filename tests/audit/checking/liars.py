"""A member that lies on the wire. What it must not do to the others' streams, all other checks say."""

import collections

from .order import Event, Expect, first_seen
from .promise import promise
from .record import Events, Place, Record, name_of


def read_by_the_honest(record: Record, liar: int) -> list[Event]:
    return [run for run in record.all("doomed run") if run["origin"] == liar and run["member"] in record.members]


def expect_one_history(runs: list[Event], expect: Expect) -> dict[int, Place]:
    history: dict[int, Place] = {}
    for run in runs:
        for sequence, batch in enumerate(run["batches"], run["first"]):
            place = Place(run["incarnation"], batch)
            expect(history.setdefault(sequence, place) == place, "another reader saw another batch", (sequence, run))
    for name, count in collections.Counter(name_of(place.batch) for place in history.values()).items():
        expect(count == 1, "a number is read twice", name)
    return history


def expect_level_ledgers(record: Record, runs: list[Event], end: int, expect: Expect) -> None:
    due = dict.fromkeys(record.members, 1)
    for run in runs:
        if run["reader"] == "ledger":
            expect(run["first"] == due[run["member"]], f"{due[run['member']]} was due", run)
            due[run["member"]] = run["first"] + len(run["batches"])
    expect(set(due.values()) == {end + 1}, f"its stream ends at {end}", due)


@promise(23, "All ledgers read the same of a liar's stream, and so does the order")
def liars_have_one_history(record: Record, expect: Expect) -> None:
    for lies in record.all("lies"):
        liar, runs = lies["origin"], read_by_the_honest(record, lies["origin"])
        has_lied = all(lies["told"].get(vice) for vice in lies["vices"]) and not lies["has_crashed"]
        expect(has_lied and runs, "it has not played its part", lies)
        end = max(expect_one_history(runs, expect), default=0)
        expect_level_ledgers(record, runs, end, expect)
        for status in record.ok("former"):
            expect(dict(status["ends"]).get(liar, end + 1) == end + 1, f"its last is {end}", status)
        if any(ordering["began"] < lies["began"] for ordering in record.all("ordering")):
            runs_of_cuts = (run for cut in first_seen(record).values() for run in cut["runs"])
            ordered = sum(count for origin, _, count in runs_of_cuts if origin == liar)
            expect(ordered == end, f"the cuts have {ordered} of its {end} batches", lies)


def was_told_of_forgery(events: Events, demand: Event) -> bool:
    def is_told(fault: Event) -> bool:
        told = fault["reader"], fault["origin"], fault["kind"]
        return told == ("ledger", demand["origin"], "KIND_INVALID") and fault["ended"] <= demand["ended"]

    return all(any(map(is_told, events.all("doomed stream_fault", member))) for member in demand["present"])


@promise(52, "A batch that no producer has signed is delivered by nobody, and every ledger is told")
def forgeries_are_loud(record: Record, expect: Expect) -> None:
    for demand in record.all("invalid"):
        expect(was_told_of_forgery(record, demand), "not every ledger was told", demand)
        sent = {attempt["batch"] for attempt in record.all("doomed submit", demand["origin"])}
        for run in read_by_the_honest(record, demand["origin"]):
            expect(sent.issuperset(run["batches"]), "nobody sent this", run)
