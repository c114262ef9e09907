"""The one order."""

import collections
import math
from collections.abc import Callable
from typing import Any

from .delivery import BREAKS
from .promise import promise
from .record import Events, Record
from .spreading import first_new_sequence

Event = dict[str, Any]
Expect = Callable[[Any, str, Any], None]


def first_seen(record: Record) -> dict[int, Event]:
    return {cut["number"]: cut for cut in reversed(record.all("cut"))}


def batches_of(cut: Event) -> list[tuple[int, int]]:
    return [(origin, first + index) for origin, first, count in cut["runs"] for index in range(count)]


def beginning(record: Record) -> Event:
    """The roster that turned the order on."""
    rosters = (roster for roster in record.all("roster") if roster["change"] == "order")
    return next(rosters, {"began": math.inf, "ended": math.inf})


@promise(77, "Every member reads the same cuts, with their batches in the same order")
def there_is_one_order(record: Record, expect: Expect) -> None:
    cuts = first_seen(record)
    for cut in record.all("cut"):
        first = cuts[cut["number"]]
        expect(cut["digest"] == first["digest"] and batches_of(cut) == batches_of(first), "they differ", (cut, first))
    digests = collections.Counter(cut["digest"] for cut in cuts.values())
    for digest, count in digests.items():
        expect(count == 1, "two cuts have one digest", digest)


@promise(78, "Each committed batch is in exactly one cut")
def each_batch_is_ordered_once(record: Record, expect: Expect) -> None:
    began = beginning(record)["began"]
    due: dict[int, int] = {}
    for _, cut in sorted(first_seen(record).items()):
        for origin, first, count in cut["runs"]:
            if origin in due:
                expect(first == due[origin], f"{origin}/{due[origin]} was due", cut)
            elif origin in record.origins:
                is_old = first == 1 or record.sent_at(origin, first - 1) < began + record.skew_s
                expect(is_old, f"{origin}/{first - 1} is in no cut", cut)
            due[origin] = first + count
    for origin in record.origins:
        last = record.end_of(origin)
        if last and record.sent_at(origin, last) > began:
            expect(due.get(origin) == last + 1, f"the stream of {origin} ends at {last}", due)


def may_be_trimmed(record: Record, cuts: dict[int, Event], number: int, time: float) -> bool:
    """A batch of that cut, or of a later one, is past its retention."""
    later = (cut for at, cut in cuts.items() if at >= number)
    sent = (record.sent_at(origin, first) for cut in later for origin, first, _ in cut["runs"])
    return any(time + record.skew_s - at >= record.retention_s for at in sent)


@promise(79, "A reader of the order goes on from a cut's number, and gets an error only for a cause")
def the_order_resumes(record: Record, expect: Expect) -> None:
    last: dict[tuple[int, int], int] = {}
    for cut in record.all("cut"):
        call = cut["member"], cut["call"]
        expect(cut["number"] == last.get(call, cut["after"]) + 1, "it is not the next", cut)
        expect(cut["reader"] != "foreign", "it follows another history's digest", cut)
        last[call] = cut["number"]
    cuts, known_at = first_seen(record), beginning(record)["ended"] + record.skew_s
    for call in record.all("read_order"):
        number = last.get((call["member"], call["call"]), call["after"]) + 1
        causes = {
            "UNIMPLEMENTED": lambda: call["began"] < known_at and number == 1,
            "FAILED_PRECONDITION": lambda: call["reader"] == "foreign" or (call["began"] < known_at and number == 1),
            "OUT_OF_RANGE": lambda: call["reader"] != "ledger" and may_be_trimmed(record, cuts, number, call["ended"]),
        }
        expect(call["code"] in BREAKS - {"OK"} or is_cut_short(call, number) or causes.get(call["code"], bool)(),
               "no cause", call)
    for call in record.all("commit_cut"):
        expect(call["code"] in BREAKS, "no cause", call)


def is_cut_short(call: Event, number: int) -> bool:
    """By the reader itself, which wanted ten cuts."""
    return call["code"] == "OK" and call["reader"] != "ledger" and number > call["after"] + 10


def ordered_ends(events: Events, member: int, demand: Event) -> dict[int, int]:
    """Of the streams that the member's ledger has read in that span."""
    ends: dict[int, int] = {}
    for cut in events.latest("cut", member, demand["ended"]):
        if cut["ended"] < demand["began"]:
            break
        for origin, first, count in cut["runs"] if cut["reader"] == "ledger" else ():
            ends[origin] = max(ends.get(origin, 0), first + count - 1)
    return ends


def has_ordered(events: Events, demand: Event) -> bool:
    ledgers = [ordered_ends(events, member, demand) for member in demand["present"]]
    news = {origin: first_new_sequence(events, origin, demand) for origin in demand["present"]}
    return all(new and ends.get(origin, 0) >= new for origin, new in news.items() for ends in ledgers)


@promise(80, "The order goes on wherever commits do")
def the_order_goes_on(record: Record, expect: Expect) -> None:
    for demand in record.all("ordering"):
        ends = [ordered_ends(record, member, demand) for member in demand["present"]]
        expect(has_ordered(record, demand), "somebody has read no new batch of some stream", (demand, ends))
