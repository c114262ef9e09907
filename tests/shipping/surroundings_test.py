"""A node whose log nobody reads, and a node in a small container."""

import fcntl
import os
import subprocess
import unittest

from network import PATIENCE, PROGRAM, lay_out, run


class Surroundings(unittest.TestCase):
    def setUp(self):
        (self.member,) = lay_out(self, 1)
        self.config = "--config", self.member.config

    def test_a_node_whose_log_is_blocked_saves_and_stops(self):
        reading, writing = os.pipe()
        self.addCleanup(os.close, reading)
        self.addCleanup(os.close, writing)
        os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
        node = self.enterContext(subprocess.Popen([PROGRAM, "node", *self.config], stderr=writing))
        self.addCleanup(node.kill)
        self.assertIn("saved as batch 1", run(PROGRAM, "submit", *self.config, "--timeout", PATIENCE, "unheard"))
        node.terminate()
        self.assertEqual(node.wait(PATIENCE), 0)

    def test_the_defaults_fit_the_container(self):
        self.member.configure("network", 'uplink = "20 Gbit/s"')
        contain = """mount -t tmpfs cgroup /sys/fs/cgroup
                     cd /sys/fs/cgroup
                     echo 0::/ >membership && mount --bind membership /proc/$$/cgroup
                     echo 800000000 >memory.max && echo 100000 100000 >cpu.max && exec "$@" """
        isolated = "unshare", "--map-root-user", "--mount", "sh", "-ec", contain, "sh"
        self.assertIn("600 MB of memory, 0 threads", run(*isolated, PROGRAM, "doctor", *self.config))


if __name__ == "__main__":
    unittest.main()
