"""Checks certificates offline, as certificate.proto describes them."""

import copy
import hashlib
import io
import json
import os
import struct
import subprocess
from typing import Iterable, NamedTuple, Optional, Union

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .errors import Error
from .signing import batch_digest
from .v1.certificate_pb2 import Certificate, CertifiedReceipt, CertifiedTip, Proof, Seal


class CertificateError(Error):
    """`reason` is "invalid_argument" if it is false or foreign, or "failed_precondition" for a roster too old."""


def _require(holds: bool, message: str) -> None:
    if not holds:
        raise CertificateError("invalid_argument", message)


def _digest(tag: bytes, network: bytes, *fields: bytes) -> bytes:
    return hashlib.sha256(b"".join((tag, network, *fields))).digest()


def _is_signed(keys: Iterable[str], digest: bytes, signature: bytes) -> bool:
    for key in keys:
        try:
            VerifyKey(bytes.fromhex(key)).verify(digest, signature)
            return True
        except CryptoError:
            pass
    return False


def _seal_digest_and_hash(network: bytes, origin: int, height: int, seal: Seal) -> tuple[bytes, bytes]:
    head, version = struct.pack("<IQQ", origin, seal.incarnation, height), struct.pack("<Q", seal.roster_version)
    digest = _digest(b"tallyrun seal v1", network, head, seal.content, version, seal.numbers)
    return digest, _digest(b"tallyrun chain v1", network, digest, seal.signature)


def _check_fields_are_known(message: Union[Certificate, CertifiedReceipt]) -> None:
    known = copy.deepcopy(message)
    known.DiscardUnknownFields()
    is_same = len(known.SerializeToString()) == len(message.SerializeToString())
    _require(is_same, "the certificate is malformed: it has an unknown field")


def _check_form(certificate: Certificate) -> None:
    _check_fields_are_known(certificate)
    sized = [(certificate.network, 16), (certificate.configuration, 32)]
    sized += [(each.signature, 64) for each in certificate.signatures]
    for each in certificate.tips:
        sized += [(each.tip.hash, 32), (each.seal.content, 32), (each.seal.numbers, 32), (each.seal.signature, 64)]
    _require(all(len(field) == size for field, size in sized), "the certificate is malformed: a field has a wrong size")
    for members in ([each.origin for each in certificate.tips], [each.voter for each in certificate.signatures]):
        _require(
            members == sorted(set(members)),
            "the certificate is malformed: its tips and its signatures must each go by rising member",
        )


_HAS_STAMP = 1 << 16
_OPENS_EPOCH = 1 << 17
_HAS_ENTRY = 1 << 18
_FORGETS = 1 << 19


class _Entry(NamedTuple):
    producer: int
    producer_sequence: int
    digest: bytes


class _Outline:
    """One block of a proof. Nothing in it is to be believed until its hash is found to be the right one."""

    def __init__(self, network: bytes, origin: int, block: Proof.Block):
        self._rest = io.BytesIO(block.outline[4:])
        flags, self.incarnation, height, self.first_sequence, self.batch_count = (self._varint() for _ in range(5))
        self.previous = self._rest.read(32)
        seal = Seal(
            incarnation=self.incarnation,
            content=_digest(b"tallyrun block v1", network, block.outline),
            roster_version=self._varint(),
            numbers=self._rest.read(32),
            signature=block.signature,
        )
        if flags & _HAS_STAMP:
            self._varint()
            self._varint()
        if flags & _FORGETS:
            self._rest.read(1)
        for part in (_OPENS_EPOCH, _HAS_ENTRY):
            if flags & part:
                self._rest.read(min(self._varint(), len(block.outline)))
        _, self.hash = _seal_digest_and_hash(network, origin, height, seal)

    def next_entry(self) -> _Entry:
        producer, producer_sequence, _, _ = self._varint(), self._varint(), self._rest.read(64), self._varint()
        return _Entry(producer, producer_sequence, self._rest.read(32))

    def _varint(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = int.from_bytes(self._rest.read(1), "little")
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                break
        return value % (1 << 64)


class Roster:
    """A roster file with its whole history, against which certificates are checked. It needs no node.

    The governors' rules have one implementation, so opening runs the `tallyrun` command once, to check the chain.
    """

    def __init__(self, path: Union[str, os.PathLike[str]], *, program: Union[str, os.PathLike[str]] = "tallyrun"):
        try:
            ran = subprocess.run([program, "verify", "--keys", "--roster", os.path.abspath(path)], capture_output=True)
        except OSError as failure:
            raise Error("unavailable", f"checking a roster takes the tallyrun command: {failure}") from None
        if ran.returncode != 0:
            raise Error("invalid_argument", ran.stderr.decode(errors="replace").strip())
        checked = json.loads(ran.stdout)
        self.network = bytes.fromhex(checked["network"])
        self.version: int = checked["version"]
        self._members = {member["id"]: member for member in checked["members"]}
        self._configurations = checked["configurations"]

    def verify(self, certificate: Certificate) -> int:
        """Returns the version of the last roster that has the certificate's voters, or raises CertificateError."""
        _check_form(certificate)
        _require(
            certificate.network == self.network,
            f"the certificate is of another network: {certificate.network.hex()}, not {self.network.hex()}",
        )
        try:
            return self._check_signatures(certificate)
        except CertificateError:
            if certificate.roster_version <= self.version:
                raise
        raise CertificateError(
            "failed_precondition",
            "the certificate is false, or needs a newer roster: "
            f"it names version {certificate.roster_version}, and this is {self.version}",
        )

    def verify_receipt(self, certified: CertifiedReceipt, payload: Optional[bytes] = None) -> int:
        """Also checks that the receipt's batch lies under the certificate, and has this payload, if one is given."""
        _check_fields_are_known(certified)
        version, receipt = self.verify(certified.certificate), certified.receipt
        block = self._first_block(certified)
        index = receipt.sequence - block.first_sequence
        _require(
            0 <= index < block.batch_count,
            f"the proof is false: it does not begin with the block of batch {receipt.sequence}",
        )
        *_, entry = (block.next_entry() for _ in range(index + 1))
        _require(
            (entry.digest, block.incarnation) == (receipt.digest, receipt.incarnation),
            f"the proof is false: the stream has another batch as number {receipt.sequence}",
        )
        if payload is not None:
            digest = batch_digest(self.network, receipt.origin, entry.producer, entry.producer_sequence, payload)
            _require(digest == entry.digest, f"the proof is false: batch {receipt.sequence} has another payload")
        return version

    def _check_signatures(self, certificate: Certificate) -> int:
        configuration = self._configurations.get(certificate.configuration.hex())
        _require(bool(configuration), "the certificate is false: no roster has its set of voters")
        signers = self._check_voters(certificate, configuration["voters"], configuration["signatures"])
        for tip in certificate.tips:
            self._check_within_stream(tip)
            self._check_seal(tip)
        if all(self._members[signer].get("former") for signer in signers):
            for tip in certificate.tips:
                self._check_backing(tip)
        return configuration["version"]

    def _check_voters(self, certificate: Certificate, voters: list[int], needed: int) -> list[int]:
        for each in certificate.signatures:
            _require(each.voter in voters, f"the certificate is false: member {each.voter} is none of its voters")
        tips = (
            struct.pack("<IQQ32sQQ", origin, tip.bytes, tip.height, tip.hash, tip.next_sequence, tip.mark)
            for origin, tip in ((each.origin, each.tip) for each in certificate.tips)
        )
        statement = _digest(b"tallyrun certificate v1", self.network, certificate.configuration, *tips)
        signers = [
            each.voter
            for each in certificate.signatures
            if _is_signed(self._members[each.voter]["keys"], statement, each.signature)
        ]
        _require(
            len(signers) >= needed,
            f"the certificate is false: it has {len(signers)} of the {needed} voters' signatures that it needs",
        )
        return signers

    def _check_backing(self, certified: CertifiedTip) -> None:
        """Nobody need guard a key that is retired, or whose member has left. Such keys prove nothing by themselves."""
        member, tip = self._members[certified.origin], certified.tip
        digest, _ = _seal_digest_and_hash(self.network, certified.origin, tip.height, certified.seal)
        end = member.get("end", {})
        is_end = (end.get("hash"), end.get("next_sequence")) == (tip.hash.hex(), tip.next_sequence)
        _require(
            is_end if member.get("former") else _is_signed(member["keys"], digest, certified.seal.signature),
            f"the certificate may be false: no member of roster version {self.version} stands behind its tip of "
            f"{member['name']}. If you had it before its signers left, check it against the roster of that time",
        )

    def _check_within_stream(self, certified: CertifiedTip) -> None:
        _require(certified.origin in self._members, f"the certificate is false: there is no member {certified.origin}")
        member, tip = self._members[certified.origin], certified.tip
        if end := member.get("end"):
            may_lead_there = tip.height < end["height"] or tip.hash.hex() == end["hash"]
            _require(
                may_lead_there and tip.next_sequence <= end["next_sequence"],
                f"the certificate is false: roster version {self.version} ends the stream of {member['name']} "
                f"without its block {tip.height}",
            )

    def _check_seal(self, certified: CertifiedTip) -> None:
        member, height = self._members[certified.origin], certified.tip.height
        digest, block_hash = _seal_digest_and_hash(self.network, certified.origin, height, certified.seal)
        _require(
            block_hash == certified.tip.hash,
            f"the certificate is false: the seal of {member['name']} is not that of its tip",
        )
        keys = member["keys"] + [each["key"] for each in member["retired_keys"] if height <= each["last_height"]]
        _require(
            _is_signed(keys, digest, certified.seal.signature),
            f"the certificate is false: {member['name']} did not sign its block {height}",
        )

    def _first_block(self, certified: CertifiedReceipt) -> _Outline:
        origin = certified.receipt.origin
        tips = [each.tip for each in certified.certificate.tips if each.origin == origin]
        _require(bool(tips), "the proof is false: the certificate has no tip of the batch's stream")
        blocks = [_Outline(self.network, origin, block) for block in certified.proof.blocks]
        _require(
            [block.hash for block in blocks] == [block.previous for block in blocks[1:]] + [tips[0].hash],
            "the proof is false: its blocks do not lead to the certified tip",
        )
        _require(
            blocks[0].first_sequence + blocks[0].batch_count <= tips[0].next_sequence,
            "the proof is false: its batches lie beyond the certified tip",
        )
        return blocks[0]
