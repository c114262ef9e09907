"""Takes back what a dead process had not synced, by the log that undo_log.cpp wrote."""

import collections
import os

SECTOR = 512
Change = collections.namedtuple("Change", "place kind path text numbers")


def bytes_of(log):
    return log.with_name(log.name + ".bytes")


def forget(log):
    log.write_text("")
    bytes_of(log).write_text("")


def unsynced_changes(log):
    """By what must be synced to keep them: the file's inode for its bytes, the directory's path for its name."""
    changes, place = collections.defaultdict(list), 0
    for line in log.read_text().splitlines(keepends=True):
        if not line.endswith("\n"):
            break
        kind, path, text, *numbers = line[:-1].split("\t")
        if kind == "sync":
            for owner in (path, text):
                changes[owner] = [change for change in changes[owner] if change.place >= int(numbers[0])]
        else:
            owner = text if kind == "write" else os.path.dirname(path)
            changes[owner].append(Change(place, kind, path, text, [int(n) for n in numbers]))
        place += len(line)
    return [pending for pending in changes.values() if pending]


def is_reusing_a_segment(log):
    """Whether the latest write to a segment went over old bytes."""
    with open(log, "rb") as file:
        file.seek(max(0, log.stat().st_size - 20_000))
        lines = file.read().split(b"\n")[1:-1]
    writes = [line for line in lines if line.startswith(b"write") and b".segment\t" in line]
    return bool(writes) and not writes[-1].endswith(b"\t0")


def undo_write(change, file, old_bytes, kept, is_last):
    """Keeps the first bytes. If later writes stay, what this one appended becomes a hole."""
    offset, length, old_size, place, covered = change.numbers
    if is_last:
        file.truncate(max(old_size, min(offset + kept, file.seek(0, os.SEEK_END)) if kept else 0))
    old_bytes.seek(place)
    file.seek(offset + kept)
    file.write(old_bytes.read(covered).ljust(0 if is_last else length, b"\0")[kept:])


def undo_naming(change):
    if change.kind == "unlink":
        os.rename(change.text, change.path)
    elif change.kind == "create" and os.path.exists(change.path):
        os.unlink(change.path)
    elif change.kind == "rename" and os.path.exists(change.path) and not os.path.exists(change.text):
        os.rename(change.path, change.text)


def choose_losses(changes, random):
    """Each lost change, how many of its bytes stay, and whether all later changes are lost too."""

    def torn(change):
        return random.randint(0, max(change.numbers[1], 0)) // SECTOR * SECTOR if change.kind == "write" else 0

    chance = random.random() if random else 1
    if chance < 0.4:
        first, *rest = changes[random.randrange(len(changes)) :]
        return [(first, torn(first), True), *((change, 0, True) for change in rest)]
    if chance < 0.6 and changes[0].kind == "write":
        return [(change, torn(change), False) for change in changes if random.random() < 0.5]
    return [(change, 0, True) for change in changes]


def lose_power(log, disk, random=None):
    """Without `random` all is lost. With it, some files keep a part and end in a torn write, or have holes."""
    lost = [loss for changes in unsynced_changes(log) for loss in choose_losses(changes, random)]
    lost.sort(reverse=True)
    paths = {str(path.stat().st_ino): path for path in disk.rglob("*") if path.is_file()}
    for change, kept, is_last in lost:
        if change.kind == "write" and change.text in paths:
            with open(paths[change.text], "r+b") as file, open(bytes_of(log), "rb") as old_bytes:
                undo_write(change, file, old_bytes, kept, is_last)
    for change, _, _ in lost:
        undo_naming(change)
    forget(log)
    return len(lost)
