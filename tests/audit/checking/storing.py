"""That a node saves while a quorum stores its stream, and only then."""

import bisect
import itertools
import math

from .promise import promise
from .record import REMOVES, Highest, quorum_of
from .saving import LEASE_MAX_S

LEASE_S = 8  # The documents say "about 6 s".
PAUSE_MAX_S = 2  # Of a member that surely gets on.


def stood_still(record, member, origin):
    """Says of an attempt whether the member stored nothing more of what the origin had saved, from a lease before it
    began until it ended. Only the member's next status can tell of that end."""
    statuses = sorted(record.ok("status", member), key=lambda status: status["began"])
    held = Highest((status["ended"], status["next"].get(origin, 0)) for status in statuses)

    def says(attempt):
        since, ended = attempt["began"] - LEASE_MAX_S, attempt["ended"]
        following = bisect.bisect_left(statuses, ended, key=lambda status: status["began"])
        told = statuses[following]["ended"] if following < len(statuses) else math.inf
        until = math.nextafter(min(told, ended + PAUSE_MAX_S), math.inf)
        return held.by(until) == held.by(since) <= record.saved[origin].by(since)

    return says


@promise(63, "A node stops saving within a lease of a quorum ceasing to store its stream")
def full_disks_refuse(record, expect):
    for fault in record.all("fault"):
        for origin in set(record.members) - set(fault["members"]) if fault["kind"] == "full" else ():
            stand_still = [stood_still(record, member, origin) for member in fault["members"]]
            for attempt in record.all("submit", origin):
                began = attempt["began"]
                if attempt.get("new") and record.surely_during(fault, began - LEASE_MAX_S, attempt["ended"]):
                    if sum(stands(attempt) for stands in stand_still) > len(record.members) - quorum_of(len(record.members)):
                        expect(attempt["code"] != "OK", "saved where no quorum can follow", attempt)


def kept_up(record, member, origin):
    """Says of a span whether the member's status showed, all through it, more of that stream or all that was saved."""
    statuses = (status for status in record.ok("status", member) if origin in status["next"])
    signs = [
        after["ended"]
        for before, after in itertools.pairwise(statuses)
        if after["next"][origin] > min(before["next"][origin], record.saved[origin].by(before["began"]))
    ]

    def says(since, until):
        times = [since, *signs[bisect.bisect(signs, since) : bisect.bisect(signs, until)], until]
        steady = all(later - earlier <= PAUSE_MAX_S for earlier, later in itertools.pairwise(times))
        return steady and not record.faults(None, member, since, until)

    return says


def size_at_most(record, since, until):
    """Of the roster."""
    added = sum(roster["change"] == "add" and roster["began"] <= until for roster in record.all("roster"))
    removed = sum(roster["change"] in REMOVES and roster["ended"] <= since for roster in record.all("roster"))
    return len(record.members) + added - removed


@promise(69, "`not_replicated` is never said while a quorum gets on with the stream")
def not_replicated_is_true(record, expect):
    for origin in record.members:
        calls = record.all("submit", origin) + record.ok("status", origin)
        claims = [call for call in calls if "not_replicated" in (call.get("reason"), call.get("state"))]
        keeps_up = {member: kept_up(record, member, origin) for member in record.members if claims}
        for claim in claims:
            span = claim["began"] - LEASE_S - record.skew_s, claim["ended"] + record.skew_s
            storing = [member for member, says in keeps_up.items() if says(*span)]
            expect(origin not in storing or len(storing) < quorum_of(size_at_most(record, *span)), f"{storing} got on", claim)
