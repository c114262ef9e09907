"""A log that has gone on from a foothold. That nothing is lost or saved twice there is promises 1 to 4 and 7."""

from .order import Expect
from .promise import promise
from .record import Record


@promise(82, "A wiped node goes on from a foothold, and then serves its older batches again")
def holes_are_filled(record: Record, expect: Expect) -> None:
    for log in record.all("foothold"):
        expect(log["taken"], "it has fetched its whole log first", log)
        runs = [run for run in record.all("run", log["member"]) if run["reader"] == "rereader"]
        read = {
            sequence
            for run in runs
            if run["origin"] == log["member"] and log["began"] < run["ended"] <= log["ended"]
            for sequence in range(run["first"], run["first"] + len(run["batches"]))
        }
        lacking = set(range(log["kept_from"], max(log["taken"], default=0) + 1)) - read
        expect(not lacking, f"it has not served {len(lacking)} of them", log)
