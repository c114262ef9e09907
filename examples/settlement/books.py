"""One member's books: every account's balance, and every transfer that was refused.

A batch is lines of "PAYER MEMBER/PAYEE AMOUNT", where PAYER is an account at the member that submits it.
No account may go more than DEBIT_CAP below zero. So which transfers are refused depends on their order.
"""

import re
import sqlite3
from typing import Iterable, Optional

from tallyrun import Batch, Cursor, Position
from tallyrun.v1.certificate_pb2 import Certificate

DEBIT_CAP = 100
TRANSFER = re.compile(rb"(\w+) (\d+/\w+) (\d{1,9})")
SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS balances (account TEXT PRIMARY KEY, amount INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS refused (origin INTEGER, sequence INTEGER, line INTEGER, reason TEXT);
    CREATE TABLE IF NOT EXISTS cursor (origin INTEGER PRIMARY KEY, next_sequence INTEGER NOT NULL, hash BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS settled (height INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS last_cut (cut BLOB NOT NULL);
"""
CREDIT = "INSERT INTO balances VALUES (?, ?) ON CONFLICT (account) DO UPDATE SET amount = amount + excluded.amount"


class Books:
    def __init__(self, path: str):
        self._database = sqlite3.connect(path, timeout=60)
        self._database.executescript(SCHEMA)

    def height(self) -> int:
        """Of the last cut that was settled."""
        return self._database.execute("SELECT coalesce(max(height), 0) FROM settled").fetchone()[0]

    def last_cut(self) -> Optional[Certificate]:
        row = self._database.execute("SELECT cut FROM last_cut").fetchone()
        return Certificate.FromString(row[0]) if row else None

    def cursor(self) -> Cursor:
        return {origin: Position(*rest) for origin, *rest in self._database.execute("SELECT * FROM cursor")}

    def balances(self) -> dict[str, int]:
        return dict(self._database.execute("SELECT * FROM balances ORDER BY account"))

    def refused(self) -> list[tuple[int, int, int, str]]:
        return self._database.execute("SELECT * FROM refused ORDER BY rowid").fetchall()

    def settle(self, height: int, cut: Certificate, batches: Iterable[Batch]) -> None:
        """A whole cut is one transaction, so a crash leaves the books at the cut before."""
        with self._database:
            self._database.execute("INSERT INTO settled VALUES (?)", (height,))
            self._database.execute("REPLACE INTO last_cut (rowid, cut) VALUES (1, ?)", (cut.SerializeToString(),))
            for batch in batches:
                for number, line in enumerate(batch.payload.splitlines(), 1):
                    if reason := self._transfer(batch.origin, line):
                        refusal = batch.origin, batch.sequence, number, reason
                        self._database.execute("INSERT INTO refused VALUES (?, ?, ?, ?)", refusal)
                self._database.execute("REPLACE INTO cursor VALUES (?, ?, ?)", (batch.origin, *batch.position))

    def _transfer(self, origin: int, line: bytes) -> str:
        """Returns why it is refused, if it is."""
        if not (transfer := TRANSFER.fullmatch(b" ".join(line.split()))):
            return "malformed"
        payer, payee, amount = f"{origin}/{transfer[1].decode()}", transfer[2].decode(), int(transfer[3])
        row = self._database.execute("SELECT amount FROM balances WHERE account = ?", (payer,)).fetchone()
        if (row[0] if row else 0) - amount < -DEBIT_CAP:
            return "overdraft"
        self._database.executemany(CREDIT, [(payer, -amount), (payee, amount)])
        return ""
