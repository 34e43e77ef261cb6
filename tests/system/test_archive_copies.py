"""Copies of a local run's folder share its archive, and deleting one must leave the other whole."""

import shutil

import pytest
from models import noisy_ring


@pytest.fixture
def share(myelin):
    (myelin.folder / "share").mkdir()
    myelin.run(myelin.write(noisy_ring()), "run", 100, "--archive", "share", "--archive-replicated")
    shutil.copytree(myelin.folder / "run", myelin.folder / "copy")
    return myelin.folder / "share"


def test_the_archive_goes_with_the_renamed_original_and_not_with_its_copy(myelin, share):
    (myelin.folder / "run").rename(myelin.folder / "renamed")
    assert "another copy" in myelin("delete", "copy", "--yes").stderr
    assert len(list(share.iterdir())) == 1
    myelin("delete", "renamed", "--yes")
    assert list(share.iterdir()) == []


def test_the_archive_outlasts_the_original_of_a_resumed_copy(myelin, share):
    myelin("resume", "copy", "--ticks", 200)
    assert "another copy" in myelin("delete", "run", "--yes").stderr
    assert len(list(share.iterdir())) == 1
    myelin("delete", "copy", "--yes")
    assert list(share.iterdir()) == []
