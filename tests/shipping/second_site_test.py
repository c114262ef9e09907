"""Clients whose address comes to lead to their member's other node."""

import contextlib
import signal
import socket
import subprocess
import threading
import unittest

import grpc
import tallyrun
from network import PATIENCE, PROGRAM, eventually, run, scratch, start
from tallyrun.v1.delivery_pb2 import SubscribeRequest
from two_sites import lay_out_two_sites


class Relay:
    """As a name in the DNS: a new `target` counts only for new connections."""

    def __init__(self, test, target):
        self.target = target
        self._listener = test.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.address = "127.0.0.1:%d" % self._listener.getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=self._listener.accept()[:1], daemon=True).start()

    def _serve(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(self.target.split(":")) as node:
            (answers := threading.Thread(target=self._copy, args=(node, client), daemon=True)).start()
            self._copy(client, node)
            answers.join()

    def _copy(self, source, sink):
        with contextlib.suppress(OSError):
            while piece := source.recv(1 << 16):
                sink.sendall(piece)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def end_of_cut(node):
    with contextlib.suppress(tallyrun.Error):
        return tallyrun.cursor_after(node.cut())[0].next_sequence


def has_archived(member, end):
    with contextlib.suppress(tallyrun.Error):
        return any(it.next_sequence == end for each in member.node.consumers() for it in each.cursor.positions)


class AStandby(unittest.TestCase):
    def test_gives_no_batch_before_it_commits(self):
        _, second, *_ = lay_out_two_sites(self)
        second.start()
        eventually(lambda: second.node.status().state == "standby", "a standby")
        call = second.node.delivery.Subscribe(SubscribeRequest(mode="MODE_TENTATIVE"), timeout=PATIENCE)
        self.assertIn("only the node that is in service", next(call).waiting.reason)
        self.assertRaisesRegex(grpc.RpcError, "only the node that is in service", next, call)


class AfterAFailover(unittest.TestCase):
    def test_clients_that_know_both_nodes_follow_it_there_and_back(self):
        first, second, *_ = lay_out_two_sites(self)
        second.start()
        eventually(lambda: second.node.status().state == "standby", "a standby")
        node = self.enterContext(tallyrun.Node([second.address, first.address], timeout=PATIENCE))
        self.addCleanup((producer := tallyrun.Producer(node, first.key, patience=PATIENCE)).close)
        subscriber = self.enterContext(tallyrun.Subscriber(node))
        config = scratch(self) / "client.toml"
        config.write_text(f'[client]\nnode = "{second.address}"\nother_nodes = ["{first.address}"]\n')
        command = PROGRAM, "tail", "--raw", "--config", config
        tail = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE))
        self.addCleanup(tail.kill)

        def pay(payload):
            producer.submit(payload)
            producer.wait_for("all")
            self.assertEqual([batch.payload for batch in next(subscriber)], [payload])
            self.assertEqual(tail.stdout.readline(), payload + b"\n")

        pay(b"at the first")
        first.stop()
        pay(b"at the second")
        first.start()
        eventually(lambda: first.node.status().state == "standby", "the first to stand by")
        second.stop(signal.SIGUSR1)
        both = "--node", second.address, "--other-node", first.address
        run(PROGRAM, "submit", *both, "--key", first.key_file, "--timeout", PATIENCE, "back again")
        self.assertEqual(next(subscriber)[0].payload, b"back again")
        self.assertEqual(tail.stdout.readline(), b"back again\n")

    def test_running_clients_leave_the_replaced_node(self):
        first, second, *_ = lay_out_two_sites(self)
        relay = Relay(self, first.address)
        node = self.enterContext(tallyrun.Node(relay.address, timeout=PATIENCE))
        self.addCleanup((producer := tallyrun.Producer(node, first.key, patience=PATIENCE)).close)
        subscriber = self.enterContext(tallyrun.Subscriber(node))
        producer.submit(b"before")
        producer.wait_for("all")
        self.assertEqual(next(subscriber)[0].payload, b"before")
        archive = self.enterContext(subprocess.Popen([PROGRAM, "archive", scratch(self), "--node", relay.address]))
        self.addCleanup(archive.kill)
        eventually(lambda: has_archived(first, 2), "the archive to begin")

        first.send(signal.SIGSTOP)
        start([second])
        relay.target = second.address
        first.send(signal.SIGCONT)
        eventually(lambda: first.node.status().state == "replaced", "the first node to learn of the second")
        producer.submit(b"after").result(PATIENCE)
        self.assertEqual(next(subscriber)[0].payload, b"after")
        with self.subTest("a ledger of cuts"):
            late_relay = Relay(self, first.address)
            (cuts := self.enterContext(tallyrun.Node(late_relay.address, timeout=PATIENCE))).status()
            late_relay.target = second.address
            eventually(lambda: end_of_cut(cuts) == 3, "a cut of the second node")
        with self.subTest("an archive"):
            eventually(lambda: has_archived(second, 3), "the archive to go on")


if __name__ == "__main__":
    unittest.main()
