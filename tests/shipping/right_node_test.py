"""Commands and clients that know several addresses act on the node that was meant."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import unittest

import tallyrun
from network import ISOLATED, PATIENCE, PROGRAM, Process, eventually, lay_out, run, scratch, start
from two_sites import lay_out_two_sites

FIRST_HOST = "127.0.0.2"
# Once a file appears, it calls a node that is silent. Its handler interrupts that call.
LEDGER = """
import os, signal, sys, time, tallyrun
node = tallyrun.Node(sys.argv[1:3], timeout=600)
producer = tallyrun.RecordProducer(node, tallyrun.read_key(sys.argv[3]))

def stop(*_):
    producer.send(b"the last payment")
    producer.close()
    print("closed", flush=True)
    signal.pause()

signal.signal(signal.SIGALRM, stop)
print("open", flush=True)
while not os.path.exists(sys.argv[4]):
    time.sleep(1.5)
signal.setitimer(signal.ITIMER_REAL, 0.3)
node.status()
signal.pause()
"""


def gather(items):
    """What they have given so far, and in the end the error that they have raised."""

    def take():
        try:
            for item in items:
                taken.append(item)
        except (tallyrun.Error, ValueError) as error:  # the second, once the node is closed
            taken.append(error)

    taken = []
    threading.Thread(target=take, daemon=True).start()
    return taken


def payloads(lists):
    return (batch.payload for batches in lists for batch in batches)


def pay(member, text):
    run(PROGRAM, "submit", "--config", member.config, "--timeout", PATIENCE, text)


def cut_off(test, first):
    """From its peers. Its API has another host."""
    rules = f"ip saddr {FIRST_HOST} drop; ip daddr {FIRST_HOST} drop"
    run("nft", f"table inet wall {{ chain out {{ type filter hook output priority 0; {rules}; }}; }}")
    test.addCleanup(run, "nft", "delete table inet wall")
    eventually(lambda: not first.node.status().ready, "the node to miss its peers")


class RightNode(unittest.TestCase):
    def launch(self, *command):
        (process := Process(self, scratch(self) / "output", *map(str, command))).start()
        return process

    def beside_a_standby(self, *options):
        first, second, *_ = members = lay_out_two_sites(self, *options, first_host=FIRST_HOST)
        second.start()
        eventually(lambda: second.node.status().state == "standby", "a standby")
        return members

    def test_running_clients_leave_a_node_that_is_cut_off(self):
        first, second, other, *_ = self.beside_a_standby("--ordered")
        node = self.enterContext(tallyrun.Node([first.address, second.address], timeout=PATIENCE))
        self.addCleanup((producer := tallyrun.Producer(node, first.key, patience=PATIENCE)).close)
        both = "--node", first.address, "--other-node", second.address
        tails = [self.launch(PROGRAM, "tail", "--raw", *both, *more) for more in ([], ["--ordered"])]
        readers = [
            gather(payloads(self.enterContext(tallyrun.Subscriber(node)))),
            gather(payloads(part.batches for part in tallyrun.read_order(node))),
        ]

        def have_read(payload):
            outputs = [tail.log.read_bytes().splitlines() for tail in tails]
            return all(payload in read for read in [*readers, *outputs])

        producer.submit(b"before")
        eventually(lambda: have_read(b"before"), "the first payment")
        cut_off(self, first)
        pay(other, "another member's")
        eventually(lambda: have_read(b"another member's"), "the readers to follow")
        producer.submit(b"after")
        eventually(lambda: have_read(b"after"), "the producer to follow")
        self.assertEqual(readers, [[b"before", b"another member's", b"after"]] * 2)

    def test_a_running_command_sends_again_what_a_node_that_is_cut_off_cannot_commit(self):
        first, second, other, *_ = self.beside_a_standby()
        read = gather(payloads(self.enterContext(tallyrun.Subscriber(other.node))))
        both = "--node", first.address, "--other-node", second.address
        command = PROGRAM, "submit", *both, "--key", first.key_file, "--lines", "--timeout", str(PATIENCE)
        submit = self.enterContext(subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
        self.addCleanup(submit.kill)
        submit.stdin.write(b"before\n")
        eventually(lambda: read, "the first payment")
        cut_off(self, first)
        submit.stdin.write(b"after\n")
        submit.stdin.close()
        eventually(lambda: len(read) > 1, "the second payment")
        self.assertEqual((submit.wait(PATIENCE), read), (0, [b"before", b"after"]))

    def test_a_handler_can_close_a_producer_during_a_failover(self):
        first, second, other, *_ = self.beside_a_standby()
        cue = scratch(self) / "cue"
        ledger = self.launch(sys.executable, "-c", LEDGER, first.address, second.address, first.key_file, cue)
        eventually(lambda: "open" in ledger.log.read_text(), "the ledger")
        first.send(signal.SIGSTOP)
        cue.touch()
        eventually(lambda: "closed" in ledger.log.read_text(), "the handler to end")
        self.assertIn(b"the last payment", next(self.enterContext(tallyrun.Subscriber(other.node)))[0].payload)

    def test_what_is_about_one_node_goes_to_no_other(self):
        first, second, *_ = lay_out_two_sites(self)
        with second.config.open("a") as file:
            print(f'[client]\nother_nodes = ["{first.address}"]', file=file)
        for command in ["declare-current"], ["status", "--wait", 0.1]:
            self.assertIn("no node answers", run(PROGRAM, *command, "--config", second.config, expect=1))

    def test_readers_that_have_begun_at_a_wrong_address_end(self):
        (own,), (stranger,) = lay_out(self, 1), start(lay_out(self, 1))
        pay(stranger, "trial")
        node = self.enterContext(tallyrun.Node([own.address, stranger.address], timeout=PATIENCE))
        read = gather(payloads(tallyrun.Subscriber(node)))
        command = PROGRAM, "tail", "--raw", "--node", own.address, "--other-node", stranger.address
        tail = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        self.addCleanup(tail.kill)
        printed = gather(tail.stdout)
        eventually(lambda: read and printed, "both to begin")
        own.start()
        eventually(lambda: len(read) > 1 and tail.poll() is not None, "both to end")
        self.assertEqual(tail.returncode, 1)
        for said in tail.stderr.read(), str(read[-1]):
            self.assertIn(f"{own.address} as node0 of another network", said)

    def test_readers_do_not_go_on_in_another_network(self):
        (own,), (stranger,) = start(lay_out(self, 1)), lay_out(self, 1)
        node = self.enterContext(tallyrun.Node([own.address, stranger.address], timeout=PATIENCE))
        read = gather(payloads(self.enterContext(tallyrun.Subscriber(node))))
        tail = self.launch(PROGRAM, "tail", "--raw", "--node", own.address, "--other-node", stranger.address)
        pay(own, "first")
        eventually(lambda: read and "first" in tail.log.read_text(), "the first payment")
        own.stop()
        pay(start([stranger])[0], "trial")
        node.timeout = 3
        with contextlib.suppress(tallyrun.Error):
            self.fail(f"a status has come, of {node.status().member_name}")
        pay(start([own])[0], "second")
        eventually(lambda: len(read) > 1 and "second" in tail.log.read_text(), "the second payment")
        self.assertEqual(read, [b"first", b"second"])
        self.assertNotIn("trial", tail.log.read_text())


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp(ISOLATED[0], [*ISOLATED, sys.executable, "-B", *sys.argv])
    os.environ["PATH"] += ":/usr/sbin"
    run("ip", "link", "set", "lo", "up")
    unittest.main()
