"""Runs that earlier releases stored are read as they were then. tests/fixtures/ has one of each format."""

import json
import shutil
import tarfile

import pytest
from harness import REPOSITORY
from make_stored_run import TICKS, reading

FIXTURES = REPOSITORY / "tests" / "fixtures"
EVERY_FORMAT = ["format-1", "format-2"]  # the second has a module in parts
PRESENT_NUMERICS = ["format-1", "format-2"]


def unpack(name, folder):
    with tarfile.open(FIXTURES / f"{name}.tar.xz") as archive:
        archive.extractall(folder)
    return json.loads((FIXTURES / f"{name}.json").read_text())


def known_part(found, expected):
    """A later release may report more figures."""
    if isinstance(expected, dict):
        return {key: known_part(found[key], value) for key, value in expected.items()}
    return found


@pytest.mark.parametrize("name", EVERY_FORMAT)
def test_a_stored_run_opens_whole(myelin, program, tmp_path, name):
    expected = unpack(name, tmp_path)
    assert known_part(reading(program, tmp_path / "run"), expected) == expected
    assert f"ok: {TICKS} saved ticks" in myelin("verify", "run").stdout


@pytest.mark.parametrize("name", PRESENT_NUMERICS)
def test_a_stored_run_is_computed_the_same_and_goes_on(myelin, tmp_path, name):
    expected = unpack(name, tmp_path)
    assert "rebuilt" in myelin("verify", "run", "--rebuild").stdout
    myelin("keygen", "run/key")
    myelin("resume", "run", "--ticks", TICKS + 100)
    assert myelin("digest", "run", "--to", TICKS).stdout.strip() == expected["digest"]

    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run")
    assert myelin.export("again", "probes") == myelin.export("run", "probes")


@pytest.mark.parametrize("node", range(3))
def test_a_run_whose_setup_holds_its_synapse_lists_survives_a_lost_disk(myelin, tmp_path, node):
    unpack("format-1", tmp_path)
    synapses = myelin.export("run", "synapses")
    shutil.rmtree(tmp_path / f"run/nodes/node{node}")
    myelin("keygen", "run/key")
    myelin("resume", "run", "--ticks", TICKS + 100)
    myelin("verify", "run", "--rebuild")
    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run")
    assert myelin.export("again", "synapses") == synapses
