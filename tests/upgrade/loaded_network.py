"""Real nodes whose programs are replaced while every member saves batches and every ledger reads them."""

import itertools
import signal
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import tallyrun
from network import PATIENCE, eventually, start

END = b"the end"


def payment(number):
    return b"payment %d" % number * 100


class LoadedNetwork(unittest.TestCase):
    def load(self, members):
        self.members = members
        self.clients = self.enterContext(ThreadPoolExecutor(3 * len(members)))
        self.is_over = threading.Event()
        self.addCleanup(self.is_over.set)
        producers = [self.enterContext(tallyrun.Producer(it.node, it.key, patience=PATIENCE)) for it in members]
        self.addCleanup(lambda: [producer.close() for producer in producers])
        self.subscribers = [self.enterContext(tallyrun.Subscriber(it.node, consumer="ledger")) for it in members]
        self.saved = self.clients.map(self.pay, producers)
        self.ledgers = [self.clients.submit(self.read, it) for it in self.subscribers]

    def pay(self, producer):
        """Returns the payloads by the sequence in their receipts."""
        futures = {}
        for number in itertools.takewhile(lambda _: not self.is_over.wait(0.005), itertools.count()):
            futures[payment(number)] = producer.submit(payment(number))
        producer.flush()
        futures[END] = producer.submit(END)
        return {future.result().sequence: payload for payload, future in futures.items()}

    def read(self, subscriber):
        streams = [[] for _ in self.members]
        for batch in itertools.chain.from_iterable(subscriber):
            streams[batch.origin].append((batch.sequence, batch.payload))
            if all(stream and stream[-1][1] == END for stream in streams):
                return streams

    def check_the_record(self):
        """Ends the load. Returns what was saved, by origin."""
        self.is_over.set()
        expected = [sorted(payloads.items()) for payloads in self.saved]
        for ledger in self.ledgers:
            self.assertTrue(ledger.result(PATIENCE) == expected)
        for member in self.members:
            self.assertEqual([consumer.name for consumer in member.node.consumers()], ["ledger"])
        return expected

    def wait_for_commits(self, origins, readers):
        ends = {status.member: status.members[status.member].next_sequence for status in self.statuses(origins)}
        eventually(
            lambda: all(
                status.members[origin].next_committed > end + 100
                for status in self.statuses(readers)
                for origin, end in ends.items()
            ),
            "new batches to commit",
        )

    def statuses(self, members):
        return [member.node.status() for member in members]

    def views(self):
        """What each member says of each."""
        return [seen for status in self.statuses(self.members) for seen in status.members]

    def replace(self, member, program, ending=signal.SIGTERM, meanwhile=lambda: None):
        others = [other for other in self.members if other is not member]
        member.stop(ending)
        meanwhile()
        self.wait_for_commits(others, others)
        member.program = program
        start([member])
        self.wait_for_commits(self.members, self.members)
        eventually(lambda: all(seen.live for seen in self.views()), "each to hear all the others at once")
        self.assertEqual({seen.malformed_datagrams for seen in self.views()}, {0})
