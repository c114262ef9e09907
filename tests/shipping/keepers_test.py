"""What an absent member lacks outlasts changes among those who keep it."""

import shutil
import subprocess
import unittest

import tallyrun
from network import PROGRAM, eventually, lay_out, run, start

KEEPERS = 4
OWED = 2


def splitmix(seed):
    mixed = (seed + 0x9E3779B97F4A7C15) % 2**64
    mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB % 2**64
    return mixed ^ mixed >> 31


def ranked(members):
    """As ledger::rank_keepers has them, for the first one's stream."""
    stream = splitmix(int.from_bytes(members[0].node.describe().network[:8], "little"))
    return members[:1] + sorted(members[1:], key=lambda member: splitmix(stream + members.index(member)))


class AnAbsentMembersBatch(unittest.TestCase):
    def begin(self, rank_of_absent):
        self.present = start(lay_out(self, 9, "--retention", "1 s"))
        self.absent = ranked(self.present)[rank_of_absent]
        self.present.remove(self.absent)
        self.origin, self.folder = self.present[0], self.absent.home.parent
        run(PROGRAM, "submit", "--config", self.origin.config, "old")
        everybody = [*self.present, self.absent]
        eventually(lambda: all(self.stream_at(member).first_sequence == OWED for member in everybody), "all to trim")
        self.absent.node.commit("books", {})
        self.absent.stop()
        run(PROGRAM, "submit", "--config", self.origin.config, "--wait", "committed", "owed")
        eventually(lambda: all(self.stream_at(member).next_sequence > OWED for member in self.present), "the batch")
        eventually(lambda: len(self.holders()) == KEEPERS, "all but the keepers to trim")

    def stream_at(self, member):
        status = member.node.status()
        return next(each for each in [*status.members, *status.former_members] if each.id == 0)

    def holders(self):
        return [member for member in self.present if self.stream_at(member).first_sequence == OWED]

    def enact(self, at, *words):
        proposing = [PROGRAM, "roster", *words]
        eventually(lambda: subprocess.run(proposing, cwd=self.folder, capture_output=True).returncode == 0, words[0])
        run(PROGRAM, "roster", "sign", "--yes", "--key", "governors/a.key", "governors/b.key", cwd=self.folder)
        run(PROGRAM, "roster", "apply", "--config", at.config, cwd=self.folder)

    def expect_it_on_return(self):
        start([self.absent])
        eventually(lambda: self.stream_at(self.absent).next_sequence > OWED, "the absent member to catch up")
        self.assertLessEqual(self.stream_at(self.absent).first_sequence, OWED)
        with tallyrun.Subscriber(self.absent.node, {0: tallyrun.Position(OWED)}, on_fault=lambda _: None) as reader:
            self.assertEqual(next(reader)[0].payload, b"owed")

    def test_outlasts_the_planned_removal_of_all_its_keepers(self):
        self.begin(rank_of_absent=1)
        keepers = self.holders()
        stays = next(member for member in self.present if member not in keepers)
        for keeper in keepers:
            self.enact(stays, "leave", keeper.home.name)
            self.enact(stays, "release", keeper.home.name, "--config", stays.config)
            keeper.stop()
        self.expect_it_on_return()

    def test_outlasts_the_suspension_of_three_keepers_and_the_lost_disk_of_the_fourth(self):
        self.begin(rank_of_absent=-1)
        self.lose_every_keeper()

    def test_so_it_does_if_the_absent_member_is_their_successor(self):
        self.begin(rank_of_absent=KEEPERS)
        self.lose_every_keeper()

    def lose_every_keeper(self):
        for keeper in self.holders()[1:]:
            self.enact(self.origin, "suspend", keeper.home.name)
            eventually(lambda: keeper not in self.holders(), "the suspended keeper to trim")
            self.enact(self.origin, "reinstate", keeper.home.name)
        self.origin.stop()
        shutil.rmtree(self.origin.home / "data")
        self.origin.start()
        self.expect_it_on_return()


if __name__ == "__main__":
    unittest.main()
