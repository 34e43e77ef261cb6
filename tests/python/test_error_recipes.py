"""Each message that the manual gives a recipe for is still in the source."""

import functools
import re

import pytest
from harness import REPOSITORY

PAGES = ["errors", "errors-models", "errors-clients", "errors-clusters", "errors-failures"]


@functools.cache
def source():
    files = [
        file for top in ("src", "python/myelin", "python/bindings") for file in (REPOSITORY / top).rglob("*")
    ]
    text = "\n".join(file.read_text("utf-8") for file in files if file.suffix in (".cpp", ".h", ".py"))
    # A long message is written as several literals.
    return re.sub(r'"\n\s*f?"', "", text)


@pytest.mark.parametrize("page", PAGES)
def test_quoted_messages_are_in_the_source(page):
    text = (REPOSITORY / "docs" / "operations" / f"{page}.md").read_text("utf-8")
    quotes = re.findall(r"`([^`]+)`", " ".join(re.findall(r"^\| (`.*?) \|", text, re.M)))
    assert len(quotes) > 10
    patterns = {quote: ".*".join(map(re.escape, quote.split("…"))) for quote in quotes}
    assert [quote for quote, pattern in patterns.items() if not re.search(pattern, source())] == []
