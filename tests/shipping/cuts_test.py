"""Committed reading, certificates and cuts on real nodes, through the Python client and the command."""

import contextlib
import hashlib
import itertools
import os
import signal
import struct
import threading
import unittest

from network import PATIENCE, PROGRAM, eventually, lay_out, run, scratch, start, start_with_a_slow_clock
from tallyrun import CertificateError, Error, Node, Position, Producer, Roster, Subscriber, cursor_after, read_cut
from tallyrun.v1.certificate_pb2 import Certificate


def save(member, *payloads, level="committed"):
    with contextlib.closing(Producer(member.node, member.key, patience=PATIENCE)) as producer:  # awaits no commit
        futures = [producer.submit(payload) for payload in payloads]
        receipts = [future.result() for future in futures]
    if level:
        member.node.wait_for(receipts, level)
    return receipts


def cut_with(member, receipts):
    """Commits reach the members at different times."""
    cuts = []

    def covers():
        cuts.append(member.node.cut())
        ends = cursor_after(cuts[-1])
        return all(each.sequence < ends.get(each.origin, Position(1)).next_sequence for each in receipts)

    eventually(covers, "a cut with these batches")
    return cuts[-1]


def flat(lists):
    return list(itertools.chain.from_iterable(lists))


def roster_file(member):
    return member.home.parent / "roster.toml"


def documented_order(network, batches, begin, seed):
    def place(batch):
        salt = seed or struct.pack("<Q", begin.get(batch.origin, Position(1)).next_sequence)
        rank = hashlib.sha256(b"tallyrun order v1" + network + struct.pack("<I", batch.origin) + salt)
        return rounds[batch.origin][batch.position.hash], rank.digest(), batch.sequence

    rounds = {}
    for batch in sorted(batches):
        blocks = rounds.setdefault(batch.origin, {})
        blocks.setdefault(batch.position.hash, len(blocks))
    return sorted(batches, key=place)


class CutTest(unittest.TestCase):
    def assert_fails(self, reason, words, call, *arguments):
        with self.assertRaisesRegex(Error, words) as raised:
            call(*arguments)
        self.assertEqual(raised.exception.reason, reason)

    def subscriber(self, member, **options):
        subscriber = self.enterContext(Subscriber(member.node, **options))
        alarm = threading.Timer(PATIENCE, subscriber.close)
        alarm.start()
        self.addCleanup(alarm.cancel)
        return subscriber


class Committing(CutTest):
    def test_without_a_quorum_a_batch_is_only_tentative(self):
        members = start_with_a_slow_clock(self, 5)
        origin, peer = members[:2]
        save(origin, b"first")
        committed = self.subscriber(peer, consumer="ledger")
        self.assertEqual([batch.payload for batch in next(committed)], [b"first"])
        peer.node.commit("ledger", committed.cursor)
        with origin.within_its_lease():
            for member in members[3:]:
                member.stop()
            (receipt,) = save(origin, b"second", level=None)

        tentative = self.subscriber(peer, mode="tentative")
        while tentative.cursor.get(0, Position(1)).next_sequence < 3:
            next(tentative)
        self.assertEqual(tentative.committed, {0: 2})
        self.assertEqual(peer.node.status().members[0].next_committed, 2)
        self.assertEqual(cursor_after(peer.node.cut())[0].next_sequence, 2)
        with Node(origin.address, timeout=0.5) as hasty:
            self.assert_fails("deadline_exceeded", "", hasty.wait_for, receipt, "committed")
            self.assert_fails("deadline_exceeded", "", hasty.wait_for, receipt, "majority")
            self.assert_fails("deadline_exceeded", "", hasty.certify, receipt)
        tail = [PROGRAM, "tail", "--config", peer.config, "--consumer", "ledger", "--raw", "-n", 1]
        self.assertNotIn("second", run("timeout", 2, *tail, expect=124))
        self.assertIn("second", run(PROGRAM, "tail", "--config", peer.config, "--tentative", "--raw", "-n", 2))
        told = self.subscriber(peer, cursor=committed.cursor, on_wait=lambda why: "no quorum" in why and told.close())
        self.assertEqual(list(told), [])
        self.assertIn("takes 4 of the 5 voters", told.waiting)

        members[3].start()
        self.assertEqual([batch.payload for batch in next(committed)], [b"second"])
        self.assertEqual((next(tentative), tentative.committed), ([], {0: 3}))
        self.assertIn("second", run(*tail))

    def test_a_certified_receipt_is_checked_with_every_node_gone(self):
        members = start(lay_out(self, 4))
        payloads = [b"small", os.urandom(5 << 20), *(b"%d" % number for number in range(3000))]
        receipts = save(members[1], *payloads, level="majority")
        certified = {index: members[1].node.certify(receipts[index]) for index in (-1, 1, 0)}
        for member in members:
            member.stop()
        roster = Roster(roster_file(members[0]), program=PROGRAM)
        for index, each in certified.items():
            self.assertEqual(each.receipt, receipts[index])
            self.assertEqual(roster.verify_receipt(each, payloads[index]), 1)
            self.assertRaises(CertificateError, roster.verify_receipt, each, b"other")


class Reading(CutTest):
    def test_every_member_reads_a_series_of_cuts_in_the_documented_order(self):
        members, begin, cuts = start(lay_out(self, 4)), {}, []
        for proposer, seed in zip(members, (b"", b"beacon", b"")):
            receipts = flat(save(member, b"a", b"b") for member in members + members[1:] + members[2:])
            cuts.append(cut_with(proposer, receipts))
            readings = [flat(read_cut(member.node, cuts[-1], begin, seed=seed)) for member in members]
            self.assertCountEqual([each[:2] for each in readings[0]], [(it.origin, it.sequence) for it in receipts])
            self.assertEqual(readings, [documented_order(cuts[-1].network, readings[0], begin, seed)] * 4)
            self.assertTrue(all(member.node.holds(cuts[-1]) for member in members))
            begin = cursor_after(cuts[-1], begin)
            self.assertEqual(begin, {batch.origin: batch.position for batch in readings[0]})
        self.assertEqual((flat(read_cut(members[0].node, cuts[0], begin)), cursor_after(cuts[0], begin)), ([], begin))

    def test_a_reading_outlasts_its_node_and_its_reader(self):
        members = start(lay_out(self, 4))
        receipts = flat(save(member, *(os.urandom(300_000) for _ in range(60))) for member in members[:3])
        cut, reader = cut_with(members[0], receipts), members[3]
        expected = flat(read_cut(members[0].node, cut))

        lists = read_cut(reader.node, cut)
        first = next(lists)
        reader.stop()
        reader.start()
        self.assertTrue(first + flat(lists) == expected)
        for count in (1, 50, len(expected)):
            progress = {batch.origin: batch.position for batch in expected[:count]}, expected[count - 1].origin
            self.assertTrue(flat(read_cut(reader.node, cut, progress=progress)) == expected[count:])

    def test_a_node_that_lacks_a_cut_says_so_at_once_and_reads_it_later(self):
        *others, late = start(lay_out(self, 4))
        late.stop()
        cut = cut_with(others[0], save(others[0], b"missed"))
        for member in others:
            member.send(signal.SIGSTOP)
        late.start()
        self.assertFalse(late.node.holds(cut))
        with Node(late.address, timeout=1) as hasty:
            self.assert_fails("unavailable", "still lacks .* node0", flat, read_cut(hasty, cut))
        for member in others:
            member.send(signal.SIGCONT)
        self.assertEqual([batch.payload for batch in flat(read_cut(late.node, cut))], [b"missed"])

    def test_false_and_foreign_cuts_are_refused_by_every_call(self):
        (member, _), (stranger,) = start(lay_out(self, 2)), start(lay_out(self, 1))
        node, empty = member.node, member.node.cut()
        self.assertEqual((node.holds(empty), flat(read_cut(node, empty))), (True, []))
        true = cut_with(member, save(member, b"one"))
        longer, unsigned = (Certificate.FromString(true.SerializeToString()) for _ in range(2))
        longer.tips[0].tip.next_sequence += 1
        del unsigned.signatures[1:]
        foreign = cut_with(stranger, save(stranger, b"one"))
        cases = (longer, "is false"), (unsigned, "1 of the 2"), (foreign, "network"), (Certificate(), "malformed")
        for cut, words in cases:
            self.assert_fails("invalid_argument", words, node.holds, cut)
            self.assert_fails("invalid_argument", words, node.prove, cut, 0, 1)
            self.assert_fails("invalid_argument", words, flat, read_cut(node, cut))
        self.assert_fails("not_found", "not under this", node.prove, true, 0, 2)
        self.assert_fails("invalid_argument", "seed", flat, read_cut(node, true, seed=bytes(65)))
        self.assert_fails("invalid_argument", "progress", flat, read_cut(node, true, progress=({}, 0)))
        self.assert_fails("failed_precondition", "history", flat, read_cut(node, true, {0: Position(2, b"x" * 32)}))

    def test_a_trimmed_cut_is_said_to_be_trimmed(self):
        member, *_ = start(lay_out(self, 3, "--retention", "1 s"))
        node, old = member.node, cut_with(member, save(member, b"old"))
        newer = cut_with(member, save(member, b"newer"))
        eventually(lambda: node.status().members[0].first_sequence == 3, "a trim")
        self.assert_fails("out_of_range", "trimmed", node.holds, old)
        self.assert_fails("out_of_range", "trimmed", node.prove, newer, 0, 2)
        self.assert_fails("out_of_range", "trimmed", flat, read_cut(node, newer, cursor_after(old)))
        self.assertEqual(node.cut().tips, newer.tips)
        self.assertTrue(node.holds(newer))


class Governing(CutTest):
    def change(self, members, *words, also_signed_by=()):
        home, version = members[0].home.parent, members[0].node.status().roster_version + 1
        run(PROGRAM, "roster", *words, cwd=home)
        for key in (*also_signed_by, *home.glob("governors/*.key")):
            run(PROGRAM, "roster", "sign", "--key", key, "--yes", cwd=home)
        run(PROGRAM, "roster", "apply", "--node", members[0].address, cwd=home)
        eventually(lambda: all(each.node.status().roster_version == version for each in members), "the roster")

    def test_a_cut_outlives_its_voters_and_their_keys(self):
        members = start(lay_out(self, 5))
        first_roster = Roster(roster_file(members[0]), program=PROGRAM)
        old = cut_with(members[0], save(members[0], b"old"))
        signer = members[old.signatures[-1].voter]

        def roster():
            return Roster(roster_file(members[0]), program=PROGRAM)

        self.change(members, "set", signer.home.name, "--voter", "no")
        new = cut_with(members[0], save(members[0], b"new"))
        self.assertEqual((roster().verify(old), roster().verify(new)), (1, 2))
        self.assert_fails("failed_precondition", "newer roster", first_roster.verify, new)

        signer.stop()
        members.remove(signer)
        key = run(PROGRAM, "keygen", scratch(self) / "next.key").strip()
        self.change(members, "set", signer.home.name, "--key", key, also_signed_by=[signer.home / "member.key"])
        self.assertEqual(roster().verify(old), 1)

        self.change(members, "retire-keys", signer.home.name, "--node", members[0].address)
        self.assert_fails("invalid_argument", "1 of the 2", roster().verify, old)
        self.assertEqual(first_roster.verify(old), 1)
        self.assertEqual([batch.payload for batch in flat(read_cut(members[1].node, old))], [b"old"])
        self.assertEqual(roster().verify(members[1].node.cut()), 4)


class Command(CutTest):
    def test_cuts_and_certificates_pass_through_files(self):
        members, home = start(lay_out(self, 3)), scratch(self)

        def tallyrun(member, *words, **options):
            return run(PROGRAM, *words, "--config", member.config, cwd=home, **options)

        for name in ("first", "second"):
            tallyrun(members[0], "submit", name, "--wait", "committed", "--certificate", f"{name}.json")
            (home / name).write_text(tallyrun(members[0], "cut", "get"))
        self.assertEqual(tallyrun(members[1], "cut", "read", "second", "--raw"), "first\nsecond\n")
        self.assertEqual(tallyrun(members[2], "cut", "read", "--after", "first", "second", "--raw"), "second\n")
        self.assertIn("node2 holds", tallyrun(members[2], "cut", "holds", "second"))
        proof = tallyrun(members[2], "cut", "prove", "second", "--origin", "node0", "--sequence", 1)

        (home / "payload").write_text("first")
        verify = [PROGRAM, "verify", "--roster", roster_file(members[0]), "--payload", home / "payload"]
        self.assertIn("valid: batch 1 of node0", run(*verify, "-", input=proof))
        self.assertIn("valid: batch 1 of node0", run(*verify, home / "first.json"))
        self.assertIn("another payload", run(*verify, home / "second.json", expect=1))

        (home / "false").write_text((home / "first").read_text().replace('"next_sequence":"2"', '"next_sequence":"3"'))
        self.assertIn("is false", tallyrun(members[2], "cut", "read", "second", "--after", "false", expect=1))
        self.assertNotIn("saved as", tallyrun(members[0], "submit", "x", "--certificate", "no/such", expect=1))


if __name__ == "__main__":
    unittest.main()
