"""Somebody on the path, who copies packets, sends them again, and dials with whatever key is at hand."""

import contextlib
import hashlib
import pathlib
import re
import socket
import struct
import subprocess
import tempfile
import threading
import time
import types

from founding import PEER_PORT

ALL_PROTOCOLS, SOL_PACKET, PACKET_STATISTICS = 3, 263, 6
ETHERNET_BYTES, IP_BYTES = 14, 20
ED25519_PRIVATE_KEY = bytes.fromhex("302e020100300506032b657004220420")  # How PKCS #8 begins.
WIRE_FORMAT = pathlib.Path(__file__).parents[3] / "docs/wire-format.md"


@contextlib.contextmanager
def repeating(step):
    done = threading.Event()

    def repeat():
        while not done.is_set():
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    yield
    done.set()
    thread.join()


@contextlib.contextmanager
def tapped(member):
    """Gathers the IP packets that pass between its node and the others, and says afterwards how many it has missed."""
    copied = types.SimpleNamespace(packets=[], missed=None)

    def copy():
        with contextlib.suppress(TimeoutError):
            packet = tap.recv(1 << 17)[ETHERNET_BYTES:]
            if packet[0] == 0x45 and PEER_PORT in struct.unpack_from("!HH", packet, IP_BYTES):
                copied.packets.append(packet)

    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 26)
        tap.bind((f"port{member}", ALL_PROTOCOLS))
        tap.settimeout(0.1)
        with repeating(copy):
            yield copied
            time.sleep(1)
        _, copied.missed = struct.unpack("II", tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))


@contextlib.contextmanager
def replaying(packets, sender, random):
    """Sends that host's datagrams again and again in its name, and one in four with a bit flipped."""
    own = [p for p in packets if p[9] == socket.IPPROTO_UDP and p[12:16] == socket.inet_aton(sender) and len(p) <= 1500]

    def send():
        for packet in map(bytearray, own):
            packet[IP_BYTES + 6 : IP_BYTES + 8] = bytes(2)  # No checksum.
            if random.random() < 0.25:
                packet[random.randrange(IP_BYTES + 8, len(packet))] ^= 1 << random.randrange(8)
            raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
        time.sleep(0.2)

    assert own, "Nothing was copied."
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw, repeating(send):
        yield


def dial(host, network, secret, key_number):
    """The key exchange of docs/wire-format.md. Gives the two keys of the session, if there is one."""
    version = re.search(r"tallyrun/\d+", WIRE_FORMAT.read_text())[0]
    name = hashlib.sha256(b"tallyrun server name" + network).hexdigest()[:32]
    greeting = struct.pack("<BQH31x", key_number, 1, PEER_PORT)  # Of a node that is starting, on host 1.
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "key").write_bytes(ED25519_PRIVATE_KEY + secret)
        subprocess.run("openssl req -x509 -key key -keyform DER -subj /CN=x -out crt".split(), cwd=folder, check=True)
        command = f"""timeout 60 openssl s_client -connect {host}:{PEER_PORT} -servername {name} -alpn {version} -ign_eof
                      -cert crt -key key -keyform DER -keymatexport EXPORTER-tallyrun-datagram-keys -keymatexportlen 42"""
        said = subprocess.run(command.split(), cwd=folder, input=greeting, capture_output=True).stdout
    if bytes([key_number]) not in said:
        return []
    material = bytes.fromhex(re.search(rb"Keying material: (\w+)", said)[1].decode())
    return [material[:16], material[21:37]]
