"""The Python client and `tallyrun verify` judge the published vectors as the C++ library does, with no node."""

import json
import os
import unittest
from base64 import b64decode

from google.protobuf.json_format import MessageToJson
from google.protobuf.message import DecodeError
from network import PROGRAM, REPOSITORY, run, scratch
from tallyrun import CertificateError, Error, Roster
from tallyrun.v1.certificate_pb2 import CertifiedReceipt

ROSTER = REPOSITORY / "tests/vectors/roster.toml"
VECTORS = [json.loads(line) for line in (REPOSITORY / "tests/vectors/certificates.jsonl").read_text().splitlines()]
TRUE = CertifiedReceipt.FromString(b64decode(VECTORS[0]["certified_receipt"]))
UNKNOWN_FIELD = b"\x7a\x05pay 9"


class Library(unittest.TestCase):
    def test_every_vector_gets_its_verdict(self):
        roster = Roster(ROSTER, program=PROGRAM)
        for vector in VECTORS:
            certified = CertifiedReceipt.FromString(b64decode(vector["certified_receipt"]))
            try:
                verdict = f"valid {roster.verify_receipt(certified, b64decode(vector['payload']))}"
            except CertificateError as error:
                verdict = str(error)
            self.assertIn(vector["verdict"], verdict, vector["name"])

    def test_no_flipped_bit_passes(self):
        signed = CertifiedReceipt.FromString(TRUE.SerializeToString())
        signed.certificate.ClearField("roster_version")
        roster, true = Roster(ROSTER, program=PROGRAM), signed.SerializeToString()
        for index, byte in enumerate(true):
            flipped = true[:index] + bytes([byte ^ 1 << index % 8]) + true[index + 1:]
            with self.assertRaises((CertificateError, DecodeError), msg=index):
                roster.verify_receipt(CertifiedReceipt.FromString(flipped))

    def test_no_field_passes_that_nobody_has_signed(self):
        roster = Roster(ROSTER, program=PROGRAM)
        for message, verify in (TRUE, roster.verify_receipt), (TRUE.certificate, roster.verify):
            padded = message.FromString(message.SerializeToString() + UNKNOWN_FIELD)
            self.assertRaisesRegex(CertificateError, "unknown field", verify, padded)

    def test_an_edited_roster_is_refused(self):
        edited = scratch(self) / "roster.toml"
        edited.write_text(ROSTER.read_text().replace("voter = false", "voter = true"))
        self.assertRaisesRegex(Error, "sign", Roster, edited, program=PROGRAM)

    def test_no_roster_is_trusted_without_the_command(self):
        self.assertRaisesRegex(Error, "takes the tallyrun command", Roster, ROSTER, program=scratch(self) / "missing")


class Command(unittest.TestCase):
    def verify(self, content: bytes, *options, expect=0):
        file = scratch(self) / "certificate"
        file.write_bytes(content)
        return run(PROGRAM, "verify", file, "--roster", ROSTER, *options, expect=expect)

    def test_every_vector_gets_its_verdict(self):
        payload = scratch(self) / "payload"
        for vector in VECTORS:
            payload.write_bytes(b64decode(vector["payload"]))
            is_false = not vector["verdict"].startswith("valid")
            said = self.verify(b64decode(vector["certified_receipt"]), "--payload", payload, "--json", expect=is_false)
            self.assertIn(vector["verdict"], said if is_false else f"valid {json.loads(said)['roster_version']}")

    def test_files_are_read_as_other_tools_write_them(self):
        for message, words in (TRUE, "valid: batch 2 of m1"), (TRUE.certificate, "valid: 2 tips"):
            text = MessageToJson(message)
            for content in message.SerializeToString(), text.encode(), text.replace("\n", "\r\n").encode("utf-8-sig"):
                self.assertIn(words, self.verify(content))

    def test_what_is_not_one_certificate_is_refused(self):
        text = MessageToJson(TRUE).encode()
        for content in b"", b"{}", b"hello", text[:-9], text + b"\n" + text, b'{"a":' * 100_000:
            self.assertIn("is not one whole certificate", self.verify(content, expect=1))

    def test_a_true_certificate_vouches_for_nothing_that_stands_beside_it(self):
        paper = json.loads(MessageToJson(TRUE))
        paper["receipt"]["sequence"] = "999"
        for beside in {"receipt": paper["receipt"]}, paper | {"proof": "none"}, {"payload": "pay 9"}:
            content = json.dumps(paper["certificate"] | beside).encode()
            self.assertIn("is not one whole certificate", self.verify(content, expect=1))

    def test_nothing_passes_that_a_parser_would_drop(self):
        text, binary = json.dumps(json.loads(MessageToJson(TRUE))), TRUE.SerializeToString()
        false = CertifiedReceipt(receipt={"sequence": 999}).SerializeToString()
        for content in (
            text.replace("{", '{"receipt": {"sequence": "999"}, ', 1).encode(),
            text.replace("{", '{"\\u0072eceipt": {"sequence": "999"}, ', 1).encode(),
            text.replace("{", '{receipt: {"sequence": "999"}, ', 1).encode(),
            text.replace('"nextSequence"', '"next_sequence": "999", "nextSequence"', 1).encode(),
            false + binary,
            binary + UNKNOWN_FIELD,
            false + TRUE.certificate.SerializeToString(),
        ):
            with self.subTest(content=content[:50]):
                self.assertIn("is not one whole certificate", self.verify(content, expect=1))

    def test_a_file_of_brackets_costs_no_more_than_one_of_spaces(self):
        def peak_kb(filling, head='{"tips":[', tail="{}]}"):
            file = scratch(self) / "cut.json"
            file.write_text(head + filling * (6_000_000 // len(filling)) + tail)
            words = [PROGRAM, "verify", file, "--roster", ROSTER]
            _, status, usage = os.wait4(os.posix_spawn(PROGRAM, words, os.environ), 0)
            self.assertEqual(os.waitstatus_to_exitcode(status), 1)
            return usage.ru_maxrss

        for filling in "[", "{},", "0,":
            self.assertLess(peak_kb(filling), peak_kb(" ") + 30_000, filling)
        self.assertLess(peak_kb("\x1a\x00", "", ""), peak_kb(" ") + 30_000, "empty tips in the binary form")

    def test_the_roster_must_be_named(self):
        self.assertIn("--roster", run(PROGRAM, "verify", ROSTER.with_name("certificates.jsonl"), expect=1))


if __name__ == "__main__":
    unittest.main()
