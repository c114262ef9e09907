"""`tallyrun verify` on what real nodes wrote."""

import json
import os
import shutil
import signal
import unittest

from network import PROGRAM, eventually, lay_out, run, start
from tallyrun import Producer

BATCHES = 50


class Verify(unittest.TestCase):
    def setUp(self):
        self.members = start(lay_out(self, 3))
        for member in self.members:
            with Producer(member.node, member.key) as producer:
                futures = [producer.submit(os.urandom(2000)) for _ in range(BATCHES)]
            member.node.wait_for(futures[-1].result(), "all")
        self.member = self.members[0]
        self.data = self.member.home / "data"

    def verify(self, expect):
        output = run(PROGRAM, "verify", self.data, "--json", expect=expect)
        reports, _ = json.JSONDecoder().raw_decode(output, output.index("[\n"))
        return {os.path.basename(report["directory"]): report for report in reports}

    def segment(self, store):
        return max((self.data / store).glob("*.segment"), key=os.path.getsize)

    def contents(self):
        return {file: file.read_bytes() for file in self.data.glob("*/*")}

    def test_a_killed_node_is_intact_and_every_batch_is_counted(self):
        self.member.stop()
        counts = {store: report["batches"] for store, report in self.verify(expect=0).items()}
        self.assertEqual(counts, {"origin": BATCHES, "replicas": 2 * BATCHES})

    def test_a_running_node_is_not_called_damaged_nor_an_empty_roster_incomplete(self):
        said = run(PROGRAM, "verify", self.data, expect=1)
        self.assertRegex(said, r"^tallyrun: \S+ is in use, and was not checked")
        (empty := self.member.home / "empty.toml").touch()
        self.assertIn("is empty", run(PROGRAM, "verify", self.data, "--roster", empty, expect=1))
        self.assertIn("is empty", run(PROGRAM, "plan", empty, expect=1))

    def test_a_store_that_is_linked_to_is_found_once_and_lost_and_found_is_left_alone(self):
        self.member.stop()
        moved = (self.data / "replicas").rename(self.member.home / "elsewhere")
        (self.data / "replicas").symlink_to(moved)
        (moved / "loop").symlink_to(self.data)
        (moved / "lost+found").mkdir()
        (moved / "lost+found" / "manifest.0").touch()
        self.assertEqual(set(self.verify(expect=0)), {"origin", "replicas"})

    def test_an_origin_log_that_has_lost_every_file_is_not_passed_over(self):
        self.member.stop()
        for file in (self.data / "origin").iterdir():
            file.unlink()
        self.assertFalse(self.verify(expect=1)["origin"]["intact"])

    def test_a_store_that_is_empty_or_gone_is_not_passed_over(self):
        self.member.stop()
        for store in ("origin", "replicas"):
            moved = (self.data / store).rename(self.member.home / "elsewhere")
            self.assertFalse(self.verify(expect=1)[store]["intact"])
            (self.data / store).mkdir()
            self.assertFalse(self.verify(expect=1)[store]["intact"])
            moved.rename(self.data / store)
            run(PROGRAM, "verify", self.data / store)

    def test_a_link_that_leads_nowhere_is_not_passed_over(self):
        self.member.stop()
        (self.data / "replicas").rename(self.member.home / "elsewhere")
        (self.data / "replicas").symlink_to(self.member.home / "not-mounted")
        self.assertIn("replicas", run(PROGRAM, "verify", self.data, expect=1))

    def test_a_flipped_bit_is_reported_left_alone_and_mended_by_the_node(self):
        self.member.stop(signal.SIGTERM)
        for store, other in (("origin", "replicas"), ("replicas", "origin")):
            segment = self.segment(store)
            damaged = bytearray(segment.read_bytes())
            damaged[len(damaged) // 3] ^= 1
            segment.write_bytes(damaged)
            before = self.contents()
            reports = self.verify(expect=1)
            self.assertEqual((reports[store]["intact"], reports[other]["intact"]), (False, True))
            self.assertTrue(self.contents() == before)

            start([self.member])
            run(PROGRAM, "tail", "--config", self.member.config, "-n", 3 * BATCHES)
            eventually(lambda: not any(each.damaged_bytes for each in self.member.node.status().members), "mending")
            self.member.stop(signal.SIGTERM)
            self.verify(expect=0)

    def test_a_truncated_or_missing_segment_is_reported(self):
        self.member.stop(signal.SIGTERM)
        os.truncate(self.segment("origin"), 1000)
        self.segment("replicas").unlink()
        self.assertEqual([report["intact"] for report in self.verify(expect=1).values()], [False, False])

    def test_a_blank_record_is_reported(self):
        self.member.stop(signal.SIGTERM)
        for copy in self.data.glob("origin/record-custody.*"):
            copy.write_bytes(bytes(copy.stat().st_size))
        self.assertIn("custody", self.verify(expect=1)["origin"]["problems"][0])

    def test_a_store_of_which_only_records_are_left_is_reported(self):
        self.member.stop(signal.SIGTERM)
        for file in (*self.data.glob("origin/*.segment"), *self.data.glob("origin/manifest.*")):
            file.unlink()
        self.assertFalse(self.verify(expect=1)["origin"]["intact"])

    def test_a_log_that_has_lost_its_manifest_is_not_formatted_and_is_reported_until_its_segments_are_gone(self):
        self.member.stop(signal.SIGTERM)
        shutil.rmtree(self.data / "replicas")
        for copy in self.data.glob("origin/manifest.*"):
            copy.unlink()
        before = self.contents()
        self.assertIn("used before", run(PROGRAM, "member", "format", "--config", self.member.config, expect=1))
        self.assertTrue(self.contents() == before)
        start([self.member])
        self.member.stop(signal.SIGTERM)
        self.assertIn("resubmit", self.verify(expect=1)["origin"]["problems"][0])
        for orphan in self.data.glob("origin/*.lost-*"):
            orphan.unlink()
        self.verify(expect=0)

    def test_another_networks_roster_does_not_pass(self):
        self.member.stop(signal.SIGTERM)
        (stranger,) = lay_out(self, 1)
        run(PROGRAM, "verify", self.data, "--roster", stranger.home.parent / "roster.toml", expect=1)


if __name__ == "__main__":
    unittest.main()
