"""Runs that earlier releases stored are read as they were then. tests/fixtures/ has one of each format."""

import json
import shutil
import tarfile

import pytest
from harness import REPOSITORY
from make_stored_run import SNAPSHOT, TICKS, reading

FIXTURES = REPOSITORY / "tests" / "fixtures"
# The second has a module in parts. The later ones have pages, packed samples, interventions and a snapshot,
# and the last two also fine steps and an own cell.
EVERY_FORMAT = ["format-1", "format-2", "format-2-learning", "format-3", "format-4", "format-5"]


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


@pytest.mark.parametrize("name", EVERY_FORMAT)
def test_a_stored_run_is_computed_the_same_and_goes_on(myelin, tmp_path, name):
    expected = unpack(name, tmp_path)
    assert "rebuilt" in myelin("verify", "run", "--rebuild").stdout
    myelin("keygen", "run/key")
    myelin("resume", "run", "--ticks", TICKS + 100)
    assert myelin("digest", "run", "--to", TICKS).stdout.strip() == expected["digest"]

    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run")
    assert myelin.export("again", "probes") == myelin.export("run", "probes")
    assert myelin.export("again", "synapses") == myelin.export("run", "synapses")


@pytest.mark.parametrize("name", EVERY_FORMAT)
def test_a_stored_run_is_forked_to_its_own_bits(myelin, tmp_path, name):
    unpack(name, tmp_path)
    at = SNAPSHOT + 40
    myelin("fork", "run", "--out", "fork", "--at", at, "--ticks", at + 64, "--pace", "off")
    assert myelin("digest", "fork", "--to", at).stdout == myelin("digest", "run", "--to", at).stdout
    assert myelin.export("fork", "synapses", "--at", at) == myelin.export("run", "synapses", "--at", at)
    myelin("verify", "fork", "--rebuild")


def formats_of(*files):
    return {int.from_bytes(file.read_bytes()[4:6], "little") for file in files}


def test_a_new_or_resumed_run_is_in_a_format_that_earlier_programs_refuse(myelin, tmp_path):
    """They read formats 1 to 4, and the oldest of them take a run that learns for a static one."""
    unpack("format-2-learning", tmp_path)
    myelin("keygen", "run/key")
    myelin("resume", "run", "--ticks", 10, status=2)
    assert formats_of(*tmp_path.glob("run/setup*")) == {2}
    myelin("resume", "run", "--ticks", TICKS + 100)
    myelin.run("run/model.toml", "new", 64)
    assert formats_of(*tmp_path.glob("*/setup*"), *tmp_path.glob("new/nodes/*/*/setup")) == {5}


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
