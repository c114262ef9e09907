"""The settlement example, on real nodes and databases."""

import os
import sys
import unittest

from network import PROGRAM, REPOSITORY, run


class Settlement(unittest.TestCase):
    def test_all_books_stay_equal_while_nodes_ledgers_and_databases_are_killed(self):
        environment = {**os.environ, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
        output = run(sys.executable, "-B", REPOSITORY / "examples/settlement/demo.py", env=environment)
        self.assertEqual(output.count("killing "), 12)
        self.assertIn("every member has the same balances", output)
        self.assertNotIn(" 0 refused", output)


if __name__ == "__main__":
    unittest.main()
