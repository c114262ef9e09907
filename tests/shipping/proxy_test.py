"""A producer behind a proxy that limits the size of requests."""

import unittest
from concurrent.futures import ThreadPoolExecutor

import grpc

import tallyrun
from network import PATIENCE, PROGRAM, lay_out, run, scratch, start

LIMIT = 100_000


class Proxy(grpc.GenericRpcHandler):
    def __init__(self, test, target):
        self.streams = 0
        self._channel = test.enterContext(grpc.insecure_channel(target, [("grpc.enable_http_proxy", 0)]))
        server = grpc.server(ThreadPoolExecutor(16), [self], options=[("grpc.max_receive_message_length", LIMIT)])
        self.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        test.addCleanup(server.stop, None)

    def service(self, call):
        self.streams += call.method.endswith("SubmitStream")
        forward = self._channel.stream_stream(call.method)
        return grpc.stream_stream_rpc_method_handler(lambda requests, _: forward(requests))


class BehindAProxy(unittest.TestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))
        self.proxy = Proxy(self, self.member.address)
        self.payloads = [b"before", bytes(2 * LIMIT), b"after"]

    def check_that_only_the_small_ones_are_saved(self):
        saved = run(PROGRAM, "tail", "--node", self.member.address, "--raw", "--count", 2)
        self.assertEqual(saved.split(), ["before", "after"])
        self.assertLess(self.proxy.streams, 8)

    def test_the_command_gives_up_a_rejected_batch_and_saves_the_rest(self):
        folder, files = scratch(self), []
        for index, payload in enumerate(self.payloads):
            (folder / str(index)).write_bytes(payload)
            files += ["--file", folder / str(index)]
        said = run(PROGRAM, "submit", "--node", self.proxy.address, "--key", self.member.key_file, *files, expect=2)
        self.assertRegex(said, "input 2: unknown: .* 200000 bytes is rejected.*larger than max")
        self.assertIn("2 saved", said)
        self.check_that_only_the_small_ones_are_saved()

    def test_so_does_python(self):
        node = self.enterContext(tallyrun.Node(self.proxy.address, timeout=PATIENCE))
        with tallyrun.Producer(node, self.member.key) as producer:
            answers = [producer.submit(payload) for payload in self.payloads]
            with self.assertRaisesRegex(tallyrun.OutcomeUnknown, "200000 bytes is rejected.*larger than max"):
                answers[1].result(PATIENCE)
        self.check_that_only_the_small_ones_are_saved()


if __name__ == "__main__":
    unittest.main()
