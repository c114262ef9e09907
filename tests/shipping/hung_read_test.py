import os
import threading
import unittest
from pathlib import Path

from network import PATIENCE, PROGRAM, Process, eventually, lay_out, run, start
from tallyrun import Node, Subscriber

YAMA = Path("/proc/sys/kernel/yama/ptrace_scope")
MAY_TRACE = not YAMA.exists() or int(YAMA.read_text()) <= (2 if os.geteuid() == 0 else 0)


@unittest.skipUnless(MAY_TRACE, "this user may not trace a running process")
class AHungReadOfTheReplicas(unittest.TestCase):
    def setUp(self):
        """The reader's node has links for which it needs few threads, and the batch is not in its cache."""
        self.member, origin, _ = members = lay_out(self, 3)
        self.member.configure("network", 'uplink = "1 Gbit/s"\ndownlink = "1 Gbit/s"')
        start(members)
        run(PROGRAM, "submit", "--wait", "all", "--timeout", PATIENCE, "--config", origin.config, "old")
        self.member.stop()
        start([self.member])

    def expect_it_to_hold_up_no_other_client(self, node: Node):
        segments = [part for file in self.member.home.glob("data/replicas/*.segment") for part in ("-P", file.resolve())]
        log = self.member.home / "strace.log"
        tracer = Process(self, log, "strace", "-f", "-p", str(self.member.id), *segments, "-e", "trace=pread64",
                         "-e", "inject=pread64:delay_enter=1000s")
        tracer.start()
        eventually(lambda: "attached" in log.read_text(), "the tracer")
        subscriber = self.enterContext(Subscriber(node, origins=[1]))
        threading.Thread(target=lambda: next(subscriber, None), daemon=True).start()
        eventually(lambda: subscriber.cursor and "pread64" in log.read_text(), "a read")
        run(PROGRAM, "submit", "--timeout", PATIENCE, "--config", self.member.config, "new")

    def test_for_a_subscription_alone_on_its_connection(self):
        self.expect_it_to_hold_up_no_other_client(self.member.node)

    def test_holds_up_no_subscriber_that_is_up_to_date(self):
        live = self.enterContext(Subscriber(self.member.node, origins=[0]))
        payloads = []
        arriving = (batch.payload for batches in live for batch in batches)
        threading.Thread(target=payloads.extend, args=[arriving], daemon=True).start()
        run(PROGRAM, "submit", "--timeout", PATIENCE, "--config", self.member.config, "first")
        eventually(lambda: payloads == [b"first"], "the live subscriber")
        self.expect_it_to_hold_up_no_other_client(self.member.node)
        eventually(lambda: payloads == [b"first", b"new"], "the new batch")

    def test_for_a_subscription_beside_another_call(self):
        node = self.member.node
        other = node.submission.SubmitStream(iter(threading.Event().wait, True))
        self.addCleanup(other.cancel)
        self.expect_it_to_hold_up_no_other_client(node)


if __name__ == "__main__":
    unittest.main()
