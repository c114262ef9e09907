"""Starts the clients of a local run, each as a process of its own."""

import pathlib
import subprocess
import sys

from faults.wires import Wires
from founding import API_PORT


class Clients:
    def __init__(self, build, folder, hosts, seed):
        self._build, self._folder, self._hosts, self._seed = build, folder, hosts, seed

    def start(self, member, command, *more, is_local=False, **options):
        audit = [sys.executable, pathlib.Path(__file__).parent, "--build", self._build, command, self._folder]
        target = ["--member", str(member), "--address", f"{self._hosts[member]}:{API_PORT}", "--seed", str(self._seed)]
        return subprocess.Popen([*Wires.inside(member) * is_local, *audit, *target, *more], **options)

    def record(self, member):
        """Returns after the recorder's first line. Until then it has no handlers, and any signal would kill it."""
        recorder = self.start(member, "record", stdout=subprocess.PIPE)
        with recorder.stdout:
            if not recorder.stdout.readline():
                raise RuntimeError(f"The recorder of member {member} ended with {recorder.wait()}.")
        return recorder
