"""The one thing that recorders, fault injection and the checker share: files of JSON lines."""

import hashlib
import json
import time


def fingerprint_of_text(payload):
    """A shipped client numbers and signs by itself, so the record knows its batches by their payloads alone."""
    return hashlib.sha256(payload).hexdigest()[:16]


class Journal:
    def __init__(self, path, **common):
        self._file = open(path, "a", buffering=1)
        self._common = common

    def note(self, event, **fields):
        line = {"event": event, "ended": time.time(), **self._common, **fields}
        self._file.write(json.dumps(line, separators=(",", ":")) + "\n")
