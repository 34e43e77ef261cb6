"""A node stays within the memory of its control group."""

import contextlib
import time
import uuid
from pathlib import Path

import pytest
from commands import ENDLESS, WHOLE, await_verified, ends_within, saved_if_any, under
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells, probe
from robots import start_run
from small_models import placed
from verdict import promise


def own_group():
    """This process's control group for memory, and the name of a group's limit."""
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in groups:
        return Path(f"/sys/fs/cgroup/memory{groups['memory']}"), "memory.limit_in_bytes"
    return Path(f"/sys/fs/cgroup{groups.get('', '/')}"), "memory.max"


@pytest.fixture
def limited(cli):
    """Gives drivers whose processes have that many MB."""
    parent, limit = own_group()
    made = []

    def driver(megabytes):
        group = parent / f"myelin-{uuid.uuid4().hex[:8]}"
        try:
            group.mkdir()
            made.append(group)
            with (group / limit).open("r+") as file:
                file.write(str(megabytes << 20))
        except OSError:
            pytest.skip("no control group for memory can be made")
        return under(cli, "sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "-")

    yield driver
    cli.end_all()
    for group in made:
        wait_until(lambda group=group: not (group / "cgroup.procs").read_text(), "the group is empty")
        group.rmdir()


def await_standstill(folder):
    def files():
        return [(path.name, path.stat().st_size) for path in sorted(folder.glob("*/module-log/*"))[-1:]]

    before = None
    while before != (before := files()):
        time.sleep(2)


def test_a_holder_outlives_an_outage_of_the_input_log_and_starts_on_what_it_wrote(cli, limited):
    lab = Lab(cli)
    small = limited(150)
    lab.launch(0, small)
    lab.start(1, 2)
    model = placed("m", (0, 1), cells("p", 2000, "IF_curr_exp", i_offset=1.5)) + probe("m.p", "v")
    cli.start("run", cli.write(model), "--out", "run", "--ticks", ENDLESS, *ON_CLUSTER)
    saved = cli.wait_for_saved("run", 5000)["saved_ticks"]
    lab.kill(1, 2)
    await_standstill(lab.data(0))
    with promise():
        assert lab.nodes[0].process.poll() is None
    lab.kill(0)
    lab.launch(0, small)
    lab.start(1, 2)
    with promise():
        wait_until(lambda: saved_if_any(cli, "run") > saved + 8000, "saving goes on")
        cli("stop", "run")
        await_verified(cli, "run")
        assert lab.nodes[0].process.poll() is None


def test_a_holder_starts_on_a_tail_that_is_larger_than_its_memory(cli, limited):
    small = limited(150)
    lab = Lab(cli).start()
    model = placed("m", (0, 1), cells("p", 2000, "IF_curr_exp", i_offset=1.5)) + probe("m.p", "v")
    start_run(cli, model, "--pace", "off")
    cli.wait_for_saved("run", 1000)
    lab.kill(1, 2)

    def log_bytes():
        with contextlib.suppress(FileNotFoundError):  # a segment may be pruned meanwhile
            return sum(path.stat().st_size for path in lab.data(0).glob("*/module-log/*"))
        return 0

    wait_until(lambda: log_bytes() > 200 << 20, "the tail is large")
    await_standstill(lab.data(0))
    lab.cut_power()
    lab.launch(0, small)
    lab.start(1, 2)
    with promise():
        assert not ends_within(10, lab.nodes[0])
        cli("stop", "run")
        await_verified(cli, "run")
        assert lab.nodes[0].process.poll() is None


@pytest.mark.parametrize("tick", [7700, 11_500])
def test_a_holder_that_restarts_late_in_a_chunk_stays_within_what_check_gave(cli, limited, tick):
    lab = Lab(cli)
    small = limited(212)  # MiB: 202 MB, and 20 for the process
    lab.launch(0, small)
    lab.start(1, 2)
    model = placed("m", (0, 1), cells("p", 6000, "IF_curr_exp", i_offset=1.5)) + probe("m.p", "v")
    run = cli.start("run", cli.write(model), "--out", "run", "--ticks", ENDLESS, *ON_CLUSTER, *WHOLE)
    cli.wait_for_saved("run", tick)
    cli("stop", "run")
    run.process.wait()
    saved = saved_if_any(cli, "run")
    lab.shut_down()
    lab.launch(0, small)
    lab.start(1, 2)
    cli.start("resume", "run")

    def was_killed():
        return lab.nodes[0].process.poll() is not None

    wait_until(lambda: was_killed() or saved_if_any(cli, "run") > saved + 3000, "saving goes on")
    with promise():
        assert not was_killed()
