#!/usr/bin/python3
"""Runs a node, a database and a ledger for each member, kills them at random under load, and compares the books."""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, Callable

import psycopg
from books import Books
from processes import Database, Process

OPENING_BALANCE = 200
PATIENCE_SECONDS = 300
TICK_SECONDS, TICKS_DOWN, TICKS_UP = 0.02, 40, 20


def ask(database: Database, statement: str, *values: Any) -> list[Any]:
    with closing((books := Books(database.address)).connection):
        return books.query(statement, *values)


def wait_until(holds: Callable[[], bool], what: str, processes: list[Process]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        with suppress(psycopg.OperationalError):
            if holds():
                return
        for process in processes:
            process.check()
        time.sleep(0.1)
    sys.exit(f"gave up waiting until {what}")


def start_all(stack: ExitStack, home: Path, members: list[dict[str, str]]) -> tuple[list[Process], list[Database]]:
    here = Path(__file__).parent
    processes: list[Process] = []
    databases = []

    def keep(process: Process) -> None:
        processes.append(process)
        stack.callback(process.kill)

    for index, member in enumerate(members):
        keep(Process(home / f"node{index}.log", "tallyrun", "node", "--config", member["config"]))
        keep(database := Database(home / f"database{index}"))
        wait_until(lambda: bool(ask(database, "SELECT 1")), "a database has started", processes)
        ask(database, (here / "schema.sql").read_text())
        for account in range(len(members)):
            ask(database, "INSERT INTO balances VALUES (%s, %s)", account, OPENING_BALANCE)
        ledger = [sys.executable, here / "settle.py", database.address, member["producer_key"], "--node", member["api"]]
        keep(Process(home / f"ledger{index}.log", *ledger))
        databases.append(database)
    return processes, databases


def pay(databases: list[Database], ticks: int) -> set[tuple[int, int]]:
    """Returns the payments that an outbox has taken, by payer and id."""
    taken = set()
    for _ in range(ticks):
        payer, payee = random.sample(range(len(databases)), 2)
        line = f"pay {payee} {random.randint(1, 100)}"
        with suppress(psycopg.OperationalError):
            ((number,),) = ask(databases[payer], "INSERT INTO outbox (line) VALUES (%s) RETURNING id", line)
            taken.add((payer, number))
        time.sleep(TICK_SECONDS)
    return taken


def pay_and_kill(databases: list[Database], processes: list[Process], rounds: int) -> set[tuple[int, int]]:
    taken = pay(databases, TICKS_UP)
    for victim in [each for _ in range(rounds) for each in random.sample(processes, len(processes))]:
        print(f"killing {victim.log.stem}", flush=True)
        victim.check()
        victim.kill()
        taken |= pay(databases, TICKS_DOWN)
        victim.start()
        taken |= pay(databases, TICKS_UP)
    return taken


def is_settled(databases: list[Database], taken: set[tuple[int, int]]) -> bool:
    return all(
        not ask(database, "SELECT * FROM outbox") and taken <= set(ask(database, "SELECT payer, id FROM payments"))
        for database in databases
    )


def compare(databases: list[Database], taken: set[tuple[int, int]]) -> None:
    outcomes = []
    for index, database in enumerate(databases):
        balances = dict(ask(database, "SELECT * FROM balances"))
        payments = ask(database, "SELECT * FROM payments ORDER BY payer, id")
        expected = dict.fromkeys(balances, OPENING_BALANCE)
        for payer, _, payee, amount, is_refused in payments:
            expected[payer] -= 0 if is_refused else amount
            expected[payee] += 0 if is_refused else amount
        ((claims,),), disputes = ask(database, "SELECT count(*) FROM claims"), ask(database, "SELECT * FROM disputes")
        refused = sum(payment[-1] for payment in payments)
        print(f"member {index}: {len(payments)} payments, {refused} refused, {claims} hashes compared, {balances}")
        if balances != expected or disputes or {payment[:2] for payment in payments} != taken:
            sys.exit("THE BOOKS ARE WRONG")
        outcomes.append((balances, payments))
    if outcomes.count(outcomes[0]) < len(outcomes):
        sys.exit("THE BOOKS DIFFER")
    print("every member has the same balances, and has refused the same overdrafts")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, choices=range(3, 10), default=4)
    parser.add_argument("--rounds", type=int, default=1, help="how often to kill every process")
    arguments = parser.parse_args()
    if not shutil.which("tallyrun"):
        sys.exit("tallyrun is not on PATH")
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    with ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="settlement-")))
        home.chmod(0o711)
        init = ["tallyrun", "init", str(home / "network"), "--nodes", str(arguments.members), "--ordered"]
        members = json.loads(subprocess.check_output([*init, "--port", "0", "--json"]))["members"]
        processes, databases = start_all(stack, home, members)
        taken = pay_and_kill(databases, processes, arguments.rounds)
        wait_until(lambda: is_settled(databases, taken), "all is settled", processes)
        compare(databases, taken)


if __name__ == "__main__":
    main()
