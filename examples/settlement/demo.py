#!/usr/bin/python3
"""Runs a node, an etcd and a ledger for each member, kills them at random under load, and compares the books."""

import argparse
import hashlib
import json
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Callable

import tallyrun
from books import DEBIT_CAP, Books

ACCOUNTS = ["alice", "bob", "carol"]
PATIENCE_SECONDS = 120
TICK_SECONDS, TICKS_DOWN, TICKS_UP = 0.02, 40, 20


class Process:
    def __init__(self, log: Path, *command: Any):
        self.log, self._command = log, command
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def check(self) -> None:
        if self._process.poll() is not None:
            sys.exit(f"{self.log.stem} has ended by itself:\n{self.log.read_text(errors='replace')[-2000:]}")


def free_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        ports = [listener.getsockname()[1] for listener in listeners]
    return [f"127.0.0.1:{port}" for port in ports]


def start_all(stack: ExitStack, home: Path, members: list[dict[str, str]]) -> list[Process]:
    addresses = free_addresses(2 * len(members))
    clients, peers = addresses[::2], addresses[1::2]
    cluster = ",".join(f"etcd{index}=http://{peer}" for index, peer in enumerate(peers))
    settle = Path(__file__).with_name("settle.py")
    processes = []
    for index, (member, client, peer) in enumerate(zip(members, clients, peers)):
        commands: dict[str, list[Any]] = {
            "node": ["tallyrun", "node", "--config", member["config"]],
            "etcd": [
                *("etcd", "--name", f"etcd{index}", "--data-dir", home / f"etcd{index}", "--initial-cluster", cluster),
                *("--listen-client-urls", f"http://{client}", "--advertise-client-urls", f"http://{client}"),
                *("--listen-peer-urls", f"http://{peer}", "--initial-advertise-peer-urls", f"http://{peer}"),
            ],
            "ledger": [sys.executable, settle, home / f"books{index}.db", "--node", member["api"], "--etcd", client],
        }
        for kind, command in commands.items():
            processes.append(Process(home / f"{kind}{index}.log", *command))
            stack.callback(processes[-1].kill)
    return processes


def pay(producers: list[tallyrun.Producer], ticks: int) -> list[Future[Any]]:
    def transfer() -> str:
        payee = f"{random.randrange(len(producers))}/{random.choice(ACCOUNTS)}"
        return f"{random.choice(ACCOUNTS)} {payee} {random.randint(1, DEBIT_CAP)}"

    futures = []
    for _ in range(ticks):
        futures += [producer.submit(transfer().encode()) for producer in producers]
        time.sleep(TICK_SECONDS)
    return futures


def pay_and_kill(producers: list[tallyrun.Producer], processes: list[Process], rounds: int) -> list[Future[Any]]:
    futures = pay(producers, TICKS_UP)
    for victim in [each for _ in range(rounds) for each in random.sample(processes, len(processes))]:
        print(f"killing {victim.log.stem}", flush=True)
        victim.check()
        victim.kill()
        futures += pay(producers, TICKS_DOWN)
        victim.start()
        futures += pay(producers, TICKS_UP)
    return futures


def wait_until(holds: Callable[[], bool], what: str, processes: list[Process]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        for process in processes:
            process.check()
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.1)


def settled(books: Books) -> int:
    return sum(position.next_sequence - 1 for position in books.cursor().values())


def compare(all_books: list[Books]) -> None:
    outcomes = [(books.balances(), books.refused()) for books in all_books]
    for index, (books, outcome) in enumerate(zip(all_books, outcomes)):
        digest = hashlib.sha256(repr(outcome).encode()).hexdigest()[:12]
        counts = f"{settled(books)} transfers in {books.height()} cuts, {len(outcome[1])} overdrafts refused"
        print(f"member {index}: {counts}, books {digest}")
    balances = outcomes[0][0].values()
    if outcomes.count(outcomes[0]) < len(outcomes) or sum(balances) != 0 or min(balances) < -DEBIT_CAP:
        sys.exit("THE BOOKS ARE WRONG")
    print("every member has the same balances, and has refused the same overdrafts")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, choices=range(3, 10), default=4)
    parser.add_argument("--rounds", type=int, default=1, help="how often to kill every process")
    arguments = parser.parse_args()
    for program, package in ("tallyrun", "tallyrun"), ("etcd", "etcd-server"):
        if not shutil.which(program):
            sys.exit(f"{program} is not on PATH; install the package {package}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    with ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="settlement-")))
        init = ["tallyrun", "init", str(home), "--nodes", str(arguments.members), "--port", "0", "--json"]
        members = json.loads(subprocess.check_output(init))["members"]
        all_books = [Books(str(home / f"books{index}.db")) for index in range(len(members))]
        processes = start_all(stack, home, members)
        producers = []
        for member in members:
            node = stack.enter_context(tallyrun.Node(member["api"], timeout=PATIENCE_SECONDS))
            key = tallyrun.read_key(member["producer_key"])
            producers.append(tallyrun.Producer(node, key, patience=PATIENCE_SECONDS))
            stack.callback(producers[-1].close)

        receipts = [future.result(PATIENCE_SECONDS) for future in pay_and_kill(producers, processes, arguments.rounds)]
        wait_until(lambda: all(settled(books) == len(receipts) for books in all_books), "all is settled", processes)
        compare(all_books)


if __name__ == "__main__":
    main()
