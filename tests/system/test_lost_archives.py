"""A run's archive is removed, replaced or away when the run is resumed."""

import shutil

import pytest
from harness import wait_until
from models import noisy_ring

NEVER = 10**8


def until_archived(myelin, run, *command):
    """Lets it run until a new chunk is only in the archive, and stops it. Gives that chunk's subfolder."""
    share = myelin.folder / "share"
    pattern = "myelin-*/*/record/[0-9]*/*/[0-9]*[0-9]"
    before = {file.relative_to(share).parts[1] for file in share.glob(pattern)}

    def subfolders():
        moved = (file.relative_to(share).parts for file in share.glob(pattern))
        on_nodes = myelin.folder / run / "nodes"
        return {
            parts[1]
            for parts in moved
            if parts[1] not in before and not any(on_nodes.glob("/".join(["*", "*", *parts[2:]])))
        }

    job = myelin.start(*command, "--ticks", NEVER)
    (subfolder,) = wait_until(subfolders, "a chunk has moved")
    myelin("stop", run)
    job.wait(status=1)
    return subfolder


@pytest.fixture
def start(myelin):
    (myelin.folder / "share").mkdir()
    model = myelin.write(noisy_ring())
    return "run", model, "--out", "run", "--threads", 1, "--archive", "share", "--archive-replicated"


def test_resume_recomputes_an_archive_that_was_removed_and_names_the_remedy_for_other_storage(myelin, start):
    until_archived(myelin, "run", *start)
    digest, end = myelin.digest("run"), myelin.status("run")["saved_ticks"]
    share = myelin.folder / "share"
    (folder,) = share.iterdir()
    share.rename(myelin.folder / "unmounted")
    share.mkdir()
    assert "Only if it is lost for good" in myelin("resume", "run", "--ticks", end, status=1).stderr
    share.rmdir()
    (myelin.folder / "unmounted").rename(share)

    shutil.rmtree(folder)
    assert "has been removed" in myelin("resume", "run", "--ticks", end).stderr
    assert myelin.digest("run") == digest
    myelin("verify", "run")


def test_copies_of_a_folder_go_on_in_parts_of_the_archive_of_their_own(myelin, start):
    """Their samples may differ, and the copy cannot see what the original has archived."""
    share = myelin.folder / "share"
    myelin(*start, "--ticks", 1000)
    shutil.copytree(myelin.folder / "run", myelin.folder / "copy")
    of_the_original = until_archived(myelin, "run", "resume", "run")
    digest = myelin.digest("run")
    share.rename(myelin.folder / "unmounted")
    myelin("resume", "copy", "--ticks", 1500)
    (myelin.folder / "unmounted").rename(share)
    until_archived(myelin, "copy", "resume", "copy")
    myelin("verify", "run")
    assert myelin.digest("run") == digest
    shutil.rmtree(*share.glob(f"*/{of_the_original}"))
    myelin("verify", "copy")
