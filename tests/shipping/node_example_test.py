import shutil
import unittest

from network import PROGRAM, REPOSITORY, lay_out, run, scratch, start


class NodeExample(unittest.TestCase):
    def test_it_saves_and_reads_with_nothing_but_the_proto_files(self):
        copy = scratch(self)
        for folder in ("examples/node", "proto"):
            shutil.copytree(REPOSITORY / folder, copy / folder, ignore=shutil.ignore_patterns("node_modules"))
        run("npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund", cwd=copy / "examples/node")
        peer, origin = start(lay_out(self, 2))
        example = ("node", copy / "examples/node/round-trip.js", origin.address, origin.key_file)

        self.assertEqual(run(*example, "hello", "wörld"), "1:1 hello\n1:2 wörld\n")
        origin.stop()
        origin.start()
        self.assertEqual(run(*example, "hello"), "1:3 hello\n")
        self.assertEqual(run(PROGRAM, "tail", "--config", peer.config, "--raw", "-n", 3), "hello\nwörld\nhello\n")


if __name__ == "__main__":
    unittest.main()
