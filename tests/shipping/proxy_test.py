"""A producer behind a proxy that limits the size of requests, or sends them twice."""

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


class RetryingProxy(Proxy):
    """Loses the first answer to each batch, and sends the request again."""

    def service(self, call):
        if not call.method.endswith("SubmitStream"):
            return super().service(call)
        forward = self._channel.stream_stream(call.method)

        def retry(requests, _):
            for request in requests:
                list(forward(iter([request])))
                self.between_attempts()
                yield from forward(iter([request]), wait_for_ready=True)

        return grpc.stream_stream_rpc_method_handler(retry)

    def between_attempts(self):
        pass


class BehindARetryingProxy(unittest.TestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))
        self.proxy = RetryingProxy(self, self.member.address)
        self.submit = PROGRAM, "submit", "--node", self.proxy.address, "--key", self.member.key_file
        self.node = self.enterContext(tallyrun.Node(self.proxy.address, timeout=PATIENCE))

    def test_each_payment_is_saved_once(self):
        self.assertIn("saved as batch 1 ", run(*self.submit, "--timeout", PATIENCE, "pay"))
        with tallyrun.Producer(self.node, self.member.key) as producer:
            self.assertEqual(producer.submit(b"pay").result(PATIENCE).sequence, 2)

    def test_a_node_that_has_forgotten_the_sender_leaves_the_outcome_unknown(self):
        self.proxy.between_attempts = lambda: (self.member.stop(), start([self.member]))
        self.assertIn("cannot tell whose attempt", run(*self.submit, "--timeout", PATIENCE, "pay", expect=2))
        with tallyrun.Producer(self.node, self.member.key) as producer:
            self.assertIsInstance(producer.submit(b"pay").exception(PATIENCE), tallyrun.OutcomeUnknown)
        self.assertIn("saved as batch 3 ", run(PROGRAM, "submit", "--config", self.member.config, "last"))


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
