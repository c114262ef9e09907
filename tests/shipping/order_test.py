"""The one order, through the command and the Python client."""

import json
import unittest

import tallyrun
from network import PROGRAM, eventually, lay_out, run, start


def save(member, payload):
    run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", payload)


def read(member, count, **position):
    cuts = {}
    for part in tallyrun.read_order(member.node, **position):
        cuts.setdefault(part.cut, []).extend(batch.payload.decode() for batch in part.batches)
        if part.digest and sum(map(len, cuts.values())) >= count:
            return cuts, part.digest


class Order(unittest.TestCase):
    def test_every_member_reads_the_same_cuts_and_goes_on_from_a_number(self):
        members = start(lay_out(self, 4, "--ordered"))
        for index, member in enumerate(members):
            save(member, f"early {index}")
        cuts, digest = read(members[0], 4)
        self.assertEqual([read(member, 4) for member in members[1:]], [(cuts, digest)] * 3)

        save(members[1], "late")
        last = max(cuts)
        self.assertEqual(read(members[2], 1, after=last, digest=digest)[0], {last + 1: ["late"]})
        self.assertRaises(tallyrun.CursorError, read, members[2], 1, after=last, digest=bytes(31) + b"x")
        lines = run(PROGRAM, "tail", "--config", members[3].config, "--ordered", "--after", last, "-n", 1, "--json")
        self.assertEqual([json.loads(line).get("cut") for line in lines.splitlines()], [None, last + 1])

        members[3].node.commit_cut("books", last)
        (consumer,) = members[3].node.consumers()
        self.assertEqual([each.next_sequence for each in consumer.cursor.positions], [2] * 4)

    def test_the_governors_begin_it_in_a_network_that_has_batches(self):
        members = start(lay_out(self, 4))
        home = members[0].home.parent
        save(members[0], "before")
        self.assertRaisesRegex(tallyrun.CursorError, "no order", read, members[0], 1)
        run(PROGRAM, "roster", "begin-order", "--config", members[0].config, cwd=home)
        save(members[0], "between")
        run(PROGRAM, "roster", "sign", "--yes", "--key", *home.glob("governors/*.key"), cwd=home)
        run(PROGRAM, "roster", "apply", "--config", members[0].config, cwd=home)
        eventually(lambda: members[2].node.status().roster_version == 2)
        self.assertEqual(read(members[2], 1)[0], {1: ["between"]})


if __name__ == "__main__":
    unittest.main()
