"""Model.save() to a file that is open, or to /dev/stdout, returns well and the caller gets nothing.

Right: it writes into the file, and later output to a redirected standard output is kept.
CONTROL=1 opens the file again, and makes standard output a pipe.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import myelin
from rigs.case import CONTROL, conclude

SCRIPT = (
    "import myelin; m = myelin.Model(); m.module('m').population('c', 5, 'IF_curr_exp'); "
    "m.save('/dev/stdout'); open(1, 'a').write('# end')"
)


def check():
    model = myelin.Model()
    model.module("m").population("c", 5, "IF_curr_exp")
    with tempfile.NamedTemporaryFile("r", suffix=".toml", dir=".") as file:
        model.save(file.name)
        text = Path(file.name).read_text() if CONTROL else file.read()
    with open("out.toml", "w") as out:
        piped = subprocess.run(
            [sys.executable, "-c", SCRIPT], stdout=subprocess.PIPE if CONTROL else out, text=True, check=True
        ).stdout
    kept = "# end" in (piped or Path("out.toml").read_text())
    return not (
        text and kept
    ), f"the temporary file has {len(text)} characters; output after the save is {'kept' if kept else 'lost'}"


conclude(check)
