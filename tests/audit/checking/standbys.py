"""A member's two nodes. That they never both count is shown by promises 1 to 3."""

from .order import Expect
from .promise import promise
from .record import Record


@promise(76, "A second node stands by, takes over once the first is silent, and the first then gives way")
def one_node_serves(record: Record, expect: Expect) -> None:
    for site in record.all("site"):
        expect(site["met"], "it never said so", site)


@promise(81, "A shipped client that is given a member's nodes follows each failover")
def clients_follow_a_failover(record: Record, expect: Expect) -> None:
    """That each payment is then saved once is promise 65, and that the subscriber follows is 67."""
    for run in record.all("payments"):
        if run.get("other_nodes"):
            expect(run["code"] == 0, "it has given up", {**run, "texts": len(run["texts"])})
