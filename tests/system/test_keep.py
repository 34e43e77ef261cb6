"""`run --keep` drops old chunks, and every command gives the same as if they were there."""

import pytest
from models import noisy_ring

CHUNK = 4096
TICKS = 4 * CHUNK + 500
KEPT_FROM = 3 * CHUNK
KEEP = ("--keep", 0.07)  # 4,200 ticks
PINNED = ("--no-default-snapshots", "--snapshot-at", 5000, "--split", "off")


def chunks(myelin, run):
    return {int(file.name) for file in myelin.folder.glob(f"{run}/nodes/*/*/record/[0-9]*/*/[0-9]*")}


@pytest.fixture
def whole(myelin):
    """The run, with the rover's samples, and its replay that keeps everything."""
    myelin("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", TICKS, "--rover", *KEEP, *PINNED)
    myelin("replay", "run", "--out", "whole")
    assert chunks(myelin, "run") == {3} and chunks(myelin, "whole") == {0, 1, 2, 3}
    return "whole"


def test_readers_recompute_what_is_dropped(myelin, whole):
    assert myelin.digest("run") == myelin.digest(whole)
    for table in ("spikes", "probes", "actuators"):
        window = ("--from", 2 * CHUNK + 7, "--to", KEPT_FROM + 100, "--module", "motor")
        assert myelin.export("run", table, *window) == myelin.export(whole, table, *window)
    assert f"ticks before {KEPT_FROM}" in myelin("verify", "run", "--rebuild").stdout
    status = myelin.status("run")
    assert status["kept_from"] == KEPT_FROM and status["short_of_copies"] == []


def test_a_gathered_a_resumed_and_a_forked_run_read_like_it(myelin, whole):
    def first_ticks(run, ticks=TICKS):
        return myelin("digest", run, "--to", ticks).stdout

    myelin("gather", "run", "--out", "gathered")
    myelin("verify", "gathered")
    assert first_ticks("gathered") == first_ticks(whole)
    for at in (5000, 10_000, TICKS):
        myelin("fork", "run", "--at", at, "--out", f"fork{at}", "--ticks", at + 100, "--pace", "off", *KEEP)
        myelin("verify", f"fork{at}")
        assert first_ticks(f"fork{at}", at) == first_ticks(whole, at)
    assert chunks(myelin, f"fork{TICKS}") == {3}
    myelin("resume", "run", "--ticks", TICKS + CHUNK)
    assert chunks(myelin, "run") == {4} and first_ticks("run") == first_ticks(whole)


@pytest.mark.parametrize(
    "options",
    [
        ("--keep", 0),
        ("--keep", "nan"),
        ("--keep", 1, "--archive", "."),
        ("--keep", 1, "--rover", "--pace", "off"),
    ],
)
def test_bad_options_are_refused(myelin, options):
    refusal = myelin("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 10, *options, status=2)
    assert "--keep" in refusal.stderr and not (myelin.folder / "run").exists()
