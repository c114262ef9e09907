"""A node that has lost a store names no beginning, end or whole list until it has caught up."""

import shutil
import signal
import unittest
from datetime import datetime, timezone

import grpc
import tallyrun
from network import PATIENCE, PROGRAM, Process, eventually, lay_out, run, start
from tallyrun.v1 import audit_pb2, delivery_pb2


def code_of(call):
    try:
        call()
    except grpc.RpcError as error:
        return error.code()


def is_up(member):
    try:
        return member.node.status()
    except tallyrun.Error:
        return False


class EarlyAnswers(unittest.TestCase):
    def restart_alone(self, lose):
        member, *others = members = start(lay_out(self, 3))
        run(PROGRAM, "submit", "--config", member.config, "--wait", "all", "old")
        for each in members:
            each.stop(signal.SIGTERM)
        if lose:
            shutil.rmtree(member.home / lose)
        member.start()
        eventually(lambda: is_up(member))
        return member.node

    def test_seek_waits_for_a_start(self):
        node = self.restart_alone(lose=None)
        self.assertEqual(code_of(lambda: node.audit.Seek(audit_pb2.SeekRequest())), grpc.StatusCode.UNAVAILABLE)
        self.assertEqual(node.consumers(), [])

    def test_an_empty_disk_lists_no_consumers(self):
        self.assertRaisesRegex(tallyrun.Error, "old or empty", self.restart_alone(lose="data").consumers)

    def test_a_node_that_is_cut_off_denies_no_member(self):
        member, *others = start(lay_out(self, 3))

        def subscribe():
            next(member.node.delivery.Subscribe(delivery_pb2.SubscribeRequest(origins=[3]), timeout=PATIENCE))

        eventually(lambda: code_of(subscribe) == grpc.StatusCode.NOT_FOUND)
        for each in others:
            each.stop()
        eventually(lambda: member.node.status().state == "no_majority")
        self.assertEqual(code_of(subscribe), grpc.StatusCode.UNAVAILABLE)

    def test_tail_tells_of_a_trim_that_its_node_has_yet_to_learn(self):
        member, *others = members = start(lay_out(self, 3, "--retention", "1 s"))
        since = datetime.now(timezone.utc).date().isoformat()
        run(PROGRAM, "submit", "--config", others[0].config, "--wait", "all", "old")
        eventually(lambda: all(each.node.status().members[1].first_sequence == 2 for each in members))
        for each in members:
            each.stop(signal.SIGTERM)
        shutil.rmtree(member.home / "data/replicas")
        member.start()
        eventually(lambda: is_up(member))
        log = member.home / "tail.log"
        Process(self, log, PROGRAM, "tail", "--config", member.config, "--committed", "--since", since).start()
        run(PROGRAM, "status", "--config", member.config, "--wait", 1, expect=1)
        start(others)
        eventually(lambda: "node1 before 2 are trimmed" in log.read_text())


if __name__ == "__main__":
    unittest.main()
