"""What a Python program gives to a producer is saved or reported, whether it ends, forks or takes a signal."""

import pickle
import sys
import textwrap
import threading
import unittest
from concurrent.futures import Future

import tallyrun
from network import PATIENCE, eventually, lay_out, run, start
from tallyrun import Producer, RecordProducer, Refused


class Programs(unittest.TestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))

    def run_program(self, text):
        opening = f"""
            import math, multiprocessing, os, signal, sys, tallyrun
            def make(kind, patience={PATIENCE}, **options):
                node = tallyrun.Node("{self.member.address}", timeout={PATIENCE})
                return kind(node, tallyrun.read_key("{self.member.key_file}"), patience=patience, **options)
        """
        return run("timeout", 2 * PATIENCE, sys.executable, "-c", textwrap.dedent(opening) + textwrap.dedent(text))

    def saved(self):
        return self.member.node.describe(self.member.node.describe().producers[0].id).producer_sequence_last

    def test_one_that_does_not_close_its_producer_saves_all(self):
        program = "producer = make(tallyrun.Producer)\nfor _ in range(500): producer.submit(b'pay')"
        self.assertEqual((self.run_program(program), self.saved()), ("", 500))

    def test_so_does_one_with_endless_patience(self):
        program = "make(tallyrun.RecordProducer, math.inf, linger=1000).send(b'pay')"
        self.assertEqual((self.run_program(program), self.saved()), ("", 1))

    def test_so_does_a_worker(self):
        program = """
            def work():
                make(tallyrun.RecordProducer, linger=1000).send(b"pay")
            multiprocessing.get_context("fork").Process(target=work).start()
        """
        self.assertEqual((self.run_program(program), self.saved()), ("", 1))

    def test_a_forked_child_neither_uses_nor_closes_its_parents_clients(self):
        program = """
            with make(tallyrun.RecordProducer) as producer, make(lambda node, *_, **__: node) as node:
                with tallyrun.Subscriber(node) as subscriber:
                    producer.send(b"before")
                    producer.wait_for("committed")
                    next(subscriber)
                    if os.fork() == 0:
                        for use in (lambda: producer.send(b"lost"), lambda: next(subscriber), node.status):
                            try:
                                use()
                                os._exit(1)
                            except tallyrun.Error as error:
                                print(error.reason, flush=True)
                        sys.exit(0)
                    assert os.wait()[1] == 0
                    producer.send(b"after").result()
                    print(next(subscriber)[0].sequence)
        """
        self.assertEqual(self.run_program(program).split(), ["inherited"] * 3 + ["2"])

    def test_a_handler_may_send_and_flush_between_any_two_lines_of_a_send(self):
        sent, lines_to_go = {}, 0

        def send():
            payload = b"pay %d" % len(sent)
            sent[payload] = None
            sent[payload] = producer.send(payload)

        def interrupt(frame, event, _):
            nonlocal lines_to_go
            if event == "line" and "tallyrun/record_" in frame.f_code.co_filename:
                if (lines_to_go := lines_to_go - 1) == 0:
                    send()
                    self.assertTrue(producer.flush(PATIENCE))
            return interrupt

        with RecordProducer(self.member.node, self.member.key, linger=1000, patience=PATIENCE) as producer:
            for lines_to_go in range(1, 40):
                sys.settrace(interrupt)
                try:
                    send()
                finally:
                    sys.settrace(None)
                self.assertTrue(producer.flush(PATIENCE))
            self.assertGreater(lines_to_go, 0, "a send has more lines than were tried")
        places = [(future.result(0).batch.sequence, future.result(0).index, it) for it, future in sent.items()]
        reader = tallyrun.RecordReader(self.enterContext(tallyrun.Subscriber(self.member.node)))
        for place, record in zip(sorted(places), reader):
            self.assertEqual(place, (record.sequence, record.index, record.payload))

    def test_a_flush_in_a_callback_raises_and_stops_nothing(self):
        outcome = Future()

        def flush(_):
            try:
                outcome.set_result(producer.flush(1))
            except RuntimeError as error:
                outcome.set_exception(error)

        with RecordProducer(self.member.node, self.member.key, linger=1000) as producer:
            producer.send(b"first").add_done_callback(flush)
        self.assertRaisesRegex(RuntimeError, "callback", outcome.result, PATIENCE)

    def test_a_flush_does_not_wait_for_later_batches(self):
        producer = self.enterContext(Producer(self.member.node, self.member.key))
        is_flushed = threading.Event()
        self.addCleanup(is_flushed.set)

        def submit_one_that_stays(_):
            producer.submit(b"later").add_done_callback(lambda _: is_flushed.wait())

        with producer._answered:  # so that nothing is sent before the flush waits
            producer.submit(b"mine").add_done_callback(submit_one_that_stays)
            self.assertTrue(producer.flush(PATIENCE))

    def test_each_of_several_failures_is_raised_or_logged(self):
        batches = Producer(self.member.node, self.member.key)
        with self.assertLogs("tallyrun") as logs, self.assertRaises(Refused), batches:
            for _ in range(3):
                batches.submit(b"")
        self.assertIn("2 batches got no receipt", logs.output[0])

        records = RecordProducer(self.member.node, self.member.key, batch_bytes=1, patience=0.1)
        self.member.stop()
        call = records._producer._call
        eventually(lambda: records._producer._call is not call, "the break to be noticed")
        for _ in range(5):
            records.send(b"pay")
        records.flush()
        for _ in range(2):
            self.assertRaises(Refused, records.raise_unnoticed)
        with self.assertLogs("tallyrun") as logs:
            self.assertRaises(Refused, records.close)
        self.assertIn("2 records got no receipt", logs.output[0])


class Errors(unittest.TestCase):
    def test_they_reach_another_process_whole(self):
        unknown = tallyrun.OutcomeUnknown("closed", "why", 7)
        for error in (unknown, tallyrun.RecordsUnknown(unknown, b"envelope"), tallyrun.StreamFault("forked", "why", 2)):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((type(copy), str(copy), vars(copy)), (type(error), str(error), vars(error)))


if __name__ == "__main__":
    unittest.main()
