"""The package under test is the one that the build puts beside the program."""

import os
import sys
from pathlib import Path

import pytest
from harness import REPOSITORY, Myelin

BUILD = Path(os.environ.get("MYELIN", REPOSITORY / "build" / "myelin")).resolve().parent
sys.path.insert(0, str(BUILD / "python"))


@pytest.fixture(autouse=True)
def cli(tmp_path, monkeypatch):
    """The program. The test works in a folder of its own, and what it leaves running is ended afterwards."""
    driver = Myelin(BUILD / "myelin", tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MYELIN_TEST_MARK", driver.mark)
    monkeypatch.setenv("PYTHONPATH", str(BUILD / "python"))
    yield driver
    driver.end_all()
