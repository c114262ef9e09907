"""`tallyrun tail --consumer` commits what its reader has taken: no more, and not much later."""

import os
import socket
import subprocess
import unittest

from network import PATIENCE, PROGRAM, eventually, lay_out, run, start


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

    def test_what_is_left_in_a_socket_is_not_committed(self):
        """That is what `|` is in ksh."""
        source, sink = socket.socketpair()
        with source:
            process = self.begin(sink.detach())
            self.assertEqual(source.recv(2), b"a\n")
            self.assertEqual(source.recv(2, socket.MSG_PEEK), b"b\n")
        self.assertEqual(process.wait(PATIENCE), 1)
        self.assertEqual(self.committed(), 1)


if __name__ == "__main__":
    unittest.main()
