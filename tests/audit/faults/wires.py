"""A bridge with a namespace for each member, narrow links, and cuts."""

import os
import random
import resource
import socket
import subprocess
import sys

from founding import API_PORT, LINK_MBIT_S, PEER_PORT

CLIENTS = "192.0.2.254"
NARROW_KBIT_S = 1000
UNSHARE = "unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()
TRIAL = "ip link add name trial type veth && tc qdisc add dev trial root htb && nft add table trial"


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def why_not_isolated():
    """Starts this program anew in namespaces that end with it, or says why that is impossible."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if os.getpid() == 1:
        return None
    trial = subprocess.run([*UNSHARE, "sh", "-c", TRIAL], capture_output=True, text=True)
    if trial.returncode:
        return trial.stderr.strip()
    os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])


class Wires:
    def __init__(self, count):
        self.hosts = [f"192.0.2.{member + 1}" for member in range(count)]
        self._idle = []
        shell(
            f"""mount -t tmpfs run /run
            ip link set lo up
            ip link add name hub type bridge
            ip address add {CLIENTS}/24 dev hub
            ip link set hub up"""
        )
        for member, host in enumerate(self.hosts):
            self._plug_in(member, host)

    @staticmethod
    def _plug_in(member, host):
        """What goes to the clients is not slowed."""
        shell(
            f"""ip netns add member{member}
            ip link add name port{member} type veth peer name wan netns member{member}
            ip link set port{member} master hub up
            ip netns exec member{member} sh -ec '
              ip link set lo up
              ip address add {host}/24 dev wan
              ip link set wan up
              tc qdisc add dev wan root handle 1: htb default 1
              tc class add dev wan parent 1: classid 1:1 htb rate {LINK_MBIT_S}mbit quantum 1514
              tc qdisc add dev wan parent 1:1 bfifo limit 500k
              nft add table marks
              nft add chain marks out "{{ type filter hook output priority 0; }}"
              nft add rule marks out ip daddr {CLIENTS} meta priority set 1:0
              nft add table cuts
              nft add chain cuts in "{{ type filter hook input priority 0; }}"
              nft add chain cuts clients "{{ type filter hook input priority 0; }}"'"""
        )

    @staticmethod
    def inside(member):
        return ["nsenter", f"--net=/run/netns/member{member}"]

    def _nft(self, member, command):
        subprocess.run([*self.inside(member), "nft", command], check=True)

    def cut(self, senders, receivers, percent=100):
        """Loses packets in one direction."""
        sources = ",".join(self.hosts[sender] for sender in senders)
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        for receiver in receivers:
            self._nft(receiver, f"add rule cuts in ip saddr {{ {sources} }} {chance} drop")

    def separate(self, these, those):
        self.cut(these, those)
        self.cut(those, these)

    def shut_out_clients(self, member):
        self._nft(member, f"add rule cuts clients ip saddr {CLIENTS} tcp dport {API_PORT} drop")

    def let_in_clients(self, member):
        self._nft(member, "flush chain cuts clients")

    def redirect_clients(self, member, shift):
        """Their new connections go to a port that is so much higher."""
        self._nft(member, "add table sites; add chain sites in { type nat hook prerouting priority -100; }; flush table sites")
        self._nft(member, f"add rule sites in tcp dport {API_PORT} redirect to {API_PORT + shift}")

    def deafen(self, member):
        """It can still exchange keys, and be heard."""
        self._nft(member, "add rule cuts in ip protocol udp drop")

    @staticmethod
    def narrow_downlink(member):
        """What comes from the clients is not slowed."""
        shell(
            f"""tc qdisc add dev port{member} root handle 1: htb default 1
            tc class add dev port{member} parent 1: classid 1:1 htb rate {NARROW_KBIT_S}kbit quantum 1514
            tc qdisc add dev port{member} parent 1:1 bfifo limit 50k
            tc filter add dev port{member} parent 1: protocol ip u32 match ip src {CLIENTS} flowid 1:0"""
        )

    @staticmethod
    def widen_downlink(member):
        shell(f"tc qdisc del dev port{member} root")

    def lose_large_packets(self, bytes_max):
        """In silence, on every path between members."""
        for member in range(len(self.hosts)):
            self._nft(member, f"add rule cuts in iif wan ip saddr != {CLIENTS} ip length > {bytes_max} drop")

    def send_singly(self, member, singly):
        """Otherwise many datagrams cross the bridge as one packet."""
        subprocess.run([*self.inside(member), "ip", "link", "set", "wan", "gso_max_segs", "1" if singly else "65535"], check=True)

    def heal(self):
        for member in range(len(self.hosts)):
            self._nft(member, "flush table cuts")

    def besiege(self, member, port, count):
        """A stranger's connections, on which nothing is ever sent."""
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        for _ in range(count):
            self._idle.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
            self._idle[-1].connect_ex((self.hosts[member], port))

    def hang_up(self):
        while self._idle:
            self._idle.pop().close()

    def pester(self, member, count):
        """A stranger's datagrams and handshakes."""
        address = (self.hosts[member], PEER_PORT)
        with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
            for number in range(count):
                sender = random.randrange(len(self.hosts)).to_bytes(2, "little")
                datagrams.sendto(sender + random.randbytes(random.randrange(1400)), address)
                if number % 50 == 0:
                    with socket.socket() as call:
                        call.settimeout(5)
                        if call.connect_ex(address) == 0:
                            call.send(b"\x16\x03\x01" + random.randbytes(200))
