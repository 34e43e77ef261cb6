"""A snapshot has two copies until its run is deleted, or some command says that it has not."""

import shutil
import time
from pathlib import Path

import pytest
from bad_disks import SYNCS, flip_at_share, with_fault
from commands import QUICK, WHOLE, attempt, await_verified, retry
from lab import ON_CLUSTER, Lab
from models import cells, module
from robots import start_run
from small_models import paged_learner, ring
from verdict import promise


def snapshots_at(ticks):
    return [f"--snapshot-at={tick}" for tick in ticks]


def bytes_in(folder):
    return sum(file.stat().st_size for file in Path(folder).rglob("*") if file.is_file())


def test_a_standby_gets_the_pages_of_every_snapshot(cli):
    ticks = range(10_000, 40_000, 4096)
    options = [*QUICK, *WHOLE, "--copies", 1]
    slow_pages = ["--link-delay", 100]
    model = cli.write(paged_learner(outdegree=3000, rate=0.1))
    cli("run", model, "--out", "run", "--ticks", 50_000, *options, *slow_pages, *snapshots_at(ticks))
    if attempt(cli, "verify", "run").returncode != 0:
        return

    for node in sorted(Path("run/nodes").iterdir()):
        node.rename("aside")
        for tick in ticks:
            fork = cli("fork", "run", "--at", tick, "--out", "fork", "--ticks", tick + 1, *options)
            shutil.rmtree("fork")
            with promise():
                assert "recomputing" not in fork.stderr, node.name
        Path("aside").rename(node)


def test_a_slow_disk_drops_no_snapshot_in_silence(cli):
    ticks = range(1000, 5000, 100)
    slow = with_fault(cli, SYNCS, "delay_enter=100ms")
    options = ["--out", "run", "--ticks", 5000, *QUICK, *WHOLE, *snapshots_at(ticks)]
    run = attempt(slow, "run", cli.write(ring(6)), *options, seconds=400)
    assert run.returncode is not None
    if run.returncode != 0 or "snapshot" in run.stderr or attempt(cli, "verify", "run").returncode != 0:
        return

    names = [f"{module}/{number:04}" for module in range(6) for number in range(len(ticks))]
    with promise():
        assert [
            name for name in names if len(list(Path("run/nodes").glob(f"*/*/snapshots/{name}"))) < 2
        ] == []


@pytest.mark.usefixtures("ordinary_user")
def test_a_gather_over_a_slow_link_leaves_no_snapshot_behind_in_silence(cli, wired):
    lab = wired(8).start()
    large = cells("p", 200_000, "IF_curr_exp", {"v": {"uniform": [-65.0, -51.0]}}, tau_m=2000.0)
    model = cli.write("".join(module(f"m{index}", large) for index in range(16)))
    cli.run(model, "run", 512, *snapshots_at([320]), "--compute-nodes", 8, *WHOLE, *ON_CLUSTER)
    cli("gather", "run", "--out", "near")
    lab.network.limit("desk", 20)

    far = cli("gather", "run", "--out", "far", status=None)

    if far.returncode == 0 and "snapshot" not in far.stderr:
        with promise():
            assert bytes_in("far") >= 0.95 * bytes_in("near")


def test_a_snapshots_damaged_page_is_fetched_before_verify_passes(cli):
    lab = Lab(cli).start()
    start_run(cli, paged_learner(), *WHOLE, *snapshots_at([5000]))
    cli.wait_for_saved("run", 14000)
    damaged, *_, intact = sorted(Path().glob("data*/*/kept-pages/0/*"))
    flip_at_share(damaged, 1 / 2)
    attempt(cli, "verify", "run")
    time.sleep(5)
    if retry(cli, "verify", "run", seconds=30).returncode != 0:
        return

    lab.replace_disk(int(intact.parts[0].removeprefix("data")))
    time.sleep(3)
    await_verified(cli, "run")
    cli("stop", "run")
    time.sleep(5)  # for the background repair

    fork = cli("fork", "run", "--at", 5000, "--out", "fork", "--ticks", 5100, *QUICK)
    with promise():
        assert "recomputing" not in fork.stderr


def test_the_last_runs_snapshots_do_not_fail_the_next_run(cli):
    Lab(cli).start_under(with_fault(cli, SYNCS, "delay_enter=20ms"))
    model = cli.write(ring(6))
    cli.run(model, "first", 4090, *ON_CLUSTER, *snapshots_at(range(128, 4090, 32)))

    second = attempt(cli, "run", model, "--out", "second", "--ticks", 100, "--pace", "off", *ON_CLUSTER)
    with promise():
        assert second.returncode == 0, second.stderr
