#!/usr/bin/python3
"""One member's ledger: proposes cuts, and settles those that the members have agreed on."""

import argparse
import itertools
import sys
import threading
import time
from typing import Callable

import tallyrun
from books import Books
from cut_log import CutLog

PAUSE_SECONDS = 0.1


def settle_next_cut(node: tallyrun.Node, log: CutLog, books: Books) -> None:
    height, cursor = books.height() + 1, books.cursor()
    agreed = log.get(height)
    if (last := books.last_cut()) and log.get(height - 1) != last:
        sys.exit(f"etcd has lost cut {height - 1}, which these books have settled; other members' books may differ")
    if agreed:
        lists = tallyrun.read_cut(node, agreed, cursor, seed=b"%d" % height)
        books.settle(height, agreed, itertools.chain.from_iterable(lists))
    elif tallyrun.cursor_after(cut := node.cut(), cursor) != cursor:
        log.propose(height, cut)
    else:
        time.sleep(PAUSE_SECONDS)


def repeat(step: Callable[[], None]) -> None:
    """Outlasts the node and etcd. A cut that cannot be read is never skipped, for the other members may read it."""
    while True:
        try:
            step()
        except tallyrun.CursorError as error:
            sys.exit(f"cannot go on without skipping: {error}")
        except (tallyrun.Error, OSError) as error:
            print(f"will try again: {error}", file=sys.stderr)
            time.sleep(PAUSE_SECONDS)


def hold_back_trimming(node: tallyrun.Node, path: str) -> None:
    def commit() -> None:
        node.commit("settlement", books.cursor(), rewind=True)  # the books may come from a backup
        time.sleep(2)

    books = Books(path)
    repeat(commit)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("books", help="the SQLite file")
    parser.add_argument("--node", default="127.0.0.1:7401", help="the API of this member's node")
    parser.add_argument("--etcd", default="127.0.0.1:2379", help="this member's etcd")
    arguments = parser.parse_args()
    node, log, books = tallyrun.Node(arguments.node), CutLog(arguments.etcd), Books(arguments.books)
    threading.Thread(target=hold_back_trimming, args=(node, arguments.books), daemon=True).start()
    repeat(lambda: settle_next_cut(node, log, books))


if __name__ == "__main__":
    main()
