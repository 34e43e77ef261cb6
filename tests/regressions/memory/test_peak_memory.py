"""What a node does besides computing takes little memory."""

import contextlib
import json
import re
import shutil
from pathlib import Path

from commands import WHOLE, attempt, await_verified, retry
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells, probe, projection
from small_models import module_with, placed
from test_memory_limits import limited  # noqa: F401
from verdict import promise

# Its chunks have 131 MB, and so has what its module log holds late in a chunk.
PROBED = placed("m", (0, 1), cells("p", 8000, "IF_curr_exp", i_offset=1.5)) + probe("m.p", "v")
# Its checkpoints have over 2 MB.
WIDE = placed("m", (0, 1), cells("p", 200_000, "IF_curr_exp", {"v": {"uniform": [-65.0, -55.0]}}))
CHUNKS, LOGS = "*/record/0/*/[!.]*", "*/module-log/[!.]*"


def peak_mb(lab):
    statuses = (Path(f"/proc/{node.pid}/status").read_text() for node in lab.nodes.values())
    return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) for status in statuses) * 1024 / 1e6


def run(cli, model, name, ticks, *options):
    cli(
        "run",
        cli.write(model),
        "--out",
        name,
        "--ticks",
        ticks,
        "--pace",
        "off",
        *ON_CLUSTER,
        *WHOLE,
        *options,
    )


def on_two_nodes(cli, model, ticks, *options):
    """Without a third, no module moves and no repair comes between."""
    lab = Lab(cli).start(0, 1)
    run(cli, model, "run", ticks, *options)
    await_verified(cli, "run")
    return lab


def restart(lab):
    lab.shut_down()
    lab.start(0, 1)


def with_a_large_stored_run(cli):
    lab = on_two_nodes(cli, PROBED, 8150)
    run(cli, placed("m", (0, 1), cells("p", 1, "IF_curr_exp")), "latest", 32)
    return lab


def with_many_snapshots(cli):
    return on_two_nodes(cli, WIDE, 2500, *(f"--snapshot-at={tick}" for tick in range(32, 2500, 32)))


def await_copy_on_the_third_node(cli, lab):
    def was_killed():
        return lab.nodes[2].process.poll() is not None

    def has_it():
        with contextlib.suppress(FileNotFoundError):  # a segment may be pruned meanwhile
            sizes = (sum(file.stat().st_size for file in lab.data(2).glob(files)) for files in (CHUNKS, LOGS))
            return min(sizes) > 130e6
        return False

    wait_until(lambda: was_killed() or has_it(), "the chunk and the tail are copied")
    assert not was_killed()
    lab.start(0)
    await_verified(cli, "run")
    assert not was_killed()


def test_a_stored_run_is_verified_and_gathered_in_less_memory_than_a_chunk(cli):
    lab = with_a_large_stored_run(cli)
    restart(lab)
    await_verified(cli, "run")
    with promise():
        assert peak_mb(lab) < 130
    restart(lab)
    retry(cli, "gather", "run", "--out", "gathered").check_returncode()
    with promise():
        assert peak_mb(lab) < 130


def test_a_start_does_not_load_the_checkpoints_of_written_snapshots(cli):
    lab = with_many_snapshots(cli)
    restart(lab)
    for node in lab.nodes.values():
        node.wait_for("taking part in run")
    with promise():
        assert peak_mb(lab) < 130


def test_snapshots_that_wait_for_the_disk_take_bounded_memory(cli):
    lab = with_many_snapshots(cli)
    with promise():
        assert peak_mb(lab) < 130


def test_check_counts_what_a_module_that_learns_takes_while_it_is_built(cli):
    model = module_with("m", cells("p", 7500, "IF_curr_exp")) + projection("m", "m", "all_to_all", 0.001, 2)
    model += 'plasticity = { rule = "stdp", w_max = 0.002, delay_is = "axonal" }\n'
    checked = json.loads(cli("check", cli.write(model), "--json", *WHOLE, status=None).stdout)
    with promise():
        # Its target and weight, and its target in the static table.
        assert checked["modules"]["m"]["memory_bytes"] >= (2 + 4 + 2) * 7500**2


def test_the_repair_gives_a_node_a_chunk_and_a_tail_that_are_larger_than_its_memory(cli, limited):  # noqa: F811
    small = limited(120)
    lab = with_a_large_stored_run(cli)
    lab.launch(2, small)
    lab.kill(0)
    with promise():
        await_copy_on_the_third_node(cli, lab)


def test_a_small_node_outlives_the_loss_of_a_holder_of_the_latest_run(cli, limited):  # noqa: F811
    lab = Lab(cli)
    lab.launch(2, limited(200))
    lab.start(0, 1)
    with promise():
        run(cli, PROBED, "run", 8150)
        lab.kill(0)
        await_copy_on_the_third_node(cli, lab)


def test_a_fork_late_in_a_chunk_takes_its_nodes_less_memory_than_the_chunk(cli, limited):  # noqa: F811
    lab = on_two_nodes(cli, PROBED, 8150)
    lab.shut_down()
    for index in range(3):
        lab.launch(index, limited(340))
        lab.nodes[index].wait_for("listens")
    with promise():
        fork = attempt(
            cli, "fork", "run", "--at", 7800, "--ticks", 8150, "--out", "fork", "--pace", "off", *ON_CLUSTER
        )
        assert fork.returncode == 0, fork.stderr
        assert peak_mb(lab) < 130
        assert cli("digest", "fork").stdout == cli("digest", "run").stdout


def test_a_node_takes_a_recomputed_module_in_less_memory_than_a_chunk(cli, limited):  # noqa: F811
    lab = on_two_nodes(cli, PROBED, 4200)
    digest = cli.digest("run")
    lab.shut_down()
    for folder in [*Path().glob("data*/*/record/0"), *Path().glob("data*/*/module-log")]:
        shutil.rmtree(folder)
    for index in range(3):
        lab.launch(index, limited(340))
        lab.nodes[index].wait_for("listens")
    with promise():
        assert "recomputed module m" in cli("resume", "run").stderr
        assert peak_mb(lab) < 130
        assert cli.digest("run") == digest
