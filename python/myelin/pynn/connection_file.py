"""Reads a FromFileConnector's text. What may mean two things is refused."""

import re
import warnings

import numpy as np

from .simulator import Floats

NAMES = ("i", "j", "weight", "delay")

_SYNONYMS = {"source": "i", "target": "j", "pre": "i", "post": "j", "weights": "weight", "delays": "delay"}
_HINTS = {*NAMES, *_SYNONYMS, "src", "tgt", "dst", "w", "d", "presynaptic", "postsynaptic"}
_PYNN_HEADER = re.compile(r"#\s*columns\s*=([^#]*)")
_ADVICE = "begin the file with a header such as # columns = ['i', 'j', 'weight', 'delay']"


def parsed(text: str) -> tuple[list[str] | None, Floats]:
    """The names, if it has a header, and the rows."""
    lines = [line for each in text.splitlines() if (line := each.strip())]
    rows = [line for line in lines if not line.startswith("#")]
    comments = [line for line in lines if line.startswith("#")]
    headers = [names for line in comments if (names := _names_in(line))]
    leading = lines[: lines.index(rows[0])] if rows else lines
    if rows and not _has_numbers(rows[0]):
        headers.append(_words(rows.pop(0)))
    elif not any(map(_names_in, leading)):
        if headers:
            raise ValueError(f"the connection file has rows before its header {headers[0]}")
        if rows:
            _refuse_possible_headers(leading, rows[0].partition("#")[0])
    for other in headers:
        if other != headers[0]:
            raise ValueError(f"the connection file has two headers: {headers[0]} and {other}")
    has_commas = bool(rows) and "," in rows[0].partition("#")[0]
    with warnings.catch_warnings(action="ignore"):  # that a file without rows is empty
        values = np.loadtxt(rows, delimiter="," if has_commas else None, quotechar='"', ndmin=2)
    return headers[0] if headers else None, values


def _words(line: str) -> list[str]:
    known = {name: name for name in NAMES} | _SYNONYMS
    return [known.get(word.lower(), word) for word in re.findall(r"\w+", line)]


def _has_numbers(line: str) -> bool:
    return any(word[0].isdigit() for word in _words(line))


def _names_in(comment: str) -> list[str] | None:
    """If it is PyNN's header, or a line of names such as numpy.savetxt writes."""
    if header := _PYNN_HEADER.match(comment):
        return _words(header[1])
    words = _words(comment)
    names = {*words} & {*NAMES}
    # Beside these it may name a few parameters of plasticity, but not be prose.
    is_names = (
        len(names) > 1
        and not {*comment} & {*"=:"}
        and all(word in names or word == "U" or "_" in word for word in words)
    )
    return words if is_names else None


def _refuse_possible_headers(comments: list[str], first_row: str) -> None:
    """Of a file that would otherwise be read in the default order."""
    fields = re.findall(r'[^\s,"]+', first_row)
    for comment in comments:
        bare = re.sub(r"\(.*?\)|\[.*?\]", "", comment)  # without units
        has_word_for_each = len(_words(bare)) == len(fields) and not _has_numbers(bare)
        if has_word_for_each or len(_HINTS & {*re.findall(r"[a-z]+", comment.lower())}) > 1:
            raise ValueError(f"the comment {comment!r} may name the columns in words of its own: {_ADVICE}")
    if fields in (["0", "1"], ["0", "1", "2", "3"]):
        doubt = f"the first row, {' '.join(fields)}, may be the header that pandas gives unnamed columns"
        if len(fields) > 2 or "," in first_row:
            raise ValueError(f"{doubt}: {_ADVICE}")
        warnings.warn(f"{doubt}, but is taken for a synapse", stacklevel=2)
