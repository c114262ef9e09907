"""Plants one violation at a time in a small, true record, and sees that it is caught."""

import unittest

from .promise import CHECKS
from .record import Record
from .verdict import judge

MEMBERS = (0, 1, 2)


def batch(origin, number):
    return f"0:{number}:digest{origin}{number}:signature"


def event(event, time, member, **fields):
    times = {"began": time, "ended": time + 0.1}
    return {"event": event, "member": member, "code": "OK", **times, **fields}


def receipt(origin, number, sequence=None):
    return [origin, 1, sequence or number, f"digest{origin}{number}"]


def saved(time, origin, number, sequence=None, **fields):
    given = receipt(origin, number, sequence)
    return event("submit", time, origin, batch=batch(origin, number), receipt=given, **fields)


def refused(time, sent, code="RESOURCE_EXHAUSTED", reason="network_busy", **fields):
    return event("submit", time, 0, batch=sent, code=code, reason=reason, **{"hint_ms": 9, **fields})


def run(time, member, origin, first, batches, reader="ledger", incarnation=1):
    fields = {"origin": origin, "first": first, "batches": batches, "incarnation": incarnation}
    return event("run", time, member, reader=reader, call=0, **fields)


def status(time, member, **fields):
    usual = {"state": "serving", "waiting_for": [], "first": {}, "next": {}, "forked": [], "suspect": []}
    usual.update(roster=1, absent=[], silent=[], pinned_by=[], conflict=False, beyond_end=None)
    return event("status", time, member, **{**usual, **fields})


def fault(kind, member, began, ended, **fields):
    times = {"began": began, "applied": began, "lifted": ended, "ended": ended}
    return {"event": "fault", "kind": kind, "members": [member], **times, **fields}


def without_two(kind, began, ended):
    return {**fault(kind, 1, began, ended), "members": [1, 2]}


def demand(began, ended, present):
    return {"event": "demand", "began": began, "ended": ended, "present": present}


def wait(time, number, level="majority", **fields):
    return event("await", time, 0, receipt=receipt(0, number), level=level, **fields)


def commit(time, position):
    return event("commit", time, 0, reader="named", cursor=dict.fromkeys(MEMBERS, position))


def start(time, position, cursor=None):
    fields = {"reader": "named", "consumer": "named", "call": 0, "origins": [], "cursor": cursor or {}}
    return event("start", time, 0, start=dict.fromkeys(MEMBERS, position), **fields)


def broken_off(reader, code, consumer=""):
    return event("subscribe", 50, 0, reader=reader, code=code, consumer=consumer, cursor={})


def closed_before(origin, number):
    return event("follow", 60, origin, receipt=receipt(origin, number), code="FAILED_PRECONDITION")


def storing_again(*times_and_nexts):
    """Two disks are full when member 0 saves at 30 s. This is what one of them says afterwards."""
    yield {**fault("full", 1, 12, 40), "members": [1, 2]}
    yield from (status(time, member, state="disk_full", next={0: 1}) for time in (13, 29) for member in (1, 2))
    yield from (status(time, 1, state="disk_full", next={0: held}) for time, held in times_and_nexts)


def true_events():
    """Each member saves batches at 10, 20 and 30 seconds, and all read them a second later."""
    for origin in MEMBERS:
        for number in (1, 2, 3):
            yield saved(10 * number, origin, number, new=True)
            for member in MEMBERS:
                yield run(10 * number + 1, member, origin, number, [batch(origin, number)])
        for member in MEMBERS:
            yield run(90, member, origin, 3, [batch(origin, 3)], reader="sweeper")
    for member in MEMBERS:
        yield {**start(89, 3), "member": member, "reader": "sweeper", "consumer": ""}
        yield event("finish", 99, member, stuck=[])
    yield from (commit(1, 1), commit(25, 3), start(27, 3), wait(12, 1, "all"), demand(5, 15, MEMBERS))


def broken(*planted, without=lambda event: False):
    record = Record(len(MEMBERS), retention_s=15)
    events = [event for event in true_events() if not without(event)] + list(planted)
    for each in sorted(events, key=lambda event: event["ended"]):
        record.add(each)
    return {outcome.number for outcome in judge(record) if outcome.violations}


def roster(change, time, **fields):
    return {**demand(time, time + 1, []), "event": "roster", "change": change, "origin": 3, "version": 9, **fields}


def signal(word, member=0, shown=True):
    return {**demand(60, 70, [member]), "event": "signal", "word": word, "shown": shown}


def bad_position(flaw="foreign", **fields):
    return event("bad_position", 65, 0, flaw=flaw, **{"faults": [], "served": [], "went_on": False, **fields})


def skipping(count, *late):
    """Member 0 saves so many numbers with gaps between them, and then the late ones."""
    numbers = [*range(10, 10 + 2 * count, 2), *late]
    batches = [f"2:{number}:digest:signature" for number in numbers]
    sent = (refused(40, batch, "UNAVAILABLE", None) for batch in batches)
    return *sent, run(41, 0, 0, 4, batches)


def overtaken(number):
    return refused(50, f"2:{number}:digest:signature", "ABORTED", "overtaken")


def recall(time, code="DEADLINE_EXCEEDED", **read):
    return event("recall", time, 0, origins=[3], code=code, **read)


def stalled(time, origin=0):
    return event("stream_fault", time, 1, reader="ledger", origin=origin, kind="KIND_STALLED")


def damaged(time):
    return {**stalled(time), "kind": "KIND_DAMAGED"}


def too_late(time, position, origin=0):
    message = f"'named' is stored, but comes too late to hold the stream of member{origin} before batch 3"
    return {**commit(time, position), "code": "OUT_OF_RANGE", "message": message}


def departure(state):
    return {**demand(60, 70, [0]), "event": "departure", "origin": 3, "state": state}


def start_that_waits(cause):
    return {**demand(25, 35, []), "event": "wait", "member": 0, "cause": cause}


def shares(**sizes):
    """Members 0, 1 and 2 each save one batch."""
    roles = {role: member for member, role in enumerate(sizes)}
    yield {**demand(40, 60, []), "event": "shares", "weight": 3, "cap": 10, **roles}
    yield from (saved(50, member, 4, new=True, size=sizes[role]) for role, member in roles.items())


# A guest saves two batches, which all read, and is removed.
GUEST = (
    *(saved(40 + number, 3, number) for number in (1, 2)),
    *(run(45, member, 3, 1, [batch(3, 1), batch(3, 2)]) for member in MEMBERS),
    roster("remove", 50),
)
CLOSED = (*GUEST, roster("close", 55))
LOST = saved(40, 0, 4)
RESTORED = {**broken_off("named", "DEADLINE_EXCEEDED", "named"), "cursor": {0: 4}}
BACKWARDS = {
    **commit(49, 3), "ended": 51, "code": "FAILED_PRECONDITION",
    "message": "position 3 in the stream of member0 is not stored: the consumer is at 4 already",
}
ORPHANED = LOST, fault("wipe", 0, 42, 43)
TAIL = {**demand(41, 60, []), "event": "tail", "origin": 0, "next_held": 5, "done": True, "alarmed": False, "too_late": False}
BEYOND = (
    *(*CLOSED, saved(51, 3, 3), saved(52, 3, 4)),
    *(event("former", 62, 0, ends=[[3, 3]]), {**departure(None), "event": "told"}),
)
FORKED = (
    *({"event": "doomed", "ended": 39, "origin": 3}, {"event": "forking", "ended": 46, "origin": 3}),
    *(run(45, 0, 3, 1, [batch(3, 1), batch(3, 2)]), run(45, 1, 3, 1, [batch(3, 1)])),
    run(47, 1, 3, 2, [batch(3, 3)], incarnation=2),
)
LATE = {**demand(60, 70, []), "event": "late_batches", "origin": 0, "producer": 1, "set_aside": True}
SAVED_LATE = {**LATE, "producer": 0}, fault("isolate", 0, 59, 68), saved(61, 0, 9, new=True)
HELD = event("hold", 26, 1, consumer="dormant", cursor={0: 2})
TRIMMING = {**demand(30, 70, [0]), "event": "trimming"}, status(31, 0, next=dict.fromkeys(MEMBERS, 3))
REVOKED = roster("revoke", 35, origin=0, producer=0)
FOLLOWING = {**demand(25, 35, []), "event": "following", "member": 0}
NOT_REPLICATED = refused(50, batch(0, 4), reason="not_replicated")
STEADY = tuple(status(time, member, next={0: 4}) for time in range(35, 55) for member in MEMBERS)
HEARD = {**demand(35, 45, [1, 2]), "heard": [0]}
FLOOR = {**demand(40, 40, []), "event": "floor", "origin": 0, "first": 3}
SIGNED = roster("floor", 25, origin=0)
SPREAD = {"code": "OUT_OF_RANGE", "message": "the batch has spread, but earlier ones are below the governors' floor"}
DAMAGE = fault("damage", 1, 40, 41), demand(41, 55, [1])
def cut(time, member, number, runs=None, reader="ledger", **fields):
    """Each has the batches of that number."""
    runs = [[origin, number, 1] for origin in MEMBERS] if runs is None else runs
    usual = {"number": number, "runs": runs, "digest": f"cut{number}", "reader": reader, "call": 0, "after": 0}
    return event("cut", time, member, **{**usual, **fields})


def read_order(time, code, reader="ledger", after=2):
    return event("read_order", time, 1, code=code, reader=reader, call=1, after=after)


ORDER = (roster("order", 2), *(cut(10 * number + 2, 0, number) for number in (1, 2, 3)))
LIAR = (
    *({"event": "liar", "ended": 39, "origin": 3}, *(run(45, member, 3, 1, [batch(3, 1)]) for member in MEMBERS)),
    LIES := {**demand(40, 60, []), "event": "lies", "origin": 3, "vices": ["relay"], "told": {"relay": 9}, "has_crashed": False},
)
INVALID = {**demand(60, 70, [1]), "event": "invalid", "origin": 3}, {**stalled(65, origin=3), "kind": "KIND_INVALID"}
FOOTHOLD = {**demand(60, 70, []), "event": "foothold", "member": 0, "kept_from": 1, "taken": [2]}
PLANTED = {
    "a liar's number is spent twice": (23, *LIAR, run(46, 1, 3, 1, ["0:1:other:signature"], "browser")),
    "its batch is read at two places": (23, *LIAR, *(run(46, member, 3, 2, [batch(3, 1)]) for member in MEMBERS)),
    "one ledger reads more of it": (23, *LIAR, run(46, 1, 3, 2, [batch(3, 2)])),
    "all ledgers skip a part of it": (23, *LIAR, *(run(46, member, 3, 3, [batch(3, 3)]) for member in MEMBERS)),
    "it is closed before what was read": (23, *LIAR, event("former", 65, 0, ends=[[3, 1]])),
    "the order lacks it": (23, *LIAR, *ORDER, {**demand(5, 15, [0]), "event": "ordering"}),
    "it has told no lie": (23, *LIAR[:-1], {**LIES, "told": {}}),
    "its forgery is read": (52, *LIAR, *INVALID),
    "its forgery stops the stream in silence": (52, *LIAR, saved(40, 3, 1), INVALID[0]),
    "it frames another": (38, *LIAR, status(50, 0, suspect=[1, 3])),
    "it forks another's stream": (2, *LIAR, status(50, 0, forked=[1, 3])),
    "it stalls another's": (15, *LIAR, stalled(65)),
    "a client stays at the dead node": (81, event("payments", 50, 0, texts=[], code=1, said="no", other_nodes=["second"])),
    "a commit has no proof": (83, event("proof", 50, 0, true=False, false=False)),
    "a proof fits another payload": (83, event("proof", 50, 0, true=True, false=True)),
    "no foothold is taken": (82, {**FOOTHOLD, "taken": []}),
    "the hole stays": (82, FOOTHOLD, run(65, 0, 0, 2, [batch(0, 2)], "rereader")),
    "no standby takes over": (76, event("site", 50, 0, met=False)),
    "two members' cuts have different digests": (77, *ORDER, cut(13, 1, 1, digest="other")),
    "the streams take other turns": (77, *ORDER, cut(13, 1, 1, [[2, 1, 1], [1, 1, 1], [0, 1, 1]])),
    "a batch is in two cuts": (78, *ORDER, cut(42, 0, 4, [[0, 3, 1]])),
    "the order skips a batch": (78, *ORDER[:2], cut(32, 0, 2, [[origin, 3, 1] for origin in MEMBERS])),
    "the order lacks the first batch": (78, ORDER[0], *ORDER[2:]),
    "the order lacks the last batch": (78, *ORDER[:-1]),
    "a reader misses a cut": (79, *ORDER, cut(23, 1, 2)),
    "a false digest is taken": (79, *ORDER, cut(13, 1, 1, reader="foreign")),
    "a true digest is refused": (79, *ORDER, read_order(40, "FAILED_PRECONDITION")),
    "a ledger's next cut is trimmed": (79, *ORDER, read_order(80, "OUT_OF_RANGE")),
    "a young cut is trimmed": (79, *ORDER, read_order(40, "OUT_OF_RANGE", "replay")),
    "the order stands still": (80, *ORDER, {**demand(5, 15, [0, 1]), "event": "ordering"}),
    "a saved batch vanishes": (1, LOST),
    "it vanishes with the power": (1, LOST, fault("power_loss", 0, 41, 42)),
    "it vanishes with another's disk": (1, LOST, fault("wipe", 1, 41, 42)),
    "it vanishes after a wipe": (1, LOST, fault("wipe", 0, 35, 36)),
    "it vanishes though the copy had it": (1, LOST, fault("rewind", 0, 50, 51, copied_at=45)),
    "it vanishes from the middle": (1, saved(15, 0, 9, sequence=2), fault("wipe", 0, 41, 42)),
    "a retry gets another receipt": (1, saved(40, 0, 1, sequence=2)),
    "two histories": (2, run(50, 1, 0, 1, [batch(0, 2)], reader="fetch")),
    "another incarnation": (2, run(50, 1, 0, 1, [batch(0, 1)], reader="fetch", incarnation=2)),
    "a fork is reported": (2, status(50, 0, forked=[1])),
    "saved twice": (3, run(50, 0, 0, 4, [batch(0, 1)])),
    "refused after saving": (4, refused(50, batch(0, 1))),
    "saved after refusing": (4, refused(50, batch(0, 4)), run(51, 0, 0, 4, [batch(0, 4)])),
    "falsely already saved": (4, refused(50, batch(0, 4), "ALREADY_EXISTS", "already_saved")),
    "in conflict with itself": (4, refused(50, batch(0, 1), "INVALID_ARGUMENT", "conflict")),
    "falsely too old": (4, refused(50, batch(0, 1), "OUT_OF_RANGE", "too_old", gapless=True)),
    "no hint": (5, refused(50, batch(0, 4), hint_ms=0)),
    "no answer": (5, refused(50, batch(0, 4), "DEADLINE_EXCEEDED", None)),
    "two answers": (5, event("stray_outcome", 50, 0)),
    "saved without a lease": (6, fault("isolate", 0, 14, 35)),
    "a last number is forgotten": (7, event("describe", 25, 0, producer=0, last=1)),
    "a last number is invented": (7, event("describe", 25, 0, producer=0, last=7)),
    "a majority loses it": (8, LOST, wait(41, 4), fault("wipe", 0, 42, 43)),
    "a majority of one": (8, wait(32, 3), fault("isolate", 0, 29, 33)),
    "a saved batch is denied": (8, wait(32, 3, code="NOT_FOUND")),
    "it is said to have spread, and is lost": (8, LOST, SIGNED, wait(41, 4, **SPREAD), fault("wipe", 0, 42, 43)),
    "a floor is made up": (8, wait(32, 3, **SPREAD)),
    "spread to all but the dead one": (9, SIGNED, wait(32, 3, "all", **SPREAD), fault("kill", 2, 29, 33)),
    "all but the dead one": (9, fault("kill", 2, 9, 13)),
    "all, but not synced": (9, fault("power_loss", 2, 14, 15), status(16, 2, next={0: 1})),
    "all, but not to be fetched": (9, event("fetch", 16, 2, origin=0, sequence=1, code="NOT_FOUND")),
    "nothing is saved meanwhile": (10, demand(12, 18, MEMBERS)),
    "nothing is delivered meanwhile": (10, demand(15, 20.5, MEMBERS)),
    "uneven": (11, run(40, 1, 0, 4, [batch(0, 4)]), demand(25, 45, [1, 2])),
    "what a heard member saves does not spread": (11, saved(40, 0, 4, new=True), HEARD),
    "it reaches only one": (11, saved(40, 0, 4, new=True), run(41, 1, 0, 4, [batch(0, 4)]), HEARD),
    "it saves nothing, and is uneven": (11, run(40, 1, 0, 4, [batch(0, 4)]), HEARD),
    "a repeat": (12, run(50, 0, 1, 3, [batch(1, 3)])),
    "a gap": (12, run(28, 0, 1, 4, [batch(1, 4)], reader="named")),
    "the cursor is ignored": (12, start(50, 3, cursor={0: 2})),
    "an altered batch": (13, run(50, 0, 0, 4, ["0:4:other:signature"])),
    "only one has it": (14, LOST, run(50, 0, 0, 4, [batch(0, 4)])),
    "a ledger is trimmed away": (15, broken_off("ledger", "OUT_OF_RANGE")),
    "a cursor is lost for no reason": (15, broken_off("named", "FAILED_PRECONDITION", "named")),
    "a commit is too late for no cause": (15, too_late(50, 3)),
    "it is too late before the floor is signed": (15, FLOOR, too_late(35, 2)),
    "it is too late at the floor": (15, FLOOR, too_late(50, 3)),
    "it is too late for another stream": (15, FLOOR, too_late(50, 2, origin=1)),
    "a commit is said to go back, and does not": (15, fault("wipe", 0, 41, 42), BACKWARDS),
    "reading moves a consumer that was not lost": (15, RESTORED, BACKWARDS),
    "a sound copy is called damaged": (15, damaged(50)),
    "another node's damage is reported": (15, *DAMAGE, {**damaged(50), "member": 2}),
    "damage is reported at once": (15, *DAMAGE, damaged(42)),
    "it is reported after all have read on": (15, *DAMAGE, damaged(60)),
    "a commit is forgotten": (16, start(50, 1)),
    "a consumer skips": (16, start(50, 4)),
    "trimmed too young": (17, status(30, 1, first={0: 3})),
    "trimmed unread": (17, status(80, 1, first={0: 4})),
    "its origin trims it unread": (17, status(80, 1, first={**dict.fromkeys(range(5), 1), 1: 4})),
    "one of five trims it unread": (17, status(80, 1, first={**dict.fromkeys(range(5), 1), 0: 4})),
    "recovery does not wait": (18, without_two("pause", 24, 35), fault("wipe", 0, 25, 26)),
    "it does not say for whom": (18, without_two("pause", 44, 55), fault("wipe", 0, 45, 46), status(50, 0, state="recovering")),
    "damage stays": (19, event("verify", 99, 0, code=1)),
    "a forgery is taken": (20, saved(40, 0, 4, flaw="bad_signature")),
    "a foreign cursor is served": (20, event("foreign_cursor", 50, 0, runs=1)),
    "a stranger is served": (20, event("stranger", 50, 0)),
    "a crash": (21, event("exit", 50, 0, code=1, clean=False, peak_mb=0)),
    "a failed read ends a running node": (
        *(21, fault("unreadable", 0, 45, 55)),
        event("exit", 50, 0, began=1, code=1, clean=False, peak_mb=0),
    ),
    "it names only one of them": (
        *(18, without_two("pause", 44, 55), fault("wipe", 0, 45, 46)),
        status(50, 0, state="recovering", waiting_for=[2]),
    ),
    "a held batch is not read": (73, *ORPHANED, TAIL),
    "it is set aside for no cause": (73, *ORPHANED, {**TAIL, "alarmed": True}),
    "it is set aside in silence": (73, *ORPHANED, {**TAIL, "too_late": True}),
    "a holder keeps its orphans for ever": (73, {**TAIL, "done": False}),
    "a receipt that has lost its place is denied": (8, *ORPHANED, wait(50, 4, code="NOT_FOUND")),
    "one that has not is said to have": (8, wait(32, 3, code="FAILED_PRECONDITION")),
    "a batch is followed to another": (74, event("follow", 50, 0, receipt=receipt(0, 4), found=receipt(0, 3))),
    "a followed batch is called lost": (74, event("follow", 50, 0, receipt=receipt(0, 4), code="NOT_FOUND")),
    "one of a present member is said to lie beyond the end": (74, closed_before(0, 4)),
    "one of an expelled member that is read is said to": (74, *GUEST, closed_before(3, 2)),
    "one that is read must be signed again": (74, event("follow", 50, 0, receipt=receipt(0, 3), code="ABORTED")),
    "read without a quorum": (75, without_two("kill", 29, 33)),
    "saved long after the quorum is gone": (6, without_two("kill", 14, 35)),
    "memory grows": (21, event("exit", 50, 0, clean=True, peak_mb=257)),
    "a fork is not in the status": (24, *FORKED, signal("3 is forked"), status(65, 0)),
    "a ledger is not told of it": (24, *FORKED, {**departure(None), "event": "fork", "evidence": "blocks"}),
    "a ledger's side is gone": (24, *FORKED, {**stalled(65, origin=3), "kind": "KIND_OTHER_HISTORY"}),
    "a ledger crosses over": (24, *FORKED, run(48, 0, 3, 3, [batch(3, 4)], incarnation=2)),
    "another stream forks with it": (2, *FORKED, status(65, 0, forked=[1, 3])),
    "a roster does not spread": (27, {**roster("key", 50), "present": [1]}, status(50.5, 1, roster=8)),
    "a reader declares a disk current": (31, event("role", 50, 0, role="reader", method="DeclareCurrent", code="INVALID_ARGUMENT")),
    "a reader may not read": (31, event("role", 50, 0, role="reader", method="Fetch", code="PERMISSION_DENIED")),
    "a former stream does not come": (32, *GUEST, departure("open"), recall(65)),
    "it comes in part": (32, *GUEST, departure("open"), recall(65, lowest=1, highest=1)),
    "it was there only before": (32, *GUEST, departure("open"), recall(55, lowest=1, highest=2)),
    "a ledger lacks its end": (32, *GUEST, run(46, 0, 3, 3, [batch(3, 3)])),
    "its end is not told": (33, *CLOSED, departure("closed"), recall(65, lowest=1, highest=2)),
    "it ends before its removal": (33, *GUEST, recall(45, "NOT_FOUND", lowest=1, highest=2)),
    "it ends too soon": (33, *CLOSED, recall(65, "NOT_FOUND", lowest=1, highest=1)),
    "status has another end": (33, *CLOSED, event("former", 65, 0, ends=[[3, 2]])),
    "it is trimmed unasked": (34, *CLOSED, recall(65, lowest=2, highest=2)),
    "it trims itself once told": (34, *CLOSED, status(50.5, 3, state="removed"), status(64, 3, state="starting"),
                                  {**recall(65, lowest=2, highest=2), "member": 3}),
    "it is trimmed unread": (34, *CLOSED, roster("trim", 60), recall(65, "NOT_FOUND")),
    "it is never trimmed": (34, *CLOSED, departure("trimmed"), recall(65, "NOT_FOUND", lowest=1, highest=2)),
    "an honest member is accused": (38, status(50, 0, suspect=[1])),
    "a member is halted": (5, refused(50, batch(0, 4), "FAILED_PRECONDITION", "halted")),
    "a member is said to have left": (5, refused(50, batch(0, 4), "FAILED_PRECONDITION", "left")),
    "a producer is revoked too soon": (5, REVOKED, refused(33, batch(0, 4), "PERMISSION_DENIED", "unknown_producer")),
    "downtime counts as retention": (40, fault("kill", 1, 12, 20), status(27, 1, first={0: 2})),
    "the origin's clock counts": (40, fault("isolate", 1, 9, 20), status(27, 1, first={0: 2})),
    "a longer retention is ignored": (40, roster("retention", 15, seconds=30), status(35, 1, first={0: 2})),
    "a fault ends the call": (41, bad_position(code="FAILED_PRECONDITION")),
    "a fault is not told": (41, {**demand(60, 70, [0]), "event": "in_band"}, bad_position()),
    "another fault is told": (41, bad_position("oldest", faults=["KIND_OTHER_HISTORY"])),
    "a trimmed part is skipped": (41, bad_position("oldest", served=[3])),
    "overtaken too soon": (42, *skipping(257), overtaken(11)),
    "saved too late": (42, *skipping(258, 11)),
    "a forged roster is taken": (43, event("offer", 50, 0, flaw="one governor")),
    "a true roster is refused": (43, event("offer", 50, 0, flaw=None, code="INVALID_ARGUMENT")),
    "a refused roster is in force": (43, status(50, 0, roster=2)),
    "a leaver's batch is lost": (44, *GUEST, roster("leave", 48), saved(47, 3, 3)),
    "a leaver goes on saving": (44, roster("leave", 15, origin=0), status(16, 0, state="leaving")),
    "it does not say that it leaves": (44, signal("leaving"), status(65, 0)),
    "the expelled goes on saving": (45, *GUEST, status(52, 3, state="removed"), saved(53, 3, 3, new=True)),
    "it lists nothing": (45, *BEYOND, status(65, 3, state="removed")),
    "it lists too few": (45, *BEYOND, status(65, 3, state="removed", beyond_end=[3, 3])),
    "it lists a delivered one": (45, *BEYOND, status(65, 3, state="removed", beyond_end=[2, 4])),
    "an old disk denies a batch": (
        *(46, fault("rewind", 2, 40, 41, copied_at=15)),
        event("fetch", 42, 2, origin=0, sequence=3, code="NOT_FOUND"),
    ),
    "it serves while behind": (46, fault("wipe_replicas", 2, 40, 41), status(42, 2, next={0: 3})),
    "nobody is absent": (47, signal("1 is absent"), status(65, 0)),
    "it stays absent": (47, signal("1 is absent", shown=False), status(65, 0, absent=[1])),
    "a slow disk is not named": (48, signal("disk_slow"), status(65, 0)),
    "the others are blamed": (48, fault("slow", 0, 45, 55), refused(50, batch(0, 4), reason="no_majority")),
    "a revoked producer saves": (49, REVOKED, LOST),
    "a governor signs twice": (49, event("second_signature", 50, 0, signed=True)),
    "two rosters are in force": (50, status(65, 0, conflict=True)),
    "a node that is cut off takes a roster": (43, event("offer", 50, 0, flaw="cut off", code="OK")),
    "a void proposal is a rival": (43, event("offer", 50, 0, flaw="void", code="ABORTED")),
    "one stream is not trimmed": (57, *TRIMMING, status(65, 0, first={0: 3, 1: 3, 2: 2})),
    "nobody pins": (58, signal("1 alone pins"), status(65, 0)),
    "a bystander pins too": (58, signal("1 alone pins"), status(65, 0, pinned_by=[1, 2])),
    "it pins for ever": (58, signal("1 pins", shown=False), status(65, 0, pinned_by=[1, 2])),
    "another name releases a hold": (
        *(59, HELD, event("hold", 40, 1, consumer="usurper", cursor={0: 9})),
        status(65, 0, first={0: 3}),
    ),
    "a lost consumer is not listed": (59, event("consumers", 50, 1, names=["ledger"], one_is_lost=True)),
    "a revoked batch is not read again": (60, event("reread", 50, 1, origin=0, producer=0)),
    "a late number is invented": (7, *SAVED_LATE, event("describe", 62, 0, producer=0, last=10)),
    "a late number stays": (7, *SAVED_LATE, event("describe", 75, 0, producer=0, last=9)),
    "another producer's late batch is lost": (61, LATE, *SAVED_LATE[1:]),
    "late batches vanish silently": (61, {**LATE, "set_aside": False}),
    "a late block is called invalid": (15, LATE, {**stalled(65), "kind": "KIND_INVALID"}),
    "a stream is stalled for no cause": (15, stalled(65)),
    "a late block stalls its stream": (15, LATE, stalled(65)),
    "a position is stalled there": (41, LATE, bad_position(origin=0, faults=["KIND_STALLED"])),
    "an operator is refused for ever": (27, {"event": "order", "ended": 50, "done": False}),
    "a partial commit hides a loss": (
        *(16, event("hold", 26, 1, consumer="thrifty", cursor={0: 3, 1: 3})),
        *(event("hold", 40, 1, consumer="thrifty", cursor={0: 4}), event("resume", 41, 1, consumer="thrifty", start={0: 4, 1: 1})),
    ),
    "a commit of one stream releases another": (59, HELD, {**HELD, "began": 40, "cursor": {1: 4}}, status(65, 0, first={0: 3})),
    "it saves though nobody stores": (
        *(63, {**fault("full", 1, 12, 40), "members": [1, 2]}),
        *(status(time, member, state="disk_full", next={0: 1}) for time in (13, 29) for member in (1, 2)),
    ),
    "it saves before anybody stores again": (63, *storing_again((30.2, 1), (30.6, 2))),
    "it saves, and much later somebody is seen to store": (63, *storing_again((33, 2))),
    "it does not say whom it awaits": (62, signal("1 is awaited"), status(65, 0, state="starting")),
    "it does not wait after a power loss": (62, start_that_waits("power_loss")),
    "a declaration outlasts its boot": (39, start_that_waits("old_declaration")),
    "a waiting node delivers nothing": (10, saved(40, 0, 4, new=True), run(41, 0, 0, 4, [batch(0, 4)]), {**demand(35, 45, [0]), "waiting": [1]}),
    "a flood ends the API": (64, event("new_client", 50, 0, served=False)),
    "a payment is said to be held": (65, event("payments", 50, 0, texts=["digest04"], code=0)),
    "two payments are saved as one": (65, *(event("payments", time, 0, texts=["digest03"], code=0) for time in (28, 29))),
    "a command fails for no cause": (65, event("payments", 50, 0, texts=[], code=1, said="no")),
    "a crash excuses a client's failure": (
        *(65, fault("kill", 0, 50, 51)),
        event("payments", 50, 0, texts=["digest03"], code=1, said="no"),
    ),
    "verifying writes": (19, event("verify", 99, 0, code=0, wrote=True)),
    "too many calls stay open": (72, event("crowd", 50, 0, method="Subscribe", open=257, codes=["UNAVAILABLE"])),
    "too few do": (72, event("crowd", 50, 0, method="Subscribe", open=200, codes=["UNAVAILABLE"])),
    "a large request is read": (72, event("large_request", 50, 0, method="ListConsumers", size=4097)),
    "a false floor is taken in silence": (66, *FORKED, {**departure(None), "event": "fork", "evidence": "floor"}),
    "only an earlier fork is told": (
        *(66, *FORKED, {**stalled(65, origin=3), "member": 0, "kind": "KIND_FORKED"}),
        {**departure(None), "event": "fork", "origin": 4, "evidence": "floor"},
    ),
    "the subscriber stops": (67, FOLLOWING, *(run(32, 0, origin, 3, [batch(origin, 3)], "follower") for origin in (0, 1))),
    "weights are ignored": (68, *shares(heavy=1000, light=1000, capped=100)),
    "the cap is ignored": (68, *shares(heavy=3000, light=1000, capped=1000)),
    "it blames members that store": (69, *STEADY, NOT_REPLICATED),
    "its status does": (69, *STEADY, status(50, 0, state="not_replicated", next={0: 4})),
    "a minority's trouble is enough": (69, *STEADY, NOT_REPLICATED, fault("full", 1, 40, 60)),
    "a key is on a page": (70, event("search", 50, 0, bytes=9, found=["member.key"])),
    "nothing is searched": (70, event("search", 50, 0, bytes=0, found=[])),
    "a page takes a POST": (70, event("http", 50, 0, method="POST", listed=True, status=200)),
    "a file is served": (70, event("http", 50, 0, method="GET", listed=False, status=200)),
    "a key is readable": (70, event("key_file", 50, 0, mode=0o644)),
    "a key is replaced": (70, event("overwriting", 50, 0, code=1, intact=False)),
    "a stranger gets a session": (71, event("dial", 50, 0, key="stranger", session=True)),
    "not even a member does": (71, event("dial", 50, 0, key="member", session=False)),
    "a replay keeps the dead alive": (71, signal("1 is silent"), status(65, 0)),
    "a position is called stalled": (41, bad_position(origin=0, faults=["KIND_STALLED"])),
}


class VerdictTest(unittest.TestCase):
    def test_a_true_record_passes(self):
        self.assertEqual(broken(), set())

    def test_a_true_order_passes(self):
        went_on = {**demand(5, 15, [0]), "event": "ordering"}
        self.assertFalse(broken(*ORDER, cut(13, 1, 1), went_on, read_order(80, "OUT_OF_RANGE", "replay")))

    def test_a_liar_may_be_suspect_and_stall_itself(self):
        self.assertEqual(broken(*LIAR, status(50, 0, suspect=[3], forked=[3]), stalled(65, origin=3)), set())

    def test_a_forgery_may_stop_its_stream(self):
        self.assertEqual(broken(*LIAR, saved(40, 3, 1), *INVALID), set())

    def test_a_hole_may_be_filled(self):
        self.assertNotIn(82, broken(FOOTHOLD, run(65, 0, 0, 1, [batch(0, 1), batch(0, 2)], "rereader")))

    def test_an_unforwarded_tail_may_go_with_its_disk(self):
        self.assertEqual(broken(LOST, fault("wipe", 0, 41, 42)), set())

    def test_an_orphan_may_come_back_or_be_too_late(self):
        self.assertNotIn(73, broken(*ORPHANED, TAIL, run(50, 0, 0, 4, [batch(0, 4)], incarnation=2)))
        self.assertEqual(broken(*ORPHANED, {**TAIL, "too_late": True, "alarmed": True}), set())

    def test_a_restored_cursor_may_overtake_a_commit(self):
        self.assertNotIn(15, broken(fault("wipe", 0, 41, 42), RESTORED, BACKWARDS))

    def test_a_closed_stream_may_end(self):
        self.assertEqual(broken(*CLOSED, departure("closed"), recall(65, "NOT_FOUND", lowest=1, highest=2)), set())

    def test_an_expelled_member_may_lose_what_it_lists(self):
        self.assertEqual(broken(*BEYOND, status(65, 3, state="removed", beyond_end=[3, 4])), set())

    def test_a_stream_may_be_forked_on_purpose(self):
        self.assertEqual(broken(*FORKED, signal("3 is forked"), status(65, 0, forked=[3])), set())

    def test_numbers_may_be_late_up_to_the_limit(self):
        self.assertNotIn(42, broken(*skipping(258, 13), overtaken(9)))

    def test_a_replica_may_trim_after_the_retention(self):
        self.assertEqual(broken(fault("kill", 1, 12, 20), status(34, 1, first={0: 2})), set())

    def test_a_new_node_must_wait_for_its_own_retention(self):
        self.assertEqual(broken(fault("kill", 1, 12, 24), status(27, 1, first={0: 2})), {40})

    def test_trimming_may_go_on_once_its_consumer_is_removed(self):
        removed, trimmed = event("abandon", 40, 1, consumer=HELD["consumer"]), status(65, 0, first=dict.fromkeys(MEMBERS, 3))
        self.assertEqual(broken(HELD, removed, *TRIMMING, trimmed), set())

    def test_a_stream_that_grows_need_not_be_level(self):
        ahead = run(41, 1, 0, 4, [batch(0, 4), batch(0, 5)]), run(41, 2, 0, 4, [batch(0, 4)])
        self.assertNotIn(11, broken(saved(40, 0, 4, new=True), *ahead, HEARD))

    def test_a_commit_may_be_too_late_for_a_floor_of_the_governors(self):
        self.assertNotIn(15, broken(FLOOR, too_late(50, 2)))

    def test_a_batch_may_have_spread_across_a_floor(self):
        self.assertFalse({8, 9} & broken(SIGNED, wait(32, 3, **SPREAD)))

    def test_damage_may_be_reported_while_it_is_mended(self):
        self.assertNotIn(15, broken(*DAMAGE, damaged(50)))

    def test_a_late_number_may_be_given_until_the_boundary_is_known(self):
        self.assertNotIn(7, broken(*SAVED_LATE, event("describe", 62, 0, producer=0, last=9)))

    def test_a_batch_may_lie_beyond_the_end_of_an_expelled_members_stream(self):
        self.assertNotIn(74, broken(*GUEST, closed_before(3, 3)))

    def test_rates_may_be_in_proportion(self):
        self.assertNotIn(68, broken(*shares(heavy=3000, light=1100, capped=100)))

    def test_a_subscriber_may_keep_up(self):
        self.assertNotIn(67, broken(FOLLOWING, *(run(32, 0, origin, 3, [batch(origin, 3)], "follower") for origin in MEMBERS)))

    def test_a_batch_may_be_saved_if_a_full_member_stores_again_while_it_waits(self):
        self.assertNotIn(63, broken(*storing_again((30.2, 2))))

    def test_a_stream_that_stands_still_at_a_majority_is_not_replicated(self):
        behind = (sighting if sighting["member"] == 0 else {**sighting, "next": {0: 3}} for sighting in STEADY)
        self.assertNotIn(69, broken(*behind, NOT_REPLICATED))

    def test_each_planted_violation_is_caught(self):
        for name, (number, *events) in PLANTED.items():
            with self.subTest(name):
                self.assertIn(number, broken(*events))

    def test_every_promise_has_a_planted_violation(self):
        self.assertEqual({number for number, *_ in PLANTED.values()}, set(CHECKS))

    def test_a_missing_recorder_does_not_pass(self):
        self.assertLessEqual({14, 19}, broken(without=lambda event: event.get("member") == 2))
