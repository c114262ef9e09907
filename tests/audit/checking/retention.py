"""How long each replica keeps a batch."""

import math

from .delivery import trims
from .promise import promise
from .record import DOWN, LOSES_DATA

RECOVERY_S = 60  # A node that has lost data may skip to the others' floor while it recovers.


def held_for(record, member, origin, sent, until):
    """The longest that the member can have been running with a batch that was sent then."""
    arrived = sent
    for fault in record.faults({"pause", "isolate"}, member, sent, sent):
        if origin not in fault["members"] and record.surely_during(fault, sent, sent):
            arrived = fault["lifted"] - record.skew_s
    outages = record.faults(DOWN, member, arrived, until)
    return until - arrived - sum(max(0, min(until, f["lifted"]) - max(arrived, f["applied"])) for f in outages)


def retention_due(record, sent, until):
    """A longer retention counts if all had it before the usual one was over, and until it is shortened again."""
    changes = [roster for roster in record.all("roster") if roster["change"] == "retention"]
    for roster, ended in zip(changes, [*(later["began"] for later in changes[1:]), math.inf]):
        if roster["ended"] + record.skew_s < sent + record.retention_s and until < ended:
            return max(roster["seconds"], record.retention_s)
    return record.retention_s


@promise(40, "Each replica keeps a batch for the roster's retention, in its own running time")
def replicas_keep_the_retention(record, expect):
    seen = set()
    for event, origin, sequence in trims(record):
        member, until = event["member"], event["ended"] + record.skew_s
        if member in record.members and (member, origin, sequence) not in seen:
            seen.add((member, origin, sequence))
            sent = record.sent_at(origin, sequence)
            if sent < math.inf and not record.faults(LOSES_DATA, member, sent - RECOVERY_S, until):
                held, due = held_for(record, member, origin, sent, until), retention_due(record, sent, until)
                expect(held >= due, f"{origin}/{sequence} was held for {held:.1f} s of {due}", event)
