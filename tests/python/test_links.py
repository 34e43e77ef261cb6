"""Every link between the project's pages leads somewhere, and the manual's contents leave no page out."""

import re

from harness import REPOSITORY

MANUAL = set((REPOSITORY / "docs").rglob("*.md"))
OTHERS = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("journal/**/*.md"), *REPOSITORY.glob("tests/**/*.md")]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def links(page):
    for path, anchor in re.findall(r"\]\(([^):#\s]*)(?:#([^)]+))?\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_lead_to_files_and_headings_that_exist():
    broken = [
        f"{page.relative_to(REPOSITORY)}: {target}#{anchor}"
        for page in [*MANUAL, *OTHERS]
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken, "\n".join(broken)


def test_the_contents_list_every_page():
    contents = REPOSITORY / "docs/README.md"
    assert {page.resolve() for page in MANUAL - {contents}} <= {target for target, _ in links(contents)}
