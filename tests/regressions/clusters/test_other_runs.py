"""A run is not held up, or described, by what other runs have left behind."""

import shutil
from pathlib import Path

from commands import QUICK, attempt
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import ring, rover_ring
from verdict import promise


def test_a_node_that_missed_a_runs_end_and_deletion_takes_the_next_run(cli, wired):
    lab = wired(4).start()
    command = cli.start("run", cli.write(ring(4, 32)), "--out", "run", "--ticks", 10**7, *ON_CLUSTER)
    cli.wait_for_saved("run", 500)
    (copy,) = Path("data3").glob("*/setup")
    lab.network.cut([3], [0, 1, 2, "desk"])
    command.wait_for("n3 failed")
    cli("stop", "run")
    command.wait(status=1)
    wait_until(lambda: cli("delete", "run", "--yes", status=None).returncode == 0, "the deletion")
    for index in range(3):  # with their connections goes whatever they had queued for it
        lab.kill(index)
        lab.start(index)
    lab.network.heal()
    wait_until(lambda: not copy.exists(), "it has dropped the run")
    cli.run("model.toml", "next", 64, *ON_CLUSTER)


def test_a_replay_moves_with_its_source_and_is_repaired_without_it(cli):
    cli("run", cli.write(rover_ring(2)), "--out", "old/run", "--ticks", 2048, "--rover", *QUICK)
    cli("replay", "old/run", "--out", "old/again", "--ticks", 1024)
    Path("old").rename("new")
    cli("resume", "new/again", "--ticks", 2048)
    assert cli.digest("new/again") == cli.digest("new/run")
    shutil.rmtree("new/run")
    shutil.rmtree("new/again/nodes/node1")
    cli("resume", "new/again")
    cli("verify", "new/again")


def test_a_report_does_not_have_an_earlier_runs_memory(cli):
    Lab(cli).start()
    options = ["--copies", 1, *ON_CLUSTER]
    cli.run(cli.write(ring(3, 400_000)), "large", 1000, *options)
    cli.run(cli.write(ring(3, 32)), "small", 4000, *options)
    large, small = (cli.report(run)["largest_node"]["peak_mb"] for run in ("large", "small"))
    with promise():
        assert small < large / 2


def test_a_forks_rates_go_by_its_own_ticks(cli):
    options = ["--copies", 1, *QUICK]
    cli("run", cli.write(ring(3, 32)), "--out", "run", "--ticks", 4000, *options)
    cli("fork", "run", "--at", 4000, "--ticks", 4400, "--out", "fork", *options)
    assert cli.report("fork")["computed_once"] > 0.9


def test_delete_keeps_the_folder_while_the_nodes_have_other_data_folders(cli):
    lab = Lab(cli).start()
    cli.run(cli.write(ring()), "run", 500, *ON_CLUSTER)
    lab.shut_down()
    for index in lab.listed:
        lab.data(index).rename(f"right{index}")
    lab.start()

    delete = attempt(cli, "delete", "run", "--yes")
    with promise():
        assert delete.returncode == 1, delete.stderr
    lab.shut_down()
    for index in lab.listed:
        lab.lose_disk(index)
        (cli.folder / f"right{index}").rename(lab.data(index))
    lab.start()
    cli("delete", "run", "--yes")
    assert not (cli.folder / "run").exists()
