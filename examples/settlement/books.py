"""One member's books in PostgreSQL: see schema.sql.

A batch is a line of some member's outbox, after its id. No balance may go below zero, so which payments are
refused depends on their order.
"""

import hashlib
import re
from typing import Any, Iterable, NamedTuple, Optional

import psycopg
from tallyrun import Batch, CutPart

CUTS_BETWEEN_HASHES = 100
PAYMENT = re.compile(rb"pay (\d{1,5}) (\d{1,15})")
CLAIM = re.compile(rb"books (\d{1,18}) ([0-9a-f]{64})")
LINE = re.compile(rb"(\d{1,18}) (.*)", re.DOTALL)


class Payment(NamedTuple):
    id: int
    payee: int
    amount: int


class Claim(NamedTuple):
    id: int
    cut: int
    hash: str


def payload_of(number: int, line: str) -> bytes:
    return f"{number} {line}".encode()


def parse(payload: bytes) -> Optional[Payment | Claim]:
    if not (numbered := LINE.fullmatch(payload)):
        return None
    number, line = int(numbered[1]), b" ".join(numbered[2].split())
    if payment := PAYMENT.fullmatch(line):
        return Payment(number, int(payment[1]), int(payment[2]))
    if claim := CLAIM.fullmatch(line):
        return Claim(number, int(claim[1]), claim[2].decode())
    return None


class Books:
    """For one thread. Raises psycopg.OperationalError once the database is gone."""

    def __init__(self, database: str):
        # Otherwise a database that was made without a locale gives its text as bytes.
        self.connection = psycopg.connect(database, autocommit=True, client_encoding="utf8")

    def query(self, statement: str, *values: Any) -> list[Any]:
        cursor = self.connection.execute(statement, values or None)
        return cursor.fetchall() if cursor.description else []

    def position(self) -> tuple[int, bytes]:
        """The number and the digest of the last cut that is settled."""
        ((cut, digest),) = self.query("SELECT cut, digest FROM settled")
        return cut, digest

    def own_outbox(self, member: int) -> None:
        """Another member pays its lines itself. To send them would pay them again, from this member's account."""
        self.query("DELETE FROM outbox_owner WHERE member <> %s AND NOT EXISTS (SELECT FROM outbox)", member)
        self.query("INSERT INTO outbox_owner VALUES (%s) ON CONFLICT DO NOTHING", member)
        ((owner,),) = self.query("SELECT member FROM outbox_owner")
        if owner != member:
            raise RuntimeError(
                f"the outbox was member {owner}'s, and this is member {member}. Delete the lines that came with "
                "that member's books, keep any that this bank has added, and then empty the table outbox_owner"
            )

    def outbox(self, member: int) -> list[tuple[int, str, bool]]:
        """Each unsettled line with its id, and whether another payment has that id."""
        is_used = "EXISTS (SELECT FROM payments WHERE payer = %s AND payments.id = outbox.id)"
        lines = self.query(f"SELECT id, line, {is_used} FROM outbox ORDER BY id", member)
        # Books that began with a snapshot can have a line's payment, though no ledger here has settled it.
        return [(number, line, used) for number, line, used in lines if not (used and self._clear(member, number))]

    def hash(self) -> str:
        """Another member's snapshot is true if this is what most members have claimed for its cut."""
        state = [self.query(f"SELECT * FROM {table} ORDER BY 1, 2") for table in ("settled", "balances", "payments")]
        return hashlib.sha256(repr(state).encode()).hexdigest()

    def settle(self, member: int, parts: Iterable[CutPart]) -> None:
        """Takes the parts of the next cut. They are one transaction, so a crash leaves the books at the cut before."""
        with self.connection.transaction():
            for cut, batches, digest in parts:
                for batch in batches:
                    self._apply(member, batch)
                if digest:
                    return self._close(cut, digest)

    def _close(self, cut: int, digest: bytes) -> None:
        if not self.query("UPDATE settled SET cut = %s, digest = %s WHERE cut = %s RETURNING 1", cut, digest, cut - 1):
            raise RuntimeError("another ledger settles these books")
        if cut % CUTS_BETWEEN_HASHES == 0:
            self.query("INSERT INTO hashes VALUES (%s, %s)", cut, state := self.hash())
            self.query("INSERT INTO outbox (line) VALUES (%s)", f"books {cut} {state}")

    def _apply(self, member: int, batch: Batch) -> None:
        """Every member ignores a malformed batch alike, and a payment whose id is used."""
        entry = parse(batch.payload)
        if isinstance(entry, Claim):
            self.query("INSERT INTO claims VALUES (%s, %s, %s) ON CONFLICT DO NOTHING", batch.origin, *entry[1:])
        elif entry:
            self._pay(batch.origin, *entry)
        if entry and batch.origin == member:
            self._clear(member, entry.id)

    def _clear(self, member: int, number: int) -> bool:
        """Deletes a line if the books have that very entry, and not only its id. Returns whether it is gone."""
        for (line,) in self.query("SELECT line FROM outbox WHERE id = %s", number):
            if not self._has(member, parse(payload_of(number, line))):
                return False
            self.query("DELETE FROM outbox WHERE id = %s", number)
        return True

    def _has(self, member: int, entry: Optional[Payment | Claim]) -> bool:
        if isinstance(entry, Claim):
            return bool(self.query("SELECT 1 FROM claims WHERE member = %s AND cut = %s", member, entry.cut))
        same = "SELECT 1 FROM payments WHERE payer = %s AND id = %s AND payee = %s AND amount = %s"
        return entry is not None and bool(self.query(same, member, *entry))

    def _pay(self, payer: int, number: int, payee: int, amount: int) -> None:
        balances = dict(self.query("SELECT * FROM balances WHERE member IN (%s, %s)", payer, payee))
        is_refused = payee not in balances or balances.get(payer, -1) < amount
        note = "INSERT INTO payments VALUES (%s, %s, %s, %s, %s) ON CONFLICT DO NOTHING RETURNING 1"
        if self.query(note, payer, number, payee, amount, is_refused) and not is_refused:
            for account, change in (payer, -amount), (payee, amount):
                self.query("UPDATE balances SET amount = amount + %s WHERE member = %s", change, account)
