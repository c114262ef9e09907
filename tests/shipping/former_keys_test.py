"""What the keys of voters that have left can still certify."""

import copy
import functools
import hashlib
import shutil
import struct
import unittest

import tallyrun
from network import PROGRAM, eventually, lay_out, run, start
from tallyrun.signing import batch_digest
from tallyrun.v1.certificate_pb2 import CertifiedReceipt


def digest_in(cut, tag: bytes, *fields: bytes) -> bytes:
    return hashlib.sha256(b"".join((b"tallyrun %s v1" % tag, cut.network, *fields))).digest()


def signed_only_by(keys, certificate):
    """The same tips, as if those voters had answered first."""
    tips = ((it.origin, it.tip) for it in certificate.tips)
    fields = (struct.pack("<IQQ32sQQ", i, it.bytes, it.height, it.hash, it.next_sequence, it.mark) for i, it in tips)
    statement = digest_in(certificate, b"certificate", certificate.configuration, *fields)
    made = copy.deepcopy(certificate)
    del made.signatures[:]
    for voter, key in keys.items():
        made.signatures.add(voter=voter, signature=key.sign(statement).signature)
    return made


def forge(cut, keys, height: int, sequence: int, next_sequence: int) -> CertifiedReceipt:
    """A batch of the last of these members, under that cut's voters. All numbers are below 128."""
    digest = functools.partial(digest_in, cut)
    origin = max(keys)
    batch = batch_digest(cut.network, origin, 0, 1, b"x")
    body = bytes([origin, 1, height, sequence, 1, *bytes(32), 1, *bytes(32), 0, 1, *bytes(64), 1, *batch])
    outline = struct.pack("<I", len(body) + 4 + 64 - 32 + 1) + body
    content = digest(b"block", outline)
    seal = digest(b"seal", struct.pack("<IQQ", origin, 1, height), content, struct.pack("<Q", 1), bytes(32))
    signature = keys[origin].sign(seal).signature
    tip = dict(bytes=1, height=height, hash=digest(b"chain", seal, signature), next_sequence=next_sequence, mark=0)

    made = CertifiedReceipt(receipt=dict(origin=origin, incarnation=1, sequence=sequence, digest=batch))
    made.proof.blocks.add(outline=outline, signature=signature)
    made.certificate.network, made.certificate.configuration = cut.network, cut.configuration
    sealed = dict(incarnation=1, content=content, roster_version=1, numbers=bytes(32), signature=signature)
    made.certificate.tips.add(origin=origin, tip=tip, seal=sealed)
    made.certificate.CopyFrom(signed_only_by(keys, made.certificate))
    return made


class TwoOfFiveHaveLeft(unittest.TestCase):
    def setUp(self):
        self.members = start(lay_out(self, 5))
        self.home, self.node = self.members[0].home.parent, self.members[0].node
        self.at(0, "submit", "--wait", "all", "of a member that stays")
        for payload in "abc":
            self.at(4, "submit", "--wait", "all", "--certificate", "true.json", payload)
            if payload == "a":
                self.early_cut = self.members[4].node.cut()
        shutil.copy(self.home / "roster.toml", self.home / "first.toml")
        self.cut = self.members[4].node.cut()
        self.keys = {each: self.key_of(each) for each in (3, 4)}
        for each in self.keys:
            run(PROGRAM, "roster", "remove", f"node{each}", cwd=self.home)
            said = self.apply()
            eventually(lambda: all(it.HasField("end_sequence") for it in self.node.status().former_members), "an end")
            if "roster fetch" in said:
                self.at(0, "roster", "fetch")
            self.at(0, "submit", "--wait", "committed", "--timeout", 120, "the others go on")
            self.members[each].stop()
        self.end = self.node.status().former_members[1].end

    def at(self, member: int, *words, **options) -> str:
        return run(PROGRAM, *words, "--config", self.members[member].config, cwd=self.home, **options)

    def key_of(self, member: int):
        return tallyrun.read_key(self.members[member].home / "member.key")

    def apply(self) -> str:
        run(PROGRAM, "roster", "sign", "--yes", "--key", *self.home.glob("governors/*.key"), cwd=self.home)
        return self.at(0, "roster", "apply")

    def assert_refused(self, why: str, *numbers: int) -> None:
        forged = forge(self.cut, self.keys, *numbers)
        (self.home / "false").write_bytes(forged.SerializeToString())
        self.assertIn(why, run(PROGRAM, "verify", "false", "--roster", "roster.toml", cwd=self.home, expect=1))
        roster = tallyrun.Roster(self.home / "roster.toml", program=PROGRAM)
        self.assertRaisesRegex(tallyrun.CertificateError, why, roster.verify_receipt, forged)

    def test_they_certify_nothing_that_contradicts_a_streams_end(self):
        run(PROGRAM, "verify", "true.json", "--roster", "roster.toml", cwd=self.home)
        tallyrun.Roster(self.home / "roster.toml", program=PROGRAM).verify(self.cut)
        self.keys = {1: self.key_of(1), **self.keys}  # not even with a liar who has stayed
        self.assert_refused("ends the stream of node4", 99, 2, 3)
        self.assert_refused("ends the stream of node4", 1, 99, 100)
        self.assert_refused("ends the stream of node4", self.end.height, 3, 4)
        self.assert_refused("beyond the certified tip", 1, 99, 2)

    def test_they_certify_no_false_batch_before_its_end(self):
        self.assert_refused("may be false", 1, 1, 2)

    def assert_passes(self, certificate, roster: str = "roster.toml") -> None:
        (self.home / "true").write_bytes(certificate.SerializeToString())
        run(PROGRAM, "verify", "true", "--roster", roster, cwd=self.home)
        tallyrun.Roster(self.home / roster, program=PROGRAM).verify(certificate)

    def test_a_true_certificate_needs_an_older_roster_only_if_nobody_is_left_to_stand_behind_it(self):
        self.assert_passes(signed_only_by(self.keys, self.cut))
        self.assert_passes(signed_only_by({1: self.key_of(1), 3: self.keys[3]}, self.early_cut))
        orphaned = signed_only_by(self.keys, self.early_cut)
        self.assert_passes(orphaned, "first.toml")
        roster = tallyrun.Roster(self.home / "roster.toml", program=PROGRAM)
        self.assertRaisesRegex(tallyrun.CertificateError, "roster of that time", roster.verify, orphaned)

    def test_retired_they_certify_nothing_and_their_streams_stay_readable(self):
        self.at(0, "roster", "retire-keys", "node4")
        self.apply()
        self.assertIn("no other key", self.at(0, "roster", "retire-keys", "node4", expect=1))
        self.assert_refused("1 of the 2 voters", 1, 1, 2)
        self.members[1].stop()
        shutil.rmtree(self.members[1].home / "data/replicas")
        start([self.members[1]])
        self.assertIn("a\nb\nc\n", self.at(1, "tail", "--origin", 4, "--raw", "-n", 3))


if __name__ == "__main__":
    unittest.main()
