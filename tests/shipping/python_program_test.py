"""What a Python program gives to a producer is saved or reported, whether it ends, forks or takes a signal."""

import pickle
import sys
import textwrap
import threading
import unittest
from concurrent.futures import Future, wait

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

    def test_so_does_a_worker_that_its_pool_terminates(self):
        program = """
            import time
            def work(_):
                make(tallyrun.RecordProducer, linger=1000).send(b"pay")
                has_sent.set()
                while True:
                    time.sleep(0.1)
            context = multiprocessing.get_context("fork")
            has_sent = context.Event()
            with context.Pool(1) as pool:
                pool.map_async(work, [0])
                has_sent.wait()
        """
        self.assertEqual((self.run_program(program), self.saved()), ("", 1))

    TERMINATE = """
            import ctypes, threading
            context = multiprocessing.get_context("fork")
            reading, writing = os.pipe()
            def send():
                make(tallyrun.RecordProducer, linger=1000).send(b"pay")
            def stay():
                os.write(writing, b".")
                threading.Event().wait()
            def terminate(work):
                (worker := context.Process(target=work)).start()
                os.read(reading, 1)
                worker.terminate()
                worker.join()
                print(worker.exitcode)
    """

    def test_so_does_a_terminated_worker_whose_main_thread_never_returns_to_python(self):
        program = """
            def work():
                send()
                os.set_inheritable(writing, True)
                ctypes.CDLL(None).system(b"echo >/dev/fd/%d; while kill -0 $PPID; do sleep 0.1; done 2>&-" % writing)
            terminate(work)
        """
        self.assertEqual((self.run_program(self.TERMINATE + program), self.saved()), ("-15\n", 1))

    def test_so_does_a_terminated_worker_whose_producer_another_thread_has_made(self):
        program = """
            def work():
                (thread := threading.Thread(target=lambda: send() or stay())).start()
                thread.join()
            terminate(work)
        """
        self.assertEqual((self.run_program(self.TERMINATE + program), self.saved()), ("-15\n", 1))

    def test_so_does_a_terminated_worker_that_has_just_put_the_old_handler_back(self):
        program = """
            def work():
                send()
                signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))
                signal.raise_signal(signal.SIGTERM)
                stay()
            (worker := context.Process(target=work)).start()
            worker.join()
            print(worker.exitcode)
        """
        self.assertEqual((self.run_program(self.TERMINATE + program), self.saved()), ("-15\n", 1))

    def terminate_at_once(self, *steps):
        program = f"""
            def work():
                {"; ".join(steps)}
                stay()
            terminate_itself = lambda: signal.raise_signal(signal.SIGTERM)
            (worker := context.Process(target=work)).start()
            worker.join({PATIENCE})
            print(worker.exitcode)
            worker.kill()
        """
        return self.run_program(self.TERMINATE + program), self.saved()

    def test_also_if_it_has_made_the_producer_under_its_own_handler(self):
        steps = "old = signal.signal(signal.SIGTERM, print)", "send()", "signal.signal(signal.SIGTERM, old)"
        self.assertEqual(self.terminate_at_once(*steps, "terminate_itself()"), ("-15\n", 1))

    def test_or_on_another_thread(self):
        send = "(thread := threading.Thread(target=send)).start()", "thread.join()"
        put_back = "signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))"
        self.assertEqual(self.terminate_at_once(*send, put_back, "terminate_itself()"), ("-15\n", 1))

    def test_a_handler_that_is_set_after_the_signal_does_not_undo_it(self):
        steps = "send()", "terminate_itself()", "signal.signal(signal.SIGTERM, print)"
        self.assertEqual(self.terminate_at_once(*steps), ("-15\n", 1))

    def test_a_worker_sees_the_default_and_dies_at_once_if_it_puts_that_back_after_closing(self):
        steps = (
            "producer = make(tallyrun.Producer)",
            "old = signal.signal(signal.SIGTERM, signal.SIG_IGN)",
            "producer.close()",
            "signal.signal(signal.SIGTERM, old)",
            "print(old is signal.getsignal(signal.SIGTERM) is signal.SIG_DFL, flush=True)",
            "terminate_itself()",
            "os._exit(1)",
        )
        self.assertEqual(self.terminate_at_once(*steps), ("True\n-15\n", 0))

    def test_a_workers_child_dies_alone(self):
        child = "(child := os.fork()) or (terminate_itself(), os._exit(1))"
        steps = "send()", child, "print(os.waitpid(child, 0)[1], flush=True)", "sys.exit(7)"
        self.assertEqual(self.terminate_at_once(*steps), ("15\n7\n", 1))

    def test_a_workers_own_handler_prevails(self):
        program = """
            def work():
                send()
                signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
                os.write(writing, b".")
                while True:
                    threading.Event().wait(0.1)
            terminate(work)
        """
        self.assertEqual((self.run_program(self.TERMINATE + program), self.saved()), ("7\n", 1))

    def test_so_does_a_worker_whose_module_makes_the_producer(self):
        (file := self.member.home / "program.py").write_text(textwrap.dedent(f"""
            import multiprocessing, tallyrun
            def work():
                producer.send(b"pay")
            if __name__ == "__main__":
                multiprocessing.get_context("forkserver").Process(target=work).start()
            else:
                node = tallyrun.Node("{self.member.address}", timeout={PATIENCE})
                producer = tallyrun.RecordProducer(node, tallyrun.read_key("{self.member.key_file}"), linger=1000)
        """))
        self.assertEqual((run(sys.executable, file), self.saved()), ("", 1))

    INTERRUPT = """
            def interrupt(call, after_lines, handler, within="/tallyrun/"):
                def trace(frame, event, _):
                    nonlocal after_lines
                    if event == "line" and within in frame.f_code.co_filename:
                        if (after_lines := after_lines - 1) == 0:
                            handler()
                    return trace
                sys.settrace(trace)
                try:
                    call()
                except tallyrun.Refused as error:
                    assert error.reason == "closed"
                sys.settrace(None)
                return after_lines <= 0
    """

    def test_a_handler_may_submit_between_any_two_lines_of_a_submit(self):
        program = f"""
            producer, futures, lines = make(tallyrun.Producer), [], 1
            submit = lambda: futures.append(producer.submit(os.urandom(8)))
            while interrupt(submit, lines, submit):
                lines += 1
            print(len({{future.result({PATIENCE}).sequence for future in futures}}) == len(futures) > 40)
        """
        self.assertEqual(self.run_program(self.INTERRUPT + program), "True\n")

    def test_a_handler_may_wait_for_its_own_answer(self):
        program = f"""
            for kind, verb in ((tallyrun.Producer, "submit"), (tallyrun.RecordProducer, "send")):
                with make(kind) as producer:
                    give, lines = lambda: getattr(producer, verb)(os.urandom(8)), 1
                    while interrupt(give, lines, lambda: give().result({PATIENCE})):
                        producer.flush()
                        lines += 1
        """
        self.run_program(self.INTERRUPT + program)

    def test_a_handler_may_flush_while_it_has_interrupted_a_future(self):
        with Producer(self.member.node, self.member.key, patience=PATIENCE) as producer:
            with producer._answered:  # so that nothing is sent yet
                (future := producer.submit(b"pay"))._condition.acquire()
            try:
                self.assertTrue(producer.flush(PATIENCE))
                self.assertEqual((future.done(), future.result(0).sequence), (True, 1))
            finally:
                future._condition.release()
        self.assertEqual(wait([future], PATIENCE).done, {future})

    def test_a_handler_may_flush_between_any_two_lines_of_a_wait_for_futures(self):
        program = f"""
            import queue
            from concurrent.futures import as_completed, wait
            lines = 0
            def flush():
                gate.put(None)
                assert producer.flush({PATIENCE}) and all(future.result(0) for future in futures)
            def wait_for_all():
                wait(futures, 0.001)
                gate.put(None)
                assert sorted(map(id, as_completed(futures, {PATIENCE}))) == sorted(map(id, futures))
            with make(tallyrun.Producer) as producer:
                while True:
                    gate = queue.SimpleQueue()
                    with producer._answered:  # so that nothing is sent yet
                        producer.submit(b"keeps the others waiting").add_done_callback(lambda _, gate=gate: gate.get())
                        futures = [producer.submit(b"pay") for _ in range(2)]
                    if not interrupt(wait_for_all, lines := lines + 1, flush, within=""):
                        break
            print(lines > 100)
        """
        self.assertEqual(self.run_program(self.INTERRUPT + program), "True\n")

    def test_a_handler_may_close_in_the_midst_of_a_submit(self):
        program = """
            for lines in range(1, 100, 3):
                producer = make(tallyrun.Producer)
                if not interrupt(lambda: producer.submit(b"pay").exception(), lines, producer.close):
                    break
        """
        self.run_program(self.INTERRUPT + program)

    def test_a_handler_may_abort_in_the_midst_of_a_send(self):
        program = """
            for lines in range(1, 30, 3):
                producer = make(tallyrun.RecordProducer, batch_bytes=1)
                [producer.send(b"under way") for _ in range(300)][0].result()
                interrupt(lambda: producer.send(b"pay"), lines, producer.abort)
                producer.abort()
        """
        self.run_program(self.INTERRUPT + program)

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
