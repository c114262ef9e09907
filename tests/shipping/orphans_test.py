"""Batches that have a receipt, and lose their place with their node's disk."""

import shutil
import subprocess
import unittest

import tallyrun
from network import PATIENCE, PROGRAM, eventually, lay_out, run, scratch, start


class OrphansTest(unittest.TestCase):
    def setUp(self):
        self.origin, self.holder, *self.others = self.members = start(lay_out(self, 4))
        self.submit("first", "--wait", "all")

    def submit(self, *arguments):
        return run(PROGRAM, "submit", "--config", self.origin.config, *arguments)

    def kill(self, *members):
        for member in members:
            member.stop()

    def go_on_with_a_new_disk(self, *returning):
        self.origin.stop()
        shutil.rmtree(self.origin.home / "data")
        start([self.origin, *returning])

    def stream(self, count):
        with tallyrun.Subscriber(self.others[0].node, origins=[0]) as subscriber:
            payloads = []
            while len(payloads) < count:
                payloads += [batch.payload for batch in next(subscriber)]
        self.assertEqual(self.origin.node.status().members[0].next_sequence, count + 1)
        return payloads

    def orphan(self, *payloads):
        """Under the numbers from 2 on. Their client is gone, and their holder down."""
        producer = tallyrun.Producer(self.origin.node, self.origin.key)
        self.kill(*self.others)
        receipts = [producer.submit(payload).result() for payload in payloads]
        producer.close()
        eventually(lambda: self.holder.node.status().members[0].next_sequence == len(payloads) + 2)
        self.kill(self.holder)
        self.go_on_with_a_new_disk(*self.others)
        return receipts

    def test_a_holder_hands_them_back_and_a_new_client_has_not_taken_their_numbers(self):
        (receipt,) = self.orphan(b"orphan")
        self.submit("younger")
        with self.assertRaises(tallyrun.Error) as failure:
            self.origin.node.wait_for(receipt, "committed")
        self.assertEqual(failure.exception.reason, "failed_precondition")
        self.holder.start()
        producer = self.origin.node.describe().producers[0].id
        self.assertEqual(self.origin.node.follow(receipt, producer, 2, "committed").sequence, 3)
        self.assertEqual(self.stream(3), [b"first", b"younger", b"orphan"])

    def test_the_operator_can_get_at_one_that_is_set_aside(self):
        self.orphan(b"orphan", b"its sibling")
        self.submit("rival", "--repeat", 2)
        self.holder.start()
        eventually(lambda: "are set aside" in self.origin.log.read_text())
        (file,) = self.origin.home.glob("data/origin/orphans/*.set-aside")
        resubmit = PROGRAM, "resubmit", file, "--config", self.origin.config
        self.assertRegex(run(*resubmit, expect=1), "batch 2 is refused.*\n1 intact batches are in the stream")
        folder = scratch(self)
        run(*resubmit, "--extract", folder)
        self.submit("--file", next(folder.glob("batch-2-*")))
        self.assertEqual(self.stream(4), [b"first", b"rival", b"its sibling", b"orphan"])

    def test_the_python_producers_send_again_what_no_member_holds(self):
        moves = []
        records = tallyrun.RecordProducer(self.origin.node, self.origin.key, on_moved=lambda *both: moves.append(both))
        with records:
            self.kill(self.holder, *self.others)
            receipts = [records.send(record).result().batch for record in (b"a", b"b")]
            self.go_on_with_a_new_disk(self.holder, *self.others)
        self.assertEqual([payload[-1:] for payload in self.stream(3)], [b"t", b"a", b"b"])
        self.assertEqual([first for first, _ in moves], receipts)
        self.origin.node.wait_for(receipts, "all")
        self.assertEqual(self.origin.node.certify(receipts[1]).receipt, moves[1][1])

    def test_the_command_sends_again_what_no_member_holds(self):
        certificate = scratch(self) / "certificate"
        command = PROGRAM, "submit", "--config", self.origin.config, "--lines", "--certificate", certificate
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        submit = self.enterContext(subprocess.Popen(command, text=True, **pipes))
        self.addCleanup(submit.kill)
        for line in ("before", "lost"):
            print(line, file=submit.stdin, flush=True)
            self.assertIn("saved as", submit.stdout.readline())
            if line == "before":
                self.stream(2)
                self.kill(self.holder, *self.others)
        self.go_on_with_a_new_disk(self.holder, *self.others)
        said = submit.communicate(timeout=PATIENCE)[1]
        self.assertEqual(submit.returncode, 0, said)
        self.assertIn("moved: batch 3 ", said)
        self.assertEqual(self.stream(3), [b"first", b"before", b"lost"])
        run(PROGRAM, "verify", certificate, "--roster", self.origin.home.parent / "roster.toml")


if __name__ == "__main__":
    unittest.main()
