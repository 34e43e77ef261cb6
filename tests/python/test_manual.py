"""The manual's examples, and those in examples/, run as a reader would run them."""

import os
import re
import subprocess
import sys

import matplotlib.image
import pytest
from harness import REPOSITORY


@pytest.mark.parametrize("page", ["python.md", "pynn.md", "files.md", "experiments.md", "robots.md"])
def test_a_pages_examples_run_in_order(cli, monkeypatch, page):
    monkeypatch.setenv("PATH", f"{cli.program.parent}:{os.environ['PATH']}")
    blocks = re.findall(r"^```(\w+)\n(.*?)^```", (REPOSITORY / "docs/guide" / page).read_text(), re.M | re.S)
    steps = [
        code if language == "python" else f"subprocess.run({code!r}, shell=True, check=True)"
        for language, code in blocks
        if language == "python" or code.startswith("myelin ")
    ]
    assert len(steps) >= 2
    subprocess.run([sys.executable, "-c", "\n".join(["import subprocess", *steps])], check=True)


def test_the_mujoco_rover_closes_the_loop_and_draws_its_path(cli):
    example = REPOSITORY / "examples" / "mujoco_rover.py"
    printed = subprocess.check_output([sys.executable, example, "--out", "run", "--ticks", "3000"], text=True)
    assert float(re.match(r"([\d.]+) m in", printed)[1]) > 0
    assert matplotlib.image.imread("run/path.png").shape[:2] == (440, 800)
    samples = [[float(value) for value in row["values"].split()] for row in cli.rows("run", "inputs")]
    assert len(samples[0]) == 32 and samples[0] != samples[-1]
    # It starts with a wall to its right, and nothing in reach to its left.
    assert samples[0][0] == 0 < samples[0][-1]
    cli("replay", "run", "--out", "again")
    assert cli.digest("again") == cli.digest("run")


def test_the_cartpole_is_balanced_the_same_way_twice(cli):
    command = [sys.executable, REPOSITORY / "examples" / "gymnasium_cartpole.py", "--steps", "200", "--out"]
    one, two = (subprocess.check_output([*command, out], text=True) for out in ("one", "two"))
    assert one == two and one.endswith(": 200\n")
    assert cli.digest("one") == cli.digest("two")
