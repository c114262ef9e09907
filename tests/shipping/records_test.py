"""Records on real nodes, through the Python client, asyncio and the command."""

import asyncio
import contextlib
import itertools
import json
import re
import signal
import subprocess
import sys
import threading
import tracemalloc
import unittest
from concurrent.futures import ThreadPoolExecutor

import zstandard
from network import PATIENCE, PROGRAM, REPOSITORY, SlowClock, eventually, lay_out, run, scratch, start
from tallyrun import BadEnvelope, Producer, RecordProducer, RecordReader, RecordsUnknown, Refused, Subscriber
from tallyrun import StreamFault, aio, pack_records, unpack_records

FOR_EVER = float("inf")


def save(member, *payloads):
    with Producer(member.node, member.key, patience=PATIENCE) as producer:
        return [producer.submit(payload).result() for payload in payloads]


def payloads_of(reader, count):
    return [record.payload for record in itertools.islice(reader, count)]


class Envelopes(unittest.TestCase):
    def test_they_agree_with_the_shared_vectors(self):
        for vector in map(json.loads, (REPOSITORY / "tests/vectors/envelopes.jsonl").read_text().splitlines()):
            with self.subTest(vector["name"]):
                payload = bytes.fromhex(vector["payload"])
                if "error" in vector:
                    with self.assertRaises(BadEnvelope) as raised:
                        unpack_records(payload)
                    self.assertEqual(raised.exception.reason, vector["error"])
                    continue
                records = [bytes.fromhex(record) for record in vector["records"]] * vector["times"]
                self.assertTrue(unpack_records(payload) == records == unpack_records(pack_records(records, "zstd")))
                self.assertTrue(payload[5] or pack_records(records) == payload)

    def test_no_flipped_bit_of_a_compressed_one_gives_other_records(self):
        records = [b"pay %d to account %d" % (number, number**5) for number in range(40)]
        envelope = pack_records(records, "zstd")
        for index, bit in itertools.product(range(len(envelope)), range(8)):
            damaged = envelope[:index] + bytes([envelope[index] ^ 1 << bit]) + envelope[index + 1:]
            with contextlib.suppress(BadEnvelope):
                self.assertEqual(unpack_records(damaged), records)

    def test_sound_frames_of_every_level_are_taken(self):
        lines = (REPOSITORY / "LICENSE").read_bytes().splitlines()
        for level, count in itertools.product((-5, 1, 5, 19), (3, 30, 300, 6000)):
            records = [lines[number % len(lines)] + b"%d" % number**3 for number in range(count)]
            plain = pack_records(records)
            frame = zstandard.ZstdCompressor(level).compress(plain[14:])
            self.assertEqual(unpack_records(plain[:5] + b"\1" + plain[6:14] + frame), records)

    def test_a_damaged_frame_without_a_checksum_is_malformed(self):
        """zstd 1.5.4 and 1.5.7 both take this one, and give different records."""
        envelope = bytes.fromhex(
            "89545245010128000000a104000028b52ffd60a1031d0900f6963214c06739604bc475ff5fa54c49a6245985a1a7c33b33002900"
            "2a0031f0549c9e2436f55353a69ff28ad619efb48eec49d30a19694ade58ad1e10870302848281018143c1c1210e090206854201"
            "200cba703a7bee105b58f1a13831c42eddd077e64f728f8cab21334e5cde756598475a2232219d14231915167dee0bd96e89bcf3"
            "09cd527ab909569da25b4834581565d54ef3b4e642062a15d5d050db10b51215b5966c60b95e32574f112494f889a83163fbe587"
            "a78e0a4fa71b372485e3ca8443eb2afa9daf1a1c014ea811200cc76aeafe06b0a314d20110661c41c1735384fe6f9f01016f0468"
            "18c5cd1ccea81f3ecf2aab729e293c9fe29d4847175cf71b96bda9b6b07d9c8b87c5ba1854a851e5eb7cd878d078b018a1cdf690"
            "096c15"
        )
        self.assertRaises(BadEnvelope, unpack_records, envelope)


class Library(unittest.TestCase):
    def reader(self, member, subscription=None, **options):
        return RecordReader(self.enterContext(Subscriber(member.node, **subscription or {})), **options)

    def test_each_record_is_read_once_where_its_receipt_says_while_nodes_are_killed_under_load(self):
        members, enough, sent = start(lay_out(self, 3)), threading.Event(), []
        threads = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(enough.set)
        read = threads.submit(list, itertools.takewhile(lambda each: each.payload != b"end", self.reader(members[1])))

        def load(name):
            for number in itertools.takewhile(lambda _: not enough.is_set(), itertools.count()):
                payload = b"%s pays %d" % (name, number)
                sent.append((payload, producer.send(payload)))

        options = {"batch_bytes": 2000, "buffer_bytes": 100_000, "compression": "zstd", "patience": PATIENCE}
        with RecordProducer(members[0].node, members[0].key, **options) as producer:
            loads = [threads.submit(load, name) for name in (b"lima", b"oslo")]
            for victim in (0, 1, 0):
                target = len(sent) + 5000
                eventually(lambda: len(sent) > target)
                members[victim].stop()
                members[victim].start()
            enough.set()
            for each in loads:
                each.result()
            producer.flush()
            producer.send(b"end")
        saved = sorted((future.result().batch.sequence, future.result().index, payload) for payload, future in sent)
        self.assertTrue(saved == [(each.sequence, each.index, each.payload) for each in read.result(PATIENCE)])

    def test_a_half_read_batch_is_neither_skipped_nor_repeated(self):
        (member,) = start(lay_out(self, 1))
        save(member, pack_records([b"a", b"b", b"c"]), pack_records([b"d"]))
        half_read = {}
        for payload, committed in ((b"a", 1), (b"b", 1), (b"c", 2), (b"d", 3)):
            reader = self.reader(member, {"consumer": "ledger"}, half_read=half_read)
            record = next(reader)
            self.assertEqual((record.payload, reader.cursor[record.origin].next_sequence), (payload, committed))
            member.node.commit("ledger", reader.cursor)
            half_read = reader.half_read
        self.assertEqual(half_read, {})

    def test_a_half_read_batch_of_another_history_is_a_fault(self):
        first, second = (start(lay_out(self, 1))[0] for _ in range(2))
        for member in (first, second):
            save(member, pack_records([b"a", b"b"]))
        reader = self.reader(first, {"mode": "tentative"})
        next(reader)
        cursor, half_read = reader.cursor, reader.half_read
        next(reader)
        self.assertEqual(next(self.reader(first, {"cursor": cursor}, half_read=half_read)).payload, b"b")
        with self.assertRaisesRegex(StreamFault, "other_history"):
            next(self.reader(second, {"cursor": cursor}, half_read=half_read))

    def test_what_cannot_be_unpacked_is_reported_and_stops_nothing(self):
        (member,) = start(lay_out(self, 1))
        save(member, b"plain", pack_records([b"cut"])[:-1], pack_records([b"pay"]))
        told = []
        reader = self.reader(member, on_unreadable=lambda batch, why: told.append((batch.sequence, why.reason)))
        self.assertEqual((next(reader).payload, told), (b"pay", [(1, "plain"), (2, "malformed")]))
        with self.assertLogs("tallyrun") as logs:
            self.assertEqual(next(self.reader(member)).payload, b"pay")
        self.assertEqual(len(logs.output), 2)

    def test_a_response_full_of_bombs_is_unpacked_one_at_a_time(self):
        (member,) = start(lay_out(self, 1))
        save(member, *[pack_records([bytes(16_000_000)], "zstd")] * 20)
        reader = self.reader(member)
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        self.assertEqual([len(next(reader).payload) for _ in range(20)], [16_000_000] * 20)
        self.assertLess(tracemalloc.get_traced_memory()[1], 40 << 20)

    def test_a_full_buffer_takes_no_more_and_records_in_doubt_can_be_saved_once(self):
        (member,) = start(lay_out(self, 1))
        producer = RecordProducer(member.node, member.key, buffer_bytes=3000, linger=FOR_EVER)
        self.addCleanup(producer.abort)
        producer.send(b"first")
        producer.flush()
        member.send(signal.SIGSTOP)
        futures = [producer.send(bytes(1000)) for _ in range(3)]
        self.assertIsNone(producer.try_send(b"one too many"))
        self.assertFalse(producer.flush(0))
        eventually(lambda: producer._producer._outbox._sent, "the batch to be sent")
        with self.assertLogs("tallyrun"):
            producer.abort()
        member.send(signal.SIGCONT)
        (unknown,) = {future.exception() for future in futures}
        self.assertIsInstance(unknown, RecordsUnknown)
        with Producer(member.node, member.key) as again:
            again.submit(unknown.envelope, sequence=unknown.sequence)
        save(member, pack_records([b"last"]))
        self.assertEqual(payloads_of(self.reader(member), 5), [b"first", *[bytes(1000)] * 3, b"last"])

    def test_no_ending_of_a_program_loses_a_record_in_silence(self):
        (member,) = start(lay_out(self, 1))
        opening = (
            "import os, sys, tallyrun\n"
            f"node, key = tallyrun.Node('{member.address}'), tallyrun.read_key('{member.key_file}')\n"
            "producer = tallyrun.RecordProducer(node, key, linger=1000, patience=float(sys.argv[1]))\n"
        )
        for ending in ("producer.send(b'a')", "with producer: producer.send(b'b'); sys.exit(0)"):
            self.assertEqual(run(sys.executable, "-c", opening + ending, PATIENCE), "")
        self.assertEqual(payloads_of(self.reader(member), 2), [b"a", b"b"])
        failing = opening + "with producer: producer.send(b'c'); 1 / 0"
        self.assertIn("1 records got no receipt", run(sys.executable, "-c", failing, 0.2, expect=1))
        unanswered = sys.executable, "-c", opening + "print(flush=True); input(); producer.send(b'd')", "0.2"
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        with subprocess.Popen(unanswered, text=True, **pipes) as program:
            program.stdout.readline()
            member.send(signal.SIGSTOP)
            self.assertIn("1 records got no receipt", program.communicate("\n", PATIENCE)[1])
        self.assertEqual(program.returncode, 0)

    def test_closing_raises_a_refusal_unless_each_records_was_seen(self):
        (member,) = start(lay_out(self, 1))
        producers = [RecordProducer(member.node, member.key, linger=FOR_EVER, patience=0.1) for _ in range(2)]
        for producer in producers:
            self.addCleanup(producer.abort)
        member.stop()
        for producer, seen in zip(producers, (1, 2)):
            call = producer._producer._call
            eventually(lambda: producer._producer._call is not call, "the break to be noticed")
            self.assertRaises(Refused, producer.send, bytes(16 << 20))
            self.assertRaises(TypeError, producer.send, "text")
            futures = [producer.send(b"pay") for _ in range(2)]
            producer.flush()
            for future in futures[:seen]:
                self.assertRaises(Refused, future.result)
        self.assertRaises(Refused, producers[0].close)
        producers[1].close()
        self.assertRaises(Refused, producers[1].send, b"late")


class Asyncio(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))

    async def test_a_cancelled_send_is_not_saved_and_a_cancelled_wait_loses_nothing(self):
        member = self.member
        async with aio.Subscriber(member.node) as batches:
            reader = aio.RecordReader(batches)
            async with aio.RecordProducer(member.node, member.key, buffer_bytes=100, patience=PATIENCE) as producer:
                member.send(signal.SIGSTOP)
                futures = [await producer.send(payload) for payload in (b"a", b"b")]
                for waiting in (producer.send(b"cancelled"), futures[0], producer.flush(), anext(reader)):
                    with self.assertRaises(asyncio.TimeoutError):
                        await asyncio.wait_for(waiting, 0.05)
                member.send(signal.SIGCONT)
                futures.append(await producer.send(b"c"))
                receipts = await asyncio.gather(*futures)
            records = [await anext(reader) for _ in range(3)]
        self.assertEqual([each.payload for each in records], [b"a", b"b", b"c"])
        self.assertEqual([each[1:3] for each in records], [(each.batch.sequence, each.index) for each in receipts])
        self.assertEqual([record async for record in reader], [])

    async def test_a_cancelled_block_tells_of_its_records(self):
        with self.assertLogs("tallyrun"), self.assertRaises(asyncio.CancelledError):
            async with aio.RecordProducer(self.member.node, self.member.key, linger=FOR_EVER) as producer:
                future = await producer.send(b"pay")
                raise asyncio.CancelledError
        with self.assertRaises(Refused):
            await future


class Command(unittest.TestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))
        self.submit = PROGRAM, "submit", "--config", self.member.config
        self.tail = PROGRAM, "tail", "--config", self.member.config, "--records"

    def test_it_and_python_read_each_others_records_around_a_plain_batch(self):
        lines = [f"pay {number} to lima" for number in range(1000)]
        options = "--records", "--lines", "--zstd", "--json", "--linger", 1000, "--batch-bytes", 10_000
        receipts = map(json.loads, run(*self.submit, *options, input="\n".join(lines)).splitlines())
        saved = [(each["sequence"], each["record"], line.encode()) for each, line in zip(receipts, lines)]
        self.assertEqual(saved[-1][0], 2)
        with Subscriber(self.member.node) as subscriber:
            records = itertools.islice(RecordReader(subscriber), 1000)
            self.assertEqual([(each.sequence, each.index, each.payload) for each in records], saved)

        self.member.node.wait_for(save(self.member, b"plain", pack_records([b"x" * 99] * 2, "zstd")), "committed")
        printed = run(*self.tail, "--raw", "-n", 1001, expect=1).splitlines()
        self.assertEqual(printed[:1000] + printed[1001:-1], lines + ["x" * 99])
        self.assertIn("batch 3 of node0 is passed over: a plain batch", printed[1000])
        self.assertEqual(json.loads(run(*self.tail, "--json", "-n", 2).splitlines()[1])["record"], 1)
        cut = run(PROGRAM, "cut", "get", "--config", self.member.config)
        of_cut = run(PROGRAM, "cut", "read", "-", *self.tail[2:], "--raw", input=cut, expect=1).splitlines()
        self.assertEqual(of_cut[:1002], printed[:1002])

    def test_a_consumer_skips_no_part_of_a_batch(self):
        save(self.member, pack_records([b"a", b"b", b"c"]), pack_records([b"d"]))
        consumer = *self.tail, "--raw", "--consumer", "ledger"
        self.assertIn("first 1 records of batch 1 of node0 will come", run("sh", "-c", '"$@" | head -1', "", *consumer))
        self.assertEqual([run(*consumer, "-n", 1) for _ in range(2)], ["a\nb\nc\n", "d\n"])

    def test_records_in_doubt_leave_their_batch_to_be_repeated(self):
        folder = scratch(self)
        command = *self.submit, "--records", "--lines", "--timeout", "5"
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        with SlowClock(self) as clock:
            submit = self.enterContext(subprocess.Popen(command, cwd=folder, text=True, env=clock.environment, **pipes))
            print("first", file=submit.stdin, flush=True)
            self.assertIn("saved as record 0 of batch 1", submit.stdout.readline())
        self.member.send(signal.SIGSTOP)
        errors = submit.communicate("second\n")[1]
        self.member.send(signal.SIGCONT)
        self.assertEqual(submit.returncode, 2)
        run(*self.submit, *re.search(r"input 2: unknown: .* submit (--repeat .*)", errors)[1].split(), cwd=folder)
        run(*self.submit, "--records", "last")
        self.assertEqual(run(*self.tail, "--raw", "-n", 3), "first\nsecond\nlast\n")


if __name__ == "__main__":
    unittest.main()
