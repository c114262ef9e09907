"""Nodes on hosts of their own, whose paths fail in the ways that real ones do.

    h1: 10.0.1.2, 10.0.1.3, fd00:1::2 --+
    h2: 10.0.2.2, 10.0.2.3, fd00:2::2 --+-- the router, which is the test's own namespace
    h3: 10.0.3.2, 10.0.3.3, fd00:3::2 --+
"""

import json
import os
import signal
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import ISOLATED, PATIENCE, PROGRAM, Process, eventually, run

HOSTS = (1, 2, 3)


def shell(script):
    return run("sh", "-ec", script)


def on(host, script):
    return run("ip", "netns", "exec", f"h{host}", "sh", "-ec", script)


def command_at(host, *words):
    return "ip", "netns", "exec", f"h{host}", PROGRAM, *words, "--config", f"m{host}/node.toml"


def drop(*packets):
    for match in packets:
        run("nft", f"add rule inet router wall {match} drop")


def first_member_seen_from(host):
    return json.loads(run(*command_at(host, "status", "--json")))["members"][0]


class Paths(unittest.TestCase):
    def setUp(self):
        shell("mount -t tmpfs run /run; mount -t tmpfs shm /dev/shm")
        os.chdir("/run")
        shell("""touch hosts; echo 'hosts: files' >nsswitch
                 mount --bind hosts /etc/hosts; mount --bind nsswitch /etc/nsswitch.conf
                 echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding
                 nft 'table inet router { chain wall { type filter hook forward priority 0; }; }'""")
        for n in HOSTS:
            shell(f"""ip netns add h{n}; ip link add r{n} up type veth peer eth0 netns h{n}
                      ip addr add 10.0.{n}.1/24 dev r{n}; ip addr add fd00:{n}::1/64 dev r{n} nodad""")
            on(n, f"""ip link set lo up; ip link set eth0 up; ip addr add fd00:{n}::2/64 dev eth0 nodad
                      ip addr add 10.0.{n}.2/24 dev eth0; ip addr add 10.0.{n}.3/24 dev eth0
                      ip route add default via 10.0.{n}.1; ip route add default via fd00:{n}::1""")
        self.nodes = {n: Process(self, Path(f"m{n}.log"), *command_at(n, "node")) for n in HOSTS}

    def start(self, *addresses, listen=None):
        """Each address is a pattern for the host's number."""
        for n in HOSTS:
            listed = " ".join(f"--address '{address.format(n)}:7400'" for address in addresses)
            shell(f"{PROGRAM} member create m{n} --name m{n} {listed} --producer p=$({PROGRAM} keygen p{n}.key)")
        shell(f"""{PROGRAM} roster create m?/entry.toml --governor g=$({PROGRAM} keygen g.key)
                  {PROGRAM} roster sign --yes --key g.key; {PROGRAM} roster apply
                  for m in m?; do {PROGRAM} member format --config $m/node.toml --roster roster.toml; done""")
        if listen:
            config = Path("m1/node.toml")
            text = config.read_text()
            text += "" if "[network]\n" in text else "[network]\n"
            config.write_text(text.replace("[network]\n", f'[network]\nlisten = "{listen}"\n'))
        for node in self.nodes.values():
            node.start()
        for n in HOSTS:
            run(*command_at(n, "status", "--wait", PATIENCE))
        self.expect_a_batch_to_spread()

    def restart_first(self):
        self.nodes[1].stop(signal.SIGTERM)
        self.nodes[1].start()

    def expect_a_batch_to_spread(self):
        run(*command_at(1, "submit", "--key", "p1.key", "--wait", "all", "--timeout", PATIENCE, os.urandom(8).hex()))

    def test_a_dead_line_is_left_and_used_again_when_it_is_mended(self):
        self.start("10.0.{}.2", "10.0.{}.3")
        drop("ip saddr 10.0.1.2", "ip daddr 10.0.1.2")
        self.expect_a_batch_to_spread()
        self.assertRegex(run(*command_at(2, "doctor")), r"warning +m1 at 10.0.1.2:7400.*\nok +m1 at 10.0.1.3:7400")
        self.assertEqual(first_member_seen_from(2)["path_address"], "10.0.1.3:7400")
        self.restart_first()
        self.expect_a_batch_to_spread()
        run("nft", "flush chain inet router wall")
        eventually(lambda: first_member_seen_from(2)["path_address"] == "10.0.1.2:7400", "the first address")

    def test_ipv6_takes_over_where_ipv4_carries_only_tcp(self):
        self.start("10.0.{}.2", "[fd00:{}::2]")
        drop("ip protocol udp")
        self.expect_a_batch_to_spread()

    def test_a_fresh_port_passes_where_the_old_flows_do_not(self):
        self.start("10.0.{}.2")
        drop("udp sport 7400 udp dport 7400")
        self.expect_a_batch_to_spread()

    def test_a_node_calls_from_its_service_address(self):
        drop("ip saddr 10.0.1.2")
        self.start("10.0.{}.3", listen="10.0.1.3:7400")
        drop("ip daddr 10.0.1.3 tcp dport 7400")
        self.restart_first()
        self.expect_a_batch_to_spread()

    def test_a_restarted_node_that_cannot_call_is_called(self):
        self.start("10.0.{}.2")
        drop("iif r1 tcp dport 7400")
        self.restart_first()
        self.expect_a_batch_to_spread()

    def test_a_name_that_no_longer_resolves_keeps_its_address(self):
        Path("hosts").write_text("".join(f"10.0.{n}.2 m{n}.test\n" for n in HOSTS))
        self.start("m{}.test")
        Path("hosts").write_text("10.0.2.2 m2.test\n10.0.3.2 m3.test\n")
        self.restart_first()
        self.expect_a_batch_to_spread()

    def test_status_and_doctor_tell_of_a_node_that_nothing_reaches(self):
        self.start("10.0.{}.2")
        drop("oif r1 udp dport 7400")
        eventually(lambda: "m1 is running, but has answered at none" in run(*command_at(2, "status")), "a warning")
        self.assertIn("TCP passes but UDP does not", run(*command_at(2, "doctor"), expect=1))
        self.assertIn("but not the running node", run(*command_at(1, "doctor"), expect=1))


def run_isolated(test):
    return subprocess.run([*ISOLATED, sys.executable, "-B", __file__, "--verbose", f"Paths.{test}"]).returncode


if __name__ == "__main__":
    if os.getpid() == 1:
        unittest.main()
    tests = unittest.defaultTestLoader.getTestCaseNames(Paths)
    with ThreadPoolExecutor(len(tests)) as pool:
        sys.exit(any(list(pool.map(run_isolated, tests))))
