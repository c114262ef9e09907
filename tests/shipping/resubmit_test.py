"""An operator follows the advice for a damaged block that no peer has."""

import signal
import unittest

from network import PROGRAM, eventually, lay_out, run, start
from tallyrun import Producer


class Resubmit(unittest.TestCase):
    def test_only_the_damaged_batch_is_given_up(self):
        origin, *peers = members = start(lay_out(self, 3))
        with Producer(origin.node, origin.key) as producer:
            for payload in (b"before", b"to-be-damaged", b"behind", b"last"):
                producer.submit(payload).result()
        for member in members:
            member.stop(signal.SIGTERM)
        # As if the peers had never got them.
        for peer in peers:
            for file in (peer.home / "data/replicas").iterdir():
                file.unlink()
        log, aside = origin.home / "data/origin", origin.home / "aside"
        for segment in log.glob("*.segment"):
            segment.write_bytes(segment.read_bytes().replace(b"to-be-damaged", b"is-now-broken"))
        for member in members:
            member.start()
        status = lambda: run("sh", "-c", '"$0" status --config "$1" || true', PROGRAM, origin.config)
        eventually(lambda: "tallyrun resubmit" in status(), "the advice")

        origin.stop()
        log.rename(aside)
        origin.start()
        for _ in range(2):
            self.assertIn("3 intact batches", run(PROGRAM, "resubmit", aside, "--config", origin.config))
        run(PROGRAM, "submit", "new", "--config", origin.config)
        read = run(PROGRAM, "tail", "--config", peers[0].config, "--raw", "--count", 4)
        self.assertEqual(read.split(), ["before", "behind", "last", "new"])


if __name__ == "__main__":
    unittest.main()
