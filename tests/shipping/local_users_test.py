"""Who is served without TLS, whatever the machine's directory of users does."""

import http.client
import os
import select
import socket
import subprocess
import tomllib
import unittest
from pathlib import Path

import tallyrun
from network import PATIENCE, PROGRAM, Process, eventually, lay_out, run, scratch, start

USER, GROUP, STRANGERS = 54321, 54322, range(54323, 54343)
ENTRY = f"ledger:x:{USER}:{os.getegid()}::/:/bin/false\n"


@unittest.skipUnless(os.geteuid() == 0, "only root can run a command as another user")
class Directory(unittest.TestCase):
    def setUp(self):
        (self.member,) = lay_out(self, 1)
        self.folder = scratch(self)
        self.folder.chmod(0o755)
        self.config = Path(self.member.config)
        self.address = tomllib.loads(self.config.read_text())["api"]["listen"]

    def start_node(self, group=os.getegid(), sources="files"):
        """With the files `passwd` and `group` as its directory."""
        (self.folder / "nsswitch.conf").write_text(f"passwd: files\ngroup: {sources}\n")
        script = """for name in passwd group nsswitch.conf; do mount --bind "$0/$name" /etc/$name; done
            HESIOD_CONFIG="$0/hesiod.conf" exec "$@"
        """
        node = PROGRAM, "node", "--config", self.config
        apart = "setpriv", f"--regid={group}", "--keep-groups", "unshare", "--mount"
        Process(self, self.folder / "log", *apart, "sh", "-ec", script, self.folder, *node).start()
        self.save()

    def save(self):
        run(PROGRAM, "submit", "--config", self.config, "--timeout", PATIENCE, "pay 5")

    def as_ledger(self, *words, groups="--clear-groups"):
        with open(PROGRAM) as program:  # it may lie in a folder that only root can enter
            user = "setpriv", f"--reuid={USER}", f"--regid={USER}", groups, f"/dev/fd/{program.fileno()}"
            options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "pass_fds": [program.fileno()]}
            ledger = self.enterContext(subprocess.Popen([*user, *words, "--node", self.address], **options))
        self.addCleanup(ledger.kill)
        return ledger

    def test_a_silent_one_keeps_only_its_own_users_waiting(self):
        (self.folder / "passwd").write_text(f"ledger:x:{USER}:{USER}::/:/bin/false\n")
        os.mkfifo(self.folder / "group")
        self.start_node()
        script = f"exec 3<>/dev/tcp/{self.address.replace(':', '/')}; echo PRI >&3; echo called; read"
        words = "setpriv", f"--reuid={USER}", "bash", "-ec", script
        caller = self.enterContext(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.assertEqual(caller.stdout.readline(), b"called\n")
        self.save()

    def test_a_user_whom_it_lacks_for_a_moment_is_served_afterwards(self):
        for name in "passwd", "group":
            (self.folder / name).touch()
        self.start_node()
        advice = f"add user {USER} to group".encode()
        eventually(lambda: advice in self.as_ledger("consumer", "list").communicate(timeout=PATIENCE)[0])
        ledger = self.as_ledger("tail", "--count", "1")
        self.assertTrue(select.select([ledger.stdout], [], [], PATIENCE)[0], "it does not say why it waits")
        self.assertTrue(any(advice in line for line in ledger.stdout))
        self.assertIsNone(ledger.poll())
        (self.folder / "passwd").write_text(ENTRY)
        self.assertIn(b"pay 5", ledger.communicate(timeout=PATIENCE)[0])

    def test_a_user_whose_groups_it_lacks_for_a_moment_is_served_afterwards(self):
        (self.folder / "passwd").write_text(f"ledger:x:{USER}:{USER}::/:/bin/false\n")
        (self.folder / "group").touch()
        self.start_node(GROUP)
        ledger = self.as_ledger("tail", "--count", "1")
        advice = f"add user {USER} to group".encode()
        eventually(lambda: advice in self.as_ledger("consumer", "list").communicate(timeout=PATIENCE)[0])
        (self.folder / "group").write_text(f"node:x:{GROUP}:ledger\n")
        self.assertIn(b"pay 5", ledger.communicate(timeout=PATIENCE)[0])

    def test_a_user_is_not_denied_while_a_local_groups_remote_members_are_unknown(self):
        (self.folder / "passwd").write_text(f"ledger:x:{USER}:{USER}::/:/bin/false\n")
        (self.folder / "group").write_text(f"node:x:{GROUP}:\n")
        self.start_node(GROUP)
        ledger = self.as_ledger("tail", "--count", "1")
        self.assertTrue(any(b"add user" in line for line in ledger.stdout))
        (self.folder / "group").write_text(f"node:x:{GROUP}:ledger\n")
        self.assertIn(b"pay 5", ledger.communicate(timeout=PATIENCE)[0])

    def start_beside_a_silent_source(self, sources):
        """The source `hesiod` begins by reading its configuration, which is a pipe."""
        users = {"ledger": USER} | {f"stranger{user}": user for user in STRANGERS}
        (self.folder / "passwd").write_text("".join(f"{name}:x:{user}:{user}::/:\n" for name, user in users.items()))
        (self.folder / "group").write_text(f"node:x:{GROUP}:ledger\n")
        os.mkfifo(self.folder / "hesiod.conf")
        self.start_node(GROUP, sources)

    def connect_as(self, user):
        os.seteuid(user)
        try:
            connection = self.enterContext(socket.create_connection(self.address.split(":"), PATIENCE))
        finally:
            os.seteuid(0)
        connection.sendall(b"PRI")
        return connection

    def test_a_member_in_the_local_files_does_not_wait_for_a_silent_source(self):
        self.start_beside_a_silent_source("files hesiod")
        self.assertIn(b"pay 5", self.as_ledger("tail", "--count", "1").communicate(timeout=PATIENCE)[0])
        strangers = [self.connect_as(user) for user in STRANGERS]
        self.assertTrue(select.select(strangers, [], [], PATIENCE)[0], "the threads for look-ups do not run out")
        self.assertIn(b"pay 5", self.as_ledger("tail", "--count", "1").communicate(timeout=PATIENCE)[0])

    def test_a_stranger_cannot_crowd_out_a_user_who_waits_for_a_slow_one(self):
        self.start_beside_a_silent_source("hesiod files")
        ledger = self.connect_as(USER)
        self.save()  # so the node has heard the ledger
        strangers = [self.connect_as(STRANGERS[0]) for _ in range(70)]
        self.assertTrue(select.select(strangers, [], [], PATIENCE)[0], "none is sent away")

        def is_answered():
            os.close(os.open(self.folder / "hesiod.conf", os.O_RDWR))  # whoever reads it finds it empty
            return select.select([ledger], [], [], 0)[0]

        eventually(is_answered)
        self.assertTrue(ledger.recv(1))

    def test_a_user_who_was_denied_is_judged_anew(self):
        (self.folder / "passwd").write_text(f"ledger:x:{USER}:{USER}::/:/bin/false\n")
        (self.folder / "group").write_text(f"node:x:{GROUP}:\n")
        self.start_node(GROUP)
        node = self.enterContext(tallyrun.Node(self.address, timeout=PATIENCE))

        def is_denied():
            os.seteuid(USER)
            try:
                return not node.describe()
            except tallyrun.Error:
                return True
            finally:
                os.seteuid(0)

        self.assertTrue(is_denied())
        (self.folder / "group").write_text(f"node:x:{GROUP}:ledger\n")
        eventually(lambda: not is_denied())

    def test_on_a_unix_socket_the_groups_of_the_process_count(self):
        for name in "passwd", "group":
            (self.folder / name).touch()
        self.config.write_text(self.config.read_text().replace(self.address, f"unix:{self.folder}/api"))
        self.address = f"unix:{self.folder}/api"
        self.start_node()
        ledger = self.as_ledger("tail", "--count", "1", groups=f"--groups={os.getegid()}")
        self.assertIn(b"pay 5", ledger.communicate(timeout=PATIENCE)[0])


@unittest.skipUnless(os.geteuid() == 0, "needs a second user")
class HeldPorts(unittest.TestCase):
    # In a network of its own, where the default ports are free.
    SCRIPT = """import errno, os, socket, subprocess, sys
program, config = sys.argv[1:]
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
places = [("127.0.0.1", 7401), ("127.0.0.1", 7402)]
if os.path.exists("/proc/net/if_inet6") and open("/proc/net/if_inet6").read():
    places += [("::1", 7401), ("::1", 7402)]
squatter = socket.create_server(places[1])
holder = subprocess.Popen([program, "hold-port", "--config", config], stdout=subprocess.PIPE)
try:
    for _ in places[1:]:
        holder.stdout.readline()
    squatter.close()
    holder.stdout.readline()
    os.seteuid(65534)
    for place in places:
        try:
            socket.create_server(place, family=socket.AF_INET6 if ":" in place[0] else socket.AF_INET, reuse_port=True)
            sys.exit(f"another user listens on {place}")
        except OSError as error:
            assert error.errno == errno.EADDRINUSE, error
finally:
    os.seteuid(0)
    holder.kill()
    holder.wait()
"""

    def test_are_those_of_the_api_and_of_http_on_both_addresses_of_localhost(self):
        (member,) = lay_out(self, 1)
        text = member.config.read_text()
        for table, port in ("api", 7401), ("http", 7402):
            text = text.replace(tomllib.loads(text)[table]["listen"], f"127.0.0.1:{port}")
        member.config.write_text(text)
        run("unshare", "--net", "/usr/bin/python3", "-Ic", self.SCRIPT, PROGRAM, member.config)


class Http(unittest.TestCase):
    def test_on_loopback_it_answers_to_no_name_that_a_stranger_could_point_there(self):
        (member,) = start(lay_out(self, 1))
        address = tomllib.loads(Path(member.config).read_text())["http"]["listen"]
        own = dict.fromkeys([address, "localhost", "LocalHost:8080", "[::1]", "[::1]:80"], 200)
        for host, code in (own | dict.fromkeys(["evil.example:80", "127.0.0.1.example", "unix:80"], 403)).items():
            connection = http.client.HTTPConnection(address, timeout=PATIENCE)
            self.addCleanup(connection.close)
            connection.request("GET", "/", headers={"hOsT": host})
            self.assertEqual(connection.getresponse().status, code, host)


if __name__ == "__main__":
    unittest.main()
