"""Fails if a Markdown file under a folder links to a file or heading that the folder lacks.

It also fails if the journal's index leaves out an entry.
"""

import re
import sys
from pathlib import Path

LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)(?:#([^)\s]*))?\)")


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ +(.*)$", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(page: Path) -> list[str]:
    dead = []
    for name, anchor in LINK.findall(prose(page)):
        target = page.parent / name if name else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
            dead.append(f"{page}: dead link to {name}#{anchor}".rstrip("#"))
    return dead


def unlisted_entries(journal: Path) -> list[str]:
    index = journal / "README.md"
    listed = {name for name, _ in LINK.findall(prose(index))} | {index.name}
    return [f"{index}: no line for {entry.name}" for entry in sorted(journal.glob("*.md")) if entry.name not in listed]


def main(root: Path) -> None:
    pages = [*root.glob("*.md"), *root.glob("docs/**/*.md"), *root.glob("journal/**/*.md")]
    dead = [link for page in sorted(pages) for link in dead_links(page)] + unlisted_entries(root / "journal")
    if dead or not pages:
        sys.exit("\n".join(dead) or f"{root} has no pages")


main(Path(sys.argv[1]))
