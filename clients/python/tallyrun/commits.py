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
        self._confirmed: dict[tuple[str, int], Any] = {}  # by level and incarnation
        self.failure: Optional[Error] = None  # the first; later ones are logged
        self._unnoticed: Optional[tuple[Entry, Error]] = None

    def is_first_answer(self, entry: Entry, result: Any) -> bool:
        """Takes note of a receipt or an error. Another thread may have told of the commit already."""
        if not isinstance(result, Error):
            if not entry.is_over:
                self.awaited.add(entry)
        elif entry.receipt is not None:
            if not isinstance(result, AlreadySaved):
                self._on_lost(entry, result)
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

    def unconfirmed_at(self, level: str) -> list[Any]:
        """A node before 0.7.0 could not confirm a receipt again once its batch is trimmed."""
        return [
            receipt
            for incarnation, receipt in self.last.items()
            if all(self._confirmed.get((each, incarnation)) is not receipt for each in (level, "all"))
        ]

    def on_confirmed(self, receipts: list[Any], level: str) -> None:
        self._confirmed.update({(level, receipt.incarnation): receipt for receipt in receipts})

    def raise_failure(self) -> None:
        if self.failure:
            self._unnoticed = None
            raise self.failure

    def log_unnoticed(self) -> None:
        unnoticed, self._unnoticed = self._unnoticed, None
        if unnoticed:
            _log_loss(*unnoticed)

    def _on_lost(self, entry: Entry, error: Error) -> None:
        if self.failure:
            _log_loss(entry, error)
        else:
            self._unnoticed, self.failure = (entry, error), error

    def _end(self, entry: Entry) -> None:
        entry.is_over = True
        self.awaited.discard(entry)


def _log_loss(entry: Entry, error: Error) -> None:
    if error.reason != "closed":
        text = "batch %d, with number %d, may have lost its place: %r"
        logging.getLogger("tallyrun").error(text, entry.first_receipt.sequence, entry.sequence, error)
