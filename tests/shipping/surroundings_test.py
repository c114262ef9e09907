"""A node whose log nobody reads, one in a small container, and one whose disk has no inodes."""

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

    def test_a_disk_without_inodes_is_full(self):
        exhaust = """mv data/origin formatted && mkdir data/origin
                     mount -t tmpfs -o size=1G,nr_inodes=100 disk data/origin && cp -a formatted/. data/origin
                     "$1" node --config node.toml &
                     trap "kill $!" EXIT
                     "$1" submit --config node.toml --timeout $2 first
                     touch data/origin/other{1..100} 2>/dev/null || true
                     until "$1" status --config node.toml --json | grep -q '"state": *"disk_full"'; do
                       [ $SECONDS -lt $((2 * $2)) ]
                       sleep 0.1
                     done
                     rm data/origin/other*
                     "$1" submit --config node.toml --timeout $2 second"""
        isolated = "unshare", "--map-root-user", "--mount", "bash", "-ec", exhaust, "bash"
        self.assertIn("saved as batch 2", run(*isolated, PROGRAM, PATIENCE, cwd=self.member.home))


if __name__ == "__main__":
    unittest.main()
