"""Three members, of which the last keeps an archive."""

import hashlib
import subprocess
import unittest

from network import PROGRAM, eventually, lay_out, run, start
from tallyrun.v1.audit_pb2 import ArchiveIndex


class ArchiveCase(unittest.TestCase):
    def begin(self, retention, *options):
        self.origin, self.other, self.auditor = start(lay_out(self, 3, "--retention", retention, *options))
        self.home = self.origin.home.parent

    def at(self, member, *words, **options):
        return run(PROGRAM, *words, "--config", member.config, cwd=self.home, **options)

    def save(self, *words):
        self.at(self.origin, "submit", "--wait", "all", *words)

    def archive(self, folder="archive", **options):
        return self.at(self.auditor, "archive", folder, "--once", **options)

    def enact(self, *words):
        run(PROGRAM, "roster", *words, cwd=self.home)
        self.apply()

    def apply(self, member=None):
        run(PROGRAM, "roster", "sign", "--yes", "--key", *self.home.glob("governors/*.key"), cwd=self.home)
        self.at(member or self.origin, "roster", "apply")

    def wait_for_trim(self, *members, first=2):
        eventually(lambda: all(each.node.status().members[0].first_sequence == first for each in members), "a trim")

    def read(self, *words, **options):
        return run(PROGRAM, *words, "archive", "--roster", "roster.toml", cwd=self.home, **options)

    def insist(self, member, *words):
        command = [PROGRAM, *words, "--config", member.config]
        eventually(lambda: subprocess.run(command, cwd=self.home, capture_output=True).returncode == 0, words)

    def begin_archived(self, payload, retention):
        """A short retention holds only once the archive has begun, or the batch might be trimmed before."""
        self.begin("1 h")
        self.save(payload)
        self.archive()
        if retention != "1 h":
            self.enact("set-retention", retention)

    def begin_late(self):
        self.begin("1 s")
        self.save("trimmed")
        self.wait_for_trim(self.auditor)
        self.enact("set-retention", "1 h")
        self.save("kept")
        self.archive()

    def index(self):
        return ArchiveIndex.FromString((self.home / "archive/index").read_bytes()[:-32])

    def replace_index(self, index):
        text = index.SerializeToString()
        (self.home / "archive/index").write_bytes(text + hashlib.sha256(text).digest())
