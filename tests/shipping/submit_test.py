"""`tallyrun submit` saves what it is given, and says truly what became of it."""

import base64
import fcntl
import itertools
import json
import os
import shutil
import signal
import subprocess
import termios
import unittest
from subprocess import PIPE

from network import PATIENCE, PROGRAM, SlowClock, eventually, lay_out, run, scratch, start, start_with_a_slow_clock

NOT_SAVED, UNKNOWN, SAVED_ONLY, NONSENSE = 1, 2, 3, 105


class SubmitTest(unittest.TestCase):
    def command(self, member, *words, timeout=PATIENCE):
        return [PROGRAM, "submit", "--config", member.config, "--timeout", str(timeout), *words]

    def begin(self, command, **streams):
        streams = {"stdin": PIPE, "stdout": PIPE, **streams}
        process = self.enterContext(subprocess.Popen(command, text=True, bufsize=1, **streams))
        self.addCleanup(process.kill)
        return process

    def save(self, process, line):
        print(line, file=process.stdin)
        self.assertIn("saved as batch", process.stdout.readline())

    def begin_hastily(self, member, *words, **streams):
        """Its short timeout does not press on its first batch, which is saved."""
        with SlowClock(self) as clock:
            process = self.begin(self.command(member, *words, timeout=10), env=clock.environment, **streams)
            if "--lines" in words:
                print("first", file=process.stdin)
            self.assertIn("saved as batch", process.stdout.readline())
        return process

    def end(self, process):
        process.stdin.close()
        return process.wait(2 * PATIENCE)

    def stream_of(self, member):
        count = int(run(*self.command(member, "the end")).split()[3])
        return run(PROGRAM, "tail", "--raw", "--count", count, "--config", member.config).splitlines()[:-1]


class Input(SubmitTest):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))

    def test_texts_are_taken_verbatim(self):
        texts = ['[{"to":"B","amount":"1,000"}]', "status", "++", "[]", "submit", " a, b ", "{}", "010"]
        run(*self.command(self.member, *texts))
        run(*self.command(self.member, "--", "--json", "-h"))
        self.assertEqual(self.stream_of(self.member), [*texts, "--json", "-h"])

    def test_the_end_of_the_options_may_come_after_a_text(self):
        run(*self.command(self.member, "a", "--", "--version", "--", "-h"))
        self.assertEqual(self.stream_of(self.member), ["a", "--version", "--", "-h"])

    def test_what_stands_in_for_the_end_of_the_options_does_not_show(self):
        run(*self.command(self.member, "a", "--end-of-options"), expect=109)
        self.assertIn("expected: stray", run(PROGRAM, "status", "--", "stray", expect=109))
        run(*self.command(self.member, "a"))
        run(PROGRAM, "tail", "--config", self.member.config, "--count", "1", "--consumer", "--")
        self.assertEqual([consumer.name for consumer in self.member.node.consumers()], ["--"])

    def test_other_arguments_mean_what_they_say_too(self):
        file = scratch(self) / "[a,b]"
        file.write_text("from a file")
        run(*self.command(self.member, "--file", file.name), cwd=file.parent)
        run(*self.command(self.member, *"abcdefghijk"))
        tail = [PROGRAM, "tail", "--raw", "--config", self.member.config]
        self.assertEqual(run(*tail, "--count", "010").splitlines(), ["from a file", *"abcdefghi"])
        for words in (["--count", "-1"], ["--count", ""], ["--count", "1", "--consumer", ""]):
            run(*tail, *words, expect=NONSENSE)
        run(*self.command(self.member, "text", timeout="nan"), expect=NONSENSE)

    def test_a_text_that_begins_like_a_call_for_help_is_no_success(self):
        for words in (["-hold"], ["good", "-h is for hours"]):
            self.assertIn("needs --", run(*self.command(self.member, *words), expect=109))
        self.assertIn("Exit status", run(PROGRAM, "submit", "-h"))
        self.assertEqual(self.stream_of(self.member), [])

    def test_batches_are_answered_while_nobody_reads_their_receipts(self):
        process = self.begin(self.command(self.member, "--lines"))
        for first in (0, 2000):  # the receipts of either half overfill the pipe
            process.stdin.write("".join(f"{number}\n" for number in range(first, first + 2000)))
            process.stdin.flush()
            eventually(lambda: self.member.node.status().members[0].next_sequence > first + 2000, "them to be saved")
        process.stdin.close()
        self.assertEqual(len(process.stdout.readlines()), 4000)
        self.assertEqual(process.wait(PATIENCE), 0)

    def test_a_reader_that_goes_away_leaves_a_true_exit_status(self):
        process = self.begin(self.command(self.member, "--lines"))
        process.stdout.close()
        print("pay", file=process.stdin)
        self.assertEqual(self.end(process), SAVED_ONLY)

    def test_no_more_lines_are_taken_once_their_receipts_have_no_reader(self):
        lines = self.begin(["yes"])
        process = self.begin(self.command(self.member, "--lines"), stdin=lines.stdout)
        process.stdout.close()
        self.assertEqual(process.wait(PATIENCE), UNKNOWN)

    def test_the_key_may_come_from_a_named_pipe(self):
        os.mkfifo(pipe := scratch(self) / "key")
        self.begin(["cp", self.member.key_file, pipe])
        self.assertEqual(self.begin(self.command(self.member, "--key", pipe, "pay")).wait(PATIENCE), 0)

    def test_a_pipe_that_does_not_block_is_read_to_its_end(self):
        source, sink = os.pipe()
        self.addCleanup(os.close, source)
        os.set_blocking(source, False)
        process = self.begin(self.command(self.member, "--lines"), stdin=source)
        os.write(sink, b"first\npay B 10")
        process.stdout.readline()
        eventually(lambda: fcntl.ioctl(source, termios.FIONREAD, bytes(4)) == bytes(4), "the pipe to be read")
        os.write(sink, b"00\nlast")
        os.close(sink)
        self.assertEqual(process.wait(PATIENCE), 0)
        self.assertEqual(self.stream_of(self.member), ["first", "pay B 1000", "last"])

    def test_a_line_may_end_as_on_windows(self):
        receipts = run(*self.command(self.member, "--lines"), input="pay 5\r\n\r\npay\r7\r\n").splitlines()
        self.assertEqual(len(receipts), 2)
        printed = run(PROGRAM, "tail", "--json", "--count", 2, "--config", self.member.config).splitlines()
        self.assertEqual([base64.b64decode(json.loads(it)["payload_base64"]) for it in printed], [b"pay 5", b"pay\r7"])

    def test_empty_lines_count_when_it_says_where_to_go_on(self):
        lines = "a\n\n\nb\n" + "x" * (17 << 20)
        self.assertIn("from input 5 on", run(*self.command(self.member, "--lines"), input=lines, expect=NOT_SAVED))

    def test_nothing_is_saved_of_input_that_is_at_fault(self):
        good, empty = scratch(self) / "good", scratch(self) / "empty"
        good.write_text("good")
        empty.touch()
        for bad in (empty, "/dev/zero", "/proc/self/mem"):
            self.assertIn("nothing is saved", run(*self.command(self.member, "--file", good, bad), expect=NOT_SAVED))
        self.assertIn("cannot read", run("sh", "-c", '"$@" <&-', "-", *self.command(self.member, "--lines"), expect=1))
        for words in (["good", ""], ["good", "--lines"], ["good", "--file", good]):
            self.assertGreaterEqual(subprocess.run(self.command(self.member, *words), stderr=PIPE).returncode, 100)
        self.assertEqual(self.stream_of(self.member), [])


class Outcome(SubmitTest):
    def test_each_of_many_runs_at_once_saves_its_own_batch(self):
        (member,) = start(lay_out(self, 1))
        processes = [self.begin(self.command(member, "pay 10 to B")) for _ in range(10)]
        self.assertEqual([self.end(process) for process in processes], [0] * 10)
        self.assertEqual(self.stream_of(member), ["pay 10 to B"] * 10)

    def test_a_key_has_one_user_at_a_time(self):
        (member,) = start(lay_out(self, 1))
        holder = self.begin(self.command(member, "--lines"))
        self.save(holder, "first")
        run(*self.command(member, "second", timeout=1), expect=NOT_SAVED)
        self.assertEqual(self.end(holder), 0)
        self.assertEqual(self.stream_of(member), ["first"])

    def test_batches_that_went_with_the_disk_are_sent_again(self):
        members = origin, peer = start_with_a_slow_clock(self, 2)
        process = self.begin(self.command(origin, "--lines", "--wait", "all"))
        self.save(process, "first")
        with origin.within_its_lease():
            peer.send(signal.SIGSTOP)
            self.save(process, "lost")
        origin.stop()
        peer.stop()
        shutil.rmtree(origin.home / "data")
        start(members)
        self.save(process, "kept")
        self.save(process, "kept too")
        self.assertEqual(self.end(process), 0)
        self.assertEqual(self.stream_of(origin), ["first", "lost", "kept", "kept too"])

    def test_so_are_they_if_the_node_is_away_for_longer_than_the_timeout(self):
        members = origin, peer = start_with_a_slow_clock(self, 2)
        with SlowClock(self) as clock:
            process = self.begin(self.command(origin, "--lines", timeout=10), stderr=PIPE, env=clock.environment)
            self.save(process, "first")
            with origin.within_its_lease():
                peer.send(signal.SIGSTOP)
                self.save(process, "lost")
        origin.stop()
        peer.stop()
        shutil.rmtree(origin.home / "data")
        for place in (3, 4):  # each takes most of the timeout
            print("in vain", file=process.stdin)
            self.assertIn(f"input {place}: ", process.stderr.readline())
        start(members)
        eventually(lambda: origin.node.status().members[0].next_sequence == 3, "the batch to be sent again")
        self.end(process)
        self.assertEqual(self.stream_of(origin), ["first", "lost"])

    def test_waiting_outlasts_a_restart(self):
        origin, _, late = start(lay_out(self, 3))
        late.stop(signal.SIGTERM)
        process = self.begin(self.command(origin, "--wait", "all", "pay"))
        process.stdout.readline()
        origin.stop(signal.SIGTERM)
        start([origin, late])
        self.assertEqual(self.end(process), 0)

    def test_a_wait_that_runs_out_is_not_a_refusal(self):
        origin, _, absent = start(lay_out(self, 3))
        absent.stop()
        process = self.begin_hastily(origin, "--wait", "all", "pay")
        self.assertEqual(self.end(process), SAVED_ONLY)

    def test_a_silent_node_leaves_the_outcome_unknown_within_the_timeout(self):
        (member,) = start(lay_out(self, 1))
        process = self.begin_hastily(member, "--lines")
        member.send(signal.SIGSTOP)
        print("in doubt", file=process.stdin)
        self.assertEqual(self.end(process), UNKNOWN)

    def test_a_batch_in_doubt_is_saved_once_if_it_is_repeated_under_its_number(self):
        (member,) = start(lay_out(self, 1))
        process = self.begin_hastily(member, "--lines", stderr=PIPE)
        member.send(signal.SIGSTOP)
        print("\nin doubt", file=process.stdin)
        self.assertEqual(self.end(process), UNKNOWN)
        self.assertIn("input 3: unknown: an attempt may have saved it, as number 2;", process.stderr.read())
        member.send(signal.SIGCONT)
        for _ in range(2):
            self.assertIn("saved as batch 2 ", run(*self.command(member, "--repeat", "2", "in doubt")))
        self.assertEqual(self.stream_of(member), ["first", "in doubt"])

    def test_a_repeat_of_two_batches_calls_neither_unsaved(self):
        (member,) = lay_out(self, 1)
        self.assertIn("takes one batch", run(*self.command(member, "--repeat", "1", "a", "b"), expect=UNKNOWN))

    def test_a_repeat_that_reaches_no_node_leaves_the_outcome_unknown(self):
        (member,) = start(lay_out(self, 1))
        run(*self.command(member, "pay"))
        run(*self.command(member, "--repeat", "1", "--key", "missing", "pay"), expect=UNKNOWN)
        run(*self.command(member, "--repeat", "1"), input="", expect=UNKNOWN)
        member.send(signal.SIGSTOP)
        run(*self.command(member, "--repeat", "1", "pay", timeout=1), expect=UNKNOWN)
        member.send(signal.SIGCONT)

    def test_a_repeated_batch_whose_number_went_to_another_is_not_saved(self):
        (member,) = start(lay_out(self, 1))
        run(*self.command(member, "another"))
        run(*self.command(member, "--repeat", "1", "pay", "and more"), expect=UNKNOWN)
        for _ in range(2):
            self.assertIn("input 1: not saved", run(*self.command(member, "--repeat", "1", "pay"), expect=NOT_SAVED))
        run(*self.command(member, "--repeat", "2", "pay"))
        self.assertEqual(self.stream_of(member), ["another", "pay"])

    def test_a_signal_leaves_no_saved_line_without_its_receipt(self):
        (member,) = start(lay_out(self, 1))
        process = self.begin(self.command(member, "--lines"), stdin=self.begin(["yes"]).stdout, stderr=PIPE)
        receipts = [process.stdout.readline() for _ in range(100)]
        process.terminate()
        receipts += process.stdout.readlines()
        self.assertEqual(process.wait(PATIENCE), NOT_SAVED)
        self.assertIn(f"nothing is saved from input {len(receipts) + 1} on", process.stderr.read())
        self.assertEqual(len(self.stream_of(member)), len(receipts))

    def test_a_signal_ends_it_though_nobody_reads_its_output(self):
        (member,) = start(lay_out(self, 1))
        lines = self.begin(["yes"]).stdout
        process = self.begin(self.command(member, "--lines"), stdin=lines, stderr=subprocess.STDOUT)
        eventually(lambda: member.node.status().members[0].next_sequence > 2000, "more receipts than a pipe holds")
        process.terminate()
        self.assertEqual(process.wait(PATIENCE), UNKNOWN)

    def test_a_signal_ends_the_wait_for_input_and_saves_the_records_that_linger(self):
        (member,) = start(lay_out(self, 1))
        options = "--lines", "--records", "--linger", "1000", "--batch-bytes", "1"
        process = self.begin(self.command(member, *options), stderr=PIPE)
        process.stdin.write("first\nlingers\nhalf a li")
        self.assertIn("of batch 1 ", process.stdout.readline())
        process.terminate()
        self.assertEqual(process.wait(PATIENCE), NOT_SAVED)
        self.assertRegex(process.stdout.read(), r"\Asaved as record 0 of batch 2 .*\n\Z")
        self.assertIn("nothing is saved from input 3 on", process.stderr.read())

    def test_receipts_that_cannot_be_written_are_no_success(self):
        (member,) = start(lay_out(self, 1))
        with open("/dev/full", "w") as full:
            self.assertEqual(self.end(self.begin(self.command(member, "pay"), stdout=full)), SAVED_ONLY)
        self.assertEqual(self.stream_of(member), ["pay"])

    def test_a_batch_whose_receipt_could_not_be_written_is_not_called_unsaved(self):
        (member,) = start(lay_out(self, 1))
        lines = "pay\n" + "x" * (17 << 20)
        run("sh", "-c", '"$@" >/dev/full', "-", *self.command(member, "--lines"), input=lines, expect=UNKNOWN)
        self.assertEqual(self.stream_of(member), ["pay"])


@unittest.skipUnless(os.geteuid() == 0, "needs a second user")
class AHeldPort(SubmitTest):
    LISTEN = """import socket, sys
host, port = sys.argv[1], int(sys.argv[2])
options = {"family": socket.AF_INET6, "dualstack_ipv6": True} if ":" in host else {}
socket.create_server((host, port), reuse_port=sys.argv[3] == "shared", **options)"""

    def check_no_other_user_can_listen(self, port):
        for host, how in itertools.product(["127.0.0.2", "0.0.0.0", "::", "::ffff:127.0.0.2"], ["shared", "alone"]):
            said = run("/usr/bin/python3", "-Ic", self.LISTEN, host, port, how, user=65534, expect=1)
            self.assertIn("Address already in use", said)

    def test_is_only_for_the_node(self):
        (member,) = lay_out(self, 1)
        # On 127.0.0.1, `init` has reserved the port with a lingering connection.
        port = member.address.rpartition(":")[2]
        member.config.write_text(member.config.read_text().replace(member.address, f"127.0.0.2:{port}"))
        self.assertIn("Holding", self.begin([PROGRAM, "hold-port", "--config", member.config]).stdout.readline())
        self.check_no_other_user_can_listen(port)
        for ending in (signal.SIGKILL, signal.SIGTERM):
            member.start()
            run(PROGRAM, "status", "--config", member.config, "--wait", PATIENCE)
            run(*self.command(member, "pay"))
            member.stop(ending)
            self.check_no_other_user_can_listen(port)


if __name__ == "__main__":
    unittest.main()
