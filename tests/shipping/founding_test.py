"""Four members found a network with TLS. Each party has a folder, and only public files pass between them."""

import contextlib
import os
import re
import shutil
import signal
import unittest
from http.client import HTTPConnection

import tallyrun
from network import PATIENCE, PROGRAM, Process, eventually, lay_out, run, scratch


class Party:
    def __init__(self, test):
        self.home, self.commands = scratch(test), 0

    def __call__(self, *words, **options):
        self.commands += 1
        return run(PROGRAM, *words, cwd=self.home, **options)

    def send(self, file, to, name=""):
        assert "PRIVATE" not in (self.home / file).read_text()
        return shutil.copy(self.home / file, to.home / name)


class Founding(unittest.TestCase):
    def found(self, size):
        self.clerk, self.governor = Party(self), Party(self)
        self.members, self.ledgers = ([Party(self) for _ in range(size)] for _ in range(2))
        entries = []
        for index, (member, ledger, spare) in enumerate(zip(self.members, self.ledgers, lay_out(self, size))):
            address, ledger.node = re.findall(r'listen = "(.*)"', spare.config.read_text())[:2]
            ledger("client", "create", ".", "--name", "ledger", "--node", ledger.node)
            tls = "--api", ledger.node, "--client", ledger.send("ledger.csr", member)
            member("member", "create", ".", "--name", f"m{index}", "--address", address, *tls)
            member.send("clients/ledger.crt", ledger)
            entries.append(member.send("entry.toml", self.clerk, f"m{index}.toml"))
        self.clerk("roster", "create", *entries, "--governor", "ada=" + self.governor("keygen", "ada.key").strip())
        self.clerk.send("proposal.toml", self.governor)
        self.governor("roster", "sign", "--yes", "--key", "ada.key")
        self.governor.send("proposal.toml", self.clerk)
        self.clerk("roster", "apply")
        for member in self.members:
            member("member", "format", "--config", "node.toml", "--roster", self.clerk.send("roster.toml", member))
            member.node = Process(self, member.home / "log", PROGRAM, "node", "--config", member.home / "node.toml")
            member.node.start()
            member.commands += 1

    def test_each_party_needs_three_commands_at_most(self):
        self.found(4)
        for ledger in self.ledgers:
            ledger("submit", "--config", "client.toml", "--timeout", PATIENCE, "paid")
        for ledger in self.ledgers:
            self.assertEqual(ledger("tail", "--config", "client.toml", "--raw", "--count", 4), 4 * "paid\n")
        self.assertEqual(max(party.commands for party in (self.clerk, self.governor, *self.members, *self.ledgers)), 3)

        ledger, stranger = self.ledgers[:2]
        self.assertIn("api.operators", ledger("roster", "fetch", "--config", "client.toml", expect=1))
        self.members[0]("roster", "fetch", "--config", "node.toml")
        theirs = "--tls-certificate", stranger.home / "ledger.crt", "--tls-key", stranger.home / "tls.key"
        ledger("status", "--config", "client.toml", *theirs, expect=1)
        self.assertIn("needs a valid certificate", ledger("status", "--node", ledger.node, expect=1))
        chain = ledger.home / "ledger.crt"
        with tallyrun.Node(ledger.node, tls_ca=chain, tls_certificate=chain, tls_key=ledger.home / "tls.key") as node:
            self.assertEqual(node.status().member_name, "m0")
        for secret in (*ledger.home.glob("*.key"), *self.members[0].home.glob("*.key")):
            self.assertEqual(secret.stat().st_mode & 0o777, 0o600)

    def test_a_proposal_that_is_named_must_exist_or_have_been_applied(self):
        self.found(1)
        (member,), file = self.members, ("--proposal", "change.toml")
        member("roster", "set", "m0", "--weight", 2, *file)
        member("roster", "sign", "--yes", "--key", self.governor.home / "ada.key", *file)
        self.assertIn("no chnage.toml", member("roster", "apply", "--offline", "--proposal", "chnage.toml", expect=1))
        self.assertIn("has version 2", member("roster", "apply", "--offline", *file))
        self.assertIn("roster.toml is given", member("roster", "apply", "--offline", *file))

    def test_certificates_are_added_and_renewed_later(self):
        self.found(1)
        (member,), auditor, config = self.members, Party(self), ("--config", "node.toml")
        auditor("client", "create", ".", "--name", "audit", "--node", self.ledgers[0].node, "--reader")
        self.assertIn("Add that name", member("member", "certify", auditor.send("audit.csr", member), *config))
        member.send("clients/audit.crt", auditor)
        auditor("status", "--config", "client.toml", "--wait", PATIENCE)
        self.assertIn("api.readers", auditor("tail", "--config", "client.toml", expect=1))

        member("member", "renew", "--days", 5, *config)
        self.assertRegex(member("doctor", *config), "api.crt is valid until .*; renew it")
        member("member", "renew", *config)
        self.assertNotIn("renew it", member("doctor", *config))
        authority = (member.home / "authority.crt").read_text()
        shorten = "openssl x509 -in authority.crt -signkey authority.key -days 5 -out authority.crt"
        run(*shorten.split(), cwd=member.home)
        self.assertIn("renew it", member("doctor", *config))
        (member.home / "authority.crt").write_text(authority)
        away = (member.home / "api.key").rename(member.home / "away")
        self.assertRegex(member("doctor", *config, expect=1), "failed +TLS.*api.key")
        away.rename(member.home / "api.key")
        member.node.send(signal.SIGHUP)
        eventually(lambda: "access_reloaded" in member.node.log.read_text())
        member("roster", "fetch", *config)
        strictly = "openssl", "verify", "-x509_strict", "-CAfile", "authority.crt", "-purpose", "sslserver"
        run(*strictly, "api.crt", cwd=member.home)
        run(*strictly, "clients/audit.crt", cwd=member.home, expect=2)  # no client can pose as the node

    def test_a_renewal_adds_the_host_of_a_second_site(self):
        self.found(1)
        (member,), config = self.members, ("--config", "node.toml")
        first = re.search(r'address = "(.*)"', (member.home / "entry.toml").read_text())[1]
        member("status", "--wait", PATIENCE, *config)
        member("roster", "set", "m0", "--address", first, "--address", "127.0.0.2:7400")
        member("roster", "sign", "--yes", "--key", self.governor.home / "ada.key")
        member("roster", "apply", *config)
        self.assertIn("api.crt does not name 127.0.0.2", member("doctor", *config))
        member("member", "renew", "--api-name", "standby.example", *config)
        member("member", "renew", *config)
        self.assertNotIn("does not name", member("doctor", *config))
        for host in ("-verify_ip", "127.0.0.1"), ("-verify_ip", "127.0.0.2"), ("-verify_hostname", "standby.example"):
            run("openssl", "verify", "-x509_strict", "-CAfile", "authority.crt", *host, "api.crt", cwd=member.home)

    def test_a_node_whose_certificate_has_expired_is_unready_until_it_is_renewed(self):
        self.found(1)
        (member,), config = self.members, ("--config", "node.toml")
        member("status", *config, "--wait", PATIENCE)
        member.node.stop()
        http = re.findall(r'listen = "(.*)"', lay_out(self, 1)[0].config.read_text())[2]
        settings = member.home / "node.toml"
        settings.write_text(re.sub(r"(?m)^\[http\]\n[^\[]*", "", settings.read_text()) + f'[http]\nlisten = "{http}"\n')
        authority = "-CA", "authority.crt", "-CAkey", "authority.key"
        x509 = "openssl", "x509", "-copy_extensions", "copy"
        run(*x509, "-x509toreq", "-in", "api.crt", "-key", "api.key", "-out", "api.csr", cwd=member.home)
        run(*x509, "-req", "-in", "api.csr", *authority, "-days", -1, "-out", "api.crt", cwd=member.home)
        member.node.start()
        eventually(lambda: "expired on" in member.node.log.read_text())

        def get(path):
            with contextlib.closing(HTTPConnection(http)) as connection:
                connection.request("GET", path)
                response = connection.getresponse()
                return f"{response.status} {response.read().decode()}"

        eventually(lambda: get("/readyz").startswith("503 certificate_invalid"))
        eventually(lambda: "tallyrun_ready 0" in get("/metrics"))
        member("member", "renew", *config)
        member.node.send(signal.SIGHUP)
        eventually(lambda: get("/readyz").startswith("200"))

    def test_a_renewal_keeps_a_files_owner_mode_and_other_contents(self):
        member = Party(self)
        member("member", "create", ".", "--name", "east", "--address", "127.0.0.1:7400", "--tls")
        file, key = member.home / "api.crt", (member.home / "api.key").read_text()
        file.write_text(before := "A note.\n" + file.read_text() + key)
        file.chmod(0o640)
        owner = (1234, 1235) if os.getuid() == 0 else (os.getuid(), os.getgid())
        os.chown(file, *owner)
        member("member", "renew", "--config", "node.toml", umask=0o077)
        after, facts = file.read_text(), file.stat()
        self.assertEqual((facts.st_uid, facts.st_gid, facts.st_mode & 0o777), (*owner, 0o640))
        self.assertTrue(after != before and after.startswith("A note.\n") and after.endswith(key))

    def test_a_backup_without_tls_files_restores_a_node(self):
        self.found(1)
        (member,), (ledger,), config = self.members, self.ledgers, ("--config", "node.toml")
        member("status", *config, "--wait", PATIENCE)
        member.node.stop()
        for name in ("authority", "api", "operator"):
            (member.home / f"{name}.crt").unlink()
            (member.home / f"{name}.key").unlink()
        self.assertIn("member certify", member("member", "renew", *config))
        member.node.start()
        member("status", *config, "--wait", PATIENCE)
        member("member", "certify", "ledger.csr", *config)
        member.send("clients/ledger.crt", ledger)
        ledger("submit", "--config", "client.toml", "--timeout", PATIENCE, "paid")

    def test_a_request_cannot_take_the_operators_name_or_choose_a_path(self):
        member = Party(self)
        create = "member", "create", "m", "--name", "m", "--address", "127.0.0.1:1", "--client", "request"
        for name, cause in (("operator", "every role"), (r"..\/api", "letters")):
            request = "req", "-new", "-newkey", "ed25519", "-nodes", "-keyout", "key", "-out", "request"
            run("openssl", *request, "-subj", f"/CN={name}", cwd=member.home)
            self.assertIn(cause, member(*create, expect=1))
        self.assertFalse((member.home / "m").exists())

    def test_a_client_with_tls_is_told_that_the_node_has_none(self):
        self.found(1)
        (plain,), ledger = lay_out(self, 1), self.ledgers[0]
        plain.start()
        plain.wait_until_ready()
        tls = "--tls-ca", "ledger.crt", "--tls-certificate", "ledger.crt", "--tls-key", "tls.key"
        self.assertIn("without TLS", ledger("status", "--node", plain.address, *tls, expect=1))


if __name__ == "__main__":
    unittest.main()
