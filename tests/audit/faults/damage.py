"""What a bad disk does to one store."""

import contextlib
import os


def segments(store):
    return [path for path in sorted(store.glob("*.segment")) if path.stat().st_size]


def flip_bit(path, random):
    with open(path, "r+b") as file:
        place = file.seek(random.randrange(path.stat().st_size))
        (byte,) = file.read(1)
        file.seek(place)
        file.write(bytes([byte ^ 1 << random.randrange(8)]))


def flip_bits(store, random):
    with contextlib.suppress(FileNotFoundError):  # A running node may trim meanwhile.
        for path in segments(store):
            flip_bit(path, random)


def truncate_segment(store, random):
    for path in segments(store)[-1:]:
        os.truncate(path, random.randrange(path.stat().st_size))


def remove_segment(store, random):
    if paths := segments(store):
        random.choice(paths).unlink()


def spoil_copies(store, random):
    """One copy of each: losing them all is losing the disk."""
    for path in [store / f"manifest.{random.randrange(3)}", *sorted(store.glob("record-*.0"))]:
        path.write_bytes(random.randbytes(path.stat().st_size))


KINDS = (flip_bits, truncate_segment, remove_segment, spoil_copies)
