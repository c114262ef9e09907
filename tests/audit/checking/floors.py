"""What holds trimming back, and that it goes on otherwise."""

import math

from .delivery import trims
from .promise import promise
from .reports import expect_signals, within


def has_trimmed(events, demand):
    """Each member named has since trimmed all that any of them had at first, of every member's stream."""
    statuses = [list(within(demand, events.ok("status", member))) for member in demand["present"]]
    if not all(statuses):
        return False
    ends = {origin: max(own[0]["next"].get(origin, 0) for own in statuses) for origin in events.members}
    return all(own[-1]["first"].get(origin, 0) >= max(end, 2) for own in statuses for origin, end in ends.items())


@promise(57, "Trimming goes on without the governors, also after wipes, joins and removals")
def trimming_goes_on(record, expect):
    for demand in record.all("trimming"):
        expect(has_trimmed(record, demand), "somebody still has old batches, or never got any", demand)


@promise(58, "Status names the member that holds back trimming, and only that one")
def who_pins_is_named(record, expect):
    expect_signals(record, expect, "pins")


def released_at(record, hold, origin):
    """When its consumer next committed that stream, or an operator removed it."""
    commits = (c for c in record.all("hold", hold["member"]) if c["consumer"] == hold["consumer"] and origin in c["cursor"])
    removals = (r for r in record.all("abandon", hold["member"]) if r["consumer"] == hold["consumer"])
    return min((event["began"] for event in (*commits, *removals) if event["began"] > hold["ended"]), default=math.inf)


@promise(59, "A consumer's hold outlasts its node's disk, and no other name releases it")
def holds_last(record, expect):
    for listing in record.all("consumers"):
        expect(("dormant" in listing["names"]) == listing["one_is_lost"], "not so with the lost consumer", listing)
    for hold in record.ok("hold"):
        until = {origin: released_at(record, hold, origin) - record.skew_s for origin in hold["cursor"]}
        for event, origin, sequence in trims(record):
            if origin in until and hold["ended"] < event["ended"] < until[origin]:
                expect(sequence < hold["cursor"][origin], f"{origin}/{sequence} is gone", (hold, event))
