"""The tutorials, done as a reader would: their files are saved, and their commands print what they say."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
from harness import PATIENCE_S, REPOSITORY


def follow(cli, name):
    path = os.pathsep.join([str(cli.program.parent), str(Path(sys.executable).parent), os.environ["PATH"]])
    page = (REPOSITORY / "docs/guide" / name).read_text()
    printed = []
    for language, text in re.findall(r"^```(\w*)\n(.*?)^```$", page, re.MULTILINE | re.DOTALL):
        if language == "sh":
            command = ["bash", "-e", "-o", "pipefail", "-c", text]
            environment = os.environ | {"PATH": path}
            printed.append(subprocess.check_output(command, env=environment, text=True, timeout=PATIENCE_S))
        elif language == "text":
            assert printed[-1] == text
        else:
            with Path(re.match(r"# (\w+\.\w+)", text)[1]).open("a") as file:
                file.write(text)
    return printed


def test_tutorial(cli):
    printed = follow(cli, "tutorial.md")
    assert "4.0 s: target -1.0 m" in "".join(printed)
    assert printed[-1].count("spikes on the left") == 2
    assert cli.rows("again", "inputs") == cli.rows("loop", "inputs")


def test_learning_tutorial(cli):
    said = follow(cli, "learning-tutorial.md")[-1]
    rows = re.findall(r"(\w+): collisions in each minute (.*)", said)
    trained, intact, lesioned = ([int(count) for count in counts.split()] for _, counts in rows)
    assert len(trained) == 5 and intact[:5] == lesioned[:5] == trained
    assert lesioned[5] > 2 * intact[5] and trained[0] > 2 * intact[5]
    brakes = np.array(re.findall(r"by ([\d.]+) pA, the right by ([\d.]+)", said), float)
    assert (brakes[:2] == 1).all()
    assert brakes[2, 0] < brakes[2, 1] and brakes[3, 0] > brakes[3, 1]
