"""One member's books in PostgreSQL: see schema.sql.

A batch is a line of some member's outbox, after its id. No balance may go below zero, so which payments are
refused depends on their order.
"""

import hashlib
import re
from typing import Any, Iterable

import psycopg
from tallyrun import Batch, CutPart

CUTS_BETWEEN_HASHES = 100
PAYMENT = re.compile(rb"pay (\d{1,5}) (\d{1,15})")
CLAIM = re.compile(rb"books (\d{1,18}) ([0-9a-f]{64})")
LINE = re.compile(rb"(\d{1,18}) (.*)", re.DOTALL)


class Books:
    """For one thread. Raises psycopg.OperationalError once the database is gone."""

    def __init__(self, database: str):
        self.connection = psycopg.connect(database, autocommit=True)

    def query(self, statement: str, *values: Any) -> list[Any]:
        cursor = self.connection.execute(statement, values or None)
        return cursor.fetchall() if cursor.description else []

    def position(self) -> tuple[int, bytes]:
        """The number and the digest of the last cut that is settled."""
        ((cut, digest),) = self.query("SELECT cut, digest FROM settled")
        return cut, digest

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
        """Every member ignores a malformed batch alike."""
        if not (numbered := LINE.fullmatch(batch.payload)):
            return
        number, line = int(numbered[1]), b" ".join(numbered[2].split())
        if payment := PAYMENT.fullmatch(line):
            self._pay(batch.origin, number, int(payment[1]), int(payment[2]))
        elif claim := CLAIM.fullmatch(line):
            values = batch.origin, int(claim[1]), claim[2].decode()
            self.query("INSERT INTO claims VALUES (%s, %s, %s) ON CONFLICT DO NOTHING", *values)
        if batch.origin == member:
            self.query("DELETE FROM outbox WHERE id = %s", number)

    def _pay(self, payer: int, number: int, payee: int, amount: int) -> None:
        balances = dict(self.query("SELECT * FROM balances WHERE member IN (%s, %s)", payer, payee))
        is_refused = payee not in balances or balances.get(payer, -1) < amount
        note = "INSERT INTO payments VALUES (%s, %s, %s, %s, %s) ON CONFLICT DO NOTHING RETURNING 1"
        if self.query(note, payer, number, payee, amount, is_refused) and not is_refused:
            for account, change in (payer, -amount), (payee, amount):
                self.query("UPDATE balances SET amount = amount + %s WHERE member = %s", change, account)
