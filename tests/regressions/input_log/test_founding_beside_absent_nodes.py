"""A new input log that was founded without one node leaves the run as readable as it was."""

import pytest
from bad_disks import with_own_disk
from commands import ENDLESS, WHOLE, attempt, await_verified, saved_if_any, under, within
from lab import ON_CLUSTER, Lab, without
from small_models import paged_learner
from stale_nodes import begin_on_first_three, finished_at_1000
from test_one_bad_disk import start_with_full_disk
from verdict import promise


def halt(cli, size):
    lab = Lab(cli, size)
    begin_on_first_three(lab, ENDLESS)
    cli.wait_for_saved("run", 800)
    lab.cut_power()
    return lab


@pytest.mark.parametrize("outsider", ["retired", "down"])
def test_a_stop_beside_a_full_disk_and_an_absent_outsider_leaves_the_run_readable(cli, outsider):
    lab = halt(cli, 4)
    if outsider == "retired":
        lab.relist(0, 1, 2)
    lab.start(0, 2)
    start_with_full_disk(lab, 1)
    end = saved_if_any(cli, "run") + 3000
    for command in (
        ["stop", "run", *without(1)],
        ["digest", "run"],
        ["resume", "run", "--ticks", end, *without(1)],
    ):
        result = attempt(cli, *command)
        with promise():
            assert result.returncode == 0, result.stderr


def test_a_member_that_missed_a_founding_brings_no_doubt_when_it_returns(cli):
    lab = halt(cli, 3)
    lab.start(1, 2)
    cli("stop", "run", *without(0))
    cli("resume", "run", "--ticks", cli.status("run")["saved_ticks"] + 1500, *without(0))
    lab.cut_power()
    lab.start(0, 2)
    with promise():
        assert not within(12, lambda: attempt(cli, "digest", "run").returncode != 0)


def test_a_finished_run_resumes_beside_a_full_disk_and_an_absent_outsider(cli):
    lab = finished_at_1000(cli, 4, homes=(0, 1))
    lab.shut_down()
    # Its outcome makes room for the new setup, and then the log does not fit.
    lab.launch(0, with_own_disk(cli, lab.data(0), full=True))
    lab.nodes[0].wait_for("listens")
    lab.start(1, 2)
    assert "--without n0" in cli("resume", "run", "--ticks", 2000, status=1).stderr
    resume = attempt(cli, "resume", "run", "--ticks", 2000, *without(0))
    with promise():
        assert resume.returncode == 0, resume.stderr


def with_little_memory(cli):
    """A driver whose commands are told that they have 16 MB."""
    with_own_disk(cli, ".")  # skips without mount namespaces
    limits = "mkdir memory && echo 16000000 | tee memory.max > memory/memory.limit_in_bytes"
    script = f'mount -t tmpfs none /sys/fs/cgroup && (cd /sys/fs/cgroup && {limits}) && exec "$0" "$@"'
    return under(cli, "unshare", "-rm", "sh", "-c", script)


def test_a_resume_names_a_module_that_no_node_has_the_memory_for(cli):
    lab = Lab(cli, 5).start()
    cli.run(cli.write(paged_learner(outdegree=3000, nodes=["n0", "n1"])), "run", 500, *WHOLE, *ON_CLUSTER)
    for listed in ([1, 2, 3, 4], [2, 3, 4]):
        await_verified(cli, "run")
        lab.shut_down()
        lab.relist(*listed)
        lab.start()
    await_verified(cli, "run")
    lab.shut_down()
    lab.start_under(with_little_memory(cli))
    resume = attempt(cli, "resume", "run", "--ticks", 600, seconds=60)
    with promise():
        assert "has the memory for module m" in resume.stderr
    lab.shut_down()
    lab.start()
    cli("resume", "run", "--ticks", 600)
