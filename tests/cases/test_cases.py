"""Runs each script in the folders beside this file. A script shows one bug on real processes.

Those in open.txt are expected to fail, and those in timed.txt run alone.
With CONTROL=1 the scripts leave their triggers out, and all must hold.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from built_package import BUILD, REPOSITORY
from rigs.statuses import FAULT, HELD, MISSED, UNSUPPORTED

pytestmark = pytest.mark.race

CASES = Path(__file__).parent
CONTROL = os.environ.get("CONTROL") == "1"
OPEN = dict(line.split() for line in (CASES / "open.txt").read_text().splitlines() if line[0] != "#")
TIMED = (CASES / "timed.txt").read_text().splitlines()
LONGEST_SECONDS = 500

# Whatever a script starts ends with its namespaces, and reaches nothing outside them.
PREPARE = "ip link set lo up && mount -t tmpfs none /dev/shm && mount -t tmpfs none /run"
UNSHARE = [
    "unshare",
    *["--map-root-user"] * (os.geteuid() != 0),
    "--net",
    "--mount-proc",
    "--pid",
    "--kill-child",
]
ISOLATED = [*UNSHARE, "sh", "-c", PREPARE + ' && "$@"; exit $?', "sh"]


def name_of(script):
    return f"{script.parent.name}/{script.stem}"


def cases():
    for script in sorted(CASES.glob("*/*.py")):
        name = name_of(script)
        marks = [pytest.mark.alone] if name in TIMED else []
        if name in OPEN:
            marks.append(pytest.mark.xfail(not CONTROL, reason="open", strict=OPEN[name] == "always"))
        if script.parent.name != "rigs":
            yield pytest.param(script, id=name, marks=marks)


def interpreter(script):
    python = REPOSITORY / ".venv-ros/bin/python" if "rigs.ros" in script.read_text() else Path(sys.executable)
    if not python.exists():
        pytest.skip("`make ros` has not been run")
    return python


@pytest.fixture
def folder(tmp_path_factory):
    # Not tmp_path, whose name has words that the scripts look for in messages.
    path = tmp_path_factory.mktemp("case")
    yield path
    for link in path.glob("*.cgroup"):
        link.readlink().rmdir()
    if not os.environ.get("KEEP"):
        shutil.rmtree(path, ignore_errors=True)


def run_script(script, folder):
    env = os.environ | {
        "MYELIN": str(BUILD / "myelin"),
        "PYTHONPATH": f"{BUILD / 'python'}:{CASES}",
        "XDG_CACHE_HOME": str(folder / "cache"),
        "XDG_STATE_HOME": str(folder / "state"),
        "OPENBLAS_NUM_THREADS": "1",
    }
    words = [
        *ISOLATED,
        "timeout",
        "--verbose",
        "--signal=KILL",
        str(LONGEST_SECONDS),
        interpreter(script),
        script,
    ]
    return subprocess.run(words, cwd=folder, env=env, stdin=subprocess.DEVNULL).returncode


@pytest.mark.timeout(0)  # the script has its own limit
@pytest.mark.parametrize("script", list(cases()))
def test_case(script, folder):
    if subprocess.run([*ISOLATED, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot make namespaces")
    status = run_script(script, folder)
    if status == MISSED:
        pytest.skip("chance kept the script from its trigger, so it has judged nothing")
    if status == UNSUPPORTED:
        pytest.skip("this machine lacks what the case needs")
    if status not in (HELD, FAULT) and name_of(script) in OPEN and not CONTROL:
        pytest.skip("the script of this open bug could not be set up")
    assert status == HELD, (
        "the script found its fault" if status == FAULT else "the script could not be set up"
    )
