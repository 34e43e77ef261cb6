"""Damaged copies are kept until they have mended each other, and a bad disk or a stop spoils no run."""

import os
import re
from pathlib import Path

import myelin
import pytest
from bad_disks import flip_at_share
from commands import (
    ENDLESS,
    ONLY_ASKED_SNAPSHOTS,
    QUICK,
    WHOLE,
    attempt,
    await_verified,
    begin,
    finish,
    retry,
    run_id,
    status_if_any,
    within,
)
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells
from robots import start_run
from small_models import paged_learner, placed, ring, sensor
from verdict import promise

MANY_SNAPSHOTS = [f"--snapshot-at={tick}" for tick in range(100, 3000, 100)]


def set_mode(paths, mode):
    assert paths
    for path in paths:
        path.chmod(mode)


def cut_to_share(path, share):
    os.truncate(path, int(path.stat().st_size * share))


def crash_local_run(cli, *options):
    cli.start("run", cli.write(ring(3)), "--out", "run", "--ticks", ENDLESS, *QUICK, *options)
    cli.wait_for_saved("run", 2000)
    cli.end_all()
    return cli.status("run")["saved_ticks"]


def await_running(cli):
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "the run is under way")


def remove_a_snapshots_copy():
    """As if the nodes had ended before they had made it."""

    def copies():
        return list(Path().glob("run/nodes/*/*/snapshots/0/0000"))

    wait_until(lambda: len(copies()) >= 2, "the first snapshot is written")
    min(copies()).unlink()


def test_verify_on_a_live_run_keeps_both_damaged_copies_of_a_page_for_mending(cli):
    Lab(cli).start()
    model = paged_learner() + sensor("x", "m.c", channels=4)
    start_run(cli, model, "--pace", "lockstep", *WHOLE, "--snapshot-at", 9600)
    with myelin.connect("run") as run:
        for _ in range(100):
            run.step(100, {"x": [0.1] * 4})
    cli.wait_for_saved("run", 10_000)
    await_verified(cli, "run")
    name = max(page.name for page in Path().glob("data*/*/kept-pages/0/*"))
    copies = list(Path().glob(f"data*/*/kept-pages/0/{name}"))
    assert len(copies) >= 2
    whole = copies[0].read_bytes()
    for index, copy in enumerate(copies):
        flip_at_share(copy, 0.3 + 0.2 * index)

    cli("verify", "run", status=1)
    with promise():
        assert not within(6, lambda: not all(copy.exists() for copy in copies))

    cli("stop", "run")
    await_verified(cli, "run")
    with promise():
        assert sum(copy.exists() and copy.read_bytes() == whole for copy in copies) >= 2


@pytest.mark.usefixtures("ordinary_user")
@pytest.mark.parametrize("where", [[], ON_CLUSTER], ids=["local", "cluster"])
def test_a_damaged_page_is_kept_while_its_other_copy_cannot_be_read(cli, where):
    if where:
        Lab(cli).start()
    model = cli.write(paged_learner())
    cli("run", model, "--out", "run", "--ticks", 20_000, *QUICK, *WHOLE, "--snapshot-at", 9600, *where)
    await_verified(cli, "run")
    name = max(page.name for page in Path().glob("**/kept-pages/0/*"))
    copies = list(Path().glob(f"**/kept-pages/0/{name}"))
    assert len(copies) == 2
    whole = copies[0].read_bytes()
    for index, copy in enumerate(copies):
        flip_at_share(copy, 0.3 + 0.2 * index)
    set_mode(copies[:1], 0)

    def repair():
        attempt(cli, "verify" if where else "resume", "run")

    repair()
    with promise():
        assert not within(4 if where else 0.1, lambda: not copies[1].exists())

    set_mode(copies[:1], 0o644)
    repair()
    await_verified(cli, "run")
    with promise():
        assert [copy.read_bytes() for copy in copies] == [whole, whole]


@pytest.mark.parametrize("places", [3, 14, 80])
def test_damage_that_alternates_between_a_pages_copies_is_mended(cli, places):
    model = cli.write(paged_learner())
    cli("run", model, "--out", "run", "--ticks", 10_000, *QUICK, *WHOLE, *ONLY_ASKED_SNAPSHOTS)
    name = min(page.name for page in Path().glob("run/nodes/*/*/pages/0/*"))
    copies = list(Path().glob(f"run/nodes/*/*/pages/0/{name}"))
    assert len(copies) == 2
    for place in range(places):
        flip_at_share(copies[place % 2], 0.3 + 0.56 * place / places)

    resume = attempt(cli, "resume", "run", "--ticks", 11_000)

    with promise():
        assert resume.returncode == 0, resume.stderr
        assert "recomputes" not in resume.stderr


def test_a_fork_recomputes_a_page_whose_copies_cannot_mend_each_other(cli):
    model = cli.write(paged_learner())
    cli("run", model, "--out", "run", "--ticks", 10_000, *QUICK, *WHOLE, *ONLY_ASKED_SNAPSHOTS)
    cli("fork", "run", "--at", 10_000, "--ticks", 11_000, "--out", "before", *QUICK)
    name = min(page.name for page in Path().glob("run/nodes/*/*/pages/0/*"))
    copies = list(Path().glob(f"run/nodes/*/*/pages/0/{name}"))
    for copy in copies:
        flip_at_share(copy, 0.5)

    fork = attempt(cli, "fork", "run", "--at", 10_000, "--ticks", 11_000, "--out", "after", *QUICK)
    resume = attempt(cli, "resume", "run", "--ticks", 11_000)

    with promise():
        assert resume.returncode == 0, resume.stderr
        assert cli.export("run", "synapses") == cli.export("before", "synapses")
        assert fork.returncode == 0, fork.stderr
        assert cli.export("after", "synapses") == cli.export("before", "synapses")


@pytest.mark.usefixtures("ordinary_user")
@pytest.mark.parametrize("resumed", [False, True])
def test_one_bad_disk_does_not_fail_a_finished_run_with_a_snapshot(cli, resumed):
    model = cli.write(ring(3) + sensor("x", "m0", channels=4))
    options = ["--ticks", 2000, "--pace", "lockstep", "--threads", 1, "--snapshot-at", 500]
    command = begin(cli, "run", model, "--out", "run", *options)
    await_running(cli)
    if resumed:
        cli("stop", "run")
        finish(command)
        command = begin(cli, "resume", "run")
        await_running(cli)
    with myelin.connect("run") as run:
        run.step(1000, {"x": [0.1] * 4})
        cli.wait_for_saved("run", 1000)
        bad = [Path("run/nodes/node2", run_id(cli, "run"))]
        set_mode(bad, 0)
        run.step(1000, {"x": [0.1] * 4})
    result = finish(command)
    set_mode(bad, 0o755)

    assert cli.status("run")["saved_ticks"] == 2000
    with promise():
        assert result.returncode == 0, result.stderr


def test_a_crashed_local_run_has_its_snapshots_twice_once_stopped(cli):
    crash_local_run(cli, *MANY_SNAPSHOTS)
    for copy in list(Path().glob("run/nodes/*/*/snapshots/0/0000"))[1:]:
        copy.unlink()  # as if the crash had come before it

    cli("stop", "run")

    verify = attempt(cli, "verify", "run")
    with promise():
        assert verify.returncode == 0, verify


def test_a_resume_that_is_stopped_leaves_its_snapshots_twice(cli):
    saved = crash_local_run(cli, *MANY_SNAPSHOTS)
    resume = begin(cli, "resume", "run")
    cli.wait_for_saved("run", saved + 2000)
    remove_a_snapshots_copy()

    cli("stop", "run")
    assert finish(resume).returncode is not None

    verify = attempt(cli, "verify", "run")
    with promise():
        assert verify.returncode == 0, verify


@pytest.mark.usefixtures("ordinary_user")
@pytest.mark.parametrize("nodes", ["node1", "node[01]"])
def test_a_local_run_resumes_after_a_stop_that_could_not_read_its_logs(cli, nodes):
    saved = crash_local_run(cli)
    logs = list(Path().glob(f"run/nodes/{nodes}/*/input-log/input.log"))
    set_mode(logs, 0)
    attempt(cli, "stop", "run")
    set_mode(list(Path().glob("run/nodes/*/*/input-log/*")), 0o644)

    resume = attempt(cli, "resume", "run", "--ticks", saved + 5000)

    with promise():
        assert resume.returncode == 0, resume.stderr


@pytest.mark.usefixtures("ordinary_user")
def test_stop_does_not_take_unreadable_logs_for_none(cli):
    lab = Lab(cli).start()
    cli.start("run", cli.write(ring(3)), "--out", "run", "--ticks", ENDLESS, *ON_CLUSTER)
    cli.wait_for_saved("run", 1000)
    lab.cut_power()
    set_mode([lab.input_log(index) for index in lab.listed], 0)
    lab.start()

    stop = attempt(cli, "stop", "run")
    set_mode(list(Path().glob("data*/*/input-log/*")), 0o644)

    assert stop.returncode is not None
    with promise():
        if stop.returncode == 0 and "may hold later ticks" not in stop.stderr:
            assert int(re.findall(r"saved tick (\d+)", stop.stderr)[0]) >= 1000
        assert retry(cli, "digest", "run", "--to", 1000).returncode == 0


def test_a_snapshot_that_is_empty_on_both_disks_is_dropped(cli):
    Lab(cli).start()
    # So long that the module logs no longer have it.
    cli.run(cli.write(ring(3)), "run", 20_000, "--snapshot-at", 500, *ON_CLUSTER)
    await_verified(cli, "run")
    for copy in Path().glob("data*/*/snapshots/0/0000"):
        copy.write_bytes(b"")
    cli("verify", "run", status=1)
    with promise():
        assert retry(cli, "verify", "run").returncode == 0


@pytest.mark.parametrize(("share_left", "other"), [(None, "flip"), (0.5, "flip"), (0, "cut")])
def test_a_segment_outlives_the_loss_of_the_one_before_it_and_mends_the_other_log(cli, share_left, other):
    lab = Lab(cli).start()
    model = cli.write(placed("m", (0, 1), cells("p", 50, "IF_curr_exp", i_offset=1.5)))
    cli("run", model, "--out", "run", "--ticks", 6000, *ON_CLUSTER)
    await_verified(cli, "run")
    digest = cli.digest("run")
    lab.shut_down()
    (first, _), (_, last) = (sorted(Path(f"data{node}").glob("*/module-log/*")) for node in (0, 1))
    first.unlink() if share_left is None else cut_to_share(first, share_left)
    flip_at_share(last, 0.7) if other == "flip" else cut_to_share(last, 0.7)
    lab.start()
    with promise():
        assert retry(cli, "digest", "run").stdout == digest
        await_verified(cli, "run")


def test_logs_of_a_run_without_a_leader_that_lack_different_segments_mend_each_other(cli):
    lab = Lab(cli).start()
    model = placed("m", (0, 1), cells("p", 50, "IF_curr_exp", i_offset=1.5)) + sensor("x", "m.p", channels=2)
    start_run(cli, model, "--pace", "lockstep")
    with myelin.connect("run") as run:
        for _ in range(60):
            run.step(100, {"x": [0.1] * 2})
            run.saved()
    await_verified(cli, "run")
    digest = cli.digest("run")
    lab.cut_power()
    (first, _), (_, last) = (sorted(Path(f"data{node}").glob("*/module-log/*")) for node in (0, 1))
    first.unlink()
    cut_to_share(last, 0.5)
    lab.start(0, 1)

    def lacks_only_the_third_member():
        problems = attempt(cli, "verify", "run").stdout
        return "missing on n2" in problems and "module m" not in problems

    with promise():
        assert within(40, lacks_only_the_third_member)
        assert cli("digest", "run", "--without", "n2").stdout == digest
