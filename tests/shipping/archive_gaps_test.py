"""An archive, or a reader that begins at a time, leaves nothing out in silence."""

import hashlib
import os
import shutil
import subprocess
import time
import unittest
from datetime import datetime, timezone
from unittest import mock

import grpc
from archives import ArchiveCase
from network import PATIENCE, PROGRAM, eventually, run, start
from tallyrun.v1.audit_pb2 import ArchiveIndex, FetchBlocksRequest
from tallyrun.v1.audit_pb2_grpc import AuditStub


class Gaps(ArchiveCase):
    def test_an_archive_does_not_go_on_behind_a_lost_file(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        shutil.rmtree(self.home / "archive/0")
        self.save("b")
        self.assertIn("000000.blocks is missing", self.archive(expect=1))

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

    def test_an_archive_that_rests_stays_in_one_piece_though_the_order_fills_idle_streams(self):
        self.begin("1 h", "--ordered")
        for member in self.origin, self.other, self.auditor:
            self.at(member, "submit", "--wait", "all", "before")
        self.archive()
        self.enact("set-retention", "1 s")
        self.save(*map(str, range(20)))
        self.wait_for_trim(self.auditor)
        time.sleep(8)  # in which nothing more may be trimmed
        self.archive()
        self.assertEqual([stream.origin for stream in self.index().streams], [0, 1, 2])
        self.read("verify")

    def test_a_backup_that_lacks_only_trimmed_entries_needs_no_old_certificate(self):
        self.begin("1 h", "--ordered")
        self.save("before")
        self.archive()
        shutil.copytree(self.home / "archive", self.home / "backup")
        backed_up = self.index().streams[0].end
        audit = AuditStub(self.enterContext(grpc.insecure_channel(self.auditor.address)))

        def order_more():
            self.at(self.other, "submit", "--wait", "all", "to be ordered")

        def has_archived_entries():
            order_more()
            self.archive()
            return self.index().streams[0].end.height > backed_up.height

        def has_trimmed_those():
            order_more()
            oldest = audit.FetchBlocks(FetchBlocksRequest(or_oldest=True), PATIENCE).begin
            return oldest.height == self.index().streams[0].end.height

        self.at(self.auditor, "consumer", "set", "books", "--next", "node1=1", "--only-these-streams")  # keeps those
        eventually(has_archived_entries, "entries")
        self.enact("set-retention", "1 s")
        eventually(has_trimmed_those, "their trim")
        shutil.rmtree(self.home / "archive")
        (self.home / "backup").rename(self.home / "archive")
        self.archive()

        index = self.index()
        self.assertEqual([stream.origin for stream in index.streams].count(0), 2)
        del index.certificates[1:]  # as if their keys were retired
        self.replace_index(index)
        self.assertIn("node0: batches 1 to 1 are intact", self.read("verify"))

    def test_an_archive_goes_on_past_a_gap_and_names_it(self):
        self.begin_archived("before", "1 s")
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
        self.assertIn("lacks batches 2 to 2", self.read("tail", "--count", 2, "--archive", expect=1))

    def test_another_members_node_makes_no_gap_of_what_the_archives_own_keeps(self):
        self.begin_archived("before", "1 s")
        self.auditor.stop()
        self.enact("suspend", "node2")
        start([self.auditor])
        self.save("kept")
        eventually(lambda: self.auditor.node.status().members[0].next_committed == 3, "the commit")
        self.wait_for_trim(self.other, first=3)
        self.enact("set-retention", "1 h")
        self.save("after")
        self.assertIn("go on at node2", self.at(self.other, "archive", "archive", "--once", expect=1))
        self.assertFalse(self.other.node.consumers())
        eventually(lambda: self.auditor.node.status().members[0].next_committed == 4, "the commit")
        self.archive()
        self.assertEqual(self.read("tail", "--raw", "--archive"), "before\nkept\nafter\n")

    def test_an_archive_can_move_to_a_node_that_has_all_that_it_lacks(self):
        self.begin("1 h")
        self.save("before")
        self.at(self.other, "archive", "archive", "--once")
        self.archive()
        self.at(self.other, "consumer", "remove", "archive")
        shutil.copytree(self.home / "archive", self.home / "backup")
        self.save("missed")
        self.archive()
        self.enact("set-retention", "1 s")
        self.wait_for_trim(self.auditor, first=3)
        self.assertIn("before 3 are trimmed", self.archive("backup", expect=1))

    def test_a_finished_archive_does_not_move_the_consumer_of_its_successor(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        self.at(self.auditor, "consumer", "remove", "archive")
        self.archive("successor")
        self.save("b")
        self.assertIn("another reader", self.archive(expect=1))
        self.assertEqual(self.auditor.node.consumers()[0].cursor.positions[0].next_sequence, 2)

    def leave_as_an_earlier_release_would(self):
        index = self.index()
        index.ClearField("mark")
        index.ClearField("home")
        self.replace_index(index)

    def test_nor_if_both_are_of_an_earlier_release(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        self.leave_as_an_earlier_release_would()
        self.at(self.auditor, "consumer", "remove", "archive")
        self.save("b")
        self.at(self.auditor, "tail", "--consumer", "archive", "--from", "oldest", "-n", 2)
        self.save("c")
        self.assertIn("another reader", self.archive(expect=1))
        self.assertEqual(self.auditor.node.consumers()[0].cursor.positions[0].next_sequence, 3)

    @unittest.expectedFailure
    def test_a_backup_that_ends_before_the_upgrade_goes_on(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        self.leave_as_an_earlier_release_would()
        backup = self.index()
        self.at(self.auditor, "consumer", "remove", "archive")
        self.save("b")
        self.at(self.auditor, "tail", "--consumer", "archive", "--from", "oldest", "-n", 2)
        self.replace_index(backup)
        self.archive()

    def test_a_backup_from_before_the_upgrade_goes_on(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        self.leave_as_an_earlier_release_would()
        self.at(self.auditor, "consumer", "remove", "archive")
        backup = self.index()
        self.save("b")
        self.archive()
        self.replace_index(backup)
        self.archive()

    def test_a_finished_archive_gets_its_beginning_signed_and_no_gap(self):
        self.begin_late()
        index = self.index()
        index.ClearField("trim_notes")
        self.replace_index(index)
        self.at(self.auditor, "consumer", "remove", "archive")
        self.save("later")
        self.enact("set-retention", "1 s")
        self.wait_for_trim(self.auditor, first=4)
        self.assertIn("begin a new archive", self.archive(expect=1))
        self.assertFalse(self.auditor.node.consumers())
        self.assertIn("node2 had trimmed the earlier ones", self.read("verify"))

    def test_an_earlier_release_is_told_that_it_cannot_read_the_blocks(self):
        self.begin("1 h")
        self.origin.stop()
        start([self.origin])
        self.save("a")
        self.archive()
        self.assertEqual(self.index().format, 2)

    def test_an_archive_whose_first_cut_had_no_streams_gets_them_later(self):
        self.begin("1 s")
        self.save("trimmed")
        self.wait_for_trim(self.auditor)
        self.enact("set-retention", "1 h")
        self.save("kept")
        index = ArchiveIndex(format=1, network=self.auditor.node.cut().network, begun=True).SerializeToString()
        self.auditor.node.commit("archive", {})
        (self.home / "archive").mkdir()
        (self.home / "archive/index").write_bytes(index + hashlib.sha256(index).digest())
        self.insist(self.auditor, "archive", "archive", "--once")
        self.assertIn("batches 2 to 2 are intact", self.read("verify"))

    def test_an_archive_that_is_cut_does_not_pass_for_one_that_began_late(self):
        self.begin_late()
        self.assertIn("node2 had trimmed the earlier ones", self.read("verify"))
        index = self.index()
        index.streams[0].begin.CopyFrom(index.streams[0].end)
        index.streams[0].file_position = 0
        for cover in (lambda: None, lambda: setattr(index.trim_notes[0], "height", 99), index.trim_notes.pop):
            cover()
            self.replace_index(index)
            self.assertIn("lacks batches 1 to 2 of node0", self.read("verify", expect=1))

    def test_a_stream_that_is_emptied_does_not_pass(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        index = self.index()
        index.streams[0].end.CopyFrom(index.streams[0].begin)
        index.streams[0].file_position = 0
        self.replace_index(index)
        self.assertIn("node0: FAILED", self.read("verify", expect=1))

    def test_an_earlier_releases_archive_gets_its_beginning_signed(self):
        self.begin_late()
        index = self.index()
        index.ClearField("trim_notes")
        index.ClearField("home")
        self.replace_index(index)
        self.archive()
        self.assertIn("node2 had trimmed the earlier ones", self.read("verify"))

    def test_a_reader_is_told_that_an_archive_may_begin_after_its_time(self):
        self.begin_late()
        self.assertIn("begins at batch 2 of node0", self.read("tail", "--since", "2001-02-03", "--archive"))
        self.assertEqual(self.read("tail", "--since", "2201-02-03", "--archive"), "")

    def test_a_second_archive_does_not_move_the_consumer_of_the_first(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        self.assertIn("--consumer", self.archive("second", expect=1))

    def test_nor_does_it_take_that_consumer_after_the_node_has_lost_its_disk(self):
        self.begin("1 h")
        self.save("a")
        self.archive()
        self.auditor.stop()
        shutil.rmtree(self.auditor.home / "data")
        start([self.auditor])
        self.assertIn("--consumer", self.archive("second", expect=1))

    def test_nor_if_the_voters_have_abbreviated_its_name(self):
        self.begin("1 h")
        self.save("a")
        words = "--once", "--consumer", "a" * 64
        self.at(self.auditor, "archive", "archive", *words)
        for number in range(20):
            self.auditor.node.commit(f"{number:060}", {})
        self.auditor.stop()
        shutil.rmtree(self.auditor.home / "data")
        start([self.auditor])
        self.assertIn("--consumer", self.at(self.auditor, "archive", "second", *words, expect=1))

    def test_a_backup_holds_back_a_stream_that_has_begun_since(self):
        self.begin("1 h")
        self.archive()
        shutil.copytree(self.home / "archive", self.home / "backup")
        self.save("a" * 5000)
        self.archive()
        command = PROGRAM, "archive", "backup", "--once", "--config", self.auditor.config
        run("prlimit", "--fsize=4000", *command, cwd=self.home, expect=1)
        self.assertEqual({it.next_sequence for it in self.auditor.node.consumers()[0].cursor.positions}, {1})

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
        self.assertIn("lacks batches 1 to 1 of node0\n", self.read("verify", expect=1))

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
        self.assertEqual({it.next_sequence for it in self.auditor.node.seek(since).values()}, {1})


if __name__ == "__main__":
    unittest.main()
