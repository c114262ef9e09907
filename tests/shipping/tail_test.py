"""`tallyrun tail --consumer` commits what its reader has taken: no more, and not much later. It reads whom it is told to."""

import os
import select
import shutil
import signal
import socket
import subprocess
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor

from network import PATIENCE, PROGRAM, Process, eventually, lay_out, run, start


class Tail(unittest.TestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))
        run(PROGRAM, "submit", "--config", self.member.config, *"abcdefgh")

    def begin(self, output):
        command = [PROGRAM, "tail", "--raw", "--count", "8", "--consumer", "audit", "--config", self.member.config]
        process = self.enterContext(subprocess.Popen(command, stdout=output))
        self.addCleanup(process.kill)
        os.close(output)
        return process

    def committed(self):
        cursors = [consumer.cursor for consumer in self.member.node.consumers()]
        return sum(position.next_sequence - 1 for cursor in cursors for position in cursor.positions)

    def test_it_commits_in_the_midst_of_a_backlog(self):
        source, sink = os.pipe()
        self.addCleanup(os.close, source)
        self.begin(sink)
        self.assertEqual([os.read(source, 2) for _ in range(3)], [b"a\n", b"b\n", b"c\n"])
        eventually(lambda: self.committed() == 3, "the commit")

    def test_a_signal_leaves_no_half_line_in_a_file(self):
        large, output = self.member.home / "large", self.member.home / "output"
        large.write_text("x" * (16 << 20))
        run(PROGRAM, "submit", "--config", self.member.config, "--timeout", PATIENCE, "--file", large)
        for _ in range(5):
            output.write_text("")
            tail = Process(self, output, PROGRAM, "tail", "--raw", "--config", self.member.config)
            tail.start()
            deadline = time.monotonic() + PATIENCE
            while output.stat().st_size < 4096 and time.monotonic() < deadline:
                time.sleep(0.0005)
            self.assertEqual(tail.stop(signal.SIGTERM), -signal.SIGTERM)
            self.assertEqual(output.read_text()[-2:], "x\n")

    def test_no_batch_is_glued_to_the_half_line_that_a_kill_has_left(self):
        output = self.member.home / "output"
        for left, kept in ("a\nb", "a\nb\n"), ("a\n\0\0", "a\n\0\0\n"), ("a\n", "a\n"), ("", ""):
            output.write_text(left)
            words = "--raw", "--count", 2, "--consumer", f"after{len(left)}", "--config", self.member.config
            said = run("sh", "-c", '"$@" >>"$0"', output, PROGRAM, "tail", *words)
            self.assertEqual("half a line" in said, left != kept)
            self.assertEqual(output.read_text(), kept + "a\nb\n")

    def test_what_is_left_in_a_socket_is_not_committed(self):
        """That is what `|` is in ksh."""
        source, sink = socket.socketpair()
        with source:
            process = self.begin(sink.detach())
            self.assertEqual(source.recv(2), b"a\n")
            self.assertEqual(source.recv(2, socket.MSG_PEEK), b"b\n")
        self.assertEqual(process.wait(PATIENCE), 1)
        self.assertEqual(self.committed(), 1)

    def test_what_is_written_to_a_file_is_committed_only_once_that_is_synced(self):
        def tail(*tracer):
            command = [PROGRAM, "tail", "--count", "8", "--consumer", "audit", "--config", self.member.config]
            with open(self.member.home / "books", "w") as books:
                return subprocess.run([*tracer, *command], stdout=books, stderr=subprocess.PIPE, timeout=PATIENCE)

        failed = tail("strace", "-f", "-o", os.devnull, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO:when=1")
        self.assertIn(b"cannot sync the output", failed.stderr)
        self.assertNotEqual(failed.returncode, 0)
        self.assertEqual(self.committed(), 0)
        self.assertEqual((tail().returncode, self.committed()), (0, 8))

    def test_a_file_that_fills_up_keeps_no_part_of_a_batch(self):
        books = self.member.home / "books"

        def tail(count, *limit):
            command = [PROGRAM, "tail", "--raw", "-n", count, "--consumer", "audit", "--config", self.member.config]
            with open(books, "a") as output:
                return subprocess.run([*limit, *command], stdout=output, stderr=subprocess.PIPE, timeout=PATIENCE)

        self.assertNotEqual(tail("8", "prlimit", "--fsize=5").returncode, 0)
        self.assertEqual((books.read_text(), self.committed()), ("a\nb\n", 2))
        self.assertEqual((tail("2").returncode, books.read_text()), (0, "a\nb\nc\nd\n"))

    def test_nor_a_part_of_the_line_of_an_unreadable_batch(self):
        books = self.member.home / "books"
        run(PROGRAM, "submit", "--config", self.member.config, "--records", "pay")
        command = [PROGRAM, "tail", "--records", "--json", "--consumer", "audit", "--config", self.member.config]
        with open(books, "w") as output:
            subprocess.run(["prlimit", "--fsize=5", *command], stdout=output, stderr=subprocess.PIPE, timeout=PATIENCE)
        self.assertEqual((books.read_text(), self.committed()), ("", 0))

    def test_it_and_submit_wait_for_room_in_a_pipe_that_does_not_block(self):
        for words in (["submit", *["pay"] * 3000], ["tail", "--committed", "--json", "-n", "3000"]):
            source, sink = os.pipe()
            os.set_blocking(sink, False)
            with subprocess.Popen([PROGRAM, *words, "--config", self.member.config], stdout=sink) as process:
                with open(source) as printed:
                    eventually(lambda: not select.select([], [sink], [], 0)[1], "a full pipe")
                    os.close(sink)
                    self.assertEqual(len(printed.readlines()), 3000)
            self.assertEqual(process.returncode, 0)

    def test_nor_does_it_without_a_consumer(self):
        command = ["prlimit", "--fsize=5", PROGRAM, "tail", "--raw", "-n", "8", "--config", self.member.config]
        books = self.member.home / "books"
        with open(books, "w") as output:
            self.assertNotEqual(subprocess.run(command, stdout=output, stderr=subprocess.PIPE).returncode, 0)
        self.assertIn(books.read_text(), ["", "a\n", "a\nb\n"])

    def test_it_says_so_when_its_commits_are_refused(self):
        log = self.member.home / "tail.log"
        Process(self, log, PROGRAM, "tail", "--consumer", "audit", "--config", self.member.config).start()
        eventually(lambda: self.committed() == 8, "the commit")
        self.fill_in_place_of_audit()
        run(PROGRAM, "submit", "--config", self.member.config, "i")
        eventually(lambda: "at most 64 consumers" in log.read_text(), "the warning")

    def fill_in_place_of_audit(self):
        """Again and again, since a late commit brings that consumer back."""
        node = self.member.node

        def is_full():
            run(PROGRAM, "consumer", "remove", "audit", "--config", self.member.config)
            with ThreadPoolExecutor(16) as pool:
                commits = [pool.submit(node.commit, f"other{number}", {}) for number in range(64)]
            return not any(commit.exception() for commit in commits)

        eventually(is_full, "64 other consumers")


class Names(unittest.TestCase):
    def test_a_name_is_not_looked_up_in_the_old_roster_of_a_wiped_node(self):
        peer, reader, former = start(lay_out(self, 3))
        root, heir_home = peer.home.parent, peer.home.parent / "heir"
        shutil.copy(root / "roster.toml", reader.home)
        reader.config.write_text(reader.config.read_text().replace("../roster.toml", "roster.toml"))
        run(PROGRAM, "submit", "--config", former.config, "--wait", "all", "former")
        former.stop()

        def tallyrun(*words):
            return run(PROGRAM, *words, cwd=root)

        def enact(*change, signers=()):
            tallyrun("roster", *change)
            for key in (*signers, "governors/a.key", "governors/b.key"):
                tallyrun("roster", "sign", "--yes", "--key", key)
            tallyrun("roster", "apply", "--config", peer.config)

        address = tomllib.loads((root / "roster.toml").read_text())["member"][2]["address"]
        producer = "desk=" + tallyrun("keygen", "desk.key").strip()
        enact("remove", "node2")
        addresses = ["--address", address, "--api", former.address]
        tallyrun("member", "create", "heir", "--name", "node2", *addresses, "--producer", producer)
        enact("add", "heir/entry.toml", signers=["node2/member.key"])
        shutil.copy(root / "roster.toml", heir_home)
        tallyrun("member", "format", "--config", "heir/node.toml")
        heir = Process(self, heir_home / "node.log", PROGRAM, "node", "--config", heir_home / "node.toml")
        heir.start()
        tallyrun("submit", "--node", former.address, "--timeout", PATIENCE, "--key", "desk.key", "--wait", "all", "heir")

        peer.stop()
        heir.stop()
        reader.stop()
        shutil.rmtree(reader.home / "data")
        reader.start()
        command = [PROGRAM, "tail", "--raw", "--count", "1", "--origin", "node2", "--config", reader.config]
        tail = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        self.addCleanup(tail.kill)
        next(line for line in tail.stderr if "recovering" in line)
        peer.start()
        heir.start()
        self.assertEqual(tail.communicate(timeout=PATIENCE)[0], "heir\n")


if __name__ == "__main__":
    unittest.main()
