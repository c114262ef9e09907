"""What a node says of its own troubles and of a stream's."""

from .delivery import BREAKS
from .promise import promise
from .record import ABSENT, DOWN, Highest
from .spreading import denials

KIND_OF = {"foreign": "KIND_OTHER_HISTORY", "oldest": "KIND_TRIMMED"}


def within(demand, events):
    return (event for event in events if demand["began"] < event["began"] and event["ended"] <= demand["ended"])


def words_of(status):
    absent = (f"{member} is absent" for member in status["absent"])
    forked = (f"{member} is forked" for member in status.get("forked_on_purpose", ()))
    pins = [f"{member} pins" for member in status["pinned_by"]]
    alone = (f"{member} alone pins" for member in status["pinned_by"] if len(pins) == 1)
    awaited = (f"{member} is awaited" for member in status["waiting_for"])
    silent = (f"{member} is silent" for member in status["silent"])
    return {status["state"], *absent, *silent, *awaited, *forked, *pins, *alone, *["conflict"] * status["conflict"]}


def is_signalled(events, demand):
    def fits(status):
        return (demand["word"] in words_of(status)) == demand["shown"]

    return all(any(map(fits, within(demand, events.ok("status", member)))) for member in demand["present"])


def expect_signals(record, expect, ending):
    for demand in record.all("signal"):
        if demand["word"].endswith(ending):
            expect(is_signalled(record, demand), "not in every status", demand)


def was_told_in_band(events, demand):
    return all(any(call["went_on"] for call in within(demand, events.all("bad_position", m))) for m in demand["present"])


@promise(41, "One stream's fault is reported in the subscription, once, and the other streams go on")
def faults_come_in_band(record, expect):
    for demand in record.all("in_band"):
        expect(was_told_in_band(record, demand), "not at every member", demand)
    for call in record.all("bad_position"):
        kinds, faults = {KIND_OF[call["flaw"]], "KIND_TRIMMED"}, list(call["faults"])
        expect(call["code"] in BREAKS, "it ended the call", call)
        expect(len(faults) <= 1 and kinds.issuperset(faults), "not its fault", call)
        expect(call["served"] in ([], [1] * (call["flaw"] == "oldest")), "it was served from elsewhere", call)


def may_not_have_heard(record, status, origin):
    """Since its start. Of such an origin a node cannot say how far behind it is."""
    member, now = status["member"], status["ended"]
    start = max((fault["lifted"] for fault in record.faults(DOWN, member, until=now)), default=now)
    return any(all(record.faults(ABSENT | {"cut"}, side, at, at) for at in (start, now)) for side in (member, origin))


@promise(46, "A node never denies a batch that it has delivered: it cannot say yet")
def old_disks_deny_nothing(record, expect):
    for member in record.members:
        runs = record.all("run", member)
        delivered = {
            origin: Highest((r["ended"], r["first"] + len(r["batches"]) - 1) for r in runs if r["origin"] == origin)
            for origin in record.members
        }
        for event, origin, lacked in denials(record, member):
            if origin in delivered:
                sequence = delivered[origin].by(event["began"])
                holds = lacked > sequence or (event["event"] == "status" and may_not_have_heard(record, event, origin))
                expect(holds, f"it has delivered {origin}/{sequence}", event)


@promise(47, "A receiver below the floor is absent at every node, until it has caught up")
def a_slow_receiver_is_absent(record, expect):
    expect_signals(record, expect, "is absent")


def expect_waits(record, expect, *causes):
    for wait in record.all("wait"):
        for attempt in within(wait, record.all("submit", wait["member"])) if wait["cause"] in causes else ():
            expect(not (attempt.get("new") and attempt["code"] == "OK"), "a member was away", (wait, attempt))


@promise(62, "After a boot a node saves nothing until a quorum has answered, enough of them current, and names the absent")
def an_unclean_start_waits(record, expect):
    expect_signals(record, expect, "is awaited")
    expect_waits(record, expect, "power_loss", "reboot")


@promise(39, "An operator's declaration lasts until the next boot")
def declarations_lapse(record, expect):
    expect_waits(record, expect, "old_declaration")


@promise(48, "A slow disk is called a slow disk")
def a_slow_disk_is_named(record, expect):
    expect_signals(record, expect, "disk_slow")
    for fault in record.all("fault"):
        for member in fault["members"] if fault["kind"] == "slow" else ():
            for event in record.ok("status", member) + record.all("submit", member):
                if record.surely_during(fault, event["began"], event["ended"]):
                    expect("no_majority" not in (event.get("state"), event.get("reason")), "all members are there", event)
