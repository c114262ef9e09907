"""Kills the example's ledgers and their nodes under load. Every member must end with the very same balances."""

import random
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from network import PATIENCE, PROGRAM, REPOSITORY, Process, eventually, lay_out, run, start
from tallyrun import Producer
from tallyrun.v1.delivery_pb2 import ListConsumersRequest

SCRIPT = REPOSITORY / "examples/ledger/ledger.py"
MEMBERS = 4
ROUNDS = 8
BATCHES_PER_SECOND = 500  # at each member


class Ledger(Process):
    def __init__(self, test, member):
        self.database = member.home / "books/ledger.db"
        self.database.parent.mkdir()
        super().__init__(
            test, member.home / "ledger.log", sys.executable, SCRIPT, self.database, "--node", member.address
        )

    def query(self, text) -> dict:
        try:
            with closing(sqlite3.connect(f"file:{self.database}?mode=ro", uri=True)) as database:
                return dict(database.execute(text))
        except sqlite3.OperationalError:  # not made yet, or being recovered
            return {}

    def applied(self) -> dict:
        return self.query("SELECT origin, next_sequence - 1 FROM cursor")

    def wait_for_progress(self):
        before = sum(self.applied().values())
        eventually(lambda: sum(self.applied().values()) > before + 100, f"progress in {self.database}")


def consumers_at(member):
    return member.node.delivery.ListConsumers(ListConsumersRequest(), wait_for_ready=True).consumers


def pay(origin, producer, done):
    """Returns the number of batches, and what they add to each account."""
    draw, balances, futures = random.Random(origin), Counter(), []
    while not done.wait(10 / BATCHES_PER_SECOND):
        for _ in range(10):
            lines = ["this line is no transfer"]
            for _ in range(draw.randint(1, 5)):
                payer, payee = f"a{draw.randrange(20)}", f"{draw.randrange(MEMBERS)}/a{draw.randrange(20)}"
                amount = draw.randrange(1, 10**9)
                balances.update({payee: amount})
                balances.subtract({f"{origin}/{payer}": amount})
                lines.append(f"{payer} {payee} {amount}")
            futures.append(producer.submit("\n".join(lines).encode()))
    return len([future.result(PATIENCE) for future in futures]), balances


class ExampleLedger(unittest.TestCase):
    def test_every_transfer_is_applied_once_at_every_member(self):
        self.members = start(lay_out(self, MEMBERS))
        self.ledgers = [Ledger(self, member) for member in self.members]
        for ledger in self.ledgers:
            ledger.start()

        pool, done, paying = self.enterContext(ThreadPoolExecutor(MEMBERS)), threading.Event(), []
        for origin, member in enumerate(self.members):
            producer = Producer(member.node, member.key, patience=PATIENCE)
            self.addCleanup(producer.close)
            paying.append(pool.submit(pay, origin, producer, done))
        try:
            self.kill_at_random(random.Random(1))
            self.restore_a_backup(self.members[0], self.ledgers[0])
        finally:
            done.set()

        counts, expected = {}, Counter()
        for origin, future in enumerate(paying):
            counts[origin], balances = future.result()
            expected.update(balances)
        for ledger in self.ledgers:
            eventually(lambda: sum(ledger.applied().values()) >= sum(counts.values()), f"{ledger.database} to finish")
            self.assertEqual(ledger.applied(), counts)
            self.assertEqual(ledger.query("SELECT account, amount FROM balances"), dict(expected))
        print(f"{sum(counts.values())} batches", file=sys.stderr)

    def test_the_network_trims_what_a_ledger_has_applied_and_nothing_more(self):
        origin, reader = lay_out(self, 2, "--retention", "1 s")
        start([origin, reader])
        ledger, producer = Ledger(self, reader), Producer(origin.node, origin.key)
        self.addCleanup(producer.close)
        ledger.start()
        eventually(lambda: consumers_at(reader), "the ledger to name itself")
        producer.submit(b"alice 1/bob 1").result(PATIENCE)
        eventually(lambda: reader.node.status().members[0].first_sequence == 2, "trimming")

        ledger.stop()
        producer.submit(b"alice 1/bob 2").result(PATIENCE)
        eventually(lambda: origin.node.status().pinned_by == [1], "the log to be kept for the ledger")
        ledger.start()
        eventually(lambda: ledger.applied() == {0: 2}, "the second transfer")
        self.assertEqual(ledger.query("SELECT account, amount FROM balances"), {"0/alice": -3, "1/bob": 3})

    def test_a_ledger_that_comes_too_late_fails_and_holds_back_nothing(self):
        (member,) = lay_out(self, 1, "--retention", "1 s")
        start([member])
        with Producer(member.node, member.key) as producer:
            producer.submit(b"alice 0/bob 1").result(PATIENCE)
        eventually(lambda: member.node.status().members[0].first_sequence == 2, "trimming")

        command = [sys.executable, SCRIPT, member.home / "late.db", "--node", member.address]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        self.assertEqual(ended.returncode, 1)
        self.assertIn("cannot go on without skipping", ended.stderr)
        self.assertEqual(list(consumers_at(member)), [])

    def test_a_backup_that_is_too_old_fails_also_beside_a_node_that_is_recovering(self):
        origin, reader = start(lay_out(self, 2, "--retention", "1 s"))
        ledger, producer = Ledger(self, reader), Producer(origin.node, origin.key)
        self.addCleanup(producer.close)
        ledger.start()
        eventually(lambda: consumers_at(reader), "the ledger to name itself")
        producer.submit(b"alice 1/bob 1").result(PATIENCE)
        eventually(lambda: ledger.applied() == {0: 1}, "the first transfer")
        ledger.stop()
        reader.stop()
        shutil.rmtree(reader.home / "data")
        start([reader])
        eventually(lambda: consumers_at(reader), "the voters to name the ledger")
        run(PROGRAM, "consumer", "remove", consumers_at(reader)[0].name, "--config", reader.config)
        producer.submit(b"alice 1/bob 2").result(PATIENCE)
        eventually(lambda: origin.node.status().members[0].first_sequence == 3, "trimming")

        origin.stop()
        reader.stop()
        shutil.rmtree(reader.home / "data")
        reader.start()
        command = [sys.executable, SCRIPT, ledger.database, "--node", reader.address]
        late = self.enterContext(subprocess.Popen(command, stderr=self.enterContext(ledger.log.open("w"))))
        self.addCleanup(late.kill)
        eventually(lambda: "waiting for the node: it is" in ledger.log.read_text(), "the ledger to wait")
        self.assertNotIn("ALARM", ledger.log.read_text())
        origin.start()
        self.assertEqual(late.wait(PATIENCE), 1)
        self.assertNotIn("ledger", [consumer.name for consumer in consumers_at(reader)])

    def test_it_goes_on_after_a_lost_disk_though_its_node_cannot_save(self):
        """Until the ledger commits nobody trims, so a node with a full disk would never be ready for it."""
        origin, reader = start(lay_out(self, 2))
        ledger = Ledger(self, reader)
        pay_one = [PROGRAM, "submit", "--config", origin.config, "--wait", "all", "alice 1/bob 1"]
        ledger.start()
        run(*pay_one)
        eventually(lambda: ledger.applied() == {0: 1}, "the first transfer")
        ledger.stop()
        reader.stop()
        shutil.rmtree(reader.home / "data")
        start([reader])
        run(*pay_one)
        eventually(lambda: reader.node.status().members[0].next_committed == 3, "its commit")
        origin.stop()
        eventually(lambda: not reader.node.status().ready, "the lease to end")
        ledger.start()
        eventually(lambda: ledger.applied() == {0: 2}, "the second transfer")

    def kill_at_random(self, draw):
        for turn in range(ROUNDS):
            member, ledger = self.members[turn % MEMBERS], self.ledgers[turn % MEMBERS]
            for victims in ([ledger], [member], [ledger, member]):
                ledger.wait_for_progress()
                time.sleep(draw.uniform(0, 0.05))
                for victim in victims:
                    victim.stop()
                for victim in victims:
                    victim.start()

    def restore_a_backup(self, member, ledger):
        """The database goes back to before what the ledger has committed to its node."""
        books, backup = ledger.database.parent, member.home / "backup"
        ledger.stop()
        shutil.copytree(books, backup)
        backed_up = sum(ledger.applied().values())
        ledger.start()

        def committed():
            return sum(position.next_sequence - 1 for each in consumers_at(member) for position in each.cursor.positions)

        eventually(lambda: committed() > backed_up, "a commit past the backup")
        ledger.stop()
        shutil.rmtree(books)
        backup.rename(books)
        ledger.start()
        ledger.wait_for_progress()


if __name__ == "__main__":
    unittest.main()
