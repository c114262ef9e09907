"""What has become of a producer's batches after their receipts, for those who wait. No I/O, and no locks."""

import logging
from typing import Any, Callable, Optional

from .errors import AlreadySaved, Error
from .outbox import Entry


class Commits:
    def __init__(self, moved: dict[bytes, Any], on_moved: Optional[Callable[[Any, Any], None]]) -> None:
        self._moved, self._on_moved = moved, on_moved or (lambda *_: None)
        self.awaited: set[Entry] = set()
        self.last: dict[int, Any] = {}  # the last committed receipt of each incarnation
        self.failure: Optional[Error] = None  # the first

    def is_first_answer(self, entry: Entry, result: Any) -> bool:
        """Takes note of a receipt or an error. Another thread may have told of the commit already."""
        if not isinstance(result, Error):
            if not entry.is_over:
                self.awaited.add(entry)
        elif entry.receipt is not None:
            if not isinstance(result, AlreadySaved):
                self.failure = self.failure or result
            self._end(entry)
            return False
        return True

    def tell_of_moves(self, entries: list[Entry]) -> None:
        for entry in entries:
            if entry.receipt is not entry.first_receipt and entry.receipt != entry.first_receipt:
                self._moved[entry.first_receipt.digest] = entry.receipt
                try:
                    self._on_moved(entry.first_receipt, entry.receipt)
                except Exception:
                    logging.getLogger("tallyrun").exception("on_moved has failed")

    def on_committed(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._end(entry)
        if entries:
            receipt = max((entry.receipt for entry in entries), key=lambda each: each.sequence)
            if receipt.sequence >= self.last.get(receipt.incarnation, receipt).sequence:
                self.last[receipt.incarnation] = receipt

    def _end(self, entry: Entry) -> None:
        entry.is_over = True
        self.awaited.discard(entry)
