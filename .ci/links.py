"""Fails if a Markdown file under a folder links to a file or heading that the folder lacks.

It also fails if an index of the journal leaves out an entry or a folder, if a bug has no status, or if an index
disagrees with the bugs' statuses.
"""

import re
import sys
from pathlib import Path

LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)(?:#([^)\s]*))?\)")
STATUSES = ("open", "partly fixed", "limit", "fixed", "obsolete")
STATUS = re.compile(rf"^Status: ({'|'.join(STATUSES)})[.,]", flags=re.MULTILINE)
INDEX = "README.md"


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


def entries(folder: Path) -> list[Path]:
    return sorted(page for page in folder.glob("*.md") if page.name != INDEX)


def unlisted_entries(folder: Path) -> list[str]:
    index = folder / INDEX
    if not index.exists():
        return [f"{index}: missing"]
    listed = {name for name, _ in LINK.findall(prose(index))}
    below = sorted({page.relative_to(folder).parts[0] for page in folder.glob("*/**/*.md")})
    names = [entry.name for entry in entries(folder)] + [f"{name}/{INDEX}" for name in below]
    unlisted = [f"{index}: no line for {name}" for name in names if name not in listed]
    return unlisted + [problem for name in below for problem in unlisted_entries(folder / name)]


def cells(index: Path, target: str) -> list[str]:
    """The cells of the index's row for target, or none if it has no row."""
    rows = [line.strip("| ").split(" | ") for line in prose(index).splitlines() if line.startswith("|")]
    return next((row for row in rows if row[0].endswith(f"]({target})")), [])


def wrong_statuses(area: Path) -> list[str]:
    wrong = []
    statuses = []
    for bug in entries(area):
        found = STATUS.search(prose(bug))
        if not found:
            wrong.append(f"{bug}: no line such as 'Status: fixed.', with one of: {', '.join(STATUSES)}")
            continue
        statuses.append(found[1])
        row = cells(area / INDEX, bug.name)
        if row and not row[-1].startswith(found[1]):
            wrong.append(f"{area / INDEX}: {bug.name} says that its status is '{found[1]}'")
    counts = [str(statuses.count(status)) for status in STATUSES]
    if not wrong and cells(area.parent / INDEX, f"{area.name}/{INDEX}")[-len(counts):] != counts:
        wrong.append(f"{area.parent / INDEX}: the row of {area.name} should end with | {' | '.join(counts)} |")
    return wrong


def main(root: Path) -> None:
    pages = [*root.glob("*.md"), *root.glob("docs/**/*.md"), *root.glob("journal/**/*.md")]
    problems = [link for page in sorted(pages) for link in dead_links(page)] + unlisted_entries(root / "journal")
    for index in sorted(root.glob(f"journal/bugs/*/{INDEX}")):
        problems += wrong_statuses(index.parent)
    if problems or not pages:
        sys.exit("\n".join(problems) or f"{root} has no pages")


main(Path(sys.argv[1]))
