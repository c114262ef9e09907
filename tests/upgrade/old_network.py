"""A network in one folder, driven only through the `tallyrun` command, so that any release can run it."""

import json
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, Optional

# Far longer than a slow machine needs.
PATIENCE = 120
STAYERS = ("node0", "node1", "node2")
LEAVER = "node3"
RECORDS = [f"pay {number} to the member with the long and compressible name" for number in range(20)]


def eventually(holds: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)


class Network:
    def __init__(self, program: Path, folder: Path):
        self.program, self.folder = program, folder
        self.nodes: dict[str, "subprocess.Popen[bytes]"] = {}

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(*self.nodes, number=signal.SIGKILL)

    def describe(self) -> str:
        """Each running node's status, and the end of its log."""
        return "\n".join(
            f"== {node}\n{(self.folder / f'{node}.log').read_text()[-4000:]}\n"
            + self.attempt("status", "--config", f"{node}/node.toml").stdout
            for node in self.nodes
        )

    def attempt(self, *words: object) -> "subprocess.CompletedProcess[str]":
        command = [str(word) for word in (self.program, *words)]
        return subprocess.run(
            command, cwd=self.folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=2 * PATIENCE
        )

    def run(self, *words: object) -> str:
        ran = self.attempt(*words)
        if ran.returncode != 0:
            raise RuntimeError(f"{ran.args} exited with {ran.returncode}:\n{ran.stdout}{ran.stderr}")
        return ran.stdout

    def at(self, node: str, *words: object) -> str:
        return self.run(*words, "--config", f"{node}/node.toml")

    def ask(self, node: str, *words: object) -> list[Any]:
        return [json.loads(line) for line in self.at(node, *words, "--json").splitlines()]

    def status(self, node: str) -> Any:
        """The command gives up after three seconds, which a busy host can exceed."""
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                return self.ask(node, "status")[0]
            except RuntimeError as error:
                if "Deadline Exceeded" not in str(error) or time.monotonic() > deadline:
                    raise

    def extents(self, node: str) -> dict[str, list[int]]:
        """The first sequence that it holds of each stream, and the next."""
        status = self.status(node)
        streams = status["members"] + status["former_members"]
        return {it["name"]: [int(it["first_sequence"]), int(it["next_sequence"])] for it in streams}

    def launch(self, node: str, environment: Optional[dict[str, str]] = None) -> None:
        with (self.folder / f"{node}.log").open("a") as log:
            command = [str(self.program), "node", "--config", f"{node}/node.toml"]
            self.nodes[node] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log, env=environment)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self.launch(node)
        for node in nodes:
            self.at(node, "status", "--wait", PATIENCE)

    def stop(self, *nodes: str, number: int = signal.SIGTERM) -> None:
        for node in nodes:
            self.nodes[node].send_signal(number)
        for node in nodes:
            self.nodes.pop(node).wait(PATIENCE)

    def propose(self, *words: object) -> bool:
        """The governors have their own copy, so that the nodes' roster file stays at the first version."""
        return self.attempt("roster", *words, "--roster", "governed.toml").returncode == 0

    def enact(self) -> None:
        keys = sorted(self.folder.glob("governors/*.key"))
        self.run("roster", "sign", "--yes", "--roster", "governed.toml", "--key", *keys)
        version = int(self.status(STAYERS[0])["roster_version"]) + 1
        self.at(STAYERS[0], "roster", "apply", "--roster", "governed.toml")
        eventually(lambda: all(int(self.status(it)["roster_version"]) == version for it in STAYERS), "the roster")
