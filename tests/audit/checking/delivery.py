"""What readers get."""

import collections

from .promise import promise
from .record import LOSES_OWN_STREAM, Highest, Place
from .spreading import ledger_ends

BREAKS = {"OK", "UNAVAILABLE", "CANCELLED", "DEADLINE_EXCEEDED", "ABANDONED"}
SOME_SECONDS = 3



@promise(2, "There is one history: no reader anywhere sees a batch that is later replaced")
def there_is_one_history(record, expect):
    for run in record.all("run"):
        stream = record.history[run["origin"]]
        for sequence, batch in enumerate(run["batches"], run["first"]):
            same = stream[sequence] == Place(run["incarnation"], batch)
            expect(same, "another reader saw another batch", (sequence, stream[sequence], run))
    for status in record.ok("status"):
        expect(not status["forked"] and status["state"] != "halted", "a fork", status)


@promise(12, "Each stream comes in order, without gaps or repeats, also across breaks")
def streams_come_in_order(record, expect):
    positions = {}
    for start in record.all("start"):
        positions[start["member"], start["reader"], start["call"]] = dict(start["start"])
        begins_there = all(start["start"].get(o, 1) == at for o, at in start["cursor"].items())
        expect(begins_there, "it does not begin at the cursor", start)
        for origin in set(record.members) - set(start["origins"] or record.members):
            positions[start["member"], start["reader"], start["call"]][origin] = None
    for run in record.all("run"):
        if run["reader"] not in ("fetch", "ordered"):  # For the order, 78 and 79 say this.
            # A ledger is held to one sequence over all its calls.
            call = None if run["reader"] == "ledger" else run["call"]
            position = positions.setdefault((run["member"], run["reader"], call), {})
            due = position.get(run["origin"], 1)
            expect(run["first"] == due, f"{due} was due", run)
            position[run["origin"]] = run["first"] + len(run["batches"])
    for fetch in record.ok("fetch"):
        expect(fetch["got"] == [fetch["origin"], fetch["sequence"], 1], "not that batch", fetch)


@promise(13, "Only what a producer signed and sent is delivered, unchanged")
def nothing_is_invented(record, expect):
    for run in record.all("run"):
        for batch in run["batches"]:
            attempts = record.attempts.get((run["origin"], batch))
            expect(attempts and "flaw" not in attempts[0], "nobody sent this", (batch, run))


@promise(14, "In the end every node has delivered everything")
def everyone_gets_everything(record, expect):
    ends = [max(record.history[origin], default=0) for origin in record.members]
    for member in record.members:
        finishes = record.all("finish", member)
        expect(finishes and not finishes[0]["stuck"], "clients did not finish", (member, finishes))
        read = ledger_ends(record, member, float("inf"))
        expect(all(ends) and read == ends, f"the streams end at {ends}", (member, read))


def is_behind_a_floor(record, commit):
    """One that the governors had signed by then, beyond what the consumers had let go, of the stream that the error names."""
    return any(
        floor["began"] - record.skew_s <= commit["ended"] and commit["cursor"].get(floor["origin"], 1) < floor["first"]
        for floor in record.all("floor")
        if f"the stream of member{floor['origin']} " in commit["message"]
    )


def is_behind_a_restored_cursor(record, commit):
    """While it was under way, a subscription gave the lost consumer the very position that the error names."""
    member, reader = commit["member"], commit["reader"]
    confirmed = (c for c in record.ok("commit", member) if c["reader"] == reader and c["ended"] < commit["began"])
    since = max((c["began"] for c in confirmed), default=0)
    return record.faults(LOSES_OWN_STREAM, member, since, commit["ended"]) and any(
        f"member{origin} is not stored: the consumer is at {position} " in commit["message"]
        for call in record.all("subscribe", member)
        if call["consumer"] == reader and commit["began"] < call["began"] < commit["ended"]
        for origin, position in call["cursor"].items()
        if position > commit["cursor"].get(origin, position)
    )


def is_being_mended(record, fault):
    """From some seconds after its node's disk was damaged, until every ledger has read on."""
    time, skew_s = fault["ended"], record.skew_s
    for damage in record.faults({"damage"}, fault["member"]):
        went_on = min((d["ended"] for d in record.all("demand") if d["began"] >= damage["ended"]), default=0)
        if damage["lifted"] + SOME_SECONDS - skew_s <= time <= went_on + skew_s:
            return True
    return False


@promise(15, "A reader gets an error only for a cause")
def errors_are_true(record, expect):
    for call in record.all("subscribe"):
        code = call["code"]
        if code == "FAILED_PRECONDITION" and call["consumer"] and not call["cursor"]:
            member, began = call["member"], call["began"]
            commits = [c for c in record.ok("commit", member) if c["reader"] == call["reader"]]
            since = max((c["began"] for c in commits if c["ended"] < began), default=0)
            lost = record.faults(LOSES_OWN_STREAM, member, since, call["ended"])
            expect(lost, "the cursor is said to be lost, but no disk was", call)
        else:
            unprotected = call["reader"] in ("browser", "sweeper")
            expect(code in BREAKS or (code == "OUT_OF_RANGE" and unprotected), "no cause", call)
    for fault in record.all("stream_fault"):
        unprotected = fault["reader"] in ("browser", "sweeper", "historian")
        damaged = fault["kind"] == "KIND_DAMAGED" and is_being_mended(record, fault)
        expect(damaged or (fault["kind"] == "KIND_TRIMMED" and unprotected), "no cause", fault)
    for call in record.all("fetch"):
        expect(call["code"] in BREAKS | {"NOT_FOUND", "OUT_OF_RANGE"}, "no cause", call)
    for call in record.all("commit"):
        too_late = call["code"] == "OUT_OF_RANGE" and is_behind_a_floor(record, call)
        overtaken = call["code"] == "FAILED_PRECONDITION" and is_behind_a_restored_cursor(record, call)
        expect(call["code"] in BREAKS or too_late or overtaken, "no cause", call)


@promise(16, "A named consumer resumes where it committed, or is told that its cursor is lost")
def commits_are_kept(record, expect):
    for start in record.all("start"):
        if not start["consumer"] or start["cursor"]:
            continue
        commits = [c for c in record.all("commit", start["member"]) if c["reader"] == start["reader"]]
        confirmed = [c["began"] for c in commits if c["code"] == "OK" and c["ended"] < start["began"]]
        possible = [c for c in commits if max(confirmed, default=0) <= c["began"] < start["ended"]]
        for origin in record.origins:
            allowed = {commit["cursor"].get(origin, 1) for commit in possible}
            expect(start["start"].get(origin, 1) in allowed, f"{origin} was at {allowed}", start)
    for call in record.all("resume"):
        holds = [h for h in record.ok("hold", call["member"]) if h["consumer"] == call["consumer"] and h["ended"] < call["began"]]
        committed = {origin: at for hold in holds for origin, at in hold["cursor"].items()}
        expect("start" not in call or committed.items() <= call["start"].items(), f"it had committed {committed}", call)


def trims(record):
    """Each sign that a batch is no longer retained."""
    for status in sorted(record.ok("status"), key=lambda status: status["ended"]):
        for origin, first in status["first"].items():
            if first > 1:
                yield status, origin, first - 1
    for fetch in record.all("fetch"):
        if fetch["code"] == "OUT_OF_RANGE":
            yield fetch, fetch["origin"], fetch["sequence"]


@promise(17, "Nothing is trimmed within its retention, nor before every named consumer has passed it")
def nothing_is_trimmed_early(record, expect):
    commits = collections.defaultdict(list)
    for commit in record.all("commit"):
        commits[commit["member"], commit["reader"]].append(commit)
    passed = {
        origin: [Highest((c["began"], c["cursor"].get(origin, 1)) for c in own) for own in commits.values()]
        for origin in record.origins
    }
    for event, origin, sequence in trims(record):
        time = event["ended"] + record.skew_s
        old = time - record.sent_at(origin, sequence) >= record.retention_s
        read = all(consumer.by(time) > sequence for consumer in passed[origin])
        expect(old and read, f"{origin}/{sequence} is young or unread", event)
