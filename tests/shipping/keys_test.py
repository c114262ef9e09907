"""Keys in PEM, and keys on a PKCS#11 token, which here is SoftHSM."""

import os
import pty
import signal
import sys
import unittest
from pathlib import Path
from subprocess import PIPE, STDOUT, Popen
from unittest import mock

import tallyrun
from network import PATIENCE, PROGRAM, REPOSITORY, eventually, lay_out, run, scratch, start

MODULE = "/usr/lib/softhsm/libsofthsm2.so"
PIN, WRONG_PIN = "secret-right", "secret-wrong"
BESIDE_ITS_OWN_SESSION = f"""
import os, sys, unittest, PyKCS11, tallyrun
token, drawer, *uris = sys.argv[1:]
library = PyKCS11.PyKCS11Lib()
library.load("{MODULE}")
slot = library.getSlotList()[-1]
library.initToken(slot, "officer", "cards".ljust(32))
session = library.openSession(slot, PyKCS11.CKF_RW_SESSION)
session.login("officer", PyKCS11.CKU_SO)
keys = [tallyrun.read_key(uri) for uri in uris]
os.rename(token, drawer)
for key in keys:
    unittest.TestCase().assertRaises(tallyrun.Refused, key.sign, bytes(32))
os.rename(drawer, token)
for key in keys:
    key.sign(bytes(32))
assert session.getSessionInfo().state == PyKCS11.CKS_RW_SO_FUNCTIONS
"""


def at_a_terminal(answer, *words):
    child, terminal = pty.fork()
    if child == 0:
        os.execv(PROGRAM, [PROGRAM, *words])
    said = b""
    with open(terminal, "r+b", buffering=0) as line:
        while not said.endswith(b": "):
            said += line.read(1000)
        line.write(answer.encode() + b"\n")
        while said.count(b"\n") < 2:
            said += line.read(1000)
        os.waitpid(child, 0)
    return said.decode()


class WithANetwork(unittest.TestCase):
    def setUp(self):
        (self.member,) = lay_out(self, 1)
        self.folder = self.member.home.parent

    def command(self, *words, **options):
        said = run(PROGRAM, *words, cwd=self.folder, start_new_session=True, **options)
        self.assertNotIn("secret-", said)
        return said.strip()

    def enact(self, *keys):
        self.command("roster", "sign", "--yes", "--key", *keys)
        self.command("roster", "apply", "--config", self.member.config)

    def install(self, governor, governors_half, producers_half):
        start([self.member])
        self.command("roster", "set-governors", "--governor", f"only={governors_half}")
        self.enact(*(f"governors/{name}.key" for name in "abc"))
        self.command("roster", "add-producer", "node0", "new", "--key", producers_half)
        self.enact("node0/member.key", governor)


class Moved(WithANetwork):
    def test_the_next_key_is_found_beside_the_path_of_the_last_reload(self):
        member = start([self.member])[0]
        (member.home / "member.key").rename(member.home / "moved.key")
        member.config.write_text(member.config.read_text().replace("member.key", "moved.key"))
        member.send(signal.SIGHUP)
        eventually(lambda: "event=reloaded" in member.log.read_text())
        self.command("member", "rotate-key", "--config", member.config)
        self.enact("governors/a.key", "governors/b.key")
        self.command("submit", "--config", member.config, "--wait", "committed", "--timeout", PATIENCE, "after")
        self.assertNotIn("key_missing", member.log.read_text())

    def test_a_rotation_puts_the_new_key_where_the_link_leads(self):
        link, vault = self.member.home / "member.key", scratch(self) / "secret"
        link.symlink_to(link.rename(vault))
        start([self.member])
        self.command("member", "rotate-key", "--config", self.member.config)
        new_half = self.command("pubkey", f"{link}.next")
        self.enact("governors/a.key", "governors/b.key")
        self.command("member", "finish-rotation", "--config", self.member.config)
        self.assertEqual(self.command("pubkey", vault), new_half)
        self.assertFalse(os.path.exists(f"{link}.next"))
        self.assertTrue(link.is_symlink())


class PublicKeys(WithANetwork):
    def test_digits_are_taken_in_either_case(self):
        ada, ben = self.command("keygen", "ada.key"), self.command("keygen", "ben.key")
        said = self.command("roster", "set-governors", f"--governor=ada={ada.lower()}", f"--governor=ben={ben.upper()}")
        self.assertIn(f"ben becomes a governor, with key {ben}", said)

    def test_a_secret_in_a_wrong_place_is_neither_shown_nor_proposed(self):
        secret, public = Path(self.member.key_file).read_text().strip(), self.command("keygen", "other.key")
        for governor in f"ada={secret}\n", secret, f"{secret}={public}":
            self.assertNotIn(secret, self.command("roster", "set-governors", "--governor", governor, expect=1))

    def test_one_that_cannot_sign_reaches_no_entry(self):
        zeros = "MCowBQYDK2VwAyEA" + "A" * 43 + "="
        (self.folder / "zeros.pem").write_text(f"-----BEGIN PUBLIC KEY-----\n{zeros}\n-----END PUBLIC KEY-----\n")
        for key in "zeros.pem", "0" * 64:
            words = "member", "create", "new", "--name", "new", "--address", "localhost:1", "--producer", f"p={key}"
            self.assertRegex(self.command(*words, expect=1), "no (Ed25519 )?public key")


class Pem(WithANetwork):
    def make(self, name, *options, algorithm="ed25519"):
        run("openssl", "genpkey", "-algorithm", algorithm, "-out", self.folder / name, *options)
        return self.folder / name

    def test_serves_members_governors_and_producers(self):
        for name in ("governor", "producer", "member"):
            run("openssl", "pkey", "-in", self.make(name), "-pubout", "-out", self.folder / f"{name}.pub")
        self.install("governor", "governor.pub", "producer.pub")
        self.command("roster", "set", "node0", "--key", "member.pub")
        self.enact("node0/member.key", "governor")
        self.member.stop()
        (self.folder / "member").replace(self.member.home / "member.key")
        start([self.member])
        self.command("submit", "--config", self.member.config, "--key", "producer", "one")
        with tallyrun.Producer(self.member.node, tallyrun.read_key(self.folder / "producer")) as producer:
            self.assertEqual(producer.submit(b"two").result(PATIENCE).sequence, 2)

    def test_either_form_is_read_as_windows_saves_it(self):
        for file in (self.make("key"), Path(self.member.key_file)):
            half = self.command("pubkey", file)
            file.write_text(file.read_text(), "utf-8-sig", newline="\r\n")
            self.assertEqual(self.command("pubkey", file), half)
            self.assertEqual(bytes(tallyrun.read_key(file).verify_key).hex(), half)

    def test_an_encrypted_key_needs_its_passphrase(self):
        file = self.make("key", "-aes256", "-pass", f"pass:{PIN}")
        self.assertIn("is encrypted", self.command("pubkey", file, expect=1))
        self.assertIn("passphrase is wrong", at_a_terminal(WRONG_PIN, "pubkey", file))
        half = bytes(tallyrun.read_key(file, PIN.encode()).verify_key).hex()
        self.assertIn(half, at_a_terminal(PIN, "pubkey", file))

    def test_an_unfit_key_is_refused_by_its_cause(self):
        self.assertIn("is X25519", self.command("pubkey", self.make("other", algorithm="x25519"), expect=1))
        for secret in (self.make("key"), self.member.key_file):  # neither may get into a roster
            self.assertIn("public key", self.command("roster", "set-governors", "--governor", f"a={secret}", expect=1))


class Token(WithANetwork):
    def setUp(self):
        super().setUp()
        home = scratch(self)
        (home / "tokens").mkdir()
        (home / "softhsm.conf").write_text(f"directories.tokendir = {home}/tokens\nlog.level = ERROR\n")
        (home / "pin").write_text(PIN + " \r\n")
        self.enterContext(mock.patch.dict(os.environ, SOFTHSM2_CONF=f"{home}/softhsm.conf", XDG_STATE_HOME=str(home)))
        # SoftHSM leaks its copy of the curve's name, and only the slow unwinder sees beyond OpenSSL.
        (home / "leaks").write_text((REPOSITORY / ".ci/lsan-suppressions.txt").read_text() + "leak:libsofthsm2.so\n")
        options = f"suppressions={home}/leaks:print_suppressions=0:fast_unwind_on_malloc=0"
        self.enterContext(mock.patch.dict(os.environ, LSAN_OPTIONS=options))
        run("softhsm2-util", "--init-token", "--free", "--label", "the bank", "--pin", PIN, "--so-pin", "officer")
        (self.token,), self.drawer = (home / "tokens").iterdir(), home / "drawer"
        self.query = f"module-path={MODULE}&pin-source=file:{home}/pin"

    def uri(self, name, query=None):
        return f"pkcs11:token=the%20bank;object={name}?{query or self.query}"

    def start_with_keys_on_the_token(self):
        self.install(self.uri("ada"), *(self.command("keygen", self.uri(name)) for name in ("ada", "ledger")))

    def test_a_governor_signs_only_one_successor(self):
        self.start_with_keys_on_the_token()
        for weight, status in ((2, 0), (3, 1)):
            file = "--proposal", f"{weight}.toml"
            self.command("roster", "set", "node0", "--weight", weight, *file)
            said = self.command("roster", "sign", "--yes", "--key", self.uri("ada"), *file, expect=status)
        self.assertIn("another successor", said)

    def test_the_command_saves_nothing_while_the_token_is_away_and_then_goes_on(self):
        self.start_with_keys_on_the_token()
        words = PROGRAM, "submit", "--config", self.member.config, "--key", self.uri("ledger"), "--lines"
        submit = self.enterContext(Popen(words, stdin=PIPE, stdout=PIPE, stderr=STDOUT, text=True, bufsize=1))

        def save(payload):
            print(payload, file=submit.stdin)
            return submit.stdout.readline()

        self.assertIn("saved as batch 1", save("one"))
        self.token.rename(self.drawer)
        self.assertIn('not saved: the PKCS#11 token "the bank": it is not present', save("two"))
        self.drawer.rename(self.token)
        self.assertIn("saved as batch 2", save("three"))

    def test_so_does_python(self):
        self.start_with_keys_on_the_token()
        with tallyrun.Producer(self.member.node, tallyrun.read_key(self.uri("ledger"))) as producer:
            self.assertEqual(producer.submit(b"one").result(PATIENCE).sequence, 1)
            self.token.rename(self.drawer)
            with self.assertRaisesRegex(tallyrun.Refused, '"the bank": it is not present'):
                producer.submit(b"two").result(PATIENCE)
            self.drawer.rename(self.token)
            self.assertEqual(producer.submit(b"three").result(PATIENCE).sequence, 2)

    def test_python_finds_it_again_under_every_name_and_leaves_the_programs_sessions_alone(self):
        self.command("keygen", self.uri("ledger"))
        (link := self.folder / "vendor.so").symlink_to(MODULE)
        queries = self.query, f"pin-value={PIN}", f"module-path={link}&pin-value={PIN}"
        uris = [self.uri("ledger", query) for query in queries]
        run(sys.executable, "-c", BESIDE_ITS_OWN_SESSION, self.token, self.drawer, *uris)

    def test_a_uri_that_names_another_device_finds_none(self):
        self.command("keygen", self.uri("ada"))
        self.command("pubkey", f"pkcs11:library-manufacturer=SoftHSM?module-name=softhsm2&pin-value={PIN}")
        for device in "library-manufacturer=V?", "slot-description=V?", "?module-name=vendor&", "?modul-path=v.so&":
            with self.subTest(device):
                uri = f"pkcs11:{device}pin-value={PIN}"
                self.assertRegex(self.command("pubkey", uri, expect=1), "not present|malformed")
                self.assertRaises((tallyrun.Refused, ValueError), tallyrun.read_key, uri)

    def test_no_spelling_of_a_uri_becomes_a_file(self):
        uri = f"PKCS11:token=the%20bank;object=ada?pin-value={PIN}"
        half = self.command("keygen", uri)
        self.command("keygen", f" {uri}", expect=1)
        self.command("roster", "log", "--roster", uri, expect=1)
        self.assertEqual(list(self.folder.glob(f"*{PIN}*")), [])
        self.assertEqual(bytes(tallyrun.read_key(uri).verify_key).hex(), half)

    def test_a_mistyped_or_misplaced_uri_shows_its_pin_nowhere(self):
        for scheme in "pkcs#11:", "pkcs11;", "", "file:pkcs11:":
            uri = f"{scheme}token=bank?pin-value={PIN}"
            self.command("keygen", uri, expect=1)
            self.command("roster", "log", "--roster", uri, expect=1)
            with self.assertRaises(ValueError) as raised:
                tallyrun.read_key(uri)
            self.assertNotIn(PIN, str(raised.exception))
        for uri in self.uri("ada"), f"pkcs11:?pin-value={PIN}":
            self.command("roster", "set-governors", "--governor", uri, expect=1)
        self.assertEqual(list(self.folder.glob(f"*{PIN}*")), [])

    def test_a_uri_that_names_two_devices_is_refused(self):
        self.command("keygen", self.uri("ada"))
        for first in "token=other;token=the%20bank?", "?module-path=other.so&", "?module-name=other&":
            with self.subTest(first):
                uri = f"pkcs11:{first}module-path={MODULE}&pin-value={PIN}"
                self.assertIn("malformed", self.command("pubkey", uri, expect=1))
                self.assertRaises(ValueError, tallyrun.read_key, uri)

    def test_a_registered_module_is_found_and_the_pin_is_asked_for_without_echo(self):
        half = self.command("keygen", self.uri("ada"))
        said = at_a_terminal(PIN, "pubkey", "pkcs11:token=the bank")
        self.assertEqual(said.split("\r\n")[:2], ['PIN for the PKCS#11 token "the bank": ', half])
        program = "import sys, tallyrun; print(bytes(tallyrun.read_key(sys.argv[1]).verify_key).hex())"
        self.assertIn(half, run(sys.executable, "-c", program, f"pkcs11:token=the bank?pin-value={PIN}"))

    def test_each_mistake_is_named_and_the_pin_never_is(self):
        self.command("keygen", self.uri("ada"))
        self.command("keygen", self.uri("ben"))
        self.assertIn("already", self.command("keygen", self.uri("ada"), expect=1))
        module = f"module-path={MODULE}"
        for uri, cause in {
            self.uri("ada", f"{module}&pin-value={WRONG_PIN}"): "the PIN is wrong",
            self.uri("ada", module): "needs a PIN",
            self.uri("ada", f"{module}&pin-source={PIN}"): "pin-source",
            self.uri("cy", f"{module}&pin-value={PIN}"): "no such",
            f"pkcs11:token=the%20bank?{self.query}": "several keys",
            f"pkcs11:token=other,pin-value={PIN}?{module}": "not present",
            f"pkcs11:pin={PIN}": "malformed",
        }.items():
            with self.subTest(cause):
                self.assertIn(cause, self.command("pubkey", uri, expect=1))
                with self.assertRaisesRegex((tallyrun.Refused, ValueError), cause) as raised:
                    tallyrun.read_key(uri)
                self.assertNotIn("secret-", str(raised.exception))
        misplaced = self.uri("ada", f"pin-value={PIN}")
        self.command("roster", "log", "--roster", misplaced, expect=1)
        self.command("roster", "log", misplaced, expect=109)


if __name__ == "__main__":
    unittest.main()
