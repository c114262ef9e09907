"""What outsiders can learn and do."""

from .promise import promise
from .reports import expect_signals


@promise(70, "No secret is shown, sent or stored; HTTP only reads; key files are private and never overwritten")
def secrets_are_kept(record, expect):
    for search in record.all("search"):
        expect(search["bytes"] and not search["found"], "a secret is there, or nothing was searched", search)
    for request in record.all("http"):
        allowed = request["method"] == "GET" and request["listed"]
        expect(request["status"] in ((200, 503) if allowed else (404, 405)), "not its answer", request)
    for key in record.all("key_file"):
        expect(key["mode"] == 0o600, "others can read it", key)
    for attempt in record.all("overwriting"):
        expect(attempt["code"] != 0 and attempt["intact"], "a key was replaced", attempt)


@promise(71, "Only a present member's key gets a session, and a replay is not taken for its author's word")
def outsiders_are_not_heard(record, expect):
    for call in record.all("dial"):
        expect(call["session"] == (call["key"] == "member"), "not as its key has it", call)
    expect_signals(record, expect, "is silent")
