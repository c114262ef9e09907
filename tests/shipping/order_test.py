"""The one order, through the command and the Python client."""

import itertools
import json
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import grpc
import tallyrun
from deadlines import deadline
from network import PATIENCE, PROGRAM, eventually, lay_out, run, start
from tallyrun.v1.order_pb2 import ReadOrderRequest, ReadOrderResponse
from tallyrun.v1.order_pb2_grpc import OrderServicer, add_OrderServicer_to_server


def save(member, payload):
    run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", payload)


@deadline(PATIENCE, "the order to be read")
def read(member, count, **position):
    cuts = {}
    for part in tallyrun.read_order(member.node, **position):
        cuts.setdefault(part.cut, []).extend(batch.payload.decode() for batch in part.batches)
        if part.digest and sum(map(len, cuts.values())) >= count:
            return cuts, part.digest


class Order(unittest.TestCase):
    def test_every_member_reads_the_same_cuts_and_goes_on_from_a_number(self):
        members = start(lay_out(self, 4, "--ordered"))
        for index, member in enumerate(members):
            save(member, f"early {index}")
        cuts, digest = read(members[0], 4)
        self.assertEqual([read(member, 4) for member in members[1:]], [(cuts, digest)] * 3)

        save(members[1], "late")
        last = max(cuts)
        self.assertEqual(read(members[2], 1, after=last, digest=digest)[0], {last + 1: ["late"]})
        self.assertRaises(tallyrun.CursorError, read, members[2], 1, after=last, digest=bytes(31) + b"x")
        lines = run(PROGRAM, "tail", "--config", members[3].config, "--ordered", "--after", last, "-n", 1, "--json")
        self.assertEqual([json.loads(line).get("cut") for line in lines.splitlines()], [None, last + 1])

        with self.assertRaisesRegex(tallyrun.Error, "another history"):
            members[3].node.commit_cut("books", last, bytes(31) + b"x")
        self.assertEqual(members[3].node.consumers(), [])
        members[3].node.commit_cut("books", last, digest)
        (consumer,) = members[3].node.consumers()
        self.assertEqual([each.next_sequence for each in consumer.cursor.positions], [2] * 4)

    def test_a_rewind_to_a_cut_takes_back_the_streams_that_had_no_batch_then(self):
        members = start(lay_out(self, 4, "--ordered"))
        save(members[0], "early")
        read(members[1], 1)
        save(members[3], "late")
        members[1].node.commit_cut("books", max(read(members[1], 2)[0]))
        run(PROGRAM, "consumer", "set", "books", "--cut", 1, "--rewind", "--config", members[1].config)
        (consumer,) = members[1].node.consumers()
        self.assertEqual([each.next_sequence for each in consumer.cursor.positions], [2, 1, 1, 1])

    def test_a_count_that_runs_out_within_a_batch_of_records_does_not_end_the_cut(self):
        (member,) = start(lay_out(self, 1, "--ordered"))
        run(PROGRAM, "submit", "--config", member.config, "--records", "--linger", PATIENCE, *"abc")
        for count, ends in (2, [False, False]), (3, [False, False, False, True]):
            lines = run(PROGRAM, "tail", "--config", member.config, "--ordered", "--json", "--records", "-n", count)
            self.assertEqual(["cut" in json.loads(line) for line in lines.splitlines()][-len(ends):], ends)

    def test_a_reader_for_whom_the_node_has_no_room_is_told_so(self):
        (member,) = start(lay_out(self, 1, "--ordered"))
        save(member, "pay")
        calls = [member.node.order.Read(ReadOrderRequest()) for _ in range(16)]
        for call in calls:
            next(call)
        command = PROGRAM, "tail", "--config", member.config, "--ordered", "--raw", "-n", "1"
        tail = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        self.addCleanup(tail.kill)
        self.addCleanup((timer := threading.Timer(PATIENCE, lambda: [each.cancel() for each in calls])).cancel)
        timer.start()
        self.assertTrue(any(b"too many calls" in line for line in tail.stderr))

        reasons = []
        parts = tallyrun.read_order(member.node, on_wait=lambda why: (reasons.append(why), calls[0].cancel()))
        self.assertEqual([batch.payload for batch in next(parts).batches], [b"pay"])
        self.assertIn("too many calls", reasons[0])

    def test_it_is_not_resumed_from_a_node_of_another_network(self):
        (own,), (other,) = lay_out(self, 1, "--ordered"), start(lay_out(self, 1, "--ordered"))
        command = PROGRAM, "roster", "resume-order", "--config", other.config
        refusal = subprocess.run(command, cwd=own.home.parent, capture_output=True, text=True, timeout=PATIENCE)
        self.assertIn("another network", refusal.stderr)

    def test_the_governors_begin_it_in_a_network_that_has_batches(self):
        members = start(lay_out(self, 4))
        home = members[0].home.parent
        save(members[0], "before")
        self.assertRaisesRegex(tallyrun.CursorError, "no order", read, members[0], 1)
        run(PROGRAM, "roster", "begin-order", "--config", members[0].config, cwd=home)
        save(members[0], "between")
        run(PROGRAM, "roster", "sign", "--yes", "--key", *home.glob("governors/*.key"), cwd=home)
        run(PROGRAM, "roster", "apply", "--config", members[0].config, cwd=home)
        eventually(lambda: members[2].node.status().roster_version == 2)
        self.assertEqual(read(members[2], 1)[0], {1: ["between"]})


class BreakingNode(OrderServicer):
    """Its first call breaks after two runs of cut 1. Later calls give that cut whole, with a run for each letter."""

    def __init__(self, later):
        self.later, self.calls = later, itertools.count()

    def Read(self, request, context):
        is_first = next(self.calls) == 0
        for sequence, letter in enumerate("ab" if is_first else self.later, 1):
            each = {"first_sequence": sequence, "hash": letter.encode() * 32, "batches": [{"payload": letter.encode()}]}
            yield ReadOrderResponse(cut=1, runs=[each])
        if not is_first:
            yield ReadOrderResponse(cut=1, digest=bytes(32))
        context.abort(grpc.StatusCode.UNAVAILABLE, "the node stops")


class WithinACut(unittest.TestCase):
    def read_from(self, later):
        server = grpc.server(ThreadPoolExecutor(2))
        add_OrderServicer_to_server(BreakingNode(later), server)
        address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        self.addCleanup(server.stop, None)
        return "".join(read(SimpleNamespace(node=self.enterContext(tallyrun.Node(address))), 0)[0][1])

    def test_a_reader_goes_on_after_a_broken_call(self):
        for later in "ab", "abc":
            self.assertEqual(self.read_from(later), later)

    def test_it_does_not_join_the_parts_of_two_histories(self):
        for later in "xbc", "axc", "a", "":
            self.assertRaisesRegex(tallyrun.CursorError, "another history", self.read_from, later)


if __name__ == "__main__":
    unittest.main()
