"""One member's process and disk."""

import contextlib
import hashlib
import json
import os
import pathlib
import re
import resource
import shutil
import signal
import struct
import subprocess
import time

from founding import API_PORT, HTTP_PORT, PEER_PORT, SECOND_SITE

from . import power
from .wires import Wires, shell

DISK_BYTES = 3 << 30


class Host:
    def __init__(self, member, folder, build, program, journal, confined, shift=0, is_liar=False):
        self.member, self.build, self.program, self._journal = member, build, program, journal
        self._network, self.home = folder, folder / (f"member{member}" + "-second" * bool(shift))
        self._api_port, self._is_liar = API_PORT + shift, is_liar
        self._disk, self._undo_log = self.home / "disk", self.home / "undo.log"
        self.data, self._confined = self._disk / "data", confined
        self._until_reboot = pathlib.Path("/run", self.home.name)
        self._environment = {
            "LD_PRELOAD": " ".join(str(build / f"audit/libaudit_{name}.so") for name in ("undo_log", "clock")),
            "AUDIT_CLOCK": self.home / "clock",
            "AUDIT_DATA": self.data,
            "AUDIT_UNDO_LOG": self._undo_log,
            "AUDIT_UNLINKED": self._disk / "unlinked",
            "RUNTIME_DIRECTORY": self._until_reboot,
        }
        self.credentials = folder / "api.crt", folder / "api.key"
        self._process = self._started_at = self._open_files = None
        self._disk.mkdir()
        self.set_clock(0)
        self._until_reboot.mkdir()
        shell(f"mount -t tmpfs -o size={DISK_BYTES} disk '{self._disk}'")
        if not shift:
            self._tallyrun("member", "format", "--config", self.home / "node.toml").check_returncode()
        self.sync()

    def second_site(self):
        """With an empty disk, and other ports."""
        home, text = self.home.with_name(f"{self.home.name}-second"), (self.home / "node.toml").read_text()
        home.mkdir(exist_ok=True)
        shutil.copy(self.home / "member.key", home)
        text = text.replace("[network]\n", f'[network]\nlisten = "0.0.0.0:{PEER_PORT}"\n')
        for port in (PEER_PORT, API_PORT, HTTP_PORT):
            text = text.replace(f":{port}", f":{port + SECOND_SITE}")
        (home / "node.toml").write_text(text)
        return Host(self.member, self._network, self.build, self.program, self._journal, self._confined, SECOND_SITE)

    def remove(self):
        """Its log stays."""
        shell(f"umount '{self._disk}' && rm -r '{self._disk}' '{self._until_reboot}'")

    def _tallyrun(self, *arguments):
        command = [*Wires.inside(self.member), self.program, *arguments]
        return subprocess.run(command, cwd=self._network, capture_output=True, text=True)

    def start(self):
        if self._process:
            return
        self._started_at = time.time()
        node = [self.build / "audit/liar"] if self._is_liar else [self.program, "node", "--config", "node.toml"]
        with open(self.home / "node.log", "a") as log:
            self._process = subprocess.Popen(
                [*self._confined, *Wires.inside(self.member), *node],
                cwd=self.home,
                env={**os.environ, **self._environment},
                stdout=log,
                stderr=log,
                preexec_fn=self._open_files and (lambda: resource.setrlimit(resource.RLIMIT_NOFILE, [self._open_files] * 2)),
            )

    def limit_open_files(self, count):
        """From its next start on. None lifts the limit."""
        self._open_files = count

    @contextlib.contextmanager
    def _edited_configuration(self, old, new):
        configuration = self.home / "node.toml"
        usual = configuration.read_text()
        configuration.write_text(usual.replace(old, new))
        yield
        configuration.write_text(usual)

    def configured(self, section, line):
        """For the starts meanwhile."""
        return self._edited_configuration(f"[{section}]\n", f"[{section}]\n{line}\n")

    def stale_roster_file(self):
        """Nodes share the governors' file. Meanwhile this one starts with a copy, as on a machine of its own."""
        shutil.copy(self._network / "roster.toml", self.home)
        return self._edited_configuration("../roster.toml", "roster.toml")

    def set_clock(self, seconds_ahead):
        with open(os.open(self.home / "clock", os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(struct.pack("q", seconds_ahead))

    def files(self):
        """All that the node can have written."""
        return [self.home / "node.log", *(file for folder in (self.data, self._until_reboot) for file in folder.rglob("*") if file.is_file())]

    def send(self, number):
        self._process.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        if not self._process:
            return
        crashed, peak = self._process.poll() is not None, None
        if not crashed:
            status = pathlib.Path(f"/proc/{self._process.pid}/status").read_text()
            peak = re.search(r"VmHWM:\s*(\d+)", status)
            self.send(number)
        code = self._process.wait()
        self._process = None
        clean = not crashed and code in (0, -number)
        peak_mb = int(peak[1]) // 1000 if peak else 0
        if not self._is_liar:
            self._journal.note("exit", member=self.member, began=self._started_at, code=code, clean=clean, peak_mb=peak_mb)

    def has_crashed(self):
        return self._process and self._process.poll() is not None

    def ask(self, *arguments):
        """Runs a command that talks to this node."""
        return self._tallyrun(*arguments, *self.api_options())

    def api_options(self):
        certificate, key = self.credentials
        return "--node", f"127.0.0.1:{self._api_port}", "--tls-ca", certificate, "--tls-certificate", certificate, "--tls-key", key

    def log(self):
        return (self.home / "node.log").read_text()

    def keeps_orphans(self):
        return any(self.data.glob("*/orphans/*.blocks"))

    def status(self):
        return json.loads(self.ask("status", "--json").stdout or "{}")

    def next_sequence(self, origin):
        members = self.status().get("members", [])
        return max((int(member["next_sequence"]) for member in members if member["id"] == origin), default=0)

    def height(self, origin):
        members = self.status().get("members", [])
        return max((int(member.get("tip", {}).get("height", 0)) for member in members if member["id"] == origin), default=0)

    def verify(self):
        def contents():
            return {file: hashlib.sha256(file.read_bytes()).digest() for file in self.files()}

        before = contents()
        answer = self._tallyrun("verify", self.data, "--roster", self._network / "roster.toml")
        said = (answer.stdout + answer.stderr)[-600:]
        self._journal.note("verify", member=self.member, code=answer.returncode, said=said, wrote=contents() != before)

    def sync(self):
        """As if the system had written everything out by itself."""
        power.forget(self._undo_log)
        shutil.rmtree(self._disk / "unlinked", ignore_errors=True)
        (self._disk / "unlinked").mkdir()

    def writes_over_old_bytes(self):
        return power.is_reusing_a_segment(self._undo_log)

    def reboot(self):
        """While the node is down."""
        shutil.rmtree(self._until_reboot)
        self._until_reboot.mkdir()

    def drop_unsynced(self, random):
        self.reboot()
        lost = power.lose_power(self._undo_log, self._disk, random)
        self.sync()
        return lost

    def wipe(self, store=""):
        shutil.rmtree(self.data / store)
        self.sync()

    def copy_disk(self):
        if self._process:
            self.send(signal.SIGSTOP)
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.rmtree(self._disk / "copy", ignore_errors=True)
        shutil.copytree(self.data, self._disk / "copy")
        if self._process:
            self.send(signal.SIGCONT)

    def rewind(self):
        self.wipe()
        shutil.copytree(self._disk / "copy", self.data)

    def resize_disk(self, full):
        size = shutil.disk_usage(self._disk).used + (2 << 20) if full else DISK_BYTES
        shell(f"mount --options-mode ignore -o remount,size={size} '{self._disk}'")

    def slow_disk(self, slow):
        flag = self._undo_log.with_suffix(".log.slow")
        flag.touch() if slow else flag.unlink()

    def fail_reads(self, count, prefix=""):
        """So many in each process, of the files whose paths in the data folder begin so."""
        order = self._undo_log.with_suffix(".log.unreadable")
        order.write_text(f"{count} {self.data}/{prefix}") if count else order.unlink()
