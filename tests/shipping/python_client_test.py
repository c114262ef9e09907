import hashlib
import os
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import grpc
from nacl.bindings import crypto_scalarmult_ed25519_base_noclamp
from nacl.signing import SigningKey
from network import PATIENCE, PROGRAM, REPOSITORY, Process, SlowClock, eventually, lay_out, run, scratch, start
from tallyrun import AlreadySaved, CursorError, Error, Node, OutcomeUnknown, Position, Producer, Refused, Subscriber
from tallyrun.outbox import Entry, Outbox
from tallyrun.v1.delivery_pb2 import SubscribeRequest
from tallyrun.v1.submission_pb2 import Identity, Outcome, Refusal
from tallyrun.v1.types_pb2 import Receipt


class KeyWithRandomNonces:
    """Signs validly, but never twice alike, as threshold and hedged Ed25519 do."""

    ORDER = 2**252 + 27742317777372353535851937790883648493

    def __init__(self, key):
        self.verify_key = key.verify_key
        self.secret = int.from_bytes(bytes(key.to_curve25519_private_key()), "little")

    def sign(self, digest):
        nonce = secrets.randbelow(self.ORDER)
        point = crypto_scalarmult_ed25519_base_noclamp(nonce.to_bytes(32, "little"))
        challenge = int.from_bytes(hashlib.sha512(point + bytes(self.verify_key) + digest).digest(), "little")
        return mock.Mock(signature=point + ((nonce + challenge * self.secret) % self.ORDER).to_bytes(32, "little"))


class ClientTest(unittest.TestCase):
    def producer(self, member, **options):
        producer = Producer(member.node, member.key, **options)
        self.addCleanup(producer.close)
        return producer

    def subscriber(self, member, *cursor, **options):
        subscriber = self.enterContext(Subscriber(member.node, *cursor, **options))
        alarm = threading.Timer(PATIENCE, subscriber.close)
        alarm.start()
        self.addCleanup(alarm.cancel)
        return subscriber

    def read(self, subscriber, count):
        batches = []
        while len(batches) < count:
            batches += next(subscriber)
        return batches

    def assert_stream_is(self, member, payloads, futures):
        """Each payload is where its receipt says, and the stream has nothing else."""
        saved = sorted((future.result(PATIENCE).sequence, payload) for payload, future in zip(payloads, futures))
        self.assertEqual([sequence for sequence, _ in saved], list(range(1, len(payloads) + 1)))
        batches = self.read(self.subscriber(member), len(payloads))
        self.assertTrue([(batch.sequence, batch.payload) for batch in batches] == saved)


class Saving(ClientTest):
    def test_batches_of_every_size_reach_a_peer_in_order(self):
        origin, peer = start(lay_out(self, 2))
        payloads = [b"x", os.urandom(16 << 20), *(b"%d" % i for i in range(2000))]
        with self.producer(origin) as producer:
            futures = [producer.submit(payload) for payload in payloads]
        origin.node.wait_for(futures[-1].result(0), "all")
        self.assert_stream_is(peer, payloads, futures)

    def test_leaving_the_block_raises_a_refusal_unless_it_was_looked_at(self):
        (member,) = start(lay_out(self, 1))
        with self.producer(member) as producer:
            producer.submit(b"first", sequence=1)
            self.assertIsInstance(producer.submit(b"").exception(), Refused)
            self.assertRaises(Refused, producer.submit(b"").result)
        for reason, payload in (("bad_size", b""), ("conflict", b"rival")):
            with self.assertRaisesRegex(Refused, reason), self.producer(member) as producer:
                producer.submit(payload, sequence=1)

    def test_a_successful_exit_from_inside_the_block_waits_and_raises_too(self):
        (member,) = start(lay_out(self, 1))
        with self.assertRaises(SystemExit), self.producer(member) as producer:
            futures = [producer.submit(b"pay") for _ in range(500)]
            raise SystemExit
        self.assertEqual([future.exception() for future in futures], [None] * 500)
        with self.assertRaises(Refused), self.producer(member) as producer:
            producer.submit(b"")
            raise SystemExit(0)

    def test_a_killed_node_costs_no_batch_and_repeats_none(self):
        origin, peer, _ = start(lay_out(self, 3))
        producer, done = self.producer(origin, patience=PATIENCE, window_bytes=1 << 20), threading.Event()
        payloads, futures = [], []

        def produce():
            while not done.is_set():
                payloads.append(os.urandom(100))
                futures.append(producer.submit(payloads[-1]))

        with ThreadPoolExecutor() as pool:
            producing = pool.submit(produce)
            try:
                for number in (signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGKILL, None):
                    goal = len(futures) + 1000
                    eventually(lambda: len(futures) > goal, "more batches")
                    if number:
                        origin.stop(number)
                        origin.start()
            except BaseException:
                producer.close()
                raise
            done.set()
            producing.result()
        self.assert_stream_is(peer, payloads, futures)
        self.assertEqual(origin.node.status().members[0].next_sequence, len(payloads) + 1)

    def test_a_number_that_is_overtaken_is_replaced_unless_the_caller_chose_it(self):
        (member,) = start(lay_out(self, 1))
        late, ahead = self.producer(member), self.producer(member)
        for future in [ahead.submit(b"x", sequence=2 * run) for run in range(1, 258)]:
            future.result(PATIENCE)
        with self.assertRaisesRegex(Refused, "overtaken"):
            ahead.submit(b"chosen", sequence=1).result(PATIENCE)
        self.assertEqual(late.submit(b"ours").result(PATIENCE).sequence, 258)

    def test_producers_catch_up_with_one_whose_numbers_have_leapt(self):
        (member,) = start(lay_out(self, 1))
        command = PROGRAM, "submit", "--config", member.config, "--lines", "--timeout", str(PATIENCE)
        submit = self.enterContext(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.addCleanup(submit.kill)
        print("first", file=submit.stdin, flush=True)
        self.assertIn("saved as batch 1 ", submit.stdout.readline())
        late, ahead = self.producer(member), self.producer(member)
        for future in [ahead.submit(b"x", sequence=run << 40) for run in range(1, 258)]:
            future.result(PATIENCE)
        with self.subTest("Python"):
            futures = [late.submit(b"late") for _ in range(20)]
            self.assertEqual({future.result(PATIENCE).sequence for future in futures}, set(range(259, 279)))
        with self.subTest("the command"):
            self.assertEqual(submit.communicate("late\n" * 20, PATIENCE)[0].count("saved as batch"), 20)
        self.assertEqual(member.node.status().members[0].next_sequence, 299)

    def test_a_new_producer_goes_on_after_the_last_number(self):
        (member,) = start(lay_out(self, 1))
        futures = []
        for _ in range(2):
            with self.producer(member) as producer:
                futures.append(producer.submit(b"the same"))
        self.assert_stream_is(member, [b"the same"] * 2, futures)

    def test_a_number_that_was_taken_meanwhile_is_replaced(self):
        (member,) = start(lay_out(self, 1))
        old, new = self.producer(member), self.producer(member)
        first = old.submit(b"old")
        first.result(PATIENCE)
        self.assert_stream_is(member, [b"old", b"new"], [first, new.submit(b"new")])

    def test_the_same_payload_of_another_producer_is_not_taken_for_ones_own(self):
        (member,) = start(lay_out(self, 1))
        producers = [self.producer(member) for _ in range(5)]
        self.assert_stream_is(member, [b"pay 10"] * 5, [producer.submit(b"pay 10") for producer in producers])

    def test_already_saved_is_said_only_of_that_very_batch(self):
        (member,) = lay_out(self, 1)
        member.config.write_text(member.config.read_text() + '[resources]\nmemory = "256 MB"\n')
        start([member])
        producer = self.producer(member, patience=PATIENCE)
        producer.submit(b"pay A", sequence=1).result(PATIENCE)
        run(PROGRAM, "submit", "--lines", "--timeout", PATIENCE, "--config", member.config, input="x\n" * 30_000)
        self.assertIsInstance(producer.submit(b"pay A", sequence=1).exception(PATIENCE), AlreadySaved)
        self.assertIsInstance(producer.submit(b"pay B", sequence=1).exception(PATIENCE), Refused)
        with Producer(member.node, KeyWithRandomNonces(member.key), patience=PATIENCE) as hedged:
            self.assertIsInstance(hedged.submit(b"pay A", sequence=1).exception(PATIENCE), AlreadySaved)

    def test_a_revoked_key_finds_out_what_it_has_saved_and_saves_no_more(self):
        (member,) = start(lay_out(self, 1))
        with self.producer(member) as producer:
            receipt = producer.submit(b"pay", sequence=1).result(PATIENCE)
        network, (listed,) = member.home.parent, member.node.describe().producers
        run(PROGRAM, "roster", "revoke-producer", "node0", listed.name, cwd=network)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *network.glob("governors/*.key"), cwd=network)
        run(PROGRAM, "roster", "apply", "--config", member.config, cwd=network)
        eventually(lambda: not member.node.describe().producers, "the revocation")
        revoked = self.producer(member, patience=PATIENCE)
        self.assertEqual(revoked.submit(b"pay", sequence=1).result(PATIENCE), receipt)
        self.assertRaisesRegex(Refused, "unknown_producer", revoked.submit(b"more").result, PATIENCE)
        self.assertIn("saved as batch 1 ", run(PROGRAM, "submit", "--repeat", 1, "pay", "--config", member.config))

    def test_a_producer_does_not_ask_again_about_a_batch_that_was_confirmed_and_is_trimmed(self):
        (member,) = start(lay_out(self, 1, "--retention", "1 s"))
        producer = self.producer(member, patience=PATIENCE)
        for _ in range(3):
            sequence = producer.submit(b"pay").result(PATIENCE).sequence
            producer.wait_for("all")
            producer.wait_for("majority")
            eventually(lambda: member.node.status().members[0].first_sequence > sequence, "a trim")
            member.stop()
            start([member])

    def test_producers_wait_for_all_though_an_earlier_batch_is_trimmed_and_the_node_has_restarted(self):
        members = start(lay_out(self, 3, "--retention", "1 s"))
        producer = self.producer(members[0], patience=PATIENCE)
        command = PROGRAM, "submit", "--lines", "--wait", "all", "--timeout", PATIENCE, "--config", members[1].config
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "bufsize": 0}
        submit = self.enterContext(subprocess.Popen(list(map(str, command)), **pipes))
        self.addCleanup(submit.kill)
        submit.stdin.write(b"monday\n")
        producer.submit(b"monday")
        producer.wait_for("committed")
        for index, member in enumerate(members[:2]):
            eventually(lambda: member.node.status().members[index].first_sequence > 1, "a trim")
            member.stop(signal.SIGTERM)
            start([member])
        producer.submit(b"wednesday")
        producer.wait_for("all")
        submit.communicate(b"wednesday\n", PATIENCE)
        self.assertEqual(submit.returncode, 0)

    def test_the_count_does_not_wrap_after_the_last_number(self):
        (member,) = start(lay_out(self, 1))
        self.producer(member).submit(b"last", sequence=2**64 - 1).result(PATIENCE)
        self.assertIsInstance(self.producer(member).submit(b"pay").exception(PATIENCE), Refused)
        self.assertIn("not saved", run(PROGRAM, "submit", "pay", "--config", member.config, expect=1))

    def test_the_oldest_batch_of_a_wiped_node_lies_at_the_floor(self):
        origin, wiped, _ = members = start(lay_out(self, 3, "--retention", "1 s"))
        producer = self.producer(origin, patience=PATIENCE)
        producer.submit(b"trimmed").result(PATIENCE)
        eventually(lambda: all(it.node.status().members[0].first_sequence > 1 for it in members), "a trim")
        wiped.stop()
        shutil.rmtree(wiped.home / "data" / "replicas")
        wiped.start()
        self.assertEqual(self.start_of_reading(wiped, start="oldest")[0][0], 2)

    def start_of_reading(self, member, **options):
        call = self.subscriber(member, **options)
        threading.Thread(target=lambda: next(call, None), daemon=True).start()
        eventually(lambda: call.cursor, "the subscription to begin")
        return call.cursor

    def test_the_oldest_batch_on_an_old_disk_lies_at_the_floor(self):
        origin, rewound, _ = members = start(lay_out(self, 3, "--retention", "1 s"))
        producer = self.producer(origin, patience=PATIENCE)
        origin.node.wait_for(producer.submit(b"on the old disk").result(PATIENCE), "all")
        rewound.stop(signal.SIGTERM)
        old = shutil.copytree(rewound.home / "data", rewound.home / "old")
        start([rewound])
        producer.submit(b"trimmed").result(PATIENCE)
        eventually(lambda: all(it.node.status().members[0].first_sequence > 2 for it in members), "a trim")
        rewound.stop()
        shutil.rmtree(rewound.home / "data")
        old.rename(rewound.home / "data")
        rewound.start()
        self.assertEqual(self.start_of_reading(rewound, origins=[0], start="oldest")[0][0], 3)

    def test_a_tail_of_one_stream_brings_its_removed_consumer_back_for_that_stream_alone(self):
        read, other = start(lay_out(self, 2, "--retention", "1 s"))
        consumer = (PROGRAM, "consumer", "list", "--config", read.config)
        tail = (PROGRAM, "tail", "--origin", "0", "--consumer", "audit", "--config", read.config)
        Process(self, read.home / "tail.log", *tail).start()
        producer = self.producer(read, patience=PATIENCE)
        producer.submit(b"before").result(PATIENCE)
        eventually(lambda: read.node.status().members[0].first_sequence > 1, "a trim")
        eventually(lambda: "audit" in run(*consumer), "the consumer")
        run(PROGRAM, "consumer", "remove", "audit", "--config", read.config)
        producer.submit(b"after").result(PATIENCE)
        eventually(lambda: "audit" in run(*consumer), "its return")
        self.producer(other, patience=PATIENCE).submit(b"not for the audit").result(PATIENCE)
        eventually(lambda: other.node.status().members[1].first_sequence > 1, "a trim of the other stream")

    def test_what_was_only_read_is_not_committed_when_the_node_has_lost_the_consumer(self):
        (member,) = start(lay_out(self, 1))
        subscriber = self.subscriber(member, origins=[0], consumer="ledger")
        producer = self.producer(member, patience=PATIENCE)
        producer.submit(b"read").result(PATIENCE)
        self.read(subscriber, 1)
        run(PROGRAM, "consumer", "remove", "ledger", "--config", member.config)
        member.stop(signal.SIGTERM)
        start([member])
        producer.submit(b"after the break").result(PATIENCE)
        self.read(subscriber, 1)
        self.assertEqual(run(PROGRAM, "consumer", "list", "--config", member.config), "")

    def test_reading_begins_without_a_majority_though_a_stream_is_empty(self):
        member, *_ = lay_out(self, 3)
        member.start()
        self.assertEqual(self.start_of_reading(member, start="oldest")[1][0], 1)

    def test_the_first_call_after_a_restart_finds_the_node(self):
        (member,) = start(lay_out(self, 1))
        for _ in range(3):
            member.stop()
            member.start()
            run(PROGRAM, "status", "--wait", PATIENCE, "--config", member.config)
            self.assertTrue(member.node.status().ready)

    def test_waiting_outlasts_a_restart_and_finds_a_receipt_that_was_lost(self):
        origin, *_ = start(lay_out(self, 3))
        producer = self.producer(origin, patience=PATIENCE)
        first = producer.submit(b"first").result(PATIENCE)
        origin.stop(signal.SIGTERM)
        origin.start()
        origin.node.wait_for(first, "all")
        second = producer.submit(b"second").result(PATIENCE)
        origin.node.wait_for([second, first], "all")
        lost = Receipt(origin=first.origin, incarnation=first.incarnation, sequence=2, digest=bytes(32))
        third = producer.submit(b"third").result(PATIENCE)
        with self.assertRaisesRegex(Error, "failed_precondition"):
            origin.node.wait_for([first, lost, second, third], "all")

    def test_a_kept_number_makes_a_repeat_by_another_process_harmless(self):
        (member,) = start(lay_out(self, 1))
        receipt = self.producer(member).submit(b"pay", sequence=7).result(PATIENCE)
        again = self.producer(member)
        self.assertEqual(again.submit(b"pay", sequence=7).result(PATIENCE), receipt)
        with self.assertRaisesRegex(Refused, "conflict"):
            again.submit(b"pay more", sequence=7).result(PATIENCE)

    def test_closing_tells_a_batch_in_doubt_from_one_never_sent(self):
        (member,) = start(lay_out(self, 1))
        producer = self.producer(member)
        producer.submit(b"first").result(PATIENCE)
        member.send(signal.SIGSTOP)
        doubtful = producer.submit(b"in doubt")
        eventually(lambda: producer._outbox._sent, "the batch to be sent")
        producer.close()
        self.assertIsInstance(doubtful.exception(0), OutcomeUnknown)
        with self.assertRaises(Refused):
            producer.submit(b"never sent")
        member.send(signal.SIGCONT)
        receipt = self.producer(member).submit(b"in doubt", sequence=doubtful.exception().sequence).result(PATIENCE)
        self.assertEqual(receipt.sequence, 2)

    def test_a_producer_drives_its_reconnection_and_takes_a_node_that_has_left_for_its_own(self):
        class Left(grpc.RpcError):
            code = staticmethod(lambda: grpc.StatusCode.FAILED_PRECONDITION)

        (member,) = start(lay_out(self, 1))
        producer = self.producer(member, patience=PATIENCE)
        with mock.patch.object(member.node.submission, "Describe", side_effect=Left) as describe:
            describe.future.return_value.result.side_effect = Left
            member.stop()
            eventually(lambda: any(call.kwargs.get("wait_for_ready") for call in describe.mock_calls), "a call that waits")
            member.start()
            self.assertEqual(producer.submit(b"pay").result(PATIENCE).sequence, 1)

    def test_patience_with_an_absent_node_ends_in_a_refusal(self):
        (member,) = start(lay_out(self, 1))
        producer = self.producer(member, patience=0.2)
        member.stop()
        eventually(lambda: not producer._call or producer._call.done(), "the call to break")
        self.assertIsInstance(producer.submit(b"nobody there").exception(PATIENCE), Refused)

    def test_a_kept_number_is_not_called_refused_without_the_nodes_word(self):
        (member,) = start(lay_out(self, 1))
        self.producer(member).submit(b"pay", sequence=7).result(PATIENCE)
        again = self.producer(member, patience=0.2)
        member.stop()
        eventually(lambda: not again._call or again._call.done(), "the call to break")
        self.assertIsInstance(again.submit(b"pay", sequence=7).exception(PATIENCE), OutcomeUnknown)
        again.close()
        with self.assertRaises(OutcomeUnknown):
            again.submit(b"pay", sequence=7)

    def test_bad_input_is_refused_and_harms_no_other_batch(self):
        (member,) = start(lay_out(self, 1))
        with self.assertRaisesRegex(Refused, "unknown_producer"):
            Producer(member.node, SigningKey.generate())
        producer = self.producer(member)
        for payload in (b"", bytes(40 << 20)):
            self.assertEqual(producer.submit(payload).exception(0).reason, "bad_size")
        self.assert_stream_is(member, [b"good"], [producer.submit(b"good")])


class Overload(ClientTest):
    def setUp(self):
        self.origin, self.peer = lay_out(self, 2)

    def test_refused_batches_are_offered_again_until_all_are_saved(self):
        self.origin.configure("network", 'stream_rate_max = "10 MB/s"')
        self.origin.config.write_text(self.origin.config.read_text() + '[resources]\nmemory = "256 MB"\n')
        self.origin.clock = SlowClock(self)
        start([self.origin, self.peer])
        producer, payloads = self.producer(self.origin, patience=PATIENCE), [os.urandom(100_000) for _ in range(300)]
        with self.origin.within_its_lease():  # by that clock, even a slow client exceeds the rate
            futures = [producer.submit(payload) for payload in payloads]
            eventually(lambda: sum(self.origin.node.status().refusals.values()) > 0, "a refusal")
        self.assert_stream_is(self.peer, payloads, futures)

    def test_a_batch_that_ends_as_refused_is_not_in_the_stream(self):
        self.origin.configure("network", 'stream_rate_max = "200 kB/s"')
        start([self.origin, self.peer])
        attempts = {}

        def rush():
            with self.assertRaises(Refused), self.producer(self.origin, patience=0.5) as producer:
                attempts.update({(payload := os.urandom(50_000)): producer.submit(payload) for _ in range(200)})
            return any(not future.exception() for future in attempts.values())

        eventually(rush, "a batch that is saved within its patience")
        saved = {payload: future for payload, future in attempts.items() if not future.exception()}
        self.assertEqual({type(future.exception()) for future in attempts.values()}, {type(None), Refused})
        saved[b"last"] = self.producer(self.origin, patience=PATIENCE).submit(b"last")
        self.assert_stream_is(self.peer, saved.keys(), saved.values())


class Rules(unittest.TestCase):
    """The outbox alone, with the time in our hands."""

    def setUp(self):
        self.outbox = Outbox(SigningKey.generate(), Identity(network=bytes(16)), producer=0)
        self.outbox.add(Entry(b"batch", deadline=10, pinned=False))
        self.assertTrue(self.outbox.next_request(now=0))

    def refuse(self, now, code=8, reason="network_busy"):
        refusal = Refusal(code=code, reason=reason, retry_after_ms=500)
        return [type(error) for _, error in self.outbox.on_outcome(Outcome(producer_sequence=1, refusal=refusal), now)]

    def test_nothing_is_sent_until_the_hint_is_over(self):
        self.assertEqual(self.refuse(now=1), [])
        self.outbox.add(Entry(b"newer", deadline=10, pinned=False))
        self.assertIsNone(self.outbox.next_request(now=1.499))
        self.assertEqual(self.outbox.next_request(now=1.5).batch.payload, b"batch")

    def test_newer_receipts_do_not_displace_the_question_about_a_commit(self):
        for number in (1, 2):
            receipt = {"sequence": number, "digest": self.outbox.digest_of(number, b"batch")}
            self.outbox.on_outcome(Outcome(producer_sequence=number, receipt=receipt), 1)
            self.assertEqual(self.outbox.next_question().producer_sequence, 1)
            self.outbox.add(Entry(b"batch", deadline=10, pinned=False))
            self.outbox.next_request(now=1)
        asked = self.outbox.next_question().receipt
        self.outbox.on_committed(asked, asked)
        self.assertEqual(self.outbox.next_question().producer_sequence, 2)

    def test_a_node_that_has_left_and_never_recovers_keeps_no_batch_waiting(self):
        self.outbox.on_broken()
        self.outbox.on_left(now=1)
        self.outbox.add(Entry(b"never sent", deadline=10, pinned=False))
        for now, answers in (2, []), (99, [OutcomeUnknown, Refused]):
            self.assertTrue(self.outbox.next_request(now))
            self.assertEqual(self.refuse(now, code=14, reason="recovering"), answers)

    def test_a_batch_in_doubt_outlasts_all_patience(self):
        self.outbox.on_broken()
        self.assertTrue(self.outbox.next_request(now=99))
        self.assertEqual(self.refuse(now=99), [])

    def test_an_overdue_batch_in_doubt_may_wait_at_the_node_as_long_as_a_new_one(self):
        self.outbox.on_broken()
        self.assertEqual(self.outbox.next_request(now=99).admission_timeout_ms, 30_000)

    def test_after_a_break_no_batch_overtakes_one_that_the_starting_node_turns_away(self):
        self.outbox.on_broken()
        self.outbox.add(Entry(b"newer", deadline=10, pinned=False))
        for now in (30, 60):
            self.assertEqual(self.outbox.next_request(now).batch.payload, b"batch")
            self.assertIsNone(self.outbox.next_request(now))
            self.assertEqual(self.refuse(now, code=14, reason="recovering"), [])
        self.assertEqual(self.outbox.next_request(now=61).batch.payload, b"batch")
        receipt = Receipt(digest=self.outbox.digest_of(1, b"batch"))
        self.outbox.on_outcome(Outcome(producer_sequence=1, receipt=receipt), now=62)
        self.assertGreaterEqual(self.outbox.next_request(now=62).admission_timeout_ms, 30_000)

    def test_a_number_that_cannot_be_looked_up_leaves_the_outcome_unknown(self):
        self.outbox.on_broken()
        self.assertTrue(self.outbox.next_request(now=1))
        self.assertEqual(self.refuse(now=1, code=6, reason="already_saved"), [])
        self.assertEqual([type(error) for _, error in self.outbox.on_looked_up(1, None)], [OutcomeUnknown])

    def test_no_room_does_not_settle_what_an_earlier_process_may_have_sent(self):
        self.refuse(now=99)
        self.outbox.add(Entry(b"kept", deadline=10, pinned=True), sequence=1)
        self.assertTrue(self.outbox.next_request(now=100))
        self.assertEqual(self.refuse(now=100), [OutcomeUnknown])

    def test_a_revoked_key_does_not_prove_that_an_earlier_attempt_failed(self):
        self.outbox.on_broken()
        self.assertTrue(self.outbox.next_request(now=1))
        self.assertEqual(self.refuse(now=1, code=7, reason="unknown_producer"), [OutcomeUnknown])


class Reading(ClientTest):
    def save(self, member, *payloads):
        with self.producer(member) as producer:
            futures = [producer.submit(payload) for payload in payloads]
        member.node.wait_for(futures[-1].result(), "all")

    def test_it_resumes_after_any_batch_even_at_another_member(self):
        origin, peer = start(lay_out(self, 2))
        self.save(origin, b"1", b"2", b"3", b"4")
        second = self.read(self.subscriber(origin), 4)[1]
        rest = self.read(self.subscriber(peer, {second.origin: second.position}), 2)
        self.assertEqual([batch.payload for batch in rest], [b"3", b"4"])

    def test_from_new_it_misses_nothing_that_came_while_its_node_was_away(self):
        origin, peer, _ = start(lay_out(self, 3))
        self.save(origin, b"old")
        self.read(self.subscriber(peer), 1)  # to hold it is not yet to have seen it commit
        subscriber = self.subscriber(peer, start="new")
        with ThreadPoolExecutor() as pool:
            reading = pool.submit(self.read, subscriber, 2)
            eventually(lambda: subscriber.cursor, "the subscription to begin")
            peer.stop()
            self.producer(origin).submit(b"meanwhile").result(PATIENCE)
            peer.start()
            self.save(origin, b"after")
            self.assertEqual([batch.payload for batch in reading.result()], [b"meanwhile", b"after"])

    def test_from_new_it_misses_nothing_though_it_is_made_while_its_node_is_down(self):
        origin, peer, *_ = start(lay_out(self, 4))
        peer.stop()
        log = peer.home / "tail.log"
        Process(self, log, PROGRAM, "tail", "--config", peer.config, "--raw", "--from", "new").start()
        eventually(lambda: "waiting" in log.read_text(), "tail to wait")
        node = self.enterContext(Node(peer.address, timeout=0.1))
        subscriber = self.enterContext(Subscriber(node, start="new"))
        run(PROGRAM, "submit", "--config", origin.config, "--wait", "committed", "--timeout", PATIENCE, "meanwhile")
        start([peer])
        self.save(origin, b"after")
        self.assertEqual([batch.payload for batch in self.read(subscriber, 2)], [b"meanwhile", b"after"])
        eventually(lambda: "after" in log.read_text().splitlines(), "tail to print")
        self.assertIn("meanwhile", log.read_text().splitlines())

    def test_new_is_what_comes_after_it_was_made(self):
        (member,) = start(lay_out(self, 1))
        self.save(member, b"old")
        subscriber = self.subscriber(member, start="new")
        self.save(member, b"new")
        self.assertEqual(self.read(subscriber, 1)[0].payload, b"new")

    def test_a_named_consumer_goes_on_from_its_commit_unless_the_disk_was_lost(self):
        origin, peer = start(lay_out(self, 2))
        self.save(origin, b"1", b"2")
        first = self.read(self.subscriber(peer), 2)[0]
        peer.node.commit("reader", {first.origin: first.position})
        self.assertEqual(self.read(self.subscriber(peer, consumer="reader"), 1)[0].payload, b"2")

        eventually(lambda: origin.node.status().members[1].own_bytes_unconsumed, "the origin to know of it")
        peer.stop(signal.SIGTERM)
        shutil.rmtree(peer.home / "data")
        start([peer])
        with self.assertRaisesRegex(CursorError, "failed_precondition"):
            next(self.subscriber(peer, consumer="reader"))

    def test_one_consumer_too_many_is_an_error(self):
        (member,) = start(lay_out(self, 1))
        for count in range(64):
            member.node.commit(str(count), {})
        with self.assertRaisesRegex(CursorError, "resource_exhausted"):
            next(self.subscriber(member, consumer="late"))

    def test_a_cursor_from_another_history_is_an_error(self):
        (member,) = start(lay_out(self, 1))
        self.save(member, b"1", b"2")
        with self.assertRaisesRegex(CursorError, "other_history"):
            next(self.subscriber(member, {0: Position(2, b"x" * 32)}))

    def test_a_subscriber_that_has_failed_does_not_pass_for_one_that_has_ended(self):
        (member,) = start(lay_out(self, 1))
        self.save(member, b"1", b"2")
        subscriber = self.subscriber(member, {0: Position(2, b"x" * 32)})
        for _ in range(2):
            with self.assertRaisesRegex(CursorError, "other_history"):
                list(subscriber)

    def test_one_streams_fault_is_told_once_and_the_others_go_on(self):
        astray, other = start(lay_out(self, 2))
        self.save(astray, b"1", b"2")
        other.node.wait_for(self.producer(other).submit(b"a").result(PATIENCE), "all")
        faults = []
        subscriber = self.subscriber(astray, {0: Position(2, b"x" * 32)}, on_fault=faults.append)
        self.assertEqual(self.read(subscriber, 1)[0].payload, b"a")
        astray.stop()
        start([astray])
        self.save(astray, b"3")
        self.save(other, b"b")
        self.assertEqual([batch.payload for batch in self.read(subscriber, 1)], [b"b"])
        self.assertEqual([(fault.origin, fault.reason) for fault in faults], [(0, "other_history")])


class Connecting(ClientTest):
    TLS = """tls_certificate = "api.crt"
tls_key = "api.key"
tls_client_ca = "api.crt"
submitters = ["api"]
readers = ["api"]"""

    def test_tls_lets_in_only_a_client_with_a_certificate(self):
        (member,) = lay_out(self, 1)
        key, certificate = member.home / "api.key", member.home / "api.crt"
        request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
        run("openssl", *request.split(), "-keyout", key, "-out", certificate)
        member.configure("api", self.TLS)
        member.start()
        with Node(
            member.address, tls_ca=certificate, tls_certificate=certificate, tls_key=key, timeout=PATIENCE
        ) as node:
            with Producer(node, member.key) as producer:
                self.assertEqual(producer.submit(b"secret").result(PATIENCE).sequence, 1)
        with Node(member.address, timeout=0.5) as node, self.assertRaises(Error):
            node.describe()

    def test_a_tls_key_may_come_from_a_pipe_or_be_taken_away(self):
        (member,) = lay_out(self, 1)
        request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
        run("openssl", *request.split(), "-keyout", "api.key", "-out", "api.crt", cwd=member.home)
        member.configure("api", self.TLS)
        key, certificate = shutil.copy(member.home / "api.key", member.home / "tail.key"), member.home / "api.crt"
        flags = "--node", member.address, "--tls-ca", certificate, "--tls-certificate", certificate, "--tls-key"
        tail = Process(self, member.home / "read", PROGRAM, "tail", *flags, key)
        tail.start()
        submit = PROGRAM, "submit", "--key", member.key_file, "--timeout", PATIENCE, *flags, "/dev/stdin"
        for payment in ("first payment", "second payment"):
            member.start()
            run(*submit, payment, input=(member.home / "api.key").read_text())
            eventually(lambda: payment in tail.log.read_text(), "tail to print it")
            key.unlink(missing_ok=True)
            time.sleep(2)  # for a watcher of files to notice
            member.stop(signal.SIGTERM)

    def test_one_pipe_gives_the_tls_key_for_several_addresses(self):
        key, certificate = (folder := scratch(self)) / "key", folder / "certificate"
        run("openssl", *"req -x509 -newkey rsa:2048 -nodes -subj /CN=api -keyout".split(), key, "-out", certificate)
        files = f"tls_ca='{certificate}', tls_certificate='{certificate}', tls_key='/dev/stdin'"
        program = f"import tallyrun; tallyrun.Node(['127.0.0.1:1', '127.0.0.1:2'], {files})"
        run(sys.executable, "-c", program, input=key.read_text())

    def test_readers_use_renewed_certificates(self):
        (member,) = lay_out(self, 1)
        key, certificate = member.home / "api.key", member.home / "api.crt"
        request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
        renew = "openssl", *request.split(), "-keyout", key, "-out", certificate
        run(*renew)
        member.configure("api", self.TLS)
        files = {"tls_ca": certificate, "tls_certificate": certificate, "tls_key": key}
        flags = ["--node", member.address, *(f"--{name.replace('_', '-')}={file}" for name, file in files.items())]
        member.node = self.enterContext(Node(member.address, timeout=PATIENCE, **files))
        subscriber, tail = self.subscriber(member), Process(self, member.home / "read", PROGRAM, "tail", *flags)
        tail.start()
        for payment in ("first payment", "second payment"):
            member.start()
            run(PROGRAM, "submit", "--key", member.key_file, "--timeout", PATIENCE, *flags, payment)
            self.assertEqual(self.read(subscriber, 1)[0].payload, payment.encode())
            eventually(lambda: payment in tail.log.read_text(), "tail to print it")
            member.stop(signal.SIGTERM)
            run(*renew)

    def test_renewals_leave_no_connection_behind_and_break_no_call(self):
        (member,) = lay_out(self, 1)
        key, certificate = member.home / "api.key", member.home / "api.crt"
        request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
        run("openssl", *request.split(), "-keyout", key, "-out", certificate)
        member.configure("api", self.TLS)
        member.start()
        files = {"tls_ca": certificate, "tls_certificate": certificate, "tls_key": key}
        node = self.enterContext(Node(member.address, timeout=PATIENCE, **files))
        node.status()
        call = node.delivery.Subscribe(SubscribeRequest())
        next(call)
        before = len(os.listdir("/proc/self/fd"))
        for _ in range(20):
            changed_at = key.stat().st_ctime_ns
            eventually(lambda: key.touch() or key.stat().st_ctime_ns != changed_at)
            node.status()
        eventually(lambda: node.status() and len(os.listdir("/proc/self/fd")) < before + 10, "descriptors to close")
        self.assertTrue(call.is_active())

    def test_pip_installs_it(self):
        copy = scratch(self)
        for folder in ("clients", "proto", "src/base"):
            shutil.copytree(REPOSITORY / folder, copy / folder)
        offline = ("--no-index", "--no-deps", "--no-build-isolation")
        run(sys.executable, "-m", "pip", "install", *offline, "--target", copy / "site", copy / "clients/python")
        show = "import tallyrun.v1.submission_pb2_grpc as api; print(api.__file__)"
        self.assertIn(str(copy / "site"), run(sys.executable, "-c", show, env={"PYTHONPATH": copy / "site"}))


if __name__ == "__main__":
    unittest.main()
