"""Only what is whole and durable counts as a copy, and the repair mends what it can and spoils nothing."""

import contextlib
import json
import re
import resource
import shutil
import signal
import struct
import time
from pathlib import Path

import myelin
from bad_disks import flip, inject, records, with_fault
from commands import (
    ENDLESS,
    ONLY_ASKED_SNAPSHOTS,
    QUICK,
    WHOLE,
    attempt,
    await_verified,
    begin,
    ends_within,
    finish,
    retry,
    run_id,
    saved_if_any,
    under,
    within,
)
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, index_of
from models import table
from robots import start_run
from small_models import pacemaker, paged_learner, ring, rover_ring, small_learner
from verdict import promise


def test_a_renamed_live_run_reports_only_ticks_that_can_be_read(cli):
    command = begin(cli, "run", cli.write(small_learner()), "--out", "first", "--ticks", 7000, "--threads", 1)
    cli.wait_for_saved("first", 500)
    Path("first").rename("renamed")
    if not ends_within(60, command):  # it may wait for the folder to come back
        command.signal(signal.SIGINT)
    result = finish(command, 20)

    claims = re.findall(r"saved (\d+) ticks in|with (\d+) ticks saved", result.stderr)
    claimed = 7000 if result.returncode == 0 else max((int("".join(claim)) for claim in claims), default=0)
    readable = max(saved_if_any(cli, folder) for folder in ("first", "renamed"))
    with promise():
        assert claimed <= readable


def test_passing_read_errors_do_not_make_the_repair_erase_logs(cli):
    cli("run", cli.write(ring(3)), "--out", "damaged", "--ticks", 6000, *QUICK, *WHOLE)
    spikes = cli.digest("damaged")
    for node in (0, 1):  # in ticks that have long been in chunks, so that nothing is at risk
        flip(min(cli.folder.glob(f"damaged/nodes/node{node}/*/module-log/*")), 3000 + 9000 * node)
    assert cli.digest("damaged") == spikes

    def fresh_copy_read_with(fault):
        shutil.rmtree("run", ignore_errors=True)
        shutil.copytree("damaged", "run")
        logs = cli.folder.glob("run/nodes/*/*/*-log/*")
        return with_fault(cli, "pread64", fault, logs, log="trace", everywhere=False)

    fresh_copy_read_with(None)("resume", "run")
    cli("verify", "run")
    for first_to_fail in range(Path("trace").read_text().count("\n"), 12, -1):
        attempt(fresh_copy_read_with(f"error=EIO:when={first_to_fail}+"), "resume", "run", seconds=30)
        if attempt(cli, "digest", "run").stdout != spikes:
            attempt(cli, "resume", "run")
            read = attempt(cli, "digest", "run")
            with promise():
                assert read.stdout == spikes, read.stderr


def test_another_runs_page_does_not_pass_verify(cli):
    lab = Lab(cli).start()
    model = cli.write(paged_learner(nodes=["n0", "n1"]))
    for run, seed in (("other", 2), ("run", 1)):
        cli.run(model, run, 10000, "--seed", seed, *WHOLE, *ONLY_ASKED_SNAPSHOTS, *ON_CLUSTER)
    await_verified(cli, "run")
    lab.shut_down()
    own, other = (lab.data(0) / run_id(cli, run) / "pages" / "0" for run in ("run", "other"))
    page = min(own.iterdir())
    shutil.copy(other / page.name, page)
    lab.start()
    if retry(cli, "verify", "run", seconds=30).returncode != 0:
        return

    lab.replace_disk(1)
    retry(cli, "verify", "run", seconds=30)
    resume = attempt(cli, "resume", "run", "--ticks", 11000)
    with promise():
        assert resume.returncode == 0, resume.stderr


def test_a_failed_folder_sync_does_not_count_as_a_copy(cli):
    rows = "".join(f"{row % 128},{row * 7 % 128},0.003,5\n" for row in range(2000))
    synapses = cli.write("source,target,weight,delay\n" + rows, "synapses.csv")
    lab = Lab(cli).start()
    model = ring(3) + table("projection", {"from": "m1", "to": "m0", "connect": {"file": synapses}})
    start_run(cli, model, "--no-reserves")
    nodes = cli.wait_for_saved("run", 1000)["nodes"]
    holders = [index_of(node) for node in nodes if "m0" in node["modules"]]
    (third,) = lab.others(*holders)
    folder = lab.data(third) / run_id(cli, "run") / "lists" / "0"
    assert not (folder / "0000").exists()

    inject(cli, lab.nodes[third], "fsync", "error=EIO", [folder], log="trace")
    lab.kill(holders[0])
    wait_until(
        lambda: "EIO" in Path("trace").read_text(), "the third node has tried to sync the list's folder"
    )
    saved = cli.status("run")["saved_ticks"]

    has_gone_on = within(20, lambda: saved_if_any(cli, "run") >= saved + 3000)
    with promise():
        assert not has_gone_on


def test_status_does_not_count_empty_chunks_as_copies(cli):
    cli("run", cli.write(ring(3)), "--out", "run", "--ticks", 100_000, *QUICK, *WHOLE)
    first, second = cli.folder.glob("run/nodes/*/*/record/1/0000/00000020")
    for chunk in (first, second):
        chunk.write_bytes(b"")

    status = json.loads(
        attempt(with_fault(cli, "pread64", "delay_enter=20ms"), "status", "run", "--json").stdout
    )
    with promise():
        assert status["short_of_copies"] or status["degraded"]


def test_resume_mends_two_module_logs_that_are_damaged_in_different_blocks(cli):
    model = cli.write(ring(3, 500))
    while saved_if_any(cli, "run") not in range(8600, 10500):  # before m2's second checkpoint
        shutil.rmtree("run", ignore_errors=True)
        cli.start("run", model, "--out", "run", "--ticks", ENDLESS, "--threads", 1)
        cli.wait_for_saved("run", 8600)
        cli.end_all()
    saved = cli.status("run")["saved_ticks"]
    ticks = [5120, 5184]  # between a chunk's start and that module's checkpoint
    for node in sorted(Path("run/nodes").iterdir()):
        head = b"\x92\x00\x9f\x02\xcd" + struct.pack(">H", ticks[0] if ticks else 0)  # of m2's block
        logs = node.glob("*/module-log/*")
        found = [
            (log, at + len(data) // 2) for log in logs for at, data in records(log) if data.startswith(head)
        ]
        if ticks and found:
            ticks.pop(0)
            for log, middle in found:
                flip(log, middle)
    assert not ticks

    resume = attempt(cli, "resume", "run", "--ticks", saved + 500)
    with promise():
        assert resume.returncode == 0, resume.stderr


def test_resume_mends_a_chunk_whose_copies_are_damaged_in_different_blocks(cli):
    cli("run", cli.write(ring(3)), "--out", "run", "--ticks", 14000, *QUICK, *WHOLE)
    spikes = cli.digest("run")
    first, second = cli.folder.glob("run/nodes/*/*/record/0/0000/00000000")
    flip(first, records(first)[0][0])
    flip(second, records(second)[-1][0])

    attempt(cli, "resume", "run", seconds=60)
    attempt(cli, "resume", "run", "--ticks", 100_000, seconds=60)

    read = attempt(cli, "digest", "run", "--to", 14000)
    with promise():
        assert read.stdout == spikes, read.stderr


def test_a_node_without_descriptors_does_not_call_the_record_lost(cli):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    lab = Lab(cli)
    for index in lab.listed:
        lab.launch(index, under(cli, "prlimit", "--nofile=512:512"))
    command = cli.start(
        "run", cli.write(rover_ring(4, 64)), "--out", "run", "--ticks", 10**9, "--pace", "off", *ON_CLUSTER
    )

    def is_limit_refused():
        return any(node.process.poll() is not None for node in lab.nodes.values())

    wait_until(lambda: is_limit_refused() or saved_if_any(cli, "run") >= 30000, "the run has old ticks")
    if is_limit_refused():
        return

    with myelin.connect("run") as reader:
        reader.saved()
        for _ in range(3):
            with contextlib.ExitStack() as idle:  # fewer than the 512 handshakes that a node allows
                for index in lab.listed * 510:
                    idle.enter_context(lab.connect(index))
                time.sleep(0.5)
                with contextlib.suppress(myelin.RunError):
                    reader.spikes(stop=100).poll(3)
            if ends_within(4, command):
                break

    status = cli.status("run")
    with promise():
        assert status["phase"] == "running", status["failure"]
        assert within(PATIENCE_S, lambda: saved_if_any(cli, "run") >= status["saved_ticks"] + 1000)


def test_damage_on_a_former_holder_is_repaired_or_dropped(cli):
    lab = Lab(cli).start()
    start_run(cli, pacemaker())
    cli.wait_for_saved("run", 100)
    homes = wait_until(lambda: len(found := lab.holders("run")) == 2 and found, "the module has two holders")
    (substitute,) = lab.others(*homes)
    chunk = lab.data(substitute) / run_id(cli, "run") / "record" / "0" / "0000" / "00000000"
    lab.kill(homes[0])
    wait_until(chunk.exists, "the substitute has a chunk")
    lab.start(homes[0])
    wait_until(lambda: lab.holders("run") == homes, "the module has gone back")
    await_verified(cli, "run")

    flip(chunk, 100)

    verify = retry(cli, "verify", "run", seconds=40)
    with promise():
        assert verify.returncode == 0, verify.stdout + verify.stderr
