"""A command refuses a file that would cost it far more than its size."""

import hashlib
import os
import tomllib
import unittest
from subprocess import PIPE, STDOUT, Popen

from network import PROGRAM, lay_out, run, scratch
from tallyrun.v1.audit_pb2 import ArchiveIndex

SIZE = 4_000_000
SCENARIO = """name = "large"
warmup_s = 1
measure_s = 1
network = { regions = ["a"], rtt_ms = [[1]] }
load = { batch_bytes = [1, 2] }
sites = [{ region = "a", count = %d, uplink_mbit = 100, downlink_mbit = 100, offered_mb_s = 10 }]
"""


def filled(filling, head="", tail=""):
    return head + filling * (SIZE // len(filling)) + tail


class Costly(unittest.TestCase):
    def setUp(self):
        self.folder = scratch(self)

    def refuse(self, *words):
        """What it says, and its peak of memory in kB."""
        with Popen([PROGRAM, *words], stdout=PIPE, stderr=STDOUT, text=True) as command:
            said = command.stdout.read()
            _, status, usage = os.wait4(command.pid, 0)
        self.assertEqual(os.waitstatus_to_exitcode(status), 1, words)
        return said, usage.ru_maxrss

    def test_toml_of_many_values_or_deep_tables_costs_no_more_than_spaces(self):
        file = self.folder / "file.toml"
        for words in ("roster", "log", "--roster"), ("status", "--config"), ("plan",):
            file.write_text(filled(" ", "# rtt_ms\n", "a = 1"))
            _, usual_kb = self.refuse(*words, file)
            for parts in ("a.", "", "a = 1"), ("0,", "a = [", "]"), ("{},", "member = [", "]"):
                with self.subTest(words=words, parts=parts):
                    file.write_text("# rtt_ms\n" + filled(*parts))
                    self.assertLess(self.refuse(*words, file)[1], usual_kb + 30_000)

    def test_a_pipe_is_not_read_until_the_memory_ends(self):
        for words in ("roster", "log", "--roster"), ("status", "--config"):
            with Popen(["head", "--bytes=100M", "/dev/zero"], stdout=PIPE) as zeros:
                self.assertIn("has more than", run(PROGRAM, *words, "/dev/stdin", stdin=zeros.stdout, expect=1))

    def test_a_short_scenario_cannot_ask_for_a_huge_network(self):
        file = self.folder / "scenario.toml"
        file.write_text(SCENARIO % 10_000)
        self.assertIn("count", self.refuse("plan", file)[0])
        file.write_text(SCENARIO % 4000 + '[[events]]\nat_s = 0\ndo = "cut"\nsites = [0]\n' * 3000)
        self.assertIn("events", self.refuse("plan", file)[0])

    def verify_archive(self, roster, index):
        (self.folder / "index").write_bytes(index + hashlib.sha256(index).digest())
        return self.refuse("verify", self.folder, "--roster", roster)

    def test_an_archives_index_of_empty_entries_costs_no_more_than_a_damaged_one(self):
        roster = lay_out(self, 1)[0].home.parent / "roster.toml"
        _, usual_kb = self.verify_archive(roster, bytes(SIZE))
        for empty in ArchiveIndex(streams=[{}]), ArchiveIndex(certificates=[{}]), ArchiveIndex(trim_notes=[{}]):
            index = ArchiveIndex(format=2).SerializeToString() + empty.SerializeToString() * (SIZE // 2)
            self.assertLess(self.verify_archive(roster, index)[1], usual_kb + 30_000)

    def test_an_archives_index_cannot_have_countless_files_looked_for(self):
        roster = lay_out(self, 1)[0].home.parent / "roster.toml"
        begin = {"hash": bytes(32), "next_sequence": 1}
        streams = [{"origin": origin, "begin": begin, "end": begin | {"bytes": 1 << 50}} for origin in range(500)]
        network = bytes.fromhex(tomllib.loads(roster.read_text())["network"])
        index = ArchiveIndex(format=2, network=network, streams=streams)
        said, _ = self.verify_archive(roster, index.SerializeToString())
        self.assertIn("500 of 500 streams did not pass", said)
        self.assertNotRegex(said, r"and \d{3,} more")


if __name__ == "__main__":
    unittest.main()
