"""Runs small programs under the undo log, cuts their power, and looks at what is left."""

import os
import pathlib
import subprocess
import sys
import tempfile
import unittest

from .power import lose_power

SAFE_FILE = """
import os
file = os.open("file", os.O_CREAT | os.O_RDWR)
os.pwrite(file, b"safe", 0)
os.fdatasync(file)
directory = os.open(".", os.O_RDONLY)
"""
SAFE_NAME = SAFE_FILE + "os.fsync(directory)\n"


def left_after(program):
    with tempfile.TemporaryDirectory() as scratch:
        root = pathlib.Path(scratch).resolve()
        (root / "data").mkdir()
        environment = {
            "LD_PRELOAD": os.environ["AUDIT_UNDO_LIBRARY"],
            "AUDIT_DATA": root / "data",
            "AUDIT_UNDO_LOG": root / "log",
            "AUDIT_UNLINKED": root,
        }
        subprocess.run([sys.executable, "-c", program], cwd=root / "data", env=environment, check=True)
        lose_power(root / "log")
        return {path.name: path.read_bytes() for path in (root / "data").iterdir()}


class PowerTest(unittest.TestCase):
    def test_what_was_not_synced_is_taken_back(self):
        for change in (
            "os.pwrite(file, b'appended', 4)",
            "os.pwrite(file, b'over and beyond', 2)",
            "os.ftruncate(file, 1)",
            "os.unlink('file')",
        ):
            with self.subTest(change):
                self.assertEqual(left_after(SAFE_NAME + change), {"file": b"safe"})

    def test_a_name_needs_its_directory_synced(self):
        self.assertEqual(left_after(SAFE_FILE), {})

    def test_a_synced_removal_stays(self):
        self.assertEqual(left_after(SAFE_NAME + "os.unlink('file'); os.fsync(directory)"), {})
