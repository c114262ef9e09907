"""Has a release with keepers write a network in which one member is away, and packs it.

Up to 0.4.0, all but four keepers erased what such a member lacked. So their copies begin above the floor.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from old_network import Network, eventually

PRESENT = tuple(f"node{number}" for number in range(6))
ABSENT = "node6"
# Each stream has so many batches below its floor, and above it.
TRIMMED, OWED = 2, 5
KEEPERS = 4


def holders(network: Network, origin: str) -> list[str]:
    return [node for node in PRESENT if network.extents(node)[origin][0] == TRIMMED + 1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="that release's tallyrun")
    parser.add_argument("fixture", type=Path, help="the .tar.gz to write")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Network(options.program.resolve(), Path(folder)) as network:
        home, everybody = network.folder, (*PRESENT, ABSENT)
        network.run("init", ".", "--nodes", len(everybody), "--port", 0, "--retention", "1 s")
        shutil.copy(home / "roster.toml", home / "governed.toml")
        network.start(*everybody)
        # The consumer begins first, so that it holds all.
        network.at("node0", "submit", "first")
        network.at(ABSENT, "tail", "--consumer", "books", "--count", 1)
        for node in PRESENT:
            for number in range(node == "node0", TRIMMED):
                network.at(node, "submit", "--wait", "all", f"{node} paid {number}")
        network.at(ABSENT, "tail", "--consumer", "books", "--count", TRIMMED * len(PRESENT) - 1)
        eventually(
            lambda: all(network.extents(node)[origin][0] == TRIMMED + 1 for node in everybody for origin in PRESENT),
            "the floors",
        )
        network.stop(ABSENT)

        owed = [f"{node} owes {number}" for node in PRESENT for number in range(OWED)]
        for payload in owed:
            network.at(payload.split()[0], "submit", "--wait", "committed", payload)
        eventually(lambda: all(len(holders(network, origin)) == KEEPERS for origin in PRESENT), "the others to trim")
        extents = {node: network.extents(node) for node in PRESENT}
        (home / "expected.json").write_text(json.dumps({"owed": owed, "extents": extents}, indent=1))
        network.stop(*PRESENT)
        plain = ["--owner=0", "--group=0", "--mtime=@0", "--sort=name", "--exclude=*.log"]
        subprocess.run(["tar", *plain, "-czf", options.fixture.resolve(), "-C", home, "."], check=True)


if __name__ == "__main__":
    main()
