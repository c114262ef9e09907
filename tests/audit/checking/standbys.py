"""A member's two nodes. That they never both count is shown by promises 1 to 3."""

from .order import Expect
from .promise import promise
from .record import Record


@promise(76, "A second node stands by, takes over once the first is silent, and the first then gives way")
def one_node_serves(record: Record, expect: Expect) -> None:
    for site in record.all("site"):
        expect(site["met"], "it never said so", site)
