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

OTHER_SESSIONS = "FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"
DISCONNECT = f"SELECT pg_terminate_backend(pid, 5000) {OTHER_SESSIONS}"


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

    def test_settles_again_what_its_database_loses_while_nobody_pays(self):
        member, books = start(lay_out(self, 3, "--ordered"))[0], self.open_books()
        add_lines(books, "pay 1 10")
        self.start_ledger(member, books)
        self.await_empty_outbox(books)
        eventually(lambda: ask(books, "SELECT cut FROM settled") == [(member.node.status().order.cut,)], "the last cut")
        for _ in range(20):  # more than a node has room for readers of the order
            eventually(lambda: ask(books, f"SELECT count(*) {OTHER_SESSIONS}")[0][0] >= 4, "the ledger's connections")
            ask(books, DISCONNECT)
        go_back = "DELETE FROM payments; UPDATE balances SET amount = 200; UPDATE settled SET cut = 0, digest = ''"
        ask(books, f"LOCK settled; {DISCONNECT}; {go_back}")
        eventually(lambda: amounts(books) == [10], "the payment")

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
        self.assertIn("the outbox was member 0's", ran.stderr)
        ask(books, "DELETE FROM outbox")
        self.start_ledger(taker, books)
        eventually(taker.node.consumers, "the ledger to begin")
        add_lines(books, "pay 2 30")
        self.await_empty_outbox(books)
        self.assertEqual(ask(books, "SELECT payer, amount FROM payments ORDER BY payer"), [(0, 10), (1, 30)])

    def test_pays_its_own_lines_once_after_it_has_taken_a_snapshot(self):
        (giver, taker, _), books = start(lay_out(self, 3, "--ordered")), self.open_books()
        run(PROGRAM, "submit", "--config", taker.config, "--wait", "committed", "--timeout", PATIENCE, "7 pay 2 10")
        ledger = self.start_ledger(giver, books)
        eventually(lambda: amounts(books) == [10], "the payment")
        ledger.stop()
        ask(books, "TRUNCATE outbox, outbox_owner")  # which the dump leaves out
        ask(books, "INSERT INTO outbox VALUES (7, 'pay 2 10'), (8, 'pay 2 20')")
        ledger = self.start_ledger(taker, books)
        self.await_empty_outbox(books)
        self.assertEqual(amounts(books), [10, 20])
        self.assertNotIn("STAYS", ledger.log.read_text())

    def test_says_why_the_node_refuses_its_lines(self):
        member, books = start(lay_out(self, 3, "--ordered"))[0], self.open_books()
        add_lines(books, "pay 1 10")
        ledger = self.start_ledger(member, books)
        self.await_empty_outbox(books)
        network, (listed,) = member.home.parent, member.node.describe().producers
        run(PROGRAM, "roster", "revoke-producer", "node0", listed.name, cwd=network)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *network.glob("governors/*.key"), cwd=network)
        run(PROGRAM, "roster", "apply", "--config", member.config, cwd=network)
        eventually(lambda: not member.node.describe().producers, "the revocation")
        add_lines(books, "pay 1 20")
        eventually(lambda: "unknown_producer" in ledger.log.read_text(), "the reason")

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
