"""The settlement example, with a table in etcd's place."""

import sys
import unittest

from network import PROGRAM, REPOSITORY, lay_out, run, start

sys.path.append(str(REPOSITORY / "examples/settlement"))
from settle import Books, settle_next_cut  # noqa: E402


class Log(dict):
    propose = dict.setdefault


class Settlement(unittest.TestCase):
    def test_a_ledger_stops_if_the_agreement_has_lost_a_cut_that_it_has_settled(self):
        (member,) = start(lay_out(self, 1))
        run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", "alice 0/bob 5")
        log, books = Log(), Books(":memory:")
        while books.height() == 0:
            settle_next_cut(member.node, log, books)
        settle_next_cut(member.node, log, books)
        self.assertRaisesRegex(SystemExit, "lost cut 1", settle_next_cut, member.node, Log(), books)

    @unittest.expectedFailure
    def test_a_slower_ledger_settles_the_same_cut_though_the_agreement_has_lost_it(self):
        (member,) = start(lay_out(self, 1))
        quicker, slower = Books(":memory:"), Books(":memory:")
        for count, books, log in (1, quicker, Log()), (2, slower, Log()):
            run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", "alice 0/bob 5")
            run(PROGRAM, "tail", "--config", member.config, "--count", count)
            while books.height() == 0:
                settle_next_cut(member.node, log, books)
        self.assertEqual(slower.cursor(), quicker.cursor())


if __name__ == "__main__":
    unittest.main()
