"""The one order after disks are lost, once its first blocks have been trimmed."""

import shutil
import unittest

import tallyrun
from network import PROGRAM, eventually, lay_out, run, start
from order_test import read, save


class LostCuts(unittest.TestCase):
    def setUp(self):
        self.members = start(lay_out(self, 4, "--ordered", "--retention", "1 s"))
        self.folder = self.members[0].home.parent
        save(self.members[0], "old")
        eventually(lambda: all(it.node.status().members[0].first_sequence > 1 for it in self.members), "all to trim")
        self.govern("set-retention", "1 h")

    def govern(self, *words):
        run(PROGRAM, "roster", *words, cwd=self.folder)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *self.folder.glob("governors/*.key"), cwd=self.folder)
        run(PROGRAM, "roster", "apply", "--config", self.members[0].config, cwd=self.folder)

    def lose_replicas(self, members):
        for member in members:
            member.stop()
            shutil.rmtree(member.home / "data/replicas")
        start(members)

    def expect_all_to_read_after(self, cut):
        save(self.members[1], "new")
        first, *others = (read(member, 1, after=cut) for member in self.members)
        self.assertEqual([payload for payloads in first[0].values() for payload in payloads], ["new"])
        self.assertEqual(others, [first] * 3)

    def test_it_goes_on_from_the_one_member_that_has_kept_them(self):
        last = self.members[0].node.status().order.cut
        record = self.members[0].home / "data/replicas"
        eventually(lambda: any(record.glob("record-order-stable*")), "a stable cut")
        self.lose_replicas(self.members[1:])
        self.expect_all_to_read_after(last)

    def test_the_governors_resume_it_when_all_have_lost_them(self):
        self.lose_replicas(self.members)
        eventually(lambda: "resume-order" in self.members[0].node.status().order.waiting, "the order to wait")
        self.govern("resume-order", "--config", self.members[0].config)
        eventually(lambda: all(it.node.status().order.cut > 0 for it in self.members), "all to go on")
        self.assertRaisesRegex(tallyrun.CursorError, "trimmed", read, self.members[2], 1)
        self.expect_all_to_read_after(1)


if __name__ == "__main__":
    unittest.main()
