"""The clients that come with the product. They run on the node's machine, and the record has what they were given and said."""

import contextlib
import os
import pathlib
import select
import subprocess
import sys
import time

from founding import API_PORT, SHIPPED
from journal import fingerprint_of_text

from .stage import PATIENCE_S
from .wires import Wires


class Shipped:
    """Subclasses have `reading_lines`: a command that saves each line, prints its receipt, and exits with 0 once a majority holds all."""

    def __init__(self, stage, member, producer=SHIPPED, other_nodes=()):
        self.member, self._stage, self._host = member, stage, stage.hosts[member]
        self._key, self._other_nodes = self._host.home / f"{producer}.key", other_nodes
        self._nodes = ",".join([f"127.0.0.1:{API_PORT}", *other_nodes])

    @contextlib.contextmanager
    def _running(self, command, texts):
        began = time.time()
        process = subprocess.Popen(
            [*Wires.inside(self.member), *command],
            env={**os.environ, "PYTHONPATH": self._host.build / "python"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        yield process
        said = process.communicate()[1]
        given = [fingerprint_of_text(text.encode()) for text in texts]
        outcome = {"code": process.returncode, "said": said[-300:], "other_nodes": self._other_nodes}
        self._stage.note("payments", member=self.member, began=began, texts=given, **outcome)

    @contextlib.contextmanager
    def paying(self):
        texts = []

        def pay(patience_s=PATIENCE_S):
            texts.append(f"payment {self._stage.random.getrandbits(64)}")
            with contextlib.suppress(BrokenPipeError):  # It may have given up, and then says so.
                os.write(process.stdin.fileno(), f"{texts[-1]}\n".encode())
            if select.select([process.stdout], [], [], patience_s)[0]:
                process.stdout.readline()

        with self._running(self.reading_lines(), texts) as process:
            yield pay


class Command(Shipped):
    def _submit(self, *arguments):
        options = "--key", self._key, "--wait", "majority", "--timeout", str(PATIENCE_S)
        options += tuple(f"--other-node={node}" for node in self._other_nodes)
        return self._host.program, "submit", *options, *self._host.api_options(), *arguments

    def reading_lines(self):
        return self._submit("--lines")

    def submit(self, *texts):
        with self._running(self._submit("--", *texts), texts):
            pass

    def certify(self):
        """A new payment. Its proof is then checked offline, also with another payload."""
        text, home = f"payment {self._stage.random.getrandbits(64)}", self._host.home
        with self._running(self._submit("--certificate", home / "proof.json", text), [text]):
            pass

        def verifies(payload):
            (home / "payload").write_text(payload)
            files = home / "proof.json", "--payload", home / "payload", "--roster", home.parent / "roster.toml"
            return subprocess.run([self._host.program, "verify", *files], capture_output=True).returncode == 0

        self._stage.note("proof", member=self.member, true=verifies(text), false=verifies(text + "0"))


class PythonLibrary(Shipped):
    def reading_lines(self):
        script = pathlib.Path(__file__).with_name("pay_lines.py")
        return sys.executable, "-P", script, self._nodes, self._key, *self._host.credentials


class CppLibrary(Shipped):
    def reading_lines(self):
        return self._host.build / "audit/pay_lines", self._nodes, self._key, *self._host.credentials
