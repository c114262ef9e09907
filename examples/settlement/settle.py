#!/usr/bin/python3
"""One member's ledger: sends what its outbox holds, and settles all members' payments in the network's one order."""

import argparse
import os
import sys
import threading
import time
from concurrent.futures import Future
from contextlib import closing
from functools import partial
from itertools import chain
from multiprocessing.pool import ThreadPool
from typing import Any, Callable

import psycopg
import tallyrun
from books import Books, parse, payload_of

PAUSE_SECONDS = 0.05
RETRY_SECONDS = 0.5


def say(text: str) -> None:
    sys.stderr.write(text + "\n")  # in one piece, since several threads speak


def tell_of_wait(reason: str) -> None:
    say(f"waiting for the order: {reason}" if reason else "the order goes on")


def settle(address: str, member: int, can_read: threading.Event, books: Books) -> None:
    """Returns if the books go back while it waits for a cut, as at a restore."""
    position = books.position()
    # A connection of its own, since only closing that ends a read which still waits.
    with ThreadPool(1) as reader, tallyrun.Node(address) as node:
        parts = tallyrun.read_order(node, *position, on_wait=tell_of_wait)
        while True:
            coming = reader.apply_async(lambda: next(parts))
            while not coming.ready():
                if books.position() != position:
                    return
                coming.wait(RETRY_SECONDS)
            first = coming.get()
            can_read.set()
            books.settle(member, chain([first], parts))
            position = books.position()


def send(producer: tallyrun.Producer, member: int, books: Books) -> None:
    """A line is sent until it is settled, perhaps more than once. Its id lets every ledger apply it only once."""
    sent: dict[bytes, Future[Any]] = {}
    reported: set[bytes] = set()
    while True:
        outbox = {payload_of(number, line): is_used for number, line, is_used in books.outbox(member)}
        refused = {line: it.exception() for line, it in sent.items() if it.done() and it.exception()}
        if refused:
            say(f"will try again: {len(refused)} lines were not saved: {next(iter(refused.values()))}")
            time.sleep(RETRY_SECONDS)
        sent = {line: it for line, it in sent.items() if line in outbox and line not in refused}
        for line, is_used in outbox.items():
            flaw = "its id is used" if is_used else "" if parse(line) else "it is not 'pay PAYEE AMOUNT'"
            if not flaw and line not in sent:
                sent[line] = producer.submit(line)
            if flaw and line not in reported:
                say(f"THE LINE {line!r} STAYS IN THE OUTBOX, since {flaw}")
                reported.add(line)
        time.sleep(PAUSE_SECONDS)


def hold_back_trimming(node: tallyrun.Node, can_read: threading.Event, books: Books) -> None:
    """A ledger that cannot start must not name itself to the node, for the whole network would then wait for it."""
    while not can_read.is_set() and not has_nothing_to_read(node.status(), books.position()[0]):
        can_read.wait(1)
    while True:
        node.commit_cut("settlement", *books.position(), rewind=True)  # the books may come from a backup
        time.sleep(2)


def has_nothing_to_read(status: Any, cut: int) -> bool:
    return bool(status.state == "serving" and status.HasField("order") and status.order.cut == cut)


def report_disputes(books: Books) -> None:
    reported: set[tuple[Any, ...]] = set()
    while True:
        for member, cut in sorted(set(books.query("SELECT * FROM disputes")) - reported):
            say(f"THE BOOKS OF MEMBER {member} DIFFER FROM THESE after cut {cut}")
            reported.add((member, cut))
        time.sleep(1)


def keep_at(work: Callable[[Books], None], database: str, member: int) -> None:
    """Outlasts the node and the database. A cut that cannot be read is never skipped, for the others may read it."""
    try:
        while True:
            try:
                with closing((books := Books(database)).connection):
                    books.own_outbox(member)
                    work(books)
            except tallyrun.CursorError:
                raise
            except (tallyrun.Error, psycopg.OperationalError) as error:
                say(f"will try again: {error}")
                time.sleep(RETRY_SECONDS)
    except Exception as error:
        say(f"cannot go on: {error!r}")
        os._exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", help='how to reach the books, such as "dbname=books"')
    parser.add_argument("key", help="the file of a producer's key")
    parser.add_argument("--node", default="127.0.0.1:7401", help="the API of this member's node")
    arguments = parser.parse_args()
    node = tallyrun.Node(arguments.node, timeout=3600)
    producer = tallyrun.Producer(node, tallyrun.read_key(arguments.key))
    member, can_read = node.describe().member, threading.Event()
    for chore in partial(send, producer, member), partial(hold_back_trimming, node, can_read), report_disputes:
        threading.Thread(target=keep_at, args=(chore, arguments.database, member), daemon=True).start()
    keep_at(partial(settle, arguments.node, member, can_read), arguments.database, member)


if __name__ == "__main__":
    main()
