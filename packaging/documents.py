"""Installs the manual, with links that hold there: documents.py FOLDER"""

import re
import shutil
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
TOP_PAGES = ("README.md", "CHANGELOG.md", "SECURITY.md")
# Where the repository's files are installed, as seen from the manual.
PLACES = {
    "docs/README.md": "index.md",
    "docs/": "",
    "proto/": "../../tallyrun/proto/",
    "monitoring/alerts.yml": "../../tallyrun/alerts.yml",
    "monitoring/dashboard.json": "../../tallyrun/dashboard.json",
    "LICENSE": "copyright",
} | {page: page for page in TOP_PAGES}
LINK = re.compile(r"\[([^][]*)\]\((?!\w+:)([^)#]+)(#[^)]*|)\)")


def relinked(page: Path) -> str:
    def mend(link: re.Match[str]) -> str:
        text, path, anchor = link.groups()
        target = str((page.parent / path).resolve().relative_to(REPOSITORY))
        for source, place in PLACES.items():
            if target.startswith(source):
                return f"[{text}]({place}{target.removeprefix(source)}{anchor})"
        return f"{text} (`{target}` in the source)"

    return LINK.sub(mend, page.read_text())


def main(folder: Path) -> None:
    shutil.copytree(REPOSITORY / "docs", folder, dirs_exist_ok=True)
    for page in (*REPOSITORY.glob("docs/*.md"), *(REPOSITORY / name for name in TOP_PAGES)):
        name = PLACES.get(str(page.relative_to(REPOSITORY)), page.name)
        (folder / name).write_text(relinked(page))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
