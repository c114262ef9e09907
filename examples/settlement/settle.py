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
from typing import Any, Callable

import psycopg
import tallyrun
from books import Books

PAUSE_SECONDS = 0.05


def settle(node: tallyrun.Node, books: Books) -> None:
    member, parts = node.describe().member, tallyrun.read_order(node, *books.position())
    while True:
        books.settle(member, parts)


def send(producer: tallyrun.Producer, books: Books) -> None:
    """A line is sent until it is settled, perhaps more than once. Its id lets every ledger apply it only once."""
    sent: dict[int, Future[Any]] = {}
    while True:
        outbox = dict(books.query("SELECT id, line FROM outbox ORDER BY id"))
        sent = {number: it for number, it in sent.items() if number in outbox and not (it.done() and it.exception())}
        for number, line in outbox.items():
            if number not in sent:
                sent[number] = producer.submit(f"{number} {line}".encode())
        time.sleep(PAUSE_SECONDS)


def hold_back_trimming(node: tallyrun.Node, books: Books) -> None:
    while True:
        node.commit_cut("settlement", books.position()[0], rewind=True)  # the books may come from a backup
        time.sleep(2)


def report_disputes(books: Books) -> None:
    reported: set[tuple[Any, ...]] = set()
    while True:
        for member, cut in sorted(set(books.query("SELECT * FROM disputes")) - reported):
            print(f"THE BOOKS OF MEMBER {member} DIFFER FROM THESE after cut {cut}", file=sys.stderr, flush=True)
            reported.add((member, cut))
        time.sleep(1)


def keep_at(work: Callable[[Books], None], database: str) -> None:
    """Outlasts the node and the database. A cut that cannot be read is never skipped, for the others may read it."""
    try:
        while True:
            try:
                with closing((books := Books(database)).connection):
                    work(books)
            except tallyrun.CursorError:
                raise
            except (tallyrun.Error, psycopg.OperationalError) as error:
                print(f"will try again: {error}", file=sys.stderr, flush=True)
                time.sleep(10 * PAUSE_SECONDS)
    except Exception as error:
        print(f"cannot go on: {error!r}", file=sys.stderr, flush=True)
        os._exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", help='how to reach the books, such as "dbname=books"')
    parser.add_argument("key", help="the file of a producer's key")
    parser.add_argument("--node", default="127.0.0.1:7401", help="the API of this member's node")
    arguments = parser.parse_args()
    node = tallyrun.Node(arguments.node, timeout=3600)
    producer = tallyrun.Producer(node, tallyrun.read_key(arguments.key))
    for chore in partial(send, producer), partial(hold_back_trimming, node), report_disputes:
        threading.Thread(target=keep_at, args=(chore, arguments.database), daemon=True).start()
    keep_at(partial(settle, node), arguments.database)


if __name__ == "__main__":
    main()
