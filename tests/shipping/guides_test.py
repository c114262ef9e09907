"""Runs the commands in the documents. CONTRIBUTING.md says how a document marks them."""

import functools
import os
import re
import unittest

from network import BUILD, ISOLATED, PROGRAM, REPOSITORY, run, scratch

FOLDERS = (".", "docs", "clients/*", "examples/*")
DOCUMENTS = sorted(file for folder in FOLDERS for file in REPOSITORY.glob(f"{folder}/*.md"))
RUNNABLE = re.compile(r"^(?:```sh|<!-- sh)\n(.*?)^(?:```|-->)$", re.MULTILINE | re.DOTALL)
FENCED = re.compile(r"^(?:```|<!--).*?^(?:```|-->)$", re.MULTILINE | re.DOTALL)
# But for the tags of digests, such as "tallyrun batch v2".
COMMAND = re.compile(r"(?:^|[`/]|sudo (?:-u \w+ )?)tallyrun (?![a-z ]+ v\d|server name)([a-z][^`|&;#\n]*)", re.MULTILINE)

# When the shell ends, so does all that it started. The alarm is for a loop that waits in vain.
SHELL = [*ISOLATED, "timeout", "400", "bash", "-c"]
PRELUDE = "ip link set lo up\nset -eux\n"


@functools.cache
def help_of(*command):
    return run(PROGRAM, *command, "--help")


class Documents(unittest.TestCase):
    def run_commands_of(self, document):
        directory = scratch(self)
        (directory / "build").symlink_to(BUILD)
        for name in ("examples", "scenarios"):
            (directory / name).symlink_to(REPOSITORY / name)
        script = PRELUDE + "".join(RUNNABLE.findall(document.read_text()))
        environment = os.environ | {"PATH": f"{BUILD}/bin:{os.environ['PATH']}:/usr/sbin", "TMPDIR": str(directory)}
        run(*SHELL, script, cwd=directory, env=environment, input="")

    def test_no_command_escapes_by_being_indented(self):
        for document in DOCUMENTS:
            if document.name != "lab.md":  # its recipe for several machines
                prose = FENCED.sub("", document.read_text())
                self.assertEqual(re.findall(r"(?m)^    (?:build/bin/)?tallyrun .*", prose), [], document)

    def test_every_command_and_option_that_is_named_exists(self):
        for document in DOCUMENTS:
            for line in COMMAND.findall(document.read_text()):
                with self.subTest(document=document.name, line=line):
                    command, words = [], line.split()
                    while words and "Subcommands:" in help_of(*command):
                        self.assertRegex(help_of(*command), rf"\n  {re.escape(words[0])} ")
                        command.append(words.pop(0))
                    for option in re.findall(r" (--[a-z-]+)", line):
                        self.assertRegex(help_of(*command), rf"{option}\s")


for each in DOCUMENTS:
    if RUNNABLE.search(each.read_text()):
        name = re.sub(r"\W", "_", str(each.relative_to(REPOSITORY)))
        setattr(Documents, f"test_{name}", lambda test, document=each: test.run_commands_of(document))

if __name__ == "__main__":
    unittest.main()
