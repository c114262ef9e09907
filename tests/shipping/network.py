"""A network of real nodes on loopback, for one test."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
import unittest
from pathlib import Path

import tallyrun
from deadlines import give_up, watch

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TALLYRUN_BUILD", REPOSITORY / "build"))
PROGRAM = BUILD / "bin/tallyrun"
# Far longer than a slow machine needs.
PATIENCE = 120
# Runs a command as process 1, in a network of its own.
ISOLATED = "unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()
# A command, or gRPC at its exit, says so when something takes long.
NOTICE = re.compile(r"(?m)^(tallyrun: (waiting|this may have to wait)|E\d+ .* Waiting for thread pool to idle).*\n")


def eventually(holds, what="a condition"):
    deadline = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > deadline:
            give_up(what)
        time.sleep(0.02)


def run(*command, expect=0, **options) -> str:
    """Returns both streams, without the notices of waiting that a slow host brings about."""
    command = [str(word) for word in command]
    try:
        ran = subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=5 * PATIENCE, **options
        )
    except subprocess.TimeoutExpired as late:
        give_up(f"{' '.join(command)[:200]}, which has said {late.stdout!r}")
    if ran.returncode != expect:
        raise AssertionError(f"{' '.join(command)[:200]} exited with {ran.returncode}:\n{ran.stdout}")
    return NOTICE.sub("", ran.stdout)


def scratch(test: unittest.TestCase) -> Path:
    return Path(test.enterContext(tempfile.TemporaryDirectory(prefix="tallyrun-")))


class SlowClock:
    """Inside `with`, the steady clock of the processes that have its `environment` crawls: see tests/slow_clock."""

    def __init__(self, test: unittest.TestCase):
        self._file = scratch(test) / "slow"
        library = BUILD / "test/libslow_clock.so"
        self.environment = {**os.environ, "LD_PRELOAD": str(library), "SLOW_CLOCK": str(self._file)}

    def __enter__(self):
        self._file.touch()
        return self

    def __exit__(self, *_):
        self._file.unlink()


class Process:
    """Can be started again and again, and never outlives its test."""

    def __init__(self, test: unittest.TestCase, log: Path, *command):
        self.log, self._command, self._process = log, command, None
        self.clock: SlowClock | None = None
        watch(test, self.describe)
        test.addCleanup(self.stop)

    def describe(self) -> str:
        lines = self.log.read_text(errors="replace").splitlines() if self.log.exists() else []
        return "\n".join([f"== {self.log}", *(line[:400] for line in lines[-25:])])

    def start(self):
        with self.log.open("a") as log:
            environment = self.clock and self.clock.environment
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log, env=environment)

    @property
    def program(self):
        return self._command[0]

    @program.setter
    def program(self, path):
        self._command = (path, *self._command[1:])

    @property
    def id(self) -> int:
        return self._process.pid

    def send(self, number):
        self._process.send_signal(number)
        if number == signal.SIGSTOP:
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def stop(self, number=signal.SIGKILL):
        """Fails if the process has ended by itself."""
        process, self._process = self._process, None
        if not process:
            return None
        if process.poll() is not None:
            raise AssertionError(f"{self._command} ended with {process.returncode}:\n{self.log.read_text()[-4000:]}")
        process.send_signal(number)
        return process.wait(PATIENCE)


class Member(Process):
    def __init__(self, test: unittest.TestCase, description: dict, program=PROGRAM):
        self.config, self.address = Path(description["config"]), description["api"]
        self.home, self.key_file = self.config.parent, description["producer_key"]
        self.key = tallyrun.read_key(self.key_file)
        super().__init__(test, self.home / "node.log", program, "node", "--config", self.config)
        self.node = test.enterContext(tallyrun.Node(self.address, timeout=PATIENCE))

    def describe(self) -> str:
        command = "timeout", "5", self.program, "status", "--config", self.config
        status = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
        return f"{super().describe()}\n{status}"

    def configure(self, section: str, lines: str):
        self.config.write_text(self.config.read_text().replace(f"[{section}]\n", f"[{section}]\n{lines}\n"))

    def wait_until_ready(self):
        def is_ready():
            try:
                return self.node.status().ready
            except tallyrun.Error:
                return False

        eventually(is_ready, f"{self.home.name} to be ready")

    @contextlib.contextmanager
    def within_its_lease(self):
        """It goes on saving though its peers stop. It must have been started with a `clock`."""
        self.wait_until_ready()  # which may take long once it is slow
        with self.clock:
            self.wait_until_ready()
            yield


def reserve(test: unittest.TestCase, address: str) -> None:
    """No other test finds the port free while its node is down. The node can still listen there."""
    holder = test.enterContext(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", int(address.rpartition(":")[2])))


def lay_out(test: unittest.TestCase, size: int, *options, program=PROGRAM) -> list[Member]:
    network = json.loads(run(program, "init", scratch(test), "--nodes", size, "--port", 0, "--json", *options))
    roster = tomllib.loads(Path(network["roster"]).read_text())
    for description, entry in zip(network["members"], roster["member"]):
        for address in description["api"], description["http"], entry["address"]:
            reserve(test, address)
    return [Member(test, description, program) for description in network["members"]]


def start_with_a_slow_clock(test: unittest.TestCase, size: int) -> list[Member]:
    """Only the first member has one."""
    members = lay_out(test, size)
    members[0].clock = SlowClock(test)
    return start(members)


def start(members: list[Member]) -> list[Member]:
    for member in members:
        member.start()
    for member in members:
        member.wait_until_ready()
    return members
