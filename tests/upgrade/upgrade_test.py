"""Real nodes on the stores of earlier releases. The rosters fix the ports, so it runs in a network of its own."""

import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import tomllib
import unittest
from base64 import b64decode
from pathlib import Path

from deadlines import watch
from faults import power
from make_backlog_fixture import ABSENT, PRESENT
from network import eventually
from old_network import RECORDS, STAYERS, Network

BUILD = Path(os.environ["TALLYRUN_BUILD"])
DISK_FORMAT = 9
TORN = "torn"


def setUpModule():
    links = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "up"]))
    assert [link["ifname"] for link in links if link] == ["lo"], "run this with ctest, which makes a network namespace"


def in_order(batches):
    """Each stream keeps the order in which it was read."""
    fields = ("origin", "sequence", "producer", "producer_sequence", "payload_base64")
    return [tuple(batch[field] for field in fields) for batch in sorted(batches, key=lambda batch: batch["origin"])]


def is_migrated(data):
    copies = [path.read_bytes() for pattern in ("*/record-*", "*/manifest.*") for path in data.glob(pattern)]
    return all(copy[4] == DISK_FORMAT for copy in copies if copy.startswith(b"TALY"))


class Unpacked(unittest.TestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tallyrun-")))
        subprocess.run(["tar", "-xf", Path(__file__).with_name(f"{self.fixture}.tar.gz"), "-C", folder], check=True)
        # A new boot, without the marks that the last test's nodes left.
        os.environ["RUNTIME_DIRECTORY"] = self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.expected = json.loads((folder / "expected.json").read_text())
        self.network = self.enterContext(Network(BUILD / "bin/tallyrun", folder))
        watch(self, self.network.describe)


class OpensWhole:
    feature_level = 0

    def test_opens_whole_and_goes_on(self):
        self.assertEqual(self.network.run("verify", "node2").count(TORN), 2)
        self.check_whole()

    def test_outlives_a_loss_of_power_at_each_step(self):
        for node in ("node0", "node2"):
            data = self.network.folder / node / "data"
            for steps in itertools.takewhile(lambda _: not is_migrated(data), range(1000)):
                self.lose_power(node, data, steps)
            self.assertTrue(is_migrated(data) and steps > 20, steps)
        self.check_whole()

    def lose_power(self, node, data, steps):
        with tempfile.TemporaryDirectory(dir=self.network.folder) as unlinked:
            log = Path(unlinked, "log")
            power.forget(log)
            settings = {"AUDIT_DATA": data, "AUDIT_UNDO_LOG": log, "AUDIT_UNLINKED": unlinked, "AUDIT_DIE_AFTER": steps}
            settings |= {"LD_PRELOAD": BUILD / "audit/libaudit_undo_log.so", "ASAN_OPTIONS": "verify_asan_link_order=0"}
            self.network.launch(node, os.environ | {name: str(value) for name, value in settings.items()})
            self.assertEqual(self.network.nodes[node].wait(120), -signal.SIGKILL)
            power.lose_power(log, self.network.folder, random.Random(steps))

    def check_whole(self):
        network, batches = self.network, self.expected["batches"]
        network.start(*STAYERS)
        for node in STAYERS:
            self.assertEqual(network.extents(node), self.expected["extents"])
            self.assertEqual(in_order(network.ask(node, "tail", "--count", len(batches))), in_order(batches))
            # A node that took its disk for a wiped one would get the batches back from its peers.
            self.assertNotRegex((network.folder / f"{node}.log").read_text(), "recover|damage[^d]")
        self.check_consumers()
        self.check_retries()
        self.check_goes_on()
        network.stop(*STAYERS)
        self.assertNotIn(TORN, network.run("verify", "."))

    def check_consumers(self):
        for consumer in self.expected["consumers"]:
            unread = [
                batch
                for batch in self.expected["batches"]
                if f"node{batch['origin']}" in consumer["origins"] and batch not in consumer["taken"]
            ]
            options = ["--consumer", consumer["name"], "--count", len(unread), *consumer["filters"]]
            self.assertEqual(in_order(self.network.ask(consumer["node"], "tail", *options)), in_order(unread))

    def check_retries(self):
        for node in STAYERS:
            for receipt in self.expected["receipts"][node]:
                number = receipt["sequence"]
                [again] = self.network.ask(node, "submit", "--repeat", number, f"{node} pays {number}")
                self.assertEqual({field: again[field] for field in receipt}, receipt)
            # Only the floor remembers this one.
            self.network.attempt("submit", "--repeat", 1, f"{node} pays 1", "--config", f"{node}/node.toml")
            self.assertEqual(self.network.extents(node), self.expected["extents"])

    def check_goes_on(self):
        network = self.network
        self.assertTrue(network.propose("set", "node0", "--weight", 2))
        network.enact()
        lines = network.run("--version").splitlines()
        release, level = lines[0].split()[-1], int(lines[-1].split()[-1])
        status = network.status("node0")
        self.assertEqual({(it["version"], it["feature_level"]) for it in status["members"]}, {(release, level)})
        self.assertEqual(status["roster_feature_level"], self.feature_level)
        self.assertEqual(network.at("node0", "status").count(f"  {release}\n"), len(STAYERS))
        self.assertTrue(network.propose("set", "node0", "--weight", 3))
        if level > self.feature_level:
            self.assertTrue(network.propose("set-feature-level", level, "--amend"))
        # Nobody listens at the first, so after the restart the others must find the second.
        address = tomllib.loads((network.folder / "node1/node.toml").read_text())["network"]["listen"]
        self.assertTrue(network.propose("set", "--address", "127.0.0.2:9", "--address", address, "node1", "--amend"))
        self.assertTrue(network.propose("set-quorum-share", "majority", "--amend"))
        network.enact()
        grown = dict(self.expected["extents"])
        for node in STAYERS:
            [receipt] = network.ask(node, "submit", "--wait", "all", "--timeout", 120, "after the upgrade")
            first, end = grown[node]
            self.assertEqual(receipt["sequence"], end)
            grown[node] = [first, end + 1]
        network.stop(*STAYERS)
        network.start(*STAYERS)
        eventually(lambda: all(network.extents(node) == grown for node in STAYERS), "the new batches")


class Format6(OpensWhole, Unpacked):
    fixture, feature_level = "141f985d", 1

    def test_its_certificates_and_its_archive_verify_under_the_keys_of_their_time(self):
        said = self.network.run("verify", "payment.json", "--payload", "payment", "--roster", "roster.toml")
        self.assertIn("valid: batch 10 of node1", said)
        self.assertIn("valid: 4 tips", self.network.run("verify", "cut.json", "--roster", "roster.toml"))
        self.assertEqual(self.archived("roster.toml"), in_order(self.expected["batches"]))

    def test_its_archive_goes_on_and_its_records_and_its_suspension_remain(self):
        network = self.network
        network.start(*STAYERS)
        words = "tail", "--records", "--json", "--origin", "node0", "--count", len(RECORDS)
        ran = network.attempt(*words, "--config", "node2/node.toml")
        # The batches before the envelope are plain ones.
        self.assertEqual(ran.returncode, 1, ran.stderr)
        self.assertEqual(ran.stderr.splitlines()[-1], "tallyrun: not every batch could be unpacked; see above")
        read = map(json.loads, ran.stdout.splitlines())
        self.assertEqual([b64decode(it["payload_base64"]).decode() for it in read if "unreadable" not in it], RECORDS)
        self.assertEqual([it["name"] for it in network.status("node0")["members"] if it["suspended"]], ["node2"])
        network.at("node1", "submit", "--timeout", 120, "after the upgrade")
        network.at("node1", "archive", "archive", "--once")
        batches = network.ask("node1", "tail", "--count", len(self.expected["batches"]) + 1)
        self.assertEqual(self.archived("governed.toml"), in_order(batches))

    def archived(self, roster):
        self.network.run("verify", "archive", "--roster", roster)
        lines = self.network.run("tail", "--archive", "archive", "--roster", roster, "--json").splitlines()
        return in_order(map(json.loads, lines))


class Format7(Format6):
    fixture = "02578b0a"


class Format8(Format6):
    fixture, feature_level = "b283505f", 2


class Format9(Format6):
    fixture, feature_level = "09618f2c", 3
    test_outlives_a_loss_of_power_at_each_step = None  # of a migration, and this format has none


class Format9AtLevel4(Format9):
    fixture, feature_level = "2265124f", 4


class Format5(OpensWhole, Unpacked):
    fixture = "a2d779ac"


class Format5WithRevokedProducers(Unpacked):
    fixture = "a2d779ac-revoked"

    def test_the_voters_set_boundaries_and_a_wiped_member_gets_every_batch(self):
        network, batches = self.network, self.expected["batches"]
        network.start(*STAYERS)
        for node in STAYERS:
            self.assertEqual(in_order(network.ask(node, "tail", "--count", len(batches))), in_order(batches))
        network.stop("node0")
        shutil.rmtree(network.folder / "node0/data")
        network.start("node0")
        self.assertEqual(in_order(network.ask("node0", "tail", "--count", len(batches))), in_order(batches))
        self.assertNotEqual(network.attempt("submit", "too late", "--config", "node2/node.toml").returncode, 0)


class Format3(OpensWhole, Unpacked):
    fixture = "88358b7"


class ADiskLostInTheUpgrade(Unpacked):
    fixture = "a2d779ac"

    def test_its_consumer_is_remembered_and_does_not_read_again(self):
        shutil.rmtree(self.network.folder / "node0/data")
        self.network.start(*STAYERS)
        eventually(lambda: len(self.network.ask("node0", "consumer", "list")) == 1, "the lost consumer")
        [name] = [consumer["name"] for consumer in self.expected["consumers"] if consumer["node"] == "node0"]
        resumed = self.network.attempt("tail", "--consumer", name, "--count", 1, "--config", "node0/node.toml")
        self.assertEqual(resumed.stdout, "")
        self.assertIn(f"cannot tell how far '{name}' has read", resumed.stderr)


class ADiskOfFormat7LostInTheUpgrade(ADiskLostInTheUpgrade):
    fixture = "02578b0a"


class ADiskOfFormat8LostInTheUpgrade(ADiskLostInTheUpgrade):
    fixture = "b283505f"


class ABacklogOfFormat8(Unpacked):
    """Some copies begin above the floor, since that release left a backlog to four keepers."""

    fixture = "b283505f-backlog"

    def test_waits_for_the_absent_member_and_is_then_trimmed(self):
        self.check_backlog()

    def test_so_it_does_if_that_member_has_lost_its_replicas(self):
        shutil.rmtree(self.network.folder / ABSENT / "data/replicas")
        self.check_backlog()

    def check_backlog(self):
        network, owed = self.network, self.expected["owed"]
        for node in PRESENT:
            network.launch(node)
        # All have rebooted, so they would wait for the absent member.
        for node in PRESENT:
            ways = (("declare-current",), ("status", "--wait", 1))
            config = "--config", f"{node}/node.toml"
            eventually(lambda: any(network.attempt(*words, *config).returncode == 0 for words in ways), node)
        eventually(lambda: network.status("node0")["pinned_by"] == [len(PRESENT)], "the absent member to be named")
        for node, before in self.expected["extents"].items():
            for origin, (first, end) in network.extents(node).items():
                self.assertLessEqual(first, before[origin][0])
                self.assertEqual(end, before[origin][1])
        network.start(ABSENT)
        read = network.ask(ABSENT, "tail", "--consumer", "books", "--count", len(owed))
        self.assertEqual([b64decode(batch[-1]).decode() for batch in in_order(read)], owed)
        for node in (*PRESENT, ABSENT):
            eventually(lambda: all(first == end for first, end in network.extents(node).values()), f"{node} to trim")


class Format3WithARetiredKey(Unpacked):
    fixture = "88358b7-retired-key"

    def test_is_refused_and_left_for_its_own_release(self):
        def contents():
            return {path: path.read_bytes() for path in self.network.folder.glob("node0/data/*/*")}

        before = contents()
        for command in (("node", "--config", "node0/node.toml"), ("roster", "log", "--roster", "governed.toml")):
            self.assertIn("format 3 that retires a key", self.network.attempt(*command).stderr)
        self.assertEqual(contents(), before)


if __name__ == "__main__":
    unittest.main()
