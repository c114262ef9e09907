"""Changes of the roster, and the streams of members who have left."""

import math

from .delivery import BREAKS
from .promise import promise
from .record import CLOSES, REMOVES
from .spreading import ledger_ends


def has_spread(events, roster):
    return all(
        any(s["ended"] <= roster["ended"] and s["roster"] >= roster["version"] for s in events.ok("status", member))
        for member in roster["present"]
    )


@promise(27, "A roster that is given to one node reaches all")
def rosters_spread(record, expect):
    for roster in record.all("roster"):
        expect(has_spread(record, roster), "somebody lacks it", roster)
    for order in record.all("order"):
        expect(order["done"], "an operator's step never succeeded", order)


def is_recalled(events, demand):
    """Each member named was read anew in that span, and had the stream in the state demanded."""
    origin = demand["origin"]
    ends = {ledger_ends(events, member, demand["ended"], [origin])[0] for member in events.members}

    def fits(call):
        if call["origins"] != [origin] or not demand["began"] < call["began"] < call["ended"] <= demand["ended"]:
            return False
        whole, ended = {call.get("highest")} == ends, call["code"] == "NOT_FOUND"
        return {"open": whole, "closed": whole and ended, "trimmed": ended and "highest" not in call}[demand["state"]]

    return all(any(map(fits, events.all("recall", member))) for member in demand["present"])


def expect_departures(record, expect, state):
    for demand in record.all("departure"):
        if demand["state"] == state:
            expect(is_recalled(record, demand), "not at every member", demand)


@promise(32, "A removed member's stream reaches everyone, also new and wiped nodes")
def former_streams_spread(record, expect):
    expect_departures(record, expect, "open")
    for guest in set(record.origins) - set(record.members):
        ends = [ledger_ends(record, member, math.inf, [guest])[0] for member in record.members]
        expect(min(ends) == record.end_of(guest) > 0, f"it ends at {record.end_of(guest)}", (guest, ends))
    for call in record.all("recall"):
        expect(call["code"] in BREAKS - {"OK"} | {"NOT_FOUND", "OUT_OF_RANGE"}, "no cause", call)


@promise(33, "Subscribers are told of a stream's end once it is closed, and after its last batch")
def closed_streams_end(record, expect):
    expect_departures(record, expect, "closed")
    for call in record.all("recall"):
        if call["code"] == "NOT_FOUND":
            (origin,) = call["origins"]
            gone = "highest" not in call and record.ordered_at({"trim"}, origin) <= call["ended"]
            whole = call.get("highest") == record.end_of(origin)
            expect(record.ordered_at(CLOSES, origin) <= call["ended"] and (whole or gone), "too soon", call)
    for status in record.ok("former"):
        for origin, end in status["ends"]:
            if origin not in record.liars:  # Promise 23 asks the same.
                expect(end == record.end_of(origin) + 1, f"its last is {record.end_of(origin)}", status)


def is_consumed(record, member, origin, sequence, time):
    commits = [commit for commit in record.all("commit", member) if commit["began"] <= time]
    passed = {commit["reader"] for commit in commits if commit["cursor"].get(origin, 1) > sequence}
    return passed == {commit["reader"] for commit in commits}


def removed_at(record, call, origin):
    """A member that is cut off when it is expelled goes on trimming its own log until it is told."""
    statuses = [s for s in record.ok("status", origin) if call["member"] == origin and s["ended"] <= call["ended"]]
    told = min((s["ended"] for s in statuses if s["state"] == "removed"), default=call["ended"])
    unaware = (s["ended"] for s in statuses if s["ended"] < told)
    return max([record.ordered_at(REMOVES, origin) + 2 * record.skew_s, *unaware])


@promise(34, "A removed member's stream is trimmed at the operator's word, and only then")
def former_streams_stay(record, expect):
    expect_departures(record, expect, "trimmed")
    for call in record.all("recall"):
        (origin,) = call["origins"]
        if "lowest" in call or call["code"] == "NOT_FOUND":
            gone = call.get("lowest", record.end_of(origin) + 1) - 1
            age_at_removal = removed_at(record, call, origin) - record.sent_at(origin, gone)
            allowed = age_at_removal >= record.retention_s or record.ordered_at({"trim"}, origin) <= call["ended"]
            consumed = is_consumed(record, call["member"], origin, gone, call["ended"])
            expect(not gone or (allowed and consumed), f"{gone} is gone", call)
