"""What the shipped command and library tell their users."""

import collections

from .promise import promise
from .record import digest_of


def had_trouble(record, run, saved):
    """Another client with the same key, or a fault. Those come only once its first batch has spread."""
    others = (other for other in record.all("payments", run["member"]) if other is not run)
    has_rival = any(other["began"] < run["ended"] and run["began"] < other["ended"] for other in others)
    return has_rival or (record.faults(None, run["member"], run["began"], run["ended"]) and saved[run["texts"][0]])


@promise(65, "A shipped client saves what it was given, and its success is true")
def shipped_clients_are_true(record, expect):
    """That nothing else is saved in its name is promise 13."""
    for member in record.members:
        runs = record.all("payments", member)
        saved = collections.Counter(digest_of(place.batch) for place in record.history[member].values()) if runs else {}
        given = collections.Counter(text for run in runs for text in run["texts"])
        confirmed = collections.Counter(text for run in runs if run["code"] == 0 for text in run["texts"])
        for run in runs:
            expect(run["code"] == 0 or (run["said"] and had_trouble(record, run, saved)), "it failed without a cause or a word", run)
            for text in run["texts"]:
                expect(confirmed[text] <= saved[text] <= given[text], f"{text} is saved {saved[text]} times", run)
