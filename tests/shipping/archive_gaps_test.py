"""An archive, or a reader that begins at a time, leaves nothing out in silence."""

import os
import shutil
import time
import unittest
from datetime import datetime, timezone
from unittest import mock

from network import PROGRAM, eventually, lay_out, run, start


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
        run(PROGRAM, "roster", "sign", "--yes", "--key", "governors/a.key", "governors/b.key", cwd=self.home)
        self.at(self.origin, "roster", "apply")

    def wait_for_trim(self, *members):
        eventually(lambda: all(each.node.status().members[0].first_sequence == 2 for each in members), "the trim")

    def test_an_archive_does_not_go_on_behind_a_lost_file(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        shutil.rmtree(self.home / "archive/0")
        self.save("b")
        self.assertIn("000000.blocks is missing", self.archive(expect=1))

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
