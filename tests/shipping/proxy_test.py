"""Clients behind a proxy that limits the size of requests, sends them twice or late, or resets calls."""

import queue
import signal
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import grpc

import tallyrun
from network import PATIENCE, PROGRAM, eventually, lay_out, run, scratch, start
from tallyrun.v1.delivery_pb2 import CommitRequest
from tallyrun.v1.submission_pb2 import AwaitRequest, SubmitRequest

LIMIT = 100_000


class Proxy(grpc.GenericRpcHandler):
    options = []

    def __init__(self, test, target):
        self.streams = 0
        self._channel = test.enterContext(grpc.insecure_channel(target, [("grpc.enable_http_proxy", 0)]))
        options = [("grpc.max_receive_message_length", LIMIT), *self.options]
        server = grpc.server(ThreadPoolExecutor(16), [self], options=options)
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


class ResettingProxy(Proxy):
    """Ends every other ReadCut as gRPC does when nginx has lost its node."""

    resets = False

    def service(self, call):
        if call.method.endswith("ReadCut"):
            self.resets = not self.resets
            if self.resets:
                return grpc.stream_stream_rpc_method_handler(lambda _, it: it.abort(grpc.StatusCode.INTERNAL, "reset"))
        return super().service(call)


class RecordingProxy(Proxy):
    """Keeps the requests of one method. If it `swallows` them, their calls end as if their time had run out."""

    def __init__(self, test, target, method, swallows=False):
        self.requests, self._method, self._swallows = [], method, swallows
        super().__init__(test, target)

    def service(self, call):
        def record(request, context):
            self.requests.append(request)
            if self._swallows:
                context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "late")
            return self._channel.unary_unary(call.method)(request)

        is_recorded = call.method.endswith(self._method)
        return grpc.unary_unary_rpc_method_handler(record) if is_recorded else super().service(call)


class HoldingProxy(Proxy):
    """Keeps the batches that it gets, and answers none."""

    def __init__(self, test, target):
        self.requests = queue.SimpleQueue()
        super().__init__(test, target)

    def service(self, call):
        if not call.method.endswith("SubmitStream"):
            return super().service(call)
        return grpc.stream_stream_rpc_method_handler(lambda requests, _: filter(self.requests.put, requests))


class LaggingProxy(Proxy):
    """As a narrow link, on which each answer waits behind a subscriber's batches."""

    def service(self, call):
        def lag(request, _):
            time.sleep(2.5)
            return self._channel.unary_unary(call.method)(request)

        is_late = call.method.endswith(("Await", "Describe"))
        return grpc.unary_unary_rpc_method_handler(lag) if is_late else super().service(call)


class StuckProxy(Proxy):
    """The first Describe that names no producer hangs, as at an upstream that has since been replaced."""

    options = [("grpc.http2.max_ping_strikes", 0)]  # or it would end the stuck call itself

    def __init__(self, test, target):
        self._first, self._ended = threading.Lock(), threading.Event()
        test.addCleanup(self._ended.set)
        super().__init__(test, target)

    def service(self, call):
        def hang_once(request, _):
            if not request and self._first.acquire(blocking=False):
                self._ended.wait()
            return self._channel.unary_unary(call.method)(request)

        is_greeting = call.method.endswith("Describe")
        return grpc.unary_unary_rpc_method_handler(hang_once) if is_greeting else super().service(call)


class BehindASlowProxy(unittest.TestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))

    def check_that_a_rewind_outlasts(self, commit, answer=grpc.StatusCode.OK):
        run(PROGRAM, "submit", "--config", self.member.config, "--wait", "committed", *"abc")
        proxy = RecordingProxy(self, self.member.address, "Commit")
        commit(proxy.address)
        self.member.node.commit("books", {0: tallyrun.Position(2)}, rewind=True)
        with grpc.insecure_channel(self.member.address, [("grpc.use_local_subchannel_pool", 1)]) as channel:
            late = channel.unary_unary("/tallyrun.v1.Delivery/Commit").future(proxy.requests[-1], timeout=PATIENCE)
            self.assertEqual(late.code(), answer)
        self.assertEqual(self.member.node.consumers()[0].cursor.positions[0].next_sequence, 2)

    def test_the_commands_late_commit_does_not_undo_a_rewind(self):
        self.check_that_a_rewind_outlasts(lambda at: run(PROGRAM, "tail", "--node", at, "--consumer", "books", "-n", 3))

    def test_nor_does_one_without_a_fence(self):
        def commit(address):
            with tallyrun.Node(address) as node:
                cursor = {"positions": [{"origin": 0, "next_sequence": 4}]}
                node.delivery.Commit(CommitRequest(consumer="books", cursor=cursor), timeout=PATIENCE)

        self.member.node.commit("books", {})
        self.check_that_a_rewind_outlasts(commit, grpc.StatusCode.UNAVAILABLE)

    def test_nor_does_pythons(self):
        def commit(address):
            with tallyrun.Node(address, timeout=PATIENCE) as node:
                node.commit("books", {0: tallyrun.Position(4)})

        self.check_that_a_rewind_outlasts(commit)

    def test_both_producers_learn_of_a_commit_though_answers_take_seconds(self):
        address = LaggingProxy(self, self.member.address).address
        with self.subTest("the command"):
            options = "--key", self.member.key_file, "--wait", "committed", "--timeout", PATIENCE
            run(PROGRAM, "submit", "--node", address, *options, "pay")
        node = self.enterContext(tallyrun.Node(address, timeout=PATIENCE))
        with tallyrun.Producer(node, self.member.key, patience=PATIENCE) as producer:
            producer.submit(b"pay").result()
            producer.wait_for("committed")

    def test_a_greeting_that_hangs_is_not_waited_out(self):
        self.enterContext(mock.patch("tallyrun.producer._QUESTION_SECONDS_MAX", 2 * PATIENCE))
        node = self.enterContext(tallyrun.Node(StuckProxy(self, self.member.address).address, timeout=PATIENCE))
        with tallyrun.Producer(node, self.member.key, patience=PATIENCE) as producer:
            producer.submit(b"pay").result()

    def test_newer_receipts_do_not_displace_the_question_about_a_commit(self):
        proxy = RecordingProxy(self, self.member.address, "Await", swallows=True)
        command = PROGRAM, "submit", "--node", proxy.address, "--key", self.member.key_file, "--lines"
        submit = self.enterContext(subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(submit.kill)
        for payload in "ab":
            print(payload, file=submit.stdin, flush=True)
            self.assertIn("saved as", submit.stdout.readline())
            before = len(proxy.requests)
            eventually(lambda: len(proxy.requests) > before + 1, "more questions")
        self.assertEqual({AwaitRequest.FromString(each).receipt.sequence for each in proxy.requests}, {1})


class BehindAHoldingProxy(unittest.TestCase):
    """A payment of the key's last user is still in the proxy, and the next one makes an equal payment."""

    def setUp(self):
        (self.member,) = start(lay_out(self, 1))
        self.submit = PROGRAM, "submit", "--config", self.member.config, "--timeout", PATIENCE

    def hold_pythons(self):
        proxy = HoldingProxy(self, self.member.address)
        producer = tallyrun.Producer(self.enterContext(tallyrun.Node(proxy.address, timeout=PATIENCE)), self.member.key)
        future = producer.submit(b"pay")
        request = SubmitRequest.FromString(proxy.requests.get(timeout=PATIENCE))
        producer.close()
        self.assertIsInstance(future.exception(), tallyrun.OutcomeUnknown)
        return request

    def hold_the_commands(self):
        proxy = HoldingProxy(self, self.member.address)
        command = PROGRAM, "submit", "--node", proxy.address, "--key", self.member.key_file, "pay"
        self.assertIn("unknown", run(*command, expect=2))
        return SubmitRequest.FromString(proxy.requests.get(timeout=PATIENCE))

    def test_they_share_no_receipt_if_the_node_restarts_before_it_answers(self):
        held, greetings, greet = self.hold_pythons(), [], tallyrun.Producer._node_answers
        spy = mock.patch.object(tallyrun.Producer, "_node_answers", lambda it: greetings.append(ok := greet(it)) or ok)
        with spy, tallyrun.Producer(self.member.node, self.member.key, patience=PATIENCE) as producer:
            first = self.member.node.submission.Submit(held, timeout=PATIENCE)
            eventually(lambda: any(greetings), "the node's greeting, before which nothing is sent")
            self.member.send(signal.SIGSTOP)
            second = producer.submit(b"pay")
            eventually(lambda: producer._outbox._sent or not producer._outbox._entries, "the attempt")
            self.member.stop()
            start([self.member])
            self.assertEqual((first.sequence, second.result(PATIENCE).sequence), (1, 2))

    def check_a_repeat_after_an_equal_payment(self, held):
        self.assertIn("saved as batch 1 ", run(*self.submit, "pay"))
        self.assertIn("saved as batch 2 ", run(*self.submit, "--repeat", held.batch.producer_sequence, "pay"))

    def test_nor_if_the_first_is_repeated_afterwards(self):
        self.check_a_repeat_after_an_equal_payment(self.hold_the_commands())

    def test_nor_if_the_node_has_restarted_between_the_two(self):
        held = self.hold_pythons()
        self.member.stop()
        start([self.member])
        self.check_a_repeat_after_an_equal_payment(held)


class BehindAResettingProxy(unittest.TestCase):
    def test_a_cut_is_read_on(self):
        (member,) = start(lay_out(self, 1))
        proxy = ResettingProxy(self, member.address)
        run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", "pay")
        cut = run(PROGRAM, "cut", "get", "--config", member.config)
        self.assertEqual(run(PROGRAM, "cut", "read", "-", "--raw", "--node", proxy.address, input=cut), "pay\n")
        node = self.enterContext(tallyrun.Node(proxy.address, timeout=PATIENCE))
        self.assertEqual([it.payload for batches in tallyrun.read_cut(node, node.cut()) for it in batches], [b"pay"])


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
