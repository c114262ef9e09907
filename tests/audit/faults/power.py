"""Takes back what a dead process had not synced, by the log that undo_log.cpp wrote."""

import collections
import os

SECTOR = 512
Change = collections.namedtuple("Change", "place kind path text numbers")


def unsynced_changes(log):
    """By what must be synced to keep them: the file for its bytes, the directory for its name."""
    changes, place = collections.defaultdict(list), 0
    for line in log.read_text().splitlines(keepends=True):
        if not line.endswith("\n"):
            break
        kind, path, text, *numbers = line[:-1].split("\t")
        if kind == "sync":
            changes[path] = [change for change in changes[path] if change.place >= int(numbers[0])]
        else:
            owner = path if kind == "write" else os.path.dirname(path)
            changes[owner].append(Change(place, kind, path, text, [int(n) for n in numbers]))
        place += len(line)
    return changes


def undo_write(change, kept=0):
    offset, _, old_size = change.numbers
    with open(change.path, "r+b") as file:
        file.truncate(max(old_size, min(offset + kept, file.seek(0, os.SEEK_END)) if kept else 0))
        file.seek(offset + kept)
        file.write(bytes.fromhex(change.text)[kept:])


def undo(change, kept=0):
    if change.kind == "unlink":
        os.rename(change.text, change.path)
    elif os.path.exists(change.path):
        undo_write(change, kept) if change.kind == "write" else os.unlink(change.path)


def lose_power(log, random=None):
    """Without `random` all is lost. With it, some files keep a part, and end in a torn write."""
    lost = []
    for changes in unsynced_changes(log).values():
        partly = random and changes and random.random() < 0.4
        first = random.randrange(len(changes)) if partly else 0
        for change in changes[first:]:
            torn = partly and change is changes[first] and change.kind == "write"
            kept = random.randint(0, max(change.numbers[1], 0)) // SECTOR * SECTOR if torn else 0
            lost.append((change, kept))
    for change, kept in sorted(lost, reverse=True):
        undo(change, kept)
    log.write_text("")
    return len(lost)
