"""Writes the manual page from tallyrun.1.in and the program's own --help: manual.py PROGRAM OUTPUT.gz"""

import gzip
import re
import subprocess
import sys
from pathlib import Path

program, output = sys.argv[1:]


def ask(*arguments):
    return subprocess.check_output([program, *arguments], text=True).strip()


def escaped(text):
    return r"\&" + text.replace("\\", r"\e").replace("-", r"\-")


def entries(paragraph):
    """Pairs of a term and its description, which begins in column 30 of the same line or the next."""
    for entry in re.split(r"\n  (?=\S)", paragraph)[1:]:
        term, *description = re.split(r"\s{2,}", entry, maxsplit=1)
        yield term, " ".join("".join(description).split())


def describe(*command):
    heading, *paragraphs = re.split(r"\n\n+", ask(*command, "--help"))
    summary, usage = heading.split("\nUsage: ")
    subcommands = [name for text in paragraphs if text.startswith("Subcommands:") for name, _ in entries(text)]
    for name in subcommands:
        yield from describe(*command, name)
    if subcommands:
        return
    yield from (f".SS {escaped(usage.replace(' [OPTIONS]', ''))}", escaped(summary + "."))
    for paragraph in paragraphs:
        if not paragraph.startswith(("Options:", "Positionals:")):
            yield from (".PP", *map(escaped, paragraph.splitlines()))
            continue
        for term, description in entries(paragraph):
            if not term.startswith("-h,"):
                yield from (".TP", rf"\fB{escaped(term)}\fR", escaped(description))


page = Path(__file__).with_name("tallyrun.1.in").read_text()
page = page.replace("@VERSION@", ask("--version").splitlines()[0]).replace("@COMMANDS@", "\n".join(describe()))
Path(output).write_bytes(gzip.compress(page.encode(), mtime=0))
