"""A named consumer that has gone back stays there, and the operator can see that."""

import json
import shutil
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor

import grpc
import tallyrun
from network import PATIENCE, PROGRAM, eventually, lay_out, run, start
from tallyrun.v1 import delivery_pb2, delivery_pb2_grpc


class Consumers(unittest.TestCase):
    def setUp(self):
        self.member, _, self.quiet = start(lay_out(self, 3))
        self.node = self.member.node
        run(PROGRAM, "submit", "--config", self.member.config, "--wait", "committed", *"12345")
        channel = grpc.insecure_channel(self.member.address, [("grpc.use_local_subchannel_pool", 1)])
        self.old_ledger = delivery_pb2_grpc.DeliveryStub(self.enterContext(channel))
        eventually(lambda: self.commit_as_old_ledger(4) == grpc.StatusCode.OK)

    def commit_as_old_ledger(self, sequence):
        request = delivery_pb2.CommitRequest(consumer="books", cursor={"positions": [{"next_sequence": sequence}]})
        return self.old_ledger.Commit.future(request, timeout=PATIENCE).code()

    def position(self):
        return self.node.consumers()[0].cursor.positions[0].next_sequence

    def test_a_commit_from_an_older_connection_does_not_undo_a_rewind(self):
        self.node.commit("books", {0: tallyrun.Position(2)}, rewind=True)
        self.assertEqual(self.commit_as_old_ledger(6), grpc.StatusCode.UNAVAILABLE)
        self.assertEqual(self.position(), 2)
        eventually(lambda: self.commit_as_old_ledger(3) == grpc.StatusCode.OK, "a living client to connect again")

    def test_a_rewind_to_a_subscribers_cursor_takes_back_the_streams_that_had_no_batch_then(self):
        subscriber = self.enterContext(tallyrun.Subscriber(self.node))
        next(subscriber)
        backup = dict(subscriber.cursor)
        run(PROGRAM, "submit", "--config", self.quiet.config, "--wait", "all", "--timeout", PATIENCE, "late")
        while subscriber.cursor.get(2, (1,))[0] < 2:
            next(subscriber)
        self.node.commit("books", subscriber.cursor)
        self.node.commit("books", backup, rewind=True)
        positions = {each.origin: each.next_sequence for each in self.node.consumers()[0].cursor.positions}
        self.assertEqual(positions[2], 1)

    def test_the_list_names_the_streams_that_a_rewind_has_left_out(self):
        self.node.commit("books", {}, rewind=True)
        self.assertEqual(self.position(), 4)
        command = PROGRAM, "consumer", "list", "--config", self.member.config
        self.assertIn("holds all of node0,", run(*command))
        self.node.commit("books", {0: tallyrun.Position(2)})
        self.assertNotIn("holds", run(*command))

    def test_the_command_sets_a_position_and_goes_back_only_when_told_to(self):
        def move(*position, expect=0):
            return run(PROGRAM, "consumer", "set", "--config", self.member.config, "books", *position, expect=expect)

        move("--next", "node0=5")
        self.assertEqual(self.position(), 5)
        self.assertIn("rewind", move("--next", "node0=2", expect=1))
        self.assertIn("MEMBER=SEQUENCE", move("--next", "node0", expect=1))
        self.assertIn("no member", move("--next", "lima=2", expect=1))
        move("--next", "node0=9", expect=1)
        self.assertEqual(self.position(), 5)
        move("--next", "node0=2", "--rewind")
        tail = PROGRAM, "tail", "--config", self.member.config, "--consumer", "books", "--raw", "--count", 1
        self.assertEqual(run(*tail), "2\n")
        move("--since", "2020-01-01", "--rewind")
        self.assertEqual(run(*tail), "1\n")

    def test_the_command_creates_no_consumer_at_a_position_that_is_refused(self):
        command = PROGRAM, "consumer", "set", "--config", self.member.config, "typo", "--next", "node0=9"
        self.assertIn("does not have batch", run(*command, expect=1))
        self.assertNotIn("typo", [it.name for it in self.node.consumers()])

    def test_a_rewind_by_time_gives_a_consumer_no_more_streams(self):
        command = PROGRAM, "consumer", "set", "--config", self.member.config, "audit"
        run(*command, "--next", "node0=3", "--only-these-streams")
        run(*command, "--since", "2020-01-01", "--rewind")
        (audit,) = [it for it in self.node.consumers() if it.name == "audit"]
        self.assertEqual([(it.origin, it.next_sequence) for it in audit.cursor.positions], [(0, 1)])

    def test_not_even_if_a_lost_disk_has_left_only_a_short_form_of_its_name(self):
        def create(name):
            cursor = {"positions": [{"next_sequence": 3}]}
            request = delivery_pb2.CommitRequest(consumer=name, cursor=cursor, only_these_streams=True)
            eventually(lambda: not self.old_ledger.Commit.future(request, timeout=PATIENCE).exception(), "a consumer")

        names = [f"{index:02}".ljust(64, "x") for index in range(16)]
        list(self.enterContext(ThreadPoolExecutor(len(names))).map(create, names))
        self.member.stop()
        shutil.rmtree(self.member.home / "data")
        start([self.member])
        name = min(set(names) - {it.name for it in self.node.consumers()})
        command = PROGRAM, "consumer", "set", "--config", self.member.config, name, "--since", "2020-01-01"
        eventually(lambda: subprocess.run(command, capture_output=True).returncode == 0, "the consumer to be set")
        (moved,) = [it for it in self.node.consumers() if it.name == name]
        self.assertEqual([it.origin for it in moved.cursor.positions], [0])

    def test_nor_a_removal(self):
        run(PROGRAM, "consumer", "remove", "--config", self.member.config, "books")
        self.node.commit("books", {0: tallyrun.Position(2)})
        self.assertEqual(self.commit_as_old_ledger(6), grpc.StatusCode.UNAVAILABLE)
        self.assertEqual(self.position(), 2)

    def test_the_list_tells_of_a_lost_disk(self):
        self.member.stop()
        shutil.rmtree(self.member.home / "data")
        start([self.member])
        command = PROGRAM, "consumer", "list", "--config", self.member.config
        self.assertIn("rewound", run(*command))
        self.assertTrue(json.loads(run(*command, "--json"))["rewound"])


if __name__ == "__main__":
    unittest.main()
