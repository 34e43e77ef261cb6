"""A holder with only the memory that `check` gave outlives a disk that is slow."""

from bad_disks import SYNCS, inject
from commands import WHOLE, await_verified, saved_if_any
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells, probe
from small_models import placed
from test_memory_limits import limited  # noqa: F401
from verdict import promise


def test_a_small_holder_waits_for_a_chunk_that_is_slow_to_be_written(cli, limited):  # noqa: F811
    lab = Lab(cli)
    lab.launch(0, limited(212))  # MiB: 202 MB, and 20 for the process
    lab.start(1, 2)
    model = placed("m", (0, 1), cells("p", 6000, "IF_curr_exp", i_offset=1.5)) + probe("m.p", "v")
    cli.run(cli.write(model), "run", 64, *ON_CLUSTER, *WHOLE)
    await_verified(cli, "run")
    (log,) = lab.data(0).glob("*/module-log")
    # A chunk's write ends with a sync of its folder. The delay is too short for the disk to count as hung.
    inject(cli, lab.nodes[0], SYNCS, "delay_enter=4s", [log.parent / "record/0/0000"])
    cli.start("resume", "run", "--ticks", 12_000)

    def was_killed():
        return lab.nodes[0].process.poll() is not None

    wait_until(lambda: was_killed() or saved_if_any(cli, "run") == 12_000, "all is saved")
    with promise():
        assert not was_killed()
