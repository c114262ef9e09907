"""What a producer has been given and not yet seen committed, and the rules for trying again. No I/O, and no locks."""

import heapq
import math
import secrets
from dataclasses import dataclass, field
from typing import Any, Optional

import grpc

from .errors import AlreadySaved, Error, OutcomeUnknown, Refused
from .promise import Promise
from .signing import batch_digest
from .uncommitted import Uncommitted
from .v1.submission_pb2 import LEVEL_COMMITTED, AwaitRequest, SubmitRequest
from .v1.types_pb2 import Batch

_UNAVAILABLE = grpc.StatusCode.UNAVAILABLE.value[0]
_RESOURCE_EXHAUSTED = grpc.StatusCode.RESOURCE_EXHAUSTED.value[0]
# After these, no attempt can save the batch, not even one that is still on its way from an earlier process.
_VERDICTS = {"bad_signature", "unknown_producer"}
# What Python spends on an entry besides its payload, roughly.
_ENTRY_BYTES = 2048
# The first may be another batch's fault, and the second an accident.
_REJECTIONS_MAX = 3


@dataclass(eq=False)
class Entry:
    payload: bytes
    deadline: float
    # The caller chose the number, so it names this payload for good.
    pinned: bool
    future: Promise = field(default_factory=Promise)
    sequence: int = 0
    digest: bytes = b""
    signature: bytes = b""
    # Some attempt may have saved it. From then on only a receipt, or a rival under its number, settles it.
    in_doubt: bool = False
    # Calls in a row that were rejected while it was their oldest unanswered batch. After one it goes alone.
    rejections: int = 0
    # The one that its future has, and the latest.
    first_receipt: Any = None
    receipt: Any = None
    # The node could not say whether it is committed.
    was_unconfirmed: bool = False
    is_answered: bool = False
    # It is committed, or was given up after its receipt.
    is_over: bool = False

    def cost(self) -> int:
        return len(self.payload) + _ENTRY_BYTES

    def failure(self, reason: str, message: str) -> Error:
        # Under a kept number an earlier process may have sent it.
        unknown = self.in_doubt or (self.pinned and reason not in _VERDICTS)
        return OutcomeUnknown(reason, message, self.sequence) if unknown else Refused(reason, message)


class Outbox:
    """Methods that answer batches, or give them up, return pairs of an entry and its first receipt or its error."""

    def __init__(self, key, identity, producer: int, uncommitted_bytes: int = 256 << 20, patience: float = 30.0):
        self._key, self._identity, self._producer = key, identity, producer
        self._sender = 1 + secrets.randbelow(2**64 - 1)
        self._entries: dict[int, Entry] = {}
        self._unsent: list[int] = []  # a heap, so that repeats go before newer batches
        self._sent: set[int] = set()
        self._sent_alone = 0
        # Saved with some payload, too long ago for the node to compare. Only the stream can tell with which.
        self.to_look_up: set[int] = set()
        self._uncommitted, self._uncommitted_bytes = Uncommitted(), uncommitted_bytes
        self.sequence_last = max(identity.producer_sequence_last, identity.producer_sequence_fresh - 1)
        self._skip = self._skipped_to = 0
        self.resting_until = 0.0
        self._patience = patience
        # After a break, new batches go one at a time until one is saved. A node that is slow to start would turn the
        # first away while it holds later ones, and then save those first. Waiting behind that one costs no patience.
        self._is_probing = False
        self._patient_until = 0.0
        self._hopeless_from = math.inf

    def add(self, entry: Entry, sequence: Optional[int] = None) -> Optional[Error]:
        """Returns the batch's answer if it cannot be signed."""
        if sequence is None:
            entry.sequence = self.sequence_last = self.sequence_last + 1  # at once, since a signal's handler may add too
        else:
            entry.sequence = sequence
        if sequence is None and entry.sequence >= 2**64:
            return entry.failure("out_of_range", "this key has used its last number")
        if not 0 < entry.sequence < 2**64 or entry.sequence in self._entries:
            raise ValueError(f"sequence {entry.sequence} is out of range, or under way already")
        entry.digest = self.digest_of(entry.sequence, entry.payload)
        try:
            entry.signature = self._key.sign(entry.digest).signature
        except Refused as error:
            if sequence is None and self.sequence_last == entry.sequence:
                self.sequence_last -= 1
            return entry.failure(*error.args)
        if self.sequence_last < entry.sequence:
            self.sequence_last = entry.sequence
        self._entries[entry.sequence] = entry
        heapq.heappush(self._unsent, entry.sequence)
        return None

    def digest_of(self, sequence: int, payload: bytes) -> bytes:
        return batch_digest(self._identity.network, self._identity.member, self._producer, sequence, payload)

    def next_request(self, now: float) -> Optional[SubmitRequest]:
        if not self._unsent or now < self.resting_until or self._sent_alone in self._sent or self.is_full():
            return None
        entry = self._entries[heapq.heappop(self._unsent)]
        self._sent.add(entry.sequence)
        self._sent_alone = entry.sequence if entry.rejections or (self._is_probing and not entry.receipt) else 0
        batch = Batch(
            producer=self._producer, producer_sequence=entry.sequence, signature=entry.signature, payload=entry.payload
        )
        # One in doubt is never given up, so a refusal would only make the node idle.
        left = self._patience if entry.in_doubt else max(entry.deadline, self._patient_until) - now
        timeout_ms = int(1000 * min(max(left, 0.1), 60))
        return SubmitRequest(batch=batch, admission_timeout_ms=timeout_ms, sender=0 if entry.pinned else self._sender)

    def on_outcome(self, outcome, now: float) -> list:
        self._sent.remove(outcome.producer_sequence)
        entry = self._entries.pop(outcome.producer_sequence)
        entry.rejections = 0
        if not entry.pinned and (outcome.repeat or outcome.refusal.reason == "already_saved"):
            if self._is_anothers(outcome, entry):
                error = self._on_number_lost(entry, "conflict", "another batch is saved under this number")
                return [(entry, error)] if error else []
            if not entry.in_doubt and not outcome.HasField("saved_by"):
                message = "the node cannot tell whose attempt has saved that number"
                return [(entry, OutcomeUnknown("already_saved", message, entry.sequence))]
        if outcome.HasField("refusal"):
            error = self._on_refusal(entry, outcome.refusal, now)
            return ([(entry, error)] if error else []) + self._share_refusal_of_probe(outcome.refusal, now)
        self._is_probing &= outcome.repeat
        self._skip = 0
        if outcome.receipt.digest != entry.digest:
            return [(entry, OutcomeUnknown("internal", "the node's receipt is for another batch", entry.sequence))]
        is_first, entry.receipt = entry.receipt is None, outcome.receipt
        entry.first_receipt = entry.first_receipt or entry.receipt
        self._uncommitted.add(entry)
        return [(entry, entry.receipt)] if is_first else []

    def is_overdue(self, entry: Entry, now: float) -> bool:
        return not entry.in_doubt and entry.receipt is None and max(entry.deadline, self._patient_until) < now

    def is_full(self) -> bool:
        return self._uncommitted.cost > self._uncommitted_bytes

    def next_question(self) -> Optional[AwaitRequest]:
        entry = self._uncommitted.to_ask_about()
        return entry and AwaitRequest(
            receipt=entry.receipt, level=LEVEL_COMMITTED, producer=self._producer, producer_sequence=entry.sequence
        )

    def on_committed(self, asked, receipt) -> list[Entry]:
        """Returns the entries that are committed with it. One that has moved vouches only for itself."""
        entries = self._uncommitted.take(asked, with_earlier=receipt == asked)
        if receipt != asked:
            for entry in entries:
                entry.receipt = receipt
        return entries

    def on_unconfirmed(self, asked, reason: str, message: str) -> list:
        failed = []
        for entry in self._uncommitted.take(asked, with_earlier=False):
            entry.in_doubt = True
            if reason == "aborted":
                failed.append((entry, self._on_number_lost(entry, "conflict", message)))
            elif entry.was_unconfirmed:
                failed.append((entry, entry.failure(reason, message)))
            else:
                entry.was_unconfirmed = True
                self._send_again(entry)
        return [(entry, error) for entry, error in failed if error]

    def on_looked_up(self, sequence: int, digest: Optional[bytes]) -> list:
        """With the digest of the batch that has this number in the stream, if that could be read."""
        if sequence not in self.to_look_up:
            return []
        self.to_look_up.remove(sequence)
        entry = self._entries.pop(sequence)
        if digest is None:
            error = OutcomeUnknown("already_saved", "its number is saved, but the payload cannot be compared", sequence)
        elif digest == entry.digest:
            error = AlreadySaved("already_saved", "the batch is saved, but its receipt is forgotten")
        else:
            error = self._on_number_lost(entry, "conflict", "another batch is saved under this number")
        return [(entry, error)] if error else []

    def on_rejected(self, details: str) -> list:
        """Something, such as a proxy, has ended the call on purpose. on_broken must follow."""
        if not self._sent:
            return []
        entry = self._entries[min(self._sent)]
        entry.in_doubt = True
        entry.rejections += 1
        if entry.rejections < _REJECTIONS_MAX:
            return []
        self._sent.remove(entry.sequence)
        del self._entries[entry.sequence]
        message = f"every call with this batch of {len(entry.payload)} bytes is rejected, perhaps by a proxy's limit"
        return [(entry, entry.failure("rejected", f"{message}: {details}"))]

    def on_broken(self):
        """The node may come back with another disk."""
        self._is_probing = True
        for entry in self._uncommitted.take_all():
            self._send_again(entry)
        for sequence in self._sent:
            self._entries[sequence].in_doubt = True
            heapq.heappush(self._unsent, sequence)
        self._sent.clear()

    def on_left(self, now: float) -> None:
        """A node whose member has left the roster may never learn what it has saved."""
        self._hopeless_from = min(self._hopeless_from, now + self._patience)

    def give_up(self, reason: str, message: str, hopeless) -> list:
        lost = [entry for entry in self._entries.values() if entry.sequence not in self._sent and hopeless(entry)]
        for entry in lost:
            del self._entries[entry.sequence]
        self.to_look_up &= self._entries.keys()
        self._unsent = sorted(self._entries.keys() - self.to_look_up - self._sent)
        return [(entry, entry.failure(reason, message)) for entry in lost]

    def _is_anothers(self, outcome: Any, entry: Entry) -> bool:
        """The key's last user may have given this number to the same payload. But a proxy may have sent ours twice."""
        if outcome.saved_by:
            return bool(outcome.saved_by != self._sender)
        # Whoever hands back a batch that has lost its place names no sender.
        return outcome.HasField("saved_by") and not entry.in_doubt

    def _send_again(self, entry: Entry):
        entry.in_doubt = True
        if self._entries.setdefault(entry.sequence, entry) is entry:
            heapq.heappush(self._unsent, entry.sequence)
        else:
            self._uncommitted.add(entry)  # the caller has submitted that number again, and Await follows it

    def _on_refusal(self, entry: Entry, refusal, now: float) -> Optional[Error]:
        reason = refusal.reason
        if reason in ("already_saved", "too_old") and entry.receipt and entry.receipt.digest == entry.digest:
            self._uncommitted.add(entry)  # the node has forgotten the receipt, but can look it up
            return None
        entry.in_doubt |= refusal.code == _UNAVAILABLE or reason in ("already_saved", "too_old")
        if reason == "already_saved":
            self._entries[entry.sequence] = entry
            self.to_look_up.add(entry.sequence)
            return None
        if reason == "overtaken" and not entry.pinned:
            self._catch_up(entry.sequence)
        if reason in ("conflict", "overtaken"):
            return self._on_number_lost(entry, reason, refusal.message)

        retry_at = now + max(refusal.retry_after_ms, 1) / 1000
        passing = refusal.code in (_UNAVAILABLE, _RESOURCE_EXHAUSTED) and not self._is_hopeless(refusal, now)
        if passing:
            self.resting_until = max(self.resting_until, retry_at)
        if not passing or self.is_overdue(entry, retry_at):
            return entry.failure(reason, refusal.message)
        self._entries[entry.sequence] = entry
        heapq.heappush(self._unsent, entry.sequence)
        return None

    def _catch_up(self, overtaken: int) -> None:
        """Other users of the key may have leapt far ahead, so each round without a receipt skips twice as far."""
        if overtaken > self._skipped_to:
            self._skipped_to = self.sequence_last = self.sequence_last + self._skip
            self._skip = 2 * self._skip + 1

    def _is_hopeless(self, refusal: Any, now: float) -> bool:
        return refusal.reason == "recovering" and now >= self._hopeless_from

    def _share_refusal_of_probe(self, refusal: Any, now: float) -> list:
        if self._is_hopeless(refusal, now):
            return self.give_up("left", "the member has left the roster", lambda entry: not entry.in_doubt)
        if self._is_probing and refusal.code == _UNAVAILABLE:
            self._patient_until = now + 2 * self._patience  # its next attempt, and then their own
        elif self._is_probing and refusal.code == _RESOURCE_EXHAUSTED:
            return self.give_up(refusal.reason, refusal.message, lambda entry: self.is_overdue(entry, now))
        return []

    def _on_number_lost(self, entry: Entry, reason: str, message: str) -> Optional[Error]:
        """It can never be saved under that number: the key's last user took it, or it is too far behind."""
        entry.in_doubt = False
        return Refused(reason, message) if entry.pinned else self.add(entry)
