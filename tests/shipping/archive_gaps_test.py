"""An archive, or a reader that begins at a time, leaves nothing out in silence."""

import hashlib
import os
import shutil
import subprocess
import time
import unittest
from datetime import datetime, timezone
from unittest import mock

from network import PATIENCE, PROGRAM, eventually, lay_out, run, start
from tallyrun.v1.audit_pb2 import ArchiveIndex


class Gaps(unittest.TestCase):
    def begin(self, retention):
        self.origin, self.other, self.auditor = start(lay_out(self, 3, "--retention", retention))
        self.home = self.origin.home.parent

    def at(self, member, *words, **options):
        return run(PROGRAM, *words, "--config", member.config, cwd=self.home, **options)

    def save(self, *words):
        self.at(self.origin, "submit", "--wait", "all", *words)

    def archive(self, folder="archive", **options):
        return self.at(self.auditor, "archive", folder, "--once", **options)

    def enact(self, *words):
        run(PROGRAM, "roster", *words, cwd=self.home)
        self.apply()

    def apply(self):
        run(PROGRAM, "roster", "sign", "--yes", "--key", "governors/a.key", "governors/b.key", cwd=self.home)
        self.at(self.origin, "roster", "apply")

    def wait_for_trim(self, *members, first=2):
        eventually(lambda: all(each.node.status().members[0].first_sequence == first for each in members), "a trim")

    def test_an_archive_does_not_go_on_behind_a_lost_file(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        shutil.rmtree(self.home / "archive/0")
        self.save("b")
        self.assertIn("000000.blocks is missing", self.archive(expect=1))

    def read(self, *words, **options):
        return run(PROGRAM, *words, "archive", "--roster", "roster.toml", cwd=self.home, **options)

    def insist(self, member, *words):
        command = [PROGRAM, *words, "--config", member.config]
        eventually(lambda: subprocess.run(command, cwd=self.home, capture_output=True).returncode == 0, words)

    def test_an_archive_stops_when_its_folder_is_moved(self):
        self.begin("1 h")
        self.save("a")
        command = [PROGRAM, "archive", self.home / "archive", "--config", self.auditor.config]
        archiver = self.enterContext(subprocess.Popen(command))
        self.addCleanup(archiver.kill)

        def positions():
            return [p.next_sequence for each in self.auditor.node.consumers() for p in each.cursor.positions]

        eventually(lambda: 2 in positions(), "the archive's commit")
        (self.home / "archive").rename(self.home / "away")
        self.save("b")
        eventually(lambda: archiver.poll() is not None or 3 in positions(), "the archive's next round")
        self.assertNotIn(3, positions())
        self.assertEqual(archiver.wait(PATIENCE), 1)
        self.archive("away")
        self.assertIn("batches 1 to 2", run(PROGRAM, "verify", "away", "--roster", "roster.toml", cwd=self.home))

    def test_an_archive_with_a_closed_stream_outlasts_new_keys(self):
        self.begin("1 h")
        self.at(self.other, "submit", "--wait", "all", "last words")
        self.enact("remove", "node1")
        self.other.stop()
        self.insist(self.origin, "roster", "close", "node1", "--trim")
        self.archive()
        self.apply()
        for member in (self.origin, self.auditor):
            self.save("under an old key")
            eventually(lambda: self.auditor.node.status().roster_version == self.origin.node.status().roster_version)
            self.at(member, "member", "rotate-key")
            self.apply()
            self.insist(member, "member", "finish-rotation")
            self.insist(member, "roster", "retire-keys", member.home.name)
            self.apply()
        self.save("under a new key")
        self.archive()
        self.assertIn("last words", self.read("tail", "--raw", "--archive"))

    def test_an_archive_goes_on_past_a_gap_and_names_it(self):
        self.begin("1 s")
        self.save("before")
        self.archive()
        self.auditor.stop()
        self.enact("suspend", "node2")
        self.save("missed")
        self.wait_for_trim(self.origin, self.other, first=3)
        self.enact("set-retention", "1 h")
        self.enact("reinstate", "node2")
        start([self.auditor])
        self.save("after")
        self.assertIn("before 3 are trimmed", self.archive(expect=1))
        self.insist(self.auditor, "archive", "archive", "--once")
        self.assertIn("lacks batches 2 to 2 of node0", self.read("verify", expect=1))
        self.assertIn("before\nafter\n", self.read("tail", "--raw", "--archive", expect=1))

    def test_an_archive_whose_first_cut_had_no_streams_gets_them_later(self):
        self.begin("1 s")
        self.save("trimmed")
        self.wait_for_trim(self.auditor)
        self.enact("set-retention", "1 h")
        self.save("kept")
        index = ArchiveIndex(format=1, network=self.auditor.node.cut().network, begun=True).SerializeToString()
        (self.home / "archive").mkdir()
        (self.home / "archive/index").write_bytes(index + hashlib.sha256(index).digest())
        self.insist(self.auditor, "archive", "archive", "--once")
        self.assertIn("batches 2 to 2 are intact", self.read("verify"))

    def test_a_second_archive_does_not_move_the_consumer_of_the_first(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        self.assertIn("--consumer", self.archive("second", expect=1))

    def test_a_single_run_waits_for_a_node_that_catches_up(self):
        self.begin("1 h")
        self.auditor.stop()
        (self.home / "large").write_bytes(bytes(1 << 20))
        self.at(self.origin, "submit", "--wait", "committed", "--file", *["large"] * 30)
        self.auditor.start()
        self.archive()
        self.assertIn("batches 1 to 30", run(PROGRAM, "verify", "archive", "--roster", "roster.toml", cwd=self.home))

    def test_an_archive_reports_a_streams_first_batches_that_a_suspension_has_cost(self):
        self.begin("1 s")
        self.archive()
        self.auditor.stop()
        self.enact("suspend", "node2")
        self.save("missed")
        self.wait_for_trim(self.origin, self.other)
        start([self.auditor])
        self.wait_for_trim(self.auditor)
        self.assertIn("before 2 are trimmed", self.archive(expect=1))

    def test_a_reader_is_told_of_trimmed_batches_that_may_be_of_its_time(self):
        self.begin("1 s")
        self.save("a")
        self.wait_for_trim(self.auditor)
        self.enact("set-retention", "1 h")
        self.save("b")
        tail = [self.auditor, "tail", "-n", 1, "--since", "2001-02-03"]
        self.assertIn("node0 before 2 are trimmed", self.at(*tail))
        self.assertIn("--from new", self.at(*tail, "--from", "new", expect=1))

    def test_a_time_without_a_zone_is_utc(self):
        self.begin("1 h")
        since = datetime.now(timezone.utc).replace(tzinfo=None)
        self.save("a")
        eventually(lambda: self.auditor.node.cut().tips, "the commit")
        self.addCleanup(time.tzset)
        self.enterContext(mock.patch.dict(os.environ, TZ="EST5"))
        time.tzset()
        self.assertEqual(self.auditor.node.seek(since), {})


if __name__ == "__main__":
    unittest.main()
