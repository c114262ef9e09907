"""A node's copy of a stream breaks off: at a gap, at damage, at a halt, or at the member's removal."""

import shutil
import signal
import subprocess
import unittest
from datetime import datetime, timezone

from archives import ArchiveCase
from network import PATIENCE, PROGRAM, Process, eventually, run, start, start_with_a_slow_clock


class Breaks(ArchiveCase):
    def begin_with_a_batch_to_archive(self, retention):
        self.begin_archived("archived", retention)
        self.save("held")
        eventually(lambda: self.auditor.node.cut().tips[0].tip.next_sequence == 3, "the commit")

    def archive_in_background(self):
        command = PROGRAM, "archive", self.home / "archive", "--config", self.auditor.config
        Process(self, self.home / "archive.log", *command).start()

    def await_archived(self, next_sequence):
        eventually(lambda: any(it.end.next_sequence == next_sequence for it in self.index().streams), "the archive")

    def test_an_archive_takes_what_no_voter_can_certify_and_so_lets_its_node_go_on(self):
        self.begin_with_a_batch_to_archive("1 s")
        self.auditor.stop(signal.SIGTERM)
        self.enact("suspend", "node2")
        self.save("missed")
        self.wait_for_trim(self.origin, self.other, first=4)
        for member in (self.origin, self.other):
            member.stop(signal.SIGTERM)
            start([member])
        self.enact("set-retention", "1 h")
        self.enact("reinstate", "node2")
        self.at(self.origin, "submit", "--wait", "committed", "after")
        self.auditor.start()
        self.archive_in_background()
        self.await_archived(5)
        self.assertIn("archived\nheld\nafter\n", self.read("tail", "--raw", "--archive", expect=1))
        self.assertIn("lacks batches 3 to 3", self.read("verify", expect=1))

    def return_with_a_gap(self):
        """The auditor's node keeps batch 2 for the archive, lacks batch 3, and has batch 4.

        Returns a time between batches 2 and 3.
        """
        self.begin_with_a_batch_to_archive("1 s")
        self.auditor.stop(signal.SIGTERM)
        self.enact("suspend", "node2")
        between = datetime.now(timezone.utc)
        self.save("missed")
        self.wait_for_trim(self.origin, self.other, first=4)
        self.enact("set-retention", "1 h")
        self.enact("reinstate", "node2")
        self.at(self.origin, "submit", "--wait", "committed", "--timeout", PATIENCE, "after")
        self.auditor.start()
        eventually(lambda: self.auditor.node.status().members[0].next_committed == 5, "the batch behind the gap")
        return between

    def test_a_reader_whose_time_lies_in_a_gap_is_told_and_begins_behind_it(self):
        since = self.return_with_a_gap().isoformat()
        command = PROGRAM, "tail", "--raw", "-n", 1, "--since", since, "--config", self.auditor.config
        said = run("timeout", PATIENCE, *command)
        self.assertIn("batches 3 to 3 of node0 are trimmed", said)
        self.assertIn("after\n", said)

    def test_a_gap_in_a_nodes_copy_is_no_damage_and_hides_none(self):
        self.return_with_a_gap()
        self.auditor.stop(signal.SIGTERM)
        replicas = self.auditor.home / "data/replicas"
        self.assertIn("without batches 3 to 3", run(PROGRAM, "verify", replicas))
        for file in replicas.glob("*.segment"):
            file.write_bytes(file.read_bytes().replace(b"held", b"lost"))
        self.assertIn("are damaged", run(PROGRAM, "verify", replicas, expect=1))

    def test_an_archive_keeps_what_its_node_has_kept_for_it_before_a_gap(self):
        self.return_with_a_gap()
        self.assertIn("before 4 are trimmed", self.archive(expect=1))
        self.insist(self.auditor, "archive", "archive", "--once")
        self.assertIn("archived\nheld\nafter\n", self.read("tail", "--raw", "--archive", expect=1))
        self.assertIn("lacks batches 3 to 3", self.read("verify", expect=1))

    def test_an_archive_takes_what_lies_before_damage_and_certifies_it_once_that_is_mended(self):
        self.begin_with_a_batch_to_archive("1 h")
        self.save("to be damaged")
        self.save("last")
        members = self.origin, self.other, self.auditor

        def rewrite(old, new):
            for member in members:
                member.stop(signal.SIGTERM)
            for file in self.home.glob("node*/data/*/*.segment"):
                file.write_bytes(file.read_bytes().replace(old, new))
            for member in members:
                member.start()

        rewrite(b"to be damaged", b"is now broken")
        self.archive_in_background()
        self.await_archived(3)
        self.assertIn("nothing proves that batch 2 of node0", self.read("verify", expect=1))
        rewrite(b"is now broken", b"to be damaged")
        self.await_archived(5)
        self.assertIn("batches 1 to 4 are intact", self.read("verify"))

    def remove_the_auditor(self):
        self.begin_with_a_batch_to_archive("1 h")
        self.enact("remove", "node2")
        eventually(lambda: self.auditor.node.status().state == "removed", "the removal")
        self.auditor.stop(signal.SIGTERM)
        self.auditor.start()

    def test_a_removed_member_finishes_its_archive(self):
        self.remove_the_auditor()
        for member in (self.origin, self.other):
            member.stop(signal.SIGTERM)
        run("timeout", PATIENCE, PROGRAM, "archive", "archive", "--config", self.auditor.config, cwd=self.home)
        self.assertIn("archived\nheld\n", self.read("tail", "--raw", "--archive", expect=1))
        start([self.origin, self.other])
        self.at(self.other, "archive", "archive", "--once")
        self.assertIn("batches 1 to 2 are intact", self.read("verify"))

    def test_the_voters_certify_the_end_of_a_removed_members_archive(self):
        self.remove_the_auditor()
        eventually(lambda: "have not certified" not in self.archive(), "the voters' signatures")
        self.assertIn("batches 1 to 2 are intact", self.read("verify"))

    def test_a_removed_members_archive_ends_only_once_its_stream_has(self):
        expelled, *others = start_with_a_slow_clock(self, 3)
        self.home = expelled.home.parent
        self.at(expelled, "archive", "archive", "--once")
        with expelled.within_its_lease():
            for member in others:
                member.stop()
            self.at(expelled, "submit", "under way")
        expelled.stop()
        run(PROGRAM, "roster", "last-resort", "node0", cwd=self.home)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *self.home.glob("governors/*.key"), cwd=self.home)
        (self.home / "proposal.toml").replace(self.home / "roster.toml")
        expelled.start()

        log = self.home / "archive.log"
        command = PROGRAM, "archive", self.home / "archive", "--config", expelled.config
        archiver = self.enterContext(subprocess.Popen(command, stderr=self.enterContext(log.open("w"))))
        self.addCleanup(archiver.kill)
        eventually(lambda: "may yet commit" in log.read_text() or archiver.poll() is not None, "the archive's word")
        self.assertIn("may yet commit", log.read_text())
        start(others)
        eventually(lambda: expelled.node.status().former_members[0].HasField("end"), "the stream's end")
        archiver.wait(PATIENCE)
        self.assertNotIn("may yet commit", self.at(expelled, "archive", "archive"))

    def halt_at_a_lost_commit(self, is_archived, lost="lost by the quorum"):
        self.begin("1 h")
        self.other.stop(signal.SIGTERM)
        self.at(self.origin, "submit", "--wait", "committed", "--timeout", PATIENCE, lost)
        eventually(lambda: self.auditor.node.status().members[0].next_committed == 2, "the commit")
        if is_archived:
            self.archive()
        self.auditor.stop(signal.SIGTERM)
        self.origin.stop()
        shutil.rmtree(self.origin.home / "data")
        mislaid = (disk := self.auditor.home / "data").rename(self.home / "mislaid")
        start([self.origin, self.other, self.auditor])
        self.save("--timeout", PATIENCE, "in its place")
        self.auditor.stop(signal.SIGTERM)
        shutil.rmtree(disk)
        mislaid.rename(disk)
        self.auditor.start()
        eventually(lambda: self.auditor.node.status().members[0].forked, "the halt")

    def test_an_archive_that_lacks_a_halted_stream_does_not_pass(self):
        self.halt_at_a_lost_commit(is_archived=False)
        self.assertIn("it is halted", self.archive(expect=1))
        self.assertIn("node0: FAILED", self.read("verify", expect=1))

    def test_nor_once_that_streams_origin_is_removed(self):
        self.halt_at_a_lost_commit(is_archived=True)
        self.enact("remove", "node0")
        self.insist(self.other, "roster", "close", "node0", "--shorten")
        self.apply(self.other)
        eventually(lambda: any(it.HasField("end") for it in self.auditor.node.status().former_members), "the end")
        command = PROGRAM, "archive", "archive", "--once", "--config", self.auditor.config
        self.assertIn("it is halted", run("timeout", PATIENCE, *command, cwd=self.home, expect=1))
        self.assertIn("node0: FAILED", self.read("verify", expect=1))

    def test_an_archive_with_a_lost_history_fails_for_that_and_goes_on_with_the_rest(self):
        self.check_a_lost_history("short")

    def test_so_it_does_if_that_history_is_the_longer(self):
        self.check_a_lost_history("long" * 5000)

    def check_a_lost_history(self, lost):
        self.halt_at_a_lost_commit(is_archived=True, lost=lost)
        self.auditor.stop(signal.SIGTERM)
        shutil.rmtree(self.auditor.home / "data/replicas")
        start([self.auditor])
        self.at(self.other, "submit", "--wait", "all", "--timeout", PATIENCE, "sound")
        eventually(lambda: [it.next_committed for it in self.auditor.node.status().members] == [2, 2, 1], "commits")
        self.assertIn("FAULT in the stream of node0", self.archive(expect=1))
        self.assertRegex(self.read("verify", expect=1), "node0: FAILED.*\nnode1: batches 1 to 1 are intact")


if __name__ == "__main__":
    unittest.main()
