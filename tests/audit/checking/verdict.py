"""Runs every check, and says how it went."""

import collections
import gc
import json

# They register their checks.
from . import changes, delivery, floors, footholds, forks, governance, liars, numbers, order, orphans, removal, reports  # noqa: F401
from . import retention, saving, secrecy, sharing, shipped, soundness, spreading, standbys, storing  # noqa: F401
from .promise import CHECKS, Outcome
from .record import Record

EXAMPLES = 3


def judge(record):
    outcomes = []
    for number, (title, check) in sorted(CHECKS.items()):
        outcomes.append(Outcome(number, title))
        check(record, outcomes[-1].expect)
    return outcomes


def summarise(record):
    def count(values):
        return ", ".join(f"{n} {value}" for value, n in collections.Counter(values).most_common())

    receipts = {tuple(attempt["receipt"]) for attempt in record.ok("submit")}
    print("faults:", count(fault["kind"] for fault in record.all("fault")))
    print("of the power losses,", sum(f.get("reusing", 0) for f in record.all("fault")), "hit a reused segment of an origin log")
    print("rosters:", count(roster["change"] for roster in record.all("roster")) or "unchanged")
    print("answers:", count(a.get("reason") or a["code"] for a in record.all("submit")))
    waits = (demand["ended"] - demand["began"] for kind in ("demand", "ordering") for demand in record.all(kind))
    print(f"the longest wait for progress took {max(waits, default=0):.0f} s")
    print(
        f"{sum(map(len, record.history.values()))} batches delivered;",
        f"{sum(not record.lasted(receipt) for receipt in receipts)} with a receipt did not last;",
        f"peak memory {max((e['peak_mb'] for e in record.all('exit')), default='unknown')} MB",
    )


def check_folder(folder, skew_s=0):
    """Gives whether every promise was kept."""
    gc.disable()  # The record is millions of objects, and none of them is garbage.
    record = Record(**json.loads((folder / "network.json").read_text()), skew_s=skew_s).read(folder)
    outcomes = judge(record)
    summarise(record)
    for outcome in outcomes:
        word = "BROKEN" if outcome.violations else "kept" if outcome.observations else "untried"
        print(f"{outcome.number:3} {word:7} {outcome.observations:9}  {outcome.title}")
        for violation in outcome.violations[:EXAMPLES]:
            print(f"      (of {len(outcome.violations)}) {violation}")
    return not any(outcome.violations for outcome in outcomes)
