"""As a container's first process, a command still ends at SIGTERM."""

import os
import signal
import subprocess
import unittest
from pathlib import Path

from network import PATIENCE, PROGRAM, eventually, lay_out, run, scratch, start

CONTAINER = "unshare --user --map-current-user --pid --fork --kill-child".split()


class FirstProcess(unittest.TestCase):
    def setUp(self):
        (self.member,) = start(lay_out(self, 1))
        run(PROGRAM, "submit", "--config", self.member.config, "--timeout", PATIENCE, "paid")
        self.output = scratch(self) / "output"

    def terminate(self, has_begun, *words):
        with self.output.open("w") as output:
            command = *CONTAINER, PROGRAM, *words, "--config", self.member.config
            container = self.enterContext(subprocess.Popen(command, stdout=output))
        self.addCleanup(container.kill)
        eventually(has_begun, "the command to begin")
        os.kill(int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()), signal.SIGTERM)
        eventually(lambda: container.poll() is not None, "the command to end")
        self.assertEqual(container.returncode, 128 + signal.SIGTERM)

    def test_one_that_ends_between_its_writes(self):
        self.terminate(lambda: "paid" in self.output.read_text(), "tail", "--raw")

    def test_one_that_has_no_handler_of_its_own(self):
        self.terminate(self.member.node.consumers, "archive", scratch(self))


if __name__ == "__main__":
    unittest.main()
