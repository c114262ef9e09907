"""What the documents point at exists."""

import re
import unittest

from network import REPOSITORY

FOLDERS = ("clients", "docs", "examples", "journal", "lab", "scenarios", "sim", "src", "tests")
LINK = re.compile(r"\]\((?!\w+:)([^)#]*)#?([^)]*)\)")
# A whole name, or the beginning of several: `Suite.Behaviour`, `Suite.Beha…`.
TEST_NAME = re.compile(r"`([A-Z]\w+\.(?:[A-Z]\w+|\w*…))`")


def files(pattern):
    found = [file for folder in FOLDERS for file in (REPOSITORY / folder).rglob(pattern)]
    return [file for file in [*REPOSITORY.glob(pattern), *found] if "node_modules" not in file.parts]


def anchors_of(document):
    headings = re.findall(r"(?m)^#+ (.*)", document.read_text())
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


class References(unittest.TestCase):
    def test_every_link_leads_to_a_file_and_a_heading(self):
        for document in files("*.md"):
            for path, anchor in LINK.findall(document.read_text()):
                with self.subTest(document=str(document), link=path):
                    target = document.parent / path if path else document
                    self.assertTrue(target.exists())
                    if anchor:
                        self.assertIn(anchor, anchors_of(target))

    def test_every_test_that_is_named_exists(self):
        sources = "".join(file.read_text() for file in files("*_test.cpp"))
        tests = [".".join(name) for name in re.findall(r"TEST(?:_F|_P)?\(\s*(\w+),\s*(\w+)", sources)]
        for document in files("*.md"):
            for name in TEST_NAME.findall(document.read_text()):
                with self.subTest(document=str(document), name=name):
                    self.assertTrue(any(re.fullmatch(name.replace("…", ".*"), test) for test in tests))


if __name__ == "__main__":
    unittest.main()
