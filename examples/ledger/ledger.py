#!/usr/bin/python3
"""A member's ledger: applies every member's transfers to SQLite, exactly once.

A batch is lines of "PAYER MEMBER/PAYEE AMOUNT", where PAYER is an account at the member that submits it.
"""

import argparse
import re
import sqlite3
import sys
import threading
import time

import grpc
import tallyrun
from tallyrun.v1.delivery_pb2 import ListConsumersRequest, SubscribeRequest

CONSUMER = "ledger"
TRANSFER = re.compile(rb"(\w+) (\d+/\w+) (\d{1,9})")
SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS balances (account TEXT PRIMARY KEY, amount INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS cursor (origin INTEGER PRIMARY KEY, next_sequence INTEGER NOT NULL, hash BLOB NOT NULL);
"""
CREDIT = "INSERT INTO balances VALUES (?, ?) ON CONFLICT (account) DO UPDATE SET amount = amount + excluded.amount"


def stored_cursor(database) -> tallyrun.Cursor:
    rows = database.execute("SELECT origin, next_sequence, hash FROM cursor")
    return {origin: tallyrun.Position(next_sequence, digest) for origin, next_sequence, digest in rows}


def apply(database, batch: tallyrun.Batch):
    """Within a transaction, so that the balances and the cursor move together or not at all."""
    # A line that is no transfer is passed over, alike at every member.
    for transfer in filter(None, map(TRANSFER.fullmatch, batch.payload.splitlines())):
        payer, payee, amount = (part.decode() for part in transfer.groups())
        database.execute(CREDIT, (f"{batch.origin}/{payer}", -int(amount)))
        database.execute(CREDIT, (payee, int(amount)))
    next_sequence, digest = batch.position
    database.execute("INSERT OR REPLACE INTO cursor VALUES (?, ?, ?)", (batch.origin, next_sequence, digest))


def has_kept_our_place(node: tallyrun.Node) -> bool:
    try:
        listed = node.delivery.ListConsumers(ListConsumersRequest(), timeout=node.timeout)
    except grpc.RpcError:
        return False
    return any(consumer.name == CONSUMER and not consumer.rewound for consumer in listed.consumers)


def knows_what_is_trimmed(node: tallyrun.Node) -> bool:
    """On an empty or old disk it does not at first. Until it does, it begins no subscription at the oldest batches."""
    call = node.delivery.Subscribe(SubscribeRequest(start="START_OLDEST"), timeout=node.timeout)
    try:
        return next(call).HasField("start")
    except grpc.RpcError:
        return False
    finally:
        call.cancel()


def check_nothing_is_missed(node: tallyrun.Node, cursor: tallyrun.Cursor):
    """A ledger that cannot start must not name itself to the node, for the whole network would then wait for it."""
    told = None
    while True:
        try:
            can_tell = has_kept_our_place(node) or knows_what_is_trimmed(node)
            status = node.status()
            if can_tell:
                break
            waiting = f"it is {status.state}"
        except tallyrun.Error as error:
            waiting = str(error)
        if waiting != told:
            print(f"waiting for the node: {waiting}", file=sys.stderr)
        told = waiting
        time.sleep(0.2)
    for member in [*status.members, *status.former_members]:
        if cursor.get(member.id, tallyrun.Position(1)).next_sequence < member.first_sequence:
            raise tallyrun.StreamFault("trimmed", f"{member.name} now begins at {member.first_sequence}", member.id)


def hold_back_trimming(node: tallyrun.Node, path: str):
    """Keeps telling the node how far the database has come, so that the network keeps the rest for us."""
    database = sqlite3.connect(path)
    while True:
        try:
            # The database may come from a backup, which knows nothing of the streams that have begun since.
            status = node.status()
            unread = {member.id: tallyrun.Position(1) for member in [*status.members, *status.former_members]
                      if member.first_sequence <= 1}
            node.commit(CONSUMER, unread | stored_cursor(database), rewind=True)
        except tallyrun.Error as error:
            print(f"will commit again: {error}", file=sys.stderr)
        time.sleep(2)


def raise_alarm(fault: tallyrun.StreamFault):
    """The other members' transfers go on, but this one's balances cannot be relied on until somebody has looked."""
    print(f"ALARM, the stream of member {fault.origin}: {fault}", file=sys.stderr)


def tell_of_wait(reason: str) -> None:
    print(f"transfers wait: {reason}" if reason else "transfers wait no longer", file=sys.stderr)


def follow(node: tallyrun.Node, path: str):
    database = sqlite3.connect(path, isolation_level=None)
    database.executescript(SCHEMA)
    # Only the database says where to resume. After a restore from a backup, the node's copy would be ahead of it.
    cursor = stored_cursor(database)
    check_nothing_is_missed(node, cursor)
    threading.Thread(target=hold_back_trimming, args=(node, path), daemon=True).start()
    subscriber = tallyrun.Subscriber(node, cursor, linger_ms=5, on_fault=raise_alarm, on_wait=tell_of_wait)
    for batches in subscriber:
        database.execute("BEGIN IMMEDIATE")
        if stored_cursor(database) != cursor:
            sys.exit(f"another process is applying transfers to {path}")
        for batch in batches:
            apply(database, batch)
            cursor[batch.origin] = batch.position
        database.execute("COMMIT")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", help="the SQLite file")
    parser.add_argument("--node", default="127.0.0.1:7401", help="the API of this member's node")
    arguments = parser.parse_args()
    try:
        follow(tallyrun.Node(arguments.node), arguments.database)
    except tallyrun.CursorError as error:
        sys.exit(f"cannot go on without skipping: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
