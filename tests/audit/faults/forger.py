"""Somebody with a copy of the roster and some stolen keys, who signs by hand what the program's commands would refuse."""

import pathlib
import re
import shutil
import subprocess
import tempfile

import nacl.signing

from founding import GOVERNORS, run_in


class Forger:
    def __init__(self, stage, program, folder, start_client):
        self._stage, self._program, self._network, self._start_client = stage, program, folder, start_client
        self._desk = pathlib.Path(tempfile.mkdtemp(prefix="forger-", dir=folder))
        self.roster, self.proposal = self._desk / "roster.toml", self._desk / "proposal.toml"
        shutil.copy(folder / "roster.toml", self.roster)

    def run(self, *arguments):
        return run_in(self._desk, self._program, *arguments)

    def propose(self, *commands):
        self.proposal.unlink(missing_ok=True)
        for command in commands:
            self.run("roster", *command, "--amend")

    def sign(self, *signers):
        (digest,) = re.findall(r"Digest: (\w{64})", self.run("roster", "review"))
        with open(self.proposal, "a") as proposal:
            for signer in signers:
                key = nacl.signing.SigningKey(bytes.fromhex((self._network / f"{signer}.key").read_text()))
                value = key.sign(bytes.fromhex(digest)).signature
                proposal.write(f'\n[[signature]]\nkey = "{bytes(key.verify_key).hex()}"\nvalue = "{value.hex()}"\n')

    def offer(self, member, flaw=None, roster=None):
        arguments = "--roster", roster or self.proposal, *(["--flaw", flaw] if flaw else [])
        self._start_client(member, "offer", *arguments).wait()

    def ask_honest_governors(self):
        """Each has signed another successor of this roster."""
        for name in GOVERNORS[:2]:
            command = self._program, "roster", "sign", "--yes", "--key", self._network / f"{name}.key"
            code = subprocess.run(command, cwd=self._desk, capture_output=True).returncode
            self._stage.note("second_signature", governor=name, signed=code == 0)
