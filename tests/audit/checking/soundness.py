"""Recovery, bad input, and the processes themselves."""

from .promise import promise
from .record import ABSENT, LOSES_OWN_STREAM, quorum_of
from .saving import is_refusal

PEAK_MB_MAX = 256
OPEN_CALLS_MAX = {"Subscribe": 256, "SubmitStream": 64, "Submit": 1024}
OTHER_CALLS_MAX = 2  # Those that try the roles have the same names.
REQUEST_BYTES_MAX = {  # And the codes of a request that is all padding, within that and beyond it.
    "ListConsumers": (4 << 10, "OK", "RESOURCE_EXHAUSTED"),
    "Subscribe": (256 << 10, "OK", "RESOURCE_EXHAUSTED"),
    "Submit": (17 << 20, "PERMISSION_DENIED", "RESOURCE_EXHAUSTED"),
}
CALLS_OF = {
    "submitter": {"GetStatus", "Describe", "Submit", "SubmitStream", "Await"},
    "reader": {"GetStatus", "Subscribe", "Fetch", "Commit", "ListConsumers"},
    "operator": {"GetStatus", "DeclareCurrent", "ApplyRoster", "GetRoster", "GetCheckpoint", "GetPosition",
                 "CompareCopies", "ListConsumers", "RemoveConsumer"},
    "nobody": {"GetStatus"},
}


def recoveries_without_a_quorum(record):
    """A member that came back without its disk, the fault that kept others away, and those."""
    for loss in record.all("fault"):
        for fault in record.all("fault") if loss["kind"] in LOSES_OWN_STREAM else ():
            too_few = len(set(record.members) - set(fault["members"])) < quorum_of(len(record.members))
            if fault["kind"] in ABSENT and too_few and record.surely_during(fault, loss["lifted"], loss["ended"]):
                for member in set(loss["members"]) - set(fault["members"]):
                    yield member, loss["ended"] + record.skew_s, fault


@promise(18, "On an empty or old disk a node saves nothing until a quorum has answered, and names the absent")
def recovery_waits_for_a_quorum(record, expect):
    for member, restarted, fault in recoveries_without_a_quorum(record):

        def meanwhile(events):
            return [
                event
                for event in events
                if event["began"] > restarted and record.surely_during(fault, event["began"], event["ended"])
            ]

        for attempt in meanwhile(record.all("submit", member)):
            expect(attempt["code"] != "OK", f"{fault['members']} was away", attempt)
        for status in meanwhile(record.ok("status", member)):
            named = set(fault["members"]) <= set(status["waiting_for"])
            expect(named or status["state"] == "starting", f"{fault['members']} was away", status)


@promise(19, "Damage is mended: all that is retained can be read, and verifies")
def damage_is_mended(record, expect):
    for member in record.members:
        swept = {
            run["origin"]: run["first"] + len(run["batches"]) - 1
            for run in record.all("run", member)
            if run["reader"] == "sweeper" and run["origin"] in record.members
        }
        ends = {origin: max(record.history[origin], default=0) for origin in record.members}
        expect(swept == ends, f"the streams end at {ends}", (member, swept))
    for verify in record.all("verify"):
        expect(verify["code"] == 0, "the disk does not verify", verify)
        expect(not verify.get("wrote"), "verifying changed the disk", verify)


@promise(20, "Bad input gets its error")
def bad_input_is_refused(record, expect):
    for attempt in record.all("submit"):
        if "flaw" in attempt and (attempt["code"] == "OK" or is_refusal(attempt)):
            refused = attempt.get("reason") == attempt["flaw"]
            expect(refused or attempt["code"] == "RESOURCE_EXHAUSTED", "not its error", attempt)
    for call in record.all("foreign_cursor"):
        expect(not call["runs"], "a cursor from another history was served", call)
    for call in record.all("stranger"):
        expect(call["code"] != "OK", "a client without a certificate was served", call)


def refused_to_start(record, process):
    """Its whole run fell into a time in which its reads failed."""
    faults = record.faults({"unreadable"}, process["member"])
    return process["code"] == 1 and any(record.surely_during(fault, process["began"], process["ended"]) for fault in faults)


@promise(21, "A node does not crash, and its memory stays bounded")
def processes_stay_sound(record, expect):
    for process in record.all("exit"):
        expect(process["clean"] or refused_to_start(record, process), "it ended by itself", process)
        expect(process["peak_mb"] <= PEAK_MB_MAX, "too much memory", process)


@promise(64, "After a flood of connections, new clients are served")
def floods_cost_only_time(record, expect):
    for client in record.all("new_client"):
        expect(client["served"], "it was never let in", client)


@promise(72, "A client's open calls and requests have the bounds that the API's page gives")
def bounds_are_kept(record, expect):
    for crowd in record.all("crowd"):
        bound = OPEN_CALLS_MAX[crowd["method"]]
        expect(bound - OTHER_CALLS_MAX <= crowd["open"] <= bound, f"it may have {bound}", crowd)
        expect(crowd["codes"] == ["UNAVAILABLE"], "not their error", crowd)
    for call in record.all("large_request"):
        bound, within, beyond = REQUEST_BYTES_MAX[call["method"]]
        expect(call["code"] == (within if call["size"] <= bound else beyond), f"it may have {bound} bytes", call)


@promise(31, "A client may make the calls of its role, and no others")
def roles_are_kept(record, expect):
    for call in record.all("role"):
        if call["code"] not in ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED"):
            allowed = call["method"] in CALLS_OF[call["role"]]
            expect(allowed == (call["code"] != "PERMISSION_DENIED"), "not as its role has it", call)


@promise(38, "No honest member is called suspect")
def suspicion_needs_proof(record, expect):
    for status in record.ok("status"):
        expect(record.liars.issuperset(status["suspect"]), "that member is honest", status)
