"""An auditor begins at a time, keeps an archive, and checks and reads it without any node."""

import json
import shutil
import time
import unittest
from datetime import datetime, timezone

import tallyrun
from network import PROGRAM, Process, eventually, lay_out, run, scratch, start


def a_moment():
    """Later than all that was saved, and earlier than all that will be."""
    time.sleep(0.01)
    now = datetime.now(timezone.utc)
    time.sleep(0.01)
    return now


class Auditing(unittest.TestCase):
    def setUp(self):
        self.members = start(lay_out(self, 2))
        self.folder = scratch(self) / "archive"
        self.roster = self.members[0].home.parent / "roster.toml"
        self.archiver = [PROGRAM, "archive", self.folder, "--config", self.members[0].config]

    def save(self, origin, *payloads):
        for payload in payloads:
            run(PROGRAM, "submit", "--config", self.members[origin].config, payload)
        last = self.members[origin].node.status().members[origin].next_sequence
        eventually(lambda: self.committed().get(origin) == last, "the commit")

    def committed(self):
        return {each.origin: each.tip.next_sequence for each in self.members[0].node.cut().tips}

    def verify(self, *words, **options):
        return run(PROGRAM, "verify", self.folder, "--roster", self.roster, *words, **options)

    def replay(self, *words, **options):
        return run(PROGRAM, "tail", "--archive", self.folder, "--roster", self.roster, "--raw", *words, **options)

    def test_a_reader_begins_at_a_time(self):
        self.save(1, "a", "b", "c")
        since = a_moment()
        self.save(1, "d", "e")
        node = self.members[0].node
        with tallyrun.Subscriber(node, node.seek(since)) as subscriber:
            self.assertEqual(next(subscriber)[0].payload, b"d")
        tail = [PROGRAM, "tail", "--config", self.members[0].config, "--json", "-n", "1", "--since"]
        first = json.loads(run(*tail, since.isoformat()))
        self.assertEqual(first["sequence"], 4)
        self.assertLess(since.timestamp(), first["time_ms"] / 1000)
        self.assertLess(first["time_ms"] / 1000, time.time())
        for typed in ["2001-02-03", " 2001-02-03 09:30 ", "2001-02-03T09:30+01:00", "2001-02-03t09:30:00z"]:
            self.assertEqual(json.loads(run(*tail, typed))["sequence"], 1)
        for typed in ["03-02-01", "yesterday", "2001-02-30"]:
            self.assertIn("--since takes a time like", run(*tail, typed, expect=1))
        run(*self.archiver, "--once")
        self.assertEqual(self.replay("--since", str(since)), "d\ne\n")

    def test_an_archive_outlasts_kills_and_needs_no_node(self):
        archiver = Process(self, self.members[0].home / "archive.log", *self.archiver)
        for payload in "abc":
            archiver.start()
            self.save(0, payload)
            self.save(1, payload.upper())
            archiver.stop()
        archiver.start()
        self.members[0].stop()
        start(self.members[:1])
        self.save(1, "D")

        def positions():
            return [p.next_sequence for each in self.members[0].node.consumers() for p in each.cursor.positions]

        eventually(lambda: positions() == [4, 5], "the archive's commit")
        self.assertIn("lock", run(*self.archiver, "--once", expect=1))
        for process in [archiver, *self.members]:
            process.stop()
        self.assertEqual([each["last_sequence"] for each in json.loads(self.verify("--json"))], [3, 4])
        self.assertEqual(self.replay().split(), list("abcABCD"))
        self.assertEqual(self.replay("--origin", "1", "-n", "2").split(), list("AB"))

    def test_a_backup_goes_on(self):
        self.save(0, "a")
        run(*self.archiver, "--once")
        backup = shutil.copytree(self.folder, self.folder.with_name("backup"))
        self.save(0, "b")
        run(*self.archiver, "--once")
        shutil.rmtree(self.folder)
        backup.rename(self.folder)
        run(*self.archiver, "--once")
        self.assertEqual(self.replay(), "a\nb\n")

    def test_a_stream_that_is_closed_and_to_be_trimmed_is_archived_to_its_end(self):
        self.save(1, "a")
        run(*self.archiver, "--once")
        self.save(1, "b")
        at_first = ["--config", self.members[0].config]
        for change in [["remove", "node1"], ["close", "node1", "--trim", *at_first]]:
            run(PROGRAM, "roster", *change, cwd=self.roster.parent)
            keys = self.roster.parent.glob("governors/*.key")
            run(PROGRAM, "roster", "sign", "--yes", "--key", *keys, cwd=self.roster.parent)
            run(PROGRAM, "roster", "apply", *at_first, cwd=self.roster.parent)
            eventually(lambda: not tallyrun.Node(self.members[0].address).status().former_members[0].frozen)
        run(*self.archiver, "--once")
        self.assertEqual(self.replay(), "a\nb\n")

    def test_a_full_disk_loses_nothing(self):
        self.save(0, "a" * 3000, "b" * 3000)
        run("prlimit", "--fsize=4000", *self.archiver, "--once", expect=1)
        self.assertEqual([list(each.cursor.positions) for each in self.members[0].node.consumers()], [[]])
        run(*self.archiver, "--once")
        self.assertEqual(self.replay().split(), ["a" * 3000, "b" * 3000])

    def test_a_change_or_a_gap_is_an_error_that_names_its_place(self):
        self.save(0, "a", "b", "c")
        run(*self.archiver, "--once")
        (file,) = self.folder.glob("0/*.blocks")
        sound = file.read_bytes()
        size = len(sound) // 3
        second = f"{file}, byte {size}, where batch 2 of node0 belongs"
        altered = [sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1:] for at in range(size, 2 * size, 7)]
        for content in [*altered, sound[:size], sound[:size + 9], sound[:size] + sound[2 * size:]]:
            file.write_bytes(content)
            self.assertIn(second, self.verify(expect=1))
        self.assertIn(second, self.replay(expect=1))
        shutil.rmtree(file.parent)
        self.assertIn("where batch 1 of node0 belongs", self.verify(expect=1))
        index = self.folder / "index"
        index.write_bytes(index.read_bytes()[1:])
        self.assertIn(f"{index} is altered", self.verify(expect=1))

    def test_a_bad_file_hides_no_later_one(self):
        (large := self.folder.with_name("large")).write_bytes(bytes(8 << 20))
        run(PROGRAM, "submit", "--config", self.members[0].config, "--timeout", 400, "--file", *[large] * 32)
        self.save(0, "in the second file")
        self.save(1, "in another stream")
        run(*self.archiver, "--once")
        self.assertIn("batches 1 to 33 are intact", self.verify())
        (self.folder / "0/000000.blocks").write_bytes(b"junk")
        said = self.replay(expect=1)
        for text in ("000000.blocks, byte 0", "in the second file", "in another stream"):
            self.assertIn(text, said)

    def test_another_networks_archive_and_other_folders_are_refused(self):
        run(*self.archiver, "--once")
        (stranger,) = start(lay_out(self, 1))
        self.assertIn("another network", run(PROGRAM, "archive", self.folder, "--config", stranger.config, expect=1))
        self.roster = stranger.home.parent / "roster.toml"
        self.assertIn("another network", self.verify(expect=1))
        self.assertIn("not empty", run(PROGRAM, "archive", stranger.home, "--config", stranger.config, expect=1))


if __name__ == "__main__":
    unittest.main()
