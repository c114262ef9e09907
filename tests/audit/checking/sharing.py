"""How members that want more than there is share it."""

from .promise import promise
from .reports import within

WINDOW_S = 15
TOLERANCE = 0.2
BURST_S = 2  # Of its cap, which a stream may save at once.


def bytes_saved(events, member, span):
    """Of batches that were first sent in that span."""
    attempts = list(within(span, events.all("submit", member)))
    sent = {attempt["batch"]: attempt["size"] for attempt in attempts if attempt.get("new")}
    return sum(sent.get(batch, 0) for batch in {attempt["batch"] for attempt in attempts if attempt["code"] == "OK"})


def was_shared_by_weight(events, demand):
    """In the last seconds of that span."""
    window = {"began": demand["ended"] - WINDOW_S, "ended": demand["ended"]}
    heavy, light = (bytes_saved(events, demand[member], window) for member in ("heavy", "light"))
    return window["began"] >= demand["began"] and abs(heavy - demand["weight"] * light) < TOLERANCE * heavy


@promise(68, "Rates are shared by weight, and no stream exceeds its cap")
def rates_are_fair(record, expect):
    for demand in record.all("shares"):
        saved = {member: bytes_saved(record, demand[member], demand) for member in ("heavy", "light", "capped")}
        expect(was_shared_by_weight(record, demand), f"they saved {saved}", demand)
        expect(0 < saved["capped"] <= demand["cap"] * (demand["ended"] - demand["began"] + BURST_S), f"they saved {saved}", demand)
