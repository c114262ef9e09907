"""The settlement example, on real nodes and databases."""

import contextlib
import os
import subprocess
import sys
import unittest

import psycopg
from network import PATIENCE, PROGRAM, REPOSITORY, Process, eventually, lay_out, run, scratch, start

EXAMPLE = REPOSITORY / "examples/settlement"
sys.path.insert(0, str(EXAMPLE))
from processes import Database  # noqa: E402


def ask(address, statement):
    with psycopg.connect(address, autocommit=True, client_encoding="utf8") as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []


def answers(address):
    with contextlib.suppress(psycopg.OperationalError):
        return ask(address, "SELECT 1")


def add_lines(address, *lines):
    ask(address, "INSERT INTO outbox (line) VALUES " + ", ".join(f"('{line}')" for line in lines))


def amounts(address):
    return [amount for (amount,) in ask(address, "SELECT amount FROM payments ORDER BY amount")]


def ledger_command(member, address):
    return sys.executable, "-B", EXAMPLE / "settle.py", address, member.key_file, "--node", member.address


class Settlement(unittest.TestCase):
    def test_all_books_stay_equal_while_nodes_ledgers_and_databases_are_killed(self):
        environment = {**os.environ, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
        output = run(sys.executable, "-B", EXAMPLE / "demo.py", env=environment)
        self.assertEqual(output.count("killing "), 12)
        self.assertIn("every member has the same balances", output)
        self.assertNotIn(" 0 refused", output)


class OneLedger(unittest.TestCase):
    def open_books(self, *initdb_options):
        (home := scratch(self)).chmod(0o711)
        self.addCleanup((database := Database(home / "books", "--no-sync", *initdb_options)).kill)
        eventually(lambda: answers(database.address), "the database")
        ask(database.address, (EXAMPLE / "schema.sql").read_text())
        ask(database.address, "INSERT INTO balances SELECT generate_series(0, 2), 200")
        return database.address

    def copy(self, books):
        """As a backup, a dump or a replica would have them. Nobody may be connected."""
        ask(books + " dbname=template1", "CREATE DATABASE copy TEMPLATE postgres")
        return books + " dbname=copy"

    def start_ledger(self, member, books):
        (ledger := Process(self, scratch(self) / "ledger.log", *ledger_command(member, books))).start()
        return ledger

    def await_empty_outbox(self, books):
        eventually(lambda: not ask(books, "SELECT * FROM outbox"), "an empty outbox")

    def test_pays_from_a_database_without_a_locale(self):
        member, books = start(lay_out(self, 3, "--ordered"))[0], self.open_books("--no-locale", "-E", "SQL_ASCII")
        add_lines(books, "pay 1 10")
        self.start_ledger(member, books)
        self.await_empty_outbox(books)
        self.assertEqual(amounts(books), [10])

    def test_pays_new_lines_after_the_database_has_gone_back(self):
        member, books = start(lay_out(self, 3, "--ordered"))[0], self.open_books()
        replica = self.copy(books)
        add_lines(books, "pay 1 10", "pay 1 20")
        ledger = self.start_ledger(member, books)
        self.await_empty_outbox(books)
        ledger.stop()
        add_lines(replica, "pay 1 10", "pay 1 30")
        self.start_ledger(member, replica)
        self.await_empty_outbox(replica)
        self.assertEqual(amounts(replica), [10, 10, 20, 30])

    def test_keeps_and_names_the_lines_that_it_cannot_pay(self):
        member, books = start(lay_out(self, 3, "--ordered"))[0], self.open_books()
        run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", "--timeout", PATIENCE, "7 pay 2 1")
        ask(books, "INSERT INTO outbox OVERRIDING SYSTEM VALUE VALUES (7, 'pay 1 7')")
        add_lines(books, "pay 1 10.50", "pay 1 20")
        ledger = self.start_ledger(member, books)
        eventually(lambda: amounts(books) == [1, 20], "the sound payments")
        self.assertEqual(ask(books, "SELECT line FROM outbox ORDER BY id"), [("pay 1 7",), ("pay 1 10.50",)])
        eventually(lambda: ledger.log.read_text().count("STAYS IN THE OUTBOX") == 2, "both to be named")

    def test_does_not_pay_the_outbox_of_another_members_snapshot(self):
        (giver, taker, _), books = start(lay_out(self, 3, "--ordered")), self.open_books()
        add_lines(books, "pay 2 10")
        ledger = self.start_ledger(giver, books)
        self.await_empty_outbox(books)
        ledger.stop()
        add_lines(books, "pay 2 20")
        ran = subprocess.run(ledger_command(taker, books), capture_output=True, text=True, timeout=PATIENCE)
        self.assertIn("the outbox has lines of member 0", ran.stderr)
        ask(books, "DELETE FROM outbox")
        self.start_ledger(taker, books)
        eventually(taker.node.consumers, "the ledger to begin")
        add_lines(books, "pay 2 30")
        self.await_empty_outbox(books)
        self.assertEqual(ask(books, "SELECT payer, amount FROM payments ORDER BY payer"), [(0, 10), (1, 30)])

    def test_holds_nothing_back_if_it_cannot_start(self):
        member, books = start(lay_out(self, 3, "--ordered"))[0], self.open_books()
        while member.node.status().order.cut < 3:
            run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", "--timeout", PATIENCE, "filler")
        ask(books, "UPDATE settled SET cut = 1, digest = sha256('another history')")
        for _ in range(5):
            self.assertIn("cannot go on", run(*ledger_command(member, books), expect=1))
        self.assertEqual(member.node.consumers(), [])


if __name__ == "__main__":
    unittest.main()
