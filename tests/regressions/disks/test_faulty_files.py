"""Files that cannot be read, vanish, or are damaged on both their disks."""

import shutil
import signal

import pytest
from bad_disks import flip_at_share
from commands import ENDLESS, QUICK, WHOLE, attempt, await_verified, begin, finish, run_id
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells
from small_models import pacemaker, paged_learner, placed, ring

LONG = 120_000  # ticks, after which no module log has the first ones
ON_TWO_OF_THREE = placed("m", (0, 1), cells("p", 50, "IF_curr_exp", i_offset=1.5))


def make_unreadable(file, keep_in):
    """Reading a folder fails for good, whatever it is renamed to."""
    kept = keep_in / "-".join(file.parts[-4:])
    file.rename(kept)
    file.mkdir()
    return kept


def start_endless(cli, model, *options, until):
    command = cli.start("run", cli.write(model), "--out", "run", "--ticks", ENDLESS, *ON_CLUSTER, *options)
    cli.wait_for_saved("run", until)
    return command


@pytest.mark.parametrize("files", ["module-log/0*", "input-log/input.log"])
def test_a_log_that_stays_unreadable_gets_its_copy_back_and_is_not_destroyed(cli, files):
    cli("run", cli.write(ring(3)), "--out", "run", "--ticks", 1000, *QUICK, *WHOLE)
    spikes = cli.digest("run")
    file = max(cli.folder.glob(f"run/nodes/node0/*/{files}"))
    make_unreadable(file, cli.folder)
    assert "cannot read" in cli("verify", "run", status=1).stdout
    cli("resume", "run")
    cli("verify", "run")
    assert any(path.is_dir() and file.name in path.name for path in file.parent.iterdir())
    shutil.rmtree("run/nodes/node1")
    assert cli.digest("run") == spikes


def test_a_reader_tells_an_unreadable_chunk_from_a_lost_one(cli):
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", LONG, *QUICK)
    for chunk in list(cli.folder.glob("run/nodes/*/*/record/0/0000/00000000")):
        make_unreadable(chunk, cli.folder)
    said = cli("digest", "run", status=1).stderr
    assert "Is a directory" in said
    assert "no node has a good copy" not in said


def test_nodes_that_could_not_read_their_module_logs_at_first_go_on_when_they_can(cli):
    lab = Lab(cli).start()
    start_endless(cli, ON_TWO_OF_THREE, until=500)
    lab.cut_power()
    kept = {
        file: make_unreadable(file, cli.folder) for file in list(cli.folder.glob("data*/*/module-log/0*"))
    }
    lab.start()
    for index in (0, 1):
        lab.nodes[index].wait_for("cannot read")
    for file, content in kept.items():
        file.rmdir()
        content.rename(file)
    end = cli.status("run")["saved_ticks"] + 1000
    cli("resume", "run", "--ticks", end)
    await_verified(cli, "run")


def test_a_node_whose_folder_of_a_live_run_vanishes_fills_it_again_unasked(cli):
    lab = Lab(cli).start()
    start_endless(cli, ON_TWO_OF_THREE, "--snapshot-at", 320, until=5000)
    folder = lab.data(0) / run_id(cli, "run")
    needed = [folder / name for name in ("setup", "record/0/0000/00000000", "snapshots/0/0000")]
    wait_until(lambda: all(file.exists() for file in needed), "the files are there")
    folder.rename(cli.folder / "vanished")
    wait_until(lambda: all(file.exists() for file in needed), "the files are back")


def test_a_renamed_live_run_goes_on_when_its_folder_is_back(cli):
    command = begin(cli, "run", cli.write(pacemaker()), "--out", "run", "--ticks", 6000, "--threads", 1)
    cli.wait_for_saved("run", 500)
    (cli.folder / "run").rename("renamed")
    logs = list(cli.folder.glob("renamed/logs/node*"))
    wait_until(lambda: any("moved or removed" in log.read_text() for log in logs), "a node has noticed")
    assert not (cli.folder / "run").exists()
    (cli.folder / "renamed").rename("run")
    assert finish(command).returncode == 0
    assert "6000 saved ticks" in cli("verify", "run").stdout


def test_verify_names_a_snapshot_with_one_copy_and_resume_copies_it(cli):
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", LONG, "--snapshot-at", 320, *QUICK)
    first, second = cli.folder.glob("run/nodes/*/*/snapshots/0/0000")
    first.unlink()
    assert "the snapshot of module m at tick 320" in cli("verify", "run", status=1).stdout
    cli("resume", "run")
    cli("verify", "run")
    first.unlink()
    second.unlink()
    assert "forks recompute them: 320" in cli("verify", "run").stderr


def test_a_substitute_gets_the_snapshots_from_before_its_time(cli):
    lab = Lab(cli).start()
    start_endless(cli, ON_TWO_OF_THREE, "--snapshot-at", 320, "--pace", "off", until=LONG)
    lab.kill(0)
    wait_until(lambda: list(lab.data(2).glob("*/snapshots/0/0000")), "the substitute has the snapshot")


def test_verify_finds_another_runs_page_in_a_snapshot(cli):
    model = cli.write(paged_learner())
    for run, seed in (("other", 2), ("run", 1)):
        cli(
            "run",
            model,
            "--out",
            run,
            "--ticks",
            15000,
            "--seed",
            seed,
            "--snapshot-at",
            5000,
            *QUICK,
            *WHOLE,
        )
    page, other = (min(cli.folder.glob(f"{run}/nodes/*/*/kept-pages/0/*")) for run in ("run", "other"))
    own = page.read_bytes()
    shutil.copy(other, page)
    assert "a page of a snapshot of module m is damaged" in cli("verify", "run", status=1).stdout
    cli("resume", "run")
    assert page.read_bytes() == own


@pytest.mark.parametrize("files", ["snapshots/0/0000", "record/0/0000/00000000"])
def test_a_cluster_puts_two_damaged_copies_together(cli, files):
    Lab(cli).start()
    model = cli.write(placed("m", (0, 1), cells("p", 5000, "IF_curr_exp", i_offset={"uniform": [0.0, 0.5]})))
    options = ("--snapshot-at", 320, "--pace", "off", *WHOLE, *ON_CLUSTER)
    cli("run", model, "--out", "run", "--ticks", LONG, *options)
    await_verified(cli, "run")
    first, second = cli.folder.glob(f"data*/*/{files}")
    intact = {first.read_bytes(), second.read_bytes()}
    flip_at_share(first, 0.3)
    flip_at_share(second, 0.6)
    await_verified(cli, "run")
    assert {first.read_bytes(), second.read_bytes()} <= intact


def test_one_resume_on_a_cluster_gets_over_a_chunk_that_is_damaged_twice(cli):
    lab = Lab(cli).start()
    start_endless(cli, ON_TWO_OF_THREE, "--pace", "off", until=LONG)
    lab.cut_power()
    for index, share in ((0, 0.3), (1, 0.6)):
        flip_at_share(*lab.data(index).glob("*/record/0/0000/00000000"), share)
    lab.start()
    cli("resume", "run", "--ticks", cli.status("run")["saved_ticks"] + 50000)
    await_verified(cli, "run")


def test_gather_names_a_snapshot_that_it_leaves_out(cli):
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", LONG, "--snapshot-at", 320, *QUICK)
    for file in list(cli.folder.glob("run/nodes/*/*/snapshots/0/0000")):
        file.unlink()
    assert "the snapshot at tick 320 is left out" in cli("gather", "run", "--out", "copy").stderr


def test_gather_does_not_wait_for_a_hung_node_at_every_snapshot(cli):
    lab = Lab(cli).start()
    snapshots = [f"--snapshot-at={tick}" for tick in range(64, 8000, 32)]  # at 5 s each, over 20 minutes
    cli(
        "run",
        cli.write(ON_TWO_OF_THREE),
        "--out",
        "run",
        "--ticks",
        8010,
        "--pace",
        "off",
        *snapshots,
        *ON_CLUSTER,
    )
    await_verified(cli, "run")
    lab.signal(signal.SIGSTOP, 0)
    assert attempt(cli, "gather", "run", "--out", "copy", seconds=240).returncode == 0
    assert len(list(cli.folder.glob("copy/nodes/*/*/snapshots/0/*"))) == len(snapshots) + 1


def test_verify_fails_a_gathered_run_with_a_chunk_of_an_earlier_gathering(cli):
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", 1000, *QUICK)
    cli("gather", "run", "--out", "earlier")
    cli("resume", "run", "--ticks", 3000)
    cli("gather", "run", "--out", "later")
    shutil.copy(*(min(cli.folder.glob(f"{run}/nodes/*/*/record/0/*/*")) for run in ("earlier", "later")))
    assert "ends too soon" in cli("verify", "later", status=1).stdout
