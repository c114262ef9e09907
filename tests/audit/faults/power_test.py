"""Runs small programs under the undo log, cuts their power, and looks at what is left."""

import os
import pathlib
import random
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


def left_after(program, random=None):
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
        lose_power(root / "log", root, random)
        return {path.name: path.read_bytes() for path in (root / "data").iterdir()}


class PowerTest(unittest.TestCase):
    def test_what_was_not_synced_is_taken_back(self):
        for change in (
            "os.pwrite(file, b'appended', 4)",
            "os.pwrite(file, b'over and beyond', 2)",
            "os.ftruncate(file, 1)",
            "os.unlink('file')",
            "os.rename('file', 'other')",
            "os.rename('file', 'other'); os.pwrite(file, b'over', 0)",
            "os.open('new', os.O_CREAT); os.rename('new', 'file')",
        ):
            with self.subTest(change):
                self.assertEqual(left_after(SAFE_NAME + change), {"file": b"safe"})

    def test_a_name_needs_its_directory_synced(self):
        self.assertEqual(left_after(SAFE_FILE), {})

    def test_a_file_is_followed_through_a_synced_renaming(self):
        renamed = SAFE_NAME + "os.pwrite(file, b'over', 0); os.rename('file', 'other'); os.fsync(directory)\n"
        self.assertEqual(left_after(renamed), {"other": b"safe"})
        self.assertEqual(left_after(renamed + "os.fsync(file)"), {"other": b"over"})

    def test_synced_bytes_may_end_up_under_the_old_name(self):
        program = SAFE_NAME + "os.rename('file', 'other'); os.pwrite(file, b'over', 0); os.fsync(file)"
        self.assertEqual(left_after(program), {"file": b"over"})

    def test_a_later_write_may_outlast_an_earlier_one(self):
        program = SAFE_NAME + "os.pwrite(file, b'SA', 0); os.pwrite(file, b'FE', 2)"
        outcomes = {left_after(program, random.Random(seed))["file"] for seed in range(40)}
        self.assertEqual(outcomes, {b"safe", b"SAfe", b"saFE", b"SAFE"})

    def test_a_synced_removal_stays(self):
        self.assertEqual(left_after(SAFE_NAME + "os.unlink('file'); os.fsync(directory)"), {})
