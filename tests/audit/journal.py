"""The one thing that recorders, fault injection and the checker share: files of JSON lines."""

import json
import time


class Journal:
    def __init__(self, path, **common):
        self._file = open(path, "a", buffering=1)
        self._common = common

    def note(self, event, **fields):
        line = {"event": event, "ended": time.time(), **self._common, **fields}
        self._file.write(json.dumps(line, separators=(",", ":")) + "\n")
