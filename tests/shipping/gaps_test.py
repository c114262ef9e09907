"""The governors' bound on the gaps in a member's numbers, as its clients meet it."""

import unittest

import tallyrun
from network import PATIENCE, PROGRAM, eventually, lay_out, run, start


class Gaps(unittest.TestCase):
    def test_beyond_the_bound_the_lowest_are_forgotten_and_receipts_can_still_be_proven(self):
        member, *_ = start(lay_out(self, 2))
        network, version = member.home.parent, member.node.status().roster_version
        run(PROGRAM, "roster", "set-gaps", 1, cwd=network)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *network.glob("governors/*.key"), cwd=network)
        run(PROGRAM, "roster", "apply", "--config", member.config, cwd=network)
        eventually(lambda: member.node.status().roster_version > version, "the roster")

        with tallyrun.Producer(member.node, member.key, patience=PATIENCE) as producer:
            for number in 1, 3, 5, 7:
                receipt = producer.submit(b"pay", sequence=number).result(PATIENCE)
            self.assertEqual(producer.submit(b"late", sequence=2).exception(PATIENCE).reason, "overtaken")
            producer.submit(b"in time", sequence=6).result(PATIENCE)
        roster = tallyrun.Roster(network / "roster.toml", program=PROGRAM)
        roster.verify_receipt(member.node.certify(receipt), b"pay")


if __name__ == "__main__":
    unittest.main()
