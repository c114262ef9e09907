"""Has a release of tallyrun write a small network, and packs it with all that the release reported of it.

The network has trimmed streams, named consumers, a removed member and a torn tail. Its keys protect nothing.
"""

import argparse
import json
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from old_network import LEAVER, RECORDS, STAYERS, Network, eventually

EVERYBODY = (*STAYERS, LEAVER)
# Each stream has so many batches below its floor, and above it.
TRIMMED, KEPT = 3, 6


def submit(network: Network, node: str, numbers: range) -> list[Any]:
    """A block for each batch."""
    return [network.ask(node, "submit", "--wait", "all", f"{node} pays {number}")[0] for number in numbers]


def govern(network: Network, *words: str) -> None:
    eventually(lambda: network.propose(*words), f"the proposal {words}")
    network.enact()


def write_papers(network: Network) -> None:
    """What 0.2 was the first to store outside a node: compressed records, certificates and an archive."""
    home = network.folder
    network.at("node0", "submit", "--records", "--zstd", "--wait", "all", *RECORDS)
    (home / "payment").write_text("a certified payment")
    network.at("node1", "submit", "--file", "payment", "--certificate", "payment.json")
    (home / "cut.json").write_text(network.at("node1", "cut", "get"))
    network.at("node1", "archive", "archive", "--once")


def write_history(network: Network, with_papers: bool) -> dict[str, Any]:
    network.start(*EVERYBODY)
    for node in EVERYBODY:
        submit(network, node, range(1, TRIMMED + 1))
    trimmed = {origin: [TRIMMED + 1] * 2 for origin in EVERYBODY}
    eventually(lambda: all(network.extents(node) == trimmed for node in EVERYBODY), "the floors")
    govern(network, "set-retention", "24 h")
    receipts = {node: submit(network, node, range(TRIMMED + 1, TRIMMED + KEPT + 1)) for node in EVERYBODY}
    if with_papers:
        write_papers(network)

    consumers = []
    for node, name, origins, count in (("node0", "books", EVERYBODY, 9), ("node2", "audit", ("node1", LEAVER), 4)):
        filters = [] if origins == EVERYBODY else ["--origin", *origins]
        taken = network.ask(node, "tail", "--consumer", name, "--count", count, *filters)
        consumers.append({"node": node, "name": name, "origins": origins, "filters": filters, "taken": taken})

    govern(network, "leave", LEAVER)
    govern(network, "release", LEAVER, "--config", "node0/node.toml")
    extents = network.extents("node0")
    batches = network.ask("node0", "tail", "--count", sum(end - first for first, end in extents.values()))
    return {"batches": batches, "receipts": receipts, "consumers": consumers, "extents": extents}


def retire_a_key(network: Network) -> None:
    network.at("node1", "member", "rotate-key")
    network.enact()
    govern(network, "retire-keys", "node1", "--config", "node0/node.toml")


def revoke_producers(network: Network) -> None:
    for node in ("node1", "node2"):
        govern(network, "revoke-producer", node, "producer")
    govern(network, "ratify", "node2", "producer", "--config", "node0/node.toml")


def tear_tails(data: Path) -> None:
    """As a loss of power leaves them: after the last whole record comes the beginning of another."""
    for store in ("origin", "replicas"):
        segment = max((data / store).glob("*.segment"))
        records = segment.read_bytes()
        last = records.rindex(b"TREC")
        header_bytes = 56
        end = last + header_bytes + int.from_bytes(records[last + 4:last + 8], "little")
        segment.write_bytes(records[:end] + records[last:(last + end) // 2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="that release's tallyrun")
    parser.add_argument("fixture", type=Path, help="the .tar.gz to write")
    parser.add_argument("--retire-a-key", action="store_true")
    parser.add_argument("--revoke-producers", action="store_true", help="and ratify one, as 0.1 could")
    parser.add_argument("--papers", action="store_true", help="records, certificates and an archive, from 0.2 on")
    parser.add_argument("--suspend", action="store_true", help="node2, from 0.2 on")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Network(options.program.resolve(), Path(folder)) as network:
        home = network.folder
        network.run("init", ".", "--nodes", len(EVERYBODY), "--port", 0, "--retention", "1 s")
        shutil.copy(home / "roster.toml", home / "governed.toml")
        (home / "expected.json").write_text(json.dumps(write_history(network, options.papers), indent=1))
        if options.retire_a_key:
            retire_a_key(network)
        if options.revoke_producers:
            revoke_producers(network)
        if options.suspend:
            govern(network, "suspend", "node2")
        network.stop("node2", number=signal.SIGKILL)
        network.stop(*network.nodes)
        tear_tails(home / "node2/data")
        plain = ["--owner=0", "--group=0", "--mtime=@0", "--sort=name", "--exclude=*.log", f"--exclude=./{LEAVER}"]
        subprocess.run(["tar", *plain, "-czf", options.fixture.resolve(), "-C", home, "."], check=True)


if __name__ == "__main__":
    main()
