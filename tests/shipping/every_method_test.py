"""No method of the API tells a falsehood at a node that is starting, wiped, restored or cut off.

The node is out of touch, and has missed or lost a batch of its own, a peer's, a consumer's commit and a cut.
Each method must wait, or say UNAVAILABLE, or give an answer that is true of the network.
"""

import importlib
import os
import pkgutil
import shutil
import signal
import sys
import time
import tomllib
import unittest
import unittest.mock

import grpc
import tallyrun
import tallyrun.v1
from google.protobuf import symbol_database
from grpc import StatusCode
from network import ISOLATED, PATIENCE, PROGRAM, eventually, lay_out, run, scratch, start

# A false answer would come at once.
WAIT = 3
NOT_YET = {StatusCode.UNAVAILABLE, StatusCode.DEADLINE_EXCEEDED}
OWN, PEER, STRANGER = 0, 1, 3
AT_A_STRANGER = [{"origin": STRANGER, "next_sequence": 1}]

# They speak of this node's own copy or state, which an operator needs most when it is out of touch.
UNGATED = {"GetStatus", "DeclareCurrent", "GetRoster", "GetCheckpoint", "GetPosition", "CompareCopies", "HoldsCut"}


def methods():
    names = [each.name for each in pkgutil.iter_modules(tallyrun.v1.__path__) if each.name.endswith("_pb2")]
    files = [importlib.import_module("tallyrun.v1." + name).DESCRIPTOR for name in names]
    return {it.name: it for file in files for service in file.services_by_name.values() for it in service.methods}


def call(channel, method, fields):
    request, response = (
        symbol_database.Default().GetSymbol(kind.full_name) for kind in (method.input_type, method.output_type)
    )
    path = f"/{method.containing_service.full_name}/{method.name}"
    return channel.unary_stream(path, request.SerializeToString, response.FromString)(request(**fields), timeout=WAIT)


def first_answer(responses):
    try:
        return next(responses)
    except grpc.RpcError as error:
        return error.code()


def places(cursor):
    return {each.origin: each.next_sequence for each in cursor.positions}


def never(_):
    return False


class EveryMethod(unittest.TestCase):
    def setUp(self):
        self.member, *self.others = start(lay_out(self, 3))
        self.node, self.data = self.member.node, self.member.home / "data"
        self.save(self.others[0], "first")
        self.node.commit("books", {PEER: tallyrun.Position(1)})

    def save(self, member, payload):
        run(PROGRAM, "submit", "--config", member.config, "--wait", "committed", payload)

    def act_at_the_node(self):
        with tallyrun.Producer(self.node, self.member.key) as producer:
            self.receipt = producer.submit(b"own").result(PATIENCE)
        self.node.commit("books", {PEER: tallyrun.Position(2)})
        eventually(lambda: self.others[0].node.status().members[OWN].next_sequence == 2)

    def cut_off(self):
        """A pause would not do: what the peers send meanwhile waits in the node's socket."""
        roster = tomllib.loads((self.member.home.parent / "roster.toml").read_text())
        port = roster["member"][OWN]["address"].rpartition(":")[2]
        wall = f"type filter hook input priority 0; udp dport {port} drop; udp sport {port} drop;"
        run("nft", f"table inet cut {{ chain wall {{ {wall} }}; }}")
        self.addCleanup(run, "nft", "delete table inet cut")

    def go_on_without_it(self):
        peer = self.others[0]
        self.save(peer, "second")
        eventually(lambda: peer.node.status().members[OWN].next_committed == 2)
        with grpc.insecure_channel(peer.address) as channel:
            self.batch = self.insist(channel, "Fetch", origin=OWN, sequence=1).batches[0]
            self.roster = self.insist(channel, "GetRoster").roster_toml
        self.cut = peer.node.cut()
        for each in self.others:
            each.stop()

    def insist(self, channel, name, **fields):
        answers = []

        def is_answered():
            answers.append(first_answer(call(channel, methods()[name], fields)))
            return not isinstance(answers[-1], StatusCode)

        eventually(is_answered, name)
        return answers[-1]

    def probes(self):
        """A method, a request, and whether an answer is true. No error is."""
        books = {"consumer": "books", "origins": [PEER]}
        number = self.batch.producer_sequence
        later = int(time.time() + 60) * 1000
        return [
            ("Describe", {"producer": self.batch.producer}, lambda it: it.producer_sequence_last == number),
            ("Submit", {"batch": self.batch}, lambda it: it == self.receipt),
            (
                "SubmitStream",
                {"batch": self.batch},
                lambda it: it.outcomes[0].receipt == self.receipt
                or it.outcomes[0].refusal.code == StatusCode.UNAVAILABLE.value[0],
            ),
            ("Await", {"receipt": self.receipt, "level": "LEVEL_COMMITTED"}, lambda it: not it.HasField("moved")),
            ("Subscribe", books, lambda it: places(it.start)[PEER] == 2),
            ("Subscribe", {"origins": [STRANGER]}, never),
            ("Read", {}, never),
            ("Fetch", {"origin": OWN, "sequence": 1}, lambda it: it.batches[0] == self.batch),
            ("Commit", {"consumer": "books", "cursor": {"positions": [{"origin": PEER, "next_sequence": 3}]}}, never),
            ("Commit", {"consumer": "books", "cursor": {"positions": AT_A_STRANGER}}, never),
            ("ListConsumers", {}, lambda it: [places(each.cursor)[PEER] for each in it.consumers] == [2]),
            ("RemoveConsumer", {"consumer": "books"}, never),
            ("Seek", {"time_ms": later, "origins": [PEER]}, lambda it: places(it) == {PEER: 3}),
            ("Seek", {"origins": [STRANGER]}, never),
            ("FetchBlocks", {"origin": PEER}, lambda it: it.begin.bytes == 0),
            ("GetCut", {}, lambda it: it.streams == self.cut.streams),
            ("ReadCut", {"cut": self.cut}, never),
            ("Prove", {"certificate": self.cut, "origin": PEER, "sequence": 2}, never),
            ("ApplyRoster", {"roster_toml": self.roster}, lambda it: it.version == 1),
        ]

    def check(self, more=()):
        probes = [*more, *self.probes()]
        self.assertEqual({name for name, _, _ in probes} | UNGATED, set(methods()), "a new method needs a probe")
        channel = self.enterContext(grpc.insecure_channel(self.member.address))
        self.insist(channel, "GetStatus")
        for name, fields, is_true in probes:
            with self.subTest(name, fields=list(fields)):
                answer = first_answer(call(channel, methods()[name], fields))
                self.assertTrue(answer in NOT_YET if isinstance(answer, StatusCode) else is_true(answer), answer)
        self.assertFalse(self.insist(channel, "HoldsCut", cut=self.cut).held)
        for name in sorted(UNGATED):
            self.assertNotEqual(first_answer(call(channel, methods()[name], {})), StatusCode.UNIMPLEMENTED)

    def check_after_a_loss(self):
        self.go_on_without_it()
        self.member.start()
        self.check([("Subscribe", {"start": "START_NEW"}, never), ("Fetch", {"origin": PEER, "sequence": 2}, never)])

    def test_starting(self):
        self.act_at_the_node()
        self.member.stop(signal.SIGTERM)
        self.go_on_without_it()
        self.member.start()
        self.check([("Fetch", {"origin": PEER, "sequence": 2}, never)])

    def test_wiped(self):
        self.act_at_the_node()
        self.member.stop()
        shutil.rmtree(self.data)
        self.check_after_a_loss()

    def test_restored_on_another_machine(self):
        self.member.stop(signal.SIGTERM)
        backup = shutil.copytree(self.data, self.member.home / "backup")
        start([self.member])
        self.act_at_the_node()
        self.member.stop()
        shutil.rmtree(self.data)
        backup.rename(self.data)
        self.enterContext(unittest.mock.patch.dict("os.environ", RUNTIME_DIRECTORY=str(scratch(self))))
        self.check_after_a_loss()

    def test_cut_off(self):
        self.act_at_the_node()
        self.cut_off()
        self.go_on_without_it()
        eventually(lambda: self.node.status().state == "no_majority")
        with grpc.insecure_channel(self.member.address) as channel:
            stranger = {"consumer": "books", "cursor": {"positions": AT_A_STRANGER}}
            eventually(lambda: first_answer(call(channel, methods()["Commit"], stranger)) in NOT_YET, "a lease to pass")
        self.check()


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp(ISOLATED[0], [*ISOLATED, *sys.orig_argv])
    run("ip", "link", "set", "lo", "up")
    unittest.main()
