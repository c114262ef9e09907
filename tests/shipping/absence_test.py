"""What the members keep for one that is away or lags, and for how long."""

import re
import shutil
import subprocess
import unittest

import tallyrun
from network import PROGRAM, Process, eventually, lay_out, run, start

OWED = 2


def stream_at(member):
    """The first member's."""
    status = member.node.status()
    return next(each for each in [*status.members, *status.former_members] if each.id == 0)


class Network(unittest.TestCase):
    def lay_out(self, size):
        self.present = lay_out(self, size, "--retention", "1 s")
        self.origin, self.folder = self.present[0], self.present[0].home.parent

    def save(self, payload):
        run(PROGRAM, "submit", "--config", self.origin.config, "--wait", "committed", payload)

    def expect_trimmed_before(self, sequence):
        eventually(lambda: all(stream_at(it).first_sequence >= sequence for it in self.present), "all to trim")

    def expect_held_by(self, holder):
        names = [int(holder.home.name.removeprefix("node"))]
        eventually(lambda: all(it.node.status().pinned_by == names for it in self.present), "all to name the holder")
        self.assertEqual({stream_at(member).first_sequence for member in self.present}, {OWED})

    def enact(self, at, *words):
        proposing = [PROGRAM, "roster", *words]
        eventually(lambda: subprocess.run(proposing, cwd=self.folder, capture_output=True).returncode == 0, words[0])
        run(PROGRAM, "roster", "sign", "--yes", "--key", "governors/a.key", "governors/b.key", cwd=self.folder)
        run(PROGRAM, "roster", "apply", "--config", at.config, cwd=self.folder)

    def leave(self, member):
        self.present.remove(member)
        member.stop()

    def come_back(self, member):
        self.present += start([member])

    def expect_a_gap(self, member):
        options = "--config", member.config, "--consumer", "books"
        tail = Process(self, member.home / "tail.log", PROGRAM, "tail", *options)
        tail.start()
        eventually(lambda: re.search(f"batch {OWED} of .* is trimmed", tail.log.read_text()), "the reader to be told")


class AnAbsentMembersBatch(Network):
    def setUp(self):
        self.lay_out(9)
        self.absent = start(self.present)[-1]
        self.save("old")
        self.expect_trimmed_before(OWED)
        self.absent.node.commit("books", {})
        self.leave(self.absent)
        self.save("owed")
        self.expect_held_by(self.absent)

    def expect_it_on_return(self):
        start([self.absent])
        eventually(lambda: stream_at(self.absent).next_sequence > OWED, "the absent member to catch up")
        self.assertLessEqual(stream_at(self.absent).first_sequence, OWED)
        with tallyrun.Subscriber(self.absent.node, {0: tallyrun.Position(OWED)}, on_fault=lambda _: None) as reader:
            self.assertEqual(next(reader)[0].payload, b"owed")

    def test_outlasts_the_planned_removal_of_its_origin_and_three_more(self):
        stays = self.present[-1]
        for leaver in self.present[:4]:
            self.enact(stays, "leave", leaver.home.name)
            self.enact(stays, "release", leaver.home.name, "--config", stays.config)
            leaver.stop()
        self.expect_it_on_return()

    def test_outlasts_the_suspension_of_three_members_and_the_lost_disk_of_its_origin(self):
        for member in self.present[1:4]:
            self.enact(self.origin, "suspend", member.home.name)
            self.enact(self.origin, "reinstate", member.home.name)
        self.origin.stop()
        shutil.rmtree(self.origin.home / "data")
        self.origin.start()
        self.expect_it_on_return()

    def test_outlasts_that_members_own_lost_disk(self):
        shutil.rmtree(self.absent.home / "data")
        self.expect_it_on_return()


class Trimming(Network):
    def test_goes_on_though_somebody_is_always_away(self):
        self.lay_out(7)
        *_, first, second = start(self.present)
        self.leave(first)
        self.save("missed by the first")
        self.leave(second)
        self.come_back(first)
        self.expect_held_by_nobody_but(second)
        self.leave(first)
        self.come_back(second)
        self.expect_trimmed_before(OWED)

    def expect_held_by_nobody_but(self, absent):
        def is_so():
            stream = stream_at(self.origin)
            return stream.first_sequence == OWED or stream.pinned_by == [int(absent.home.name.removeprefix("node"))]

        eventually(is_so, "the watermark of the one that is back")

    def begin_with_a_consumer(self):
        laggard = start(self.present)[-1]
        self.save("old")
        run(PROGRAM, "tail", "--config", laggard.config, "--consumer", "books", "--count", 1)
        self.expect_trimmed_before(OWED)
        return laggard

    def test_passes_a_member_after_the_longest_lag_and_tells_it_so(self):
        self.lay_out(4)
        laggard = self.begin_with_a_consumer()
        self.leave(laggard)
        self.save("missed")
        self.expect_held_by(laggard)
        self.enact(self.origin, "set-longest-lag", "--time", "2 s")
        self.expect_trimmed_before(OWED + 1)
        self.come_back(laggard)
        self.expect_trimmed_before(OWED + 1)
        self.expect_a_gap(laggard)

    def test_passes_a_consumer_that_its_operator_has_bounded(self):
        self.lay_out(4)
        with self.present[-1].config.open("a") as config:
            config.write('\n[consumers]\nlongest_lag = "2 s"\n')
        laggard = self.begin_with_a_consumer()
        self.save("unread")
        self.expect_trimmed_before(OWED + 1)
        self.expect_a_gap(laggard)

    def test_waits_for_a_consumer_that_is_exempt(self):
        self.lay_out(4)
        with self.present[-1].config.open("a") as config:
            config.write('\n[consumers]\nlongest_lag = "1 ms"\nexempt = ["books"]\n')
        laggard = self.begin_with_a_consumer()
        self.save("unread")
        self.expect_held_by(laggard)


if __name__ == "__main__":
    unittest.main()
