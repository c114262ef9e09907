"""Members go to the next release and back, one at a time and under load. See next_release/ for how it differs."""

import itertools
import signal
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import tallyrun
from network import BUILD, PATIENCE, PROGRAM, eventually, lay_out, start

NEXT = BUILD / "test/tallyrun-next"
END = b"the end"


def payment(number):
    return b"payment %d" % number * 100


class Rolling(unittest.TestCase):
    def setUp(self):
        self.members = start(lay_out(self, 4))
        self.wire = self.members[0].node.status().members[0].wire_version
        self.clients = self.enterContext(ThreadPoolExecutor(2 * len(self.members)))
        self.is_over = threading.Event()
        self.addCleanup(self.is_over.set)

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

    def have_agreed_on_formats(self):
        return all(
            seen.wire_version == self.wire + (member.program == peer.program == NEXT)
            for member in self.members
            for peer, seen in zip(self.members, member.node.status().members)
        )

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

    def replace(self, member, program, ending=signal.SIGTERM):
        others = [other for other in self.members if other is not member]
        before = [dict(status.refusals) for status in self.statuses(others)]
        member.stop(ending)
        self.wait_for_commits(others, others)
        member.program = program
        start([member])
        eventually(self.have_agreed_on_formats, "each pair to speak the best format that both have")
        self.wait_for_commits(self.members, self.members)
        self.assertEqual([dict(status.refusals) for status in self.statuses(others)], before)
        eventually(lambda: all(seen.live for seen in self.views()), "each to hear all the others at once")
        self.assertEqual({seen.malformed_datagrams for seen in self.views()}, {0})

    def test_no_other_member_refuses_and_every_ledger_reads_all_once(self):
        producers = [self.enterContext(tallyrun.Producer(it.node, it.key, patience=PATIENCE)) for it in self.members]
        self.addCleanup(lambda: [producer.close() for producer in producers])
        subscribers = [self.enterContext(tallyrun.Subscriber(it.node, consumer="ledger")) for it in self.members]
        saved = self.clients.map(self.pay, producers)
        ledgers = [self.clients.submit(self.read, it) for it in subscribers]

        for member in self.members:
            self.replace(member, NEXT)
        # A release that has to be taken back may well have crashed.
        for member, ending in zip(self.members, itertools.cycle([signal.SIGKILL, signal.SIGTERM])):
            self.replace(member, PROGRAM, ending)

        self.is_over.set()
        expected = [sorted(payloads.items()) for payloads in saved]
        for ledger in ledgers:
            self.assertTrue(ledger.result(PATIENCE) == expected)
        for member in self.members:
            self.assertEqual([consumer.name for consumer in member.node.consumers()], ["ledger"])


if __name__ == "__main__":
    unittest.main()
