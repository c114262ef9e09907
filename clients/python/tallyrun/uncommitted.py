"""The batches that have a receipt, and are not known to be committed. No I/O, and no locks.

Until then the node can lose them with its disk, so the producer keeps them.
"""

from typing import TYPE_CHECKING, Any, Optional

if TYPE_CHECKING:
    from .outbox import Entry


class Uncommitted:
    def __init__(self) -> None:
        self._entries: dict[int, dict[int, list["Entry"]]] = {}  # by their receipts' incarnation and sequence
        self._awaited = (0, 0)
        self.cost = 0

    def add(self, entry: "Entry") -> None:
        self._entries.setdefault(entry.receipt.incarnation, {}).setdefault(entry.receipt.sequence, []).append(entry)
        self.cost += entry.cost()

    def to_ask_about(self) -> Optional["Entry"]:
        """The last of the oldest incarnation, which vouches for the others of that.

        A question stands until it is answered. Where a commit takes longer than a call, the newest never would be.
        """
        if not self._entries:
            return None
        oldest = min(self._entries)
        places = self._entries[oldest]
        if self._awaited[0] != oldest or self._awaited[1] not in places:
            self._awaited = oldest, max(places)
        return places[self._awaited[1]][0]

    def take(self, receipt: Any, *, with_earlier: bool) -> list["Entry"]:
        places = self._entries.get(receipt.incarnation, {})
        first = 0 if with_earlier else receipt.sequence
        due = [sequence for sequence in places if first <= sequence <= receipt.sequence]
        taken = [entry for sequence in due for entry in places.pop(sequence)]
        if not places:
            self._entries.pop(receipt.incarnation, None)
        self.cost -= sum(entry.cost() for entry in taken)
        return taken

    def take_all(self) -> list["Entry"]:
        taken = [entry for places in self._entries.values() for entries in places.values() for entry in entries]
        self._entries, self.cost = {}, 0
        return taken
