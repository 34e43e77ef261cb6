"""What a soak writes down as it goes: a file of JSON lines for each subject, with monotonic times."""

import json
import time
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


def note(folder: Path, subject: str, **fields: object) -> None:
    with (folder / f"{subject}.jsonl").open("a") as file:
        file.write(json.dumps({"time": time.monotonic(), **fields}) + "\n")


def entries(folder: Path, subject: str) -> list[Entry]:
    path = folder / f"{subject}.jsonl"
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []
