"""Batches that have a receipt, and lose their place with their node's disk."""

import contextlib
import shutil
import subprocess
import unittest

import tallyrun
from network import PATIENCE, PROGRAM, eventually, run, scratch, start, start_with_a_slow_clock


class OrphansTest(unittest.TestCase):
    def setUp(self):
        self.origin, self.holder, *self.others = self.members = start_with_a_slow_clock(self, 4)
        self.submit("first", "--wait", "all")

    def submit(self, *arguments):
        return run(PROGRAM, "submit", "--config", self.origin.config, *arguments)

    def kill(self, *members):
        for member in members:
            member.stop()

    @contextlib.contextmanager
    def saving_without(self, *members):
        with self.origin.within_its_lease():
            self.kill(*members)
            yield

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
        with self.saving_without(*self.others):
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

    @unittest.expectedFailure
    def test_a_client_of_an_earlier_release_does_not_take_their_numbers_either(self):
        self.orphan(b"orphan")
        identity = self.origin.node.describe(self.origin.node.describe().producers[0].id)
        self.assertNotEqual(identity.producer_sequence_last + 1, 2)

    def lose_with_a_revocation(self):
        name, network = self.origin.node.describe().producers[0].name, self.origin.home.parent
        self.kill(self.origin)
        start([self.holder, *self.others])
        run(PROGRAM, "roster", "revoke-producer", "node0", name, cwd=network)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *network.glob("governors/*.key"), cwd=network)
        run(PROGRAM, "roster", "apply", "--config", self.holder.config, cwd=network)
        self.go_on_with_a_new_disk()

    def test_python_names_each_batch_that_is_lost_after_its_receipt(self):
        with self.assertLogs("tallyrun", "ERROR") as logs, self.assertRaises(tallyrun.OutcomeUnknown):
            with tallyrun.Producer(self.origin.node, self.origin.key) as producer:
                with self.saving_without(self.holder, *self.others):
                    for future in [producer.submit(payload) for payload in (b"a", b"b", b"c")]:
                        future.result()
                self.lose_with_a_revocation()
        self.assertEqual([record.args[1] for record in logs.records], [3, 4])

    def test_so_does_the_command(self):
        command = PROGRAM, "submit", "--config", self.origin.config, "--lines", "--timeout", str(PATIENCE)
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        submit = self.enterContext(subprocess.Popen(command, text=True, **pipes))
        self.addCleanup(submit.kill)
        print("before", file=submit.stdin, flush=True)
        self.stream(2)
        with self.saving_without(self.holder, *self.others):
            print("a\nb", file=submit.stdin, flush=True)
            for _ in range(3):
                self.assertIn("saved as", submit.stdout.readline())
        self.lose_with_a_revocation()
        self.assertRegex(submit.communicate(timeout=2 * PATIENCE)[1], "as number 3;.*\n.*as number 4;")
        self.assertIn("not saved", run(PROGRAM, "submit", "--config", self.origin.config, "--repeat", 3, "a", expect=1))

    def test_python_logs_a_loss_that_nobody_has_asked_about(self):
        self.addCleanup((producer := tallyrun.Producer(self.origin.node, self.origin.key)).close)
        with self.saving_without(self.holder, *self.others):
            producer.submit(b"a").result()
        self.lose_with_a_revocation()
        eventually(lambda: producer._commits.failure, "the loss")
        with self.assertLogs("tallyrun", "ERROR") as logs:
            producer.close()
        self.assertIn("with number 2, may have lost its place", logs.output[0])

    def test_the_command_fails_for_a_loss_though_it_was_to_wait_only_for_receipts(self):
        command = PROGRAM, "submit", "--config", self.origin.config, "--lines", "--wait=saved", f"--timeout={PATIENCE}"
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        submit = self.enterContext(subprocess.Popen(command, text=True, **pipes))
        self.addCleanup(submit.kill)
        print("before", file=submit.stdin, flush=True)
        self.stream(2)
        with self.saving_without(self.holder, *self.others):
            print("a", file=submit.stdin, flush=True)
            for _ in range(2):
                self.assertIn("saved as", submit.stdout.readline())
        self.lose_with_a_revocation()
        self.assertTrue(any("as number 3;" in line for line in submit.stderr))
        submit.stdin.close()
        self.assertEqual(submit.wait(PATIENCE), 2)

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
        eventually(lambda: all(it.node.status().files_set_aside == 1 for it in (self.origin, self.holder)), "alerts")
        file.unlink()
        eventually(lambda: self.origin.node.status().files_set_aside == 0, "the alert's end")

    def test_resubmit_finds_those_that_a_start_has_moved_out_of_the_log(self):
        self.orphan(b"orphan", b"its sibling")
        self.submit("rival", "--repeat", 2)
        self.holder.start()
        eventually(lambda: "are set aside" in self.origin.log.read_text())
        self.origin.stop()
        copy = shutil.copytree(self.origin.home / "data/origin", scratch(self) / "copy")
        (file,) = copy.glob("orphans/*.set-aside")
        file.rename(file.with_suffix(".blocks"))
        start([self.origin])
        resubmit = PROGRAM, "resubmit", copy, "--config", self.origin.config
        self.assertIn("batch 2 is refused", run(*resubmit, "--timeout", PATIENCE, expect=1))
        run(*resubmit, "--extract", folder := scratch(self))
        self.assertIn(b"orphan", [it.read_bytes() for it in folder.iterdir()])

    def test_resubmit_lets_no_log_go_whose_last_batch_is_not_committed(self):
        with self.saving_without(self.holder, *self.others):
            producer = tallyrun.Producer(self.origin.node, self.origin.key)
            producer.submit(b"stranded").result()
        producer.close()
        copy = shutil.copytree(self.origin.home / "data/origin", scratch(self) / "copy")
        resubmit = PROGRAM, "resubmit", copy, "--config", self.origin.config
        self.assertIn("run this again", run(*resubmit, "--timeout", 2, expect=1))

        self.origin.stop()
        start([self.holder, *self.others])
        network = self.origin.home.parent
        run(PROGRAM, "roster", "remove", "node0", cwd=network)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *network.glob("governors/*.key"), cwd=network)
        run(PROGRAM, "roster", "apply", "--config", self.holder.config, cwd=network)
        eventually(lambda: self.holder.node.status().former_members[0].end_sequence == 2, "the stream's end")
        self.origin.start()
        eventually(lambda: "beyond the end" in self.origin.node.status().detail, "the origin to hear of it")
        self.assertIn("batch 2 is refused", run(*resubmit, "--timeout", PATIENCE, expect=1))

    def test_a_damaged_one_is_neither_called_refused_nor_handed_out(self):
        self.orphan(b"pay 100", b"its sibling")
        self.submit("rival", "--repeat", 2)
        self.holder.start()
        eventually(lambda: "are set aside" in self.origin.log.read_text())
        (file,) = self.origin.home.glob("data/origin/orphans/*.set-aside")
        file.write_bytes(file.read_bytes().replace(b"pay 100", b"pay 900"))
        resubmit = PROGRAM, "resubmit", file, "--config", self.origin.config
        self.assertNotIn("is refused", run(*resubmit, expect=1))
        folder = scratch(self)
        self.assertIn("are damaged", run(*resubmit, "--extract", folder, expect=1))
        self.assertFalse(list(folder.glob("batch-2-*")))
        self.origin.stop()
        self.assertIn(f"{file.name} is damaged", run(PROGRAM, "verify", self.origin.home / "data", expect=1))

    def test_the_python_producers_send_again_what_no_member_holds(self):
        moves = []
        records = tallyrun.RecordProducer(self.origin.node, self.origin.key, on_moved=lambda *both: moves.append(both))
        with records:
            with self.saving_without(self.holder, *self.others):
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
        print("before", file=submit.stdin, flush=True)
        self.stream(2)
        with self.saving_without(self.holder, *self.others):
            print("lost", file=submit.stdin, flush=True)
            for _ in range(2):
                self.assertIn("saved as", submit.stdout.readline())
        self.go_on_with_a_new_disk(self.holder, *self.others)
        said = submit.communicate(timeout=PATIENCE)[1]
        self.assertEqual(submit.returncode, 0, said)
        self.assertIn("moved: batch 3 ", said)
        self.assertEqual(self.stream(3), [b"first", b"before", b"lost"])
        run(PROGRAM, "verify", certificate, "--roster", self.origin.home.parent / "roster.toml")


if __name__ == "__main__":
    unittest.main()
