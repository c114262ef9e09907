"""What the shipped command and library tell their users."""

import collections
import math

from .promise import promise
from .record import digest_of
from .spreading import first_new_sequence


def has_a_rival(record, run):
    """Another client with the same key."""
    others = (other for other in record.all("payments", run["member"]) if other is not run)
    return any(other["began"] < run["ended"] and run["began"] < other["ended"] for other in others)


@promise(65, "A shipped client saves what it was given, and its success is true")
def shipped_clients_are_true(record, expect):
    """That nothing else is saved in its name is promise 13."""
    for member in record.members:
        runs = record.all("payments", member)
        saved = collections.Counter(digest_of(place.batch) for place in record.history[member].values()) if runs else {}
        given = collections.Counter(text for run in runs for text in run["texts"])
        confirmed = collections.Counter(text for run in runs if run["code"] == 0 for text in run["texts"])
        for run in runs:
            expect(run["code"] == 0 or (run["said"] and has_a_rival(record, run)), "it failed without a cause or a word", run)
            for text in run["texts"]:
                expect(confirmed[text] <= saved[text] <= given[text], f"{text} is saved {saved[text]} times", run)


def has_followed(events, demand):
    """The C++ subscriber has read a batch of every member that was first sent in that span."""
    runs = [run for run in events.all("run", demand["member"]) if run["reader"] == "follower" and run["ended"] <= demand["ended"]]
    ends = {run["origin"]: run["first"] + len(run["batches"]) - 1 for run in runs}
    return all(ends.get(origin, 0) >= (first_new_sequence(events, origin, demand) or math.inf) for origin in events.members)


@promise(67, "The shipped subscriber goes on by itself after every break")
def the_subscriber_goes_on(record, expect):
    """That it skips, repeats and alters nothing is promises 2, 12 and 13."""
    for demand in record.all("following"):
        expect(has_followed(record, demand), "it reads no more", (demand, record.all("follower_failed")))


@promise(83, "A commit can be proven offline, and no other payload passes for it")
def commits_can_be_proven(record, expect):
    """That the payment is then read is promise 65."""
    for proof in record.all("proof"):
        expect(proof["true"] and not proof["false"], "not so", proof)
