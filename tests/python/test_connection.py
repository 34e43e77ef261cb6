"""A Python client of a running cluster."""

import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import myelin
import numpy as np
import pytest
from harness import PATIENCE_S, wait_until
from networks import exported_spikes, exported_values, feed, loop_model, spike_rows

FOR_EVER = 10_000_000


@pytest.fixture
def job():
    started = myelin.start(loop_model(), "run", FOR_EVER)
    yield started
    started.stop()


@pytest.fixture
def run(job):
    with myelin.connect("run") as connection:
        assert connection.wait_until_running()
        yield connection


def test_samples_move_the_actuator_and_are_logged(cli, job, run):
    muscle = run.actuator("muscle")
    accepted = feed(run, 200)
    late = run.send("light", accepted[0] - 400, np.array([9, 9]))
    assert late.result(timeout=60) == "late" and late.done()
    seen = list(itertools.takewhile(lambda pair: pair[0] < accepted[-1] + 100, muscle))
    wait_until(lambda: run.saved() > seen[-1][0], "those ticks are saved")
    job.stop()

    ticks, values = zip(*seen)
    assert ticks == tuple(range(ticks[0], ticks[-1] + 1))
    assert values[-1][0] > values[-1][1] + 50
    recorded = cli.rows("run", "actuators", "--from", ticks[0], "--to", ticks[-1] + 1)
    np.testing.assert_array_equal(values, exported_values(recorded))
    assert [tick for tick, _ in muscle][-1] >= run.saved() - 1

    logged = cli.rows("run", "inputs")
    inputs = list(run.inputs())
    assert [(each.tick, each.status) for each in inputs] == [
        (int(row["tick"]), row["status"]) for row in logged
    ]
    assert [each.tick for each in inputs if each.status == "accepted"] == accepted
    assert inputs[0].status == "late" and inputs[-1].values.tolist() == [1, 0]
    with myelin.connect(myelin.replay("run", "again", nodes=4)) as again:
        assert again.digest() == run.digest() == cli.digest("run").strip()


def holder_of(module, run):
    def pids():
        return [node["pid"] for node in run.status()["nodes"] if node["pid"] and module in node["modules"]]

    return wait_until(pids, f"a holder of {module} answers")[0]


def test_a_live_reader_has_no_gaps_through_a_node_crash_and_ends_with_the_run(cli):
    with myelin.start(loop_model(), "run", 6000) as job, job.connect() as run:
        batches = []
        for batch in run.spikes(modules=["motor"], start=7):
            if not batches:
                os.kill(holder_of("motor", run), signal.SIGKILL)
            batches.append(batch)
    assert [batch.start for batch in batches] + [6000] == [7] + [batch.stop for batch in batches]
    assert all(np.all((batch.tick >= batch.start) & (batch.tick < batch.stop)) for batch in batches)
    assert all(np.all(batch.module == 1) for batch in batches)
    read = [(tick, neuron - 3) for batch in batches for tick, neuron in zip(batch.tick, batch.neuron)]
    assert read and read == [
        (row[0], row[3]) for row in exported_spikes(cli, "run", "--module", "motor", "--from", 7)
    ]


def test_a_finished_run_reads_as_the_commands_print_it(cli):
    with myelin.connect(myelin.run(loop_model(), "run", 5000, pace=False)) as run:
        assert run.ended() and not run.wait_until_running() and list(run.ticks()) == []
        assert spike_rows(run) == exported_spikes(cli, "run")
        window = spike_rows(run, modules="eye", start=33, stop=4100)
        assert window == exported_spikes(cli, "run", "--module", "eye", "--from", 33, "--to", 4100)
        assert list(run.spikes(start=5000)) == list(run.spikes(start=9, stop=9)) == []
        assert run.report() == cli.report("run")
        assert run.status()["saved_ticks"] == run.saved() == 5000
        assert [tick for tick, _ in run.actuator("muscle", start=4990)] == list(range(4990, 5000))

        sampled = np.concatenate([batch.values[0] for batch in run.probes(start=5, stop=1000)])
        rows = [row for row in cli.rows("run", "probes", "--from", 5, "--to", 1000) if row["variable"] == "u"]
        assert run.info.probed(0) == [(row["population"], int(row["neuron"])) for row in rows[:3]]
        np.testing.assert_array_equal(sampled.ravel(), np.array([row["value"] for row in rows], np.float32))


def test_ticks_never_come_early_and_skip_none(run):
    ticks = []
    for tick in itertools.islice(run.ticks(), 300):
        # The estimate of the run's clock may be corrected between the two looks at it.
        assert run.tick() >= tick - 2
        ticks.append(tick)
    assert ticks == list(range(ticks[0], ticks[0] + 300))


def test_closing_delivers_the_samples_already_sent(cli, job):
    with job.connect() as run:
        run.wait_until_running()
        receipt = run.send("light", run.tick() + 300, [0.5, 0.25])
    assert receipt.result(0) in ("accepted", "late")
    assert [row["values"] for row in cli.rows("run", "inputs")] == ["0.5 0.25"]


def test_mistakes_are_named(run):
    soon = run.tick() + 2000
    for values, tick, cause in [
        ([1, 2, 3], soon, "has 2 channels, not 3"),
        ([1, np.nan], soon, "not finite"),
        ([1, 1], soon + 100_000, "10 s ahead"),
        ([1, 1], -1, "before the run"),
    ]:
        with pytest.raises(myelin.InputError, match=cause):
            run.send("light", tick, values).result(60)
    for call, cause in [
        (lambda: run.send("ligt", soon, [1, 1]), 'did you mean "light"'),
        (lambda: run.send("light", soon, [[1], [1]]), "flat"),
        (lambda: run.actuator("wheels"), "unknown actuator"),
        (lambda: run.actuator("muscle", start=-1), "from 0 up"),
        (lambda: run.spikes(modules=["v9"]), "unknown module"),
        (lambda: run.spikes(modules=[]), "empty"),
        (lambda: run.spikes(start=5, stop=4), "before start"),
        (lambda: myelin.connect("nowhere"), "nowhere"),
    ]:
        with pytest.raises(myelin.InputError, match=cause):
            call()
    receipt = run.send("light", run.tick() + 9000, [1, 1])
    with pytest.raises(TimeoutError):
        receipt.result(timeout=0.01)
    run.close(flush=False)
    for call in (receipt.result, run.tick, run.spikes, lambda: run.send("light", soon, [1, 1])):
        with pytest.raises(myelin.RunError, match="closed"):
            call()


def test_a_poll_does_not_wait_for_a_thread_that_is_iterating(monkeypatch):
    entered = threading.Event()
    with myelin.start(loop_model(), "run", 1000, pace="lockstep") as job, job.connect() as run:
        stream = run.actuator("muscle", start=100)
        # The iterating thread then keeps its turn until the step gives it an item.
        monkeypatch.setattr(myelin._waiting, "_SLICE_S", 10 * PATIENCE_S)
        source = stream._source

        def peek(timeout):
            entered.set()
            return source.peek(timeout)

        stream._source = SimpleNamespace(peek=peek)
        with ThreadPoolExecutor() as pool:
            iterating = pool.submit(next, stream)
            entered.wait()
            try:
                for _ in range(100):
                    assert pool.submit(stream.poll).result(PATIENCE_S / 2) is None
            finally:
                run.step(101)
            assert iterating.result()[0] == 100


def test_closing_wakes_threads_that_wait(run):
    errors = []

    def wait_on(stream):
        try:
            next(stream)
        except myelin.RunError as error:
            errors.append(str(error))

    streams = [run.spikes(start=FOR_EVER - 1), run.actuator("muscle", start=FOR_EVER - 1)]
    assert [stream.poll(0.01) for stream in streams] == [None, None]
    threads = [threading.Thread(target=wait_on, args=[stream]) for stream in streams]
    for thread in threads:
        thread.start()
    time.sleep(0.2)
    run.close()
    for thread in threads:
        thread.join()
    assert errors == ["the connection to the run is closed"] * 2


@pytest.mark.parametrize(
    "wait",
    [
        f"next(myelin.connect('run').spikes(start={FOR_EVER - 1}))",
        f"next(myelin.connect('run').actuator('muscle', start={FOR_EVER - 1}))",
        f"myelin.run('run/model.toml', 'other', {FOR_EVER})",
    ],
)
def test_ctrl_c_ends_a_wait_and_leaves_no_nodes(cli, run, wait):
    script = f"import myelin\ntry:\n print(flush=True)\n {wait}\nexcept KeyboardInterrupt:\n print('heard')"
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, text=True) as python:
        python.stdout.readline()
        time.sleep(1)
        python.send_signal(signal.SIGINT)
        assert (python.stdout.read(), python.wait()) == ("heard\n", 0)
    assert not [command for command in cli.processes().values() if "/other" in " ".join(command)]


def test_a_script_may_exit_while_daemon_threads_read(run):
    script = """if True:
        import contextlib, threading, time, myelin
        def read(stream):
            with contextlib.suppress(myelin.RunError):
                for _ in stream: pass
        run = myelin.connect('run')
        for stream in [run.actuator('muscle'), run.spikes(), run.spikes(start=9_000_000)]:
            threading.Thread(target=read, args=[stream], daemon=True).start()
        time.sleep(0.3)
    """
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (0, "")


def test_a_malformed_sample_raises_in_send(run):
    for values in ([1], [1, 2, 3], [1, np.inf], [np.nan, 1], ["a", "b"], [[1], [1, 2]], None):
        with pytest.raises(myelin.InputError):
            run.send("light", run.tick(), values)


def test_runs_that_take_no_samples_say_so():
    with myelin.connect(myelin.run(loop_model(), "run", 10, pace=False)) as run:
        with pytest.raises(myelin.InputError, match='pace="lockstep"'):
            run.send("light", 5, [1, 1])
        with pytest.warns(RuntimeWarning, match='pace="lockstep"'):
            list(run.ticks())
    with (
        myelin.connect(myelin.replay("run", "again")) as run,
        pytest.raises(myelin.InputError, match="replay"),
    ):
        run.send("light", 5, [1, 1])


def test_refused_samples_warn_without_their_receipts(job, run):
    wait_until(lambda: run.saved() > 200, "the first ticks are past")
    assert {run.send("light", tick, [1, 1]).result(60) for tick in range(100)} == {"late"}
    with pytest.warns(RuntimeWarning, match="light had 100 samples in a row refused.*late") as caught:
        run.send("light", 100, [1, 1])
    assert caught[0].filename == __file__
    with (
        pytest.warns(RuntimeWarning, match="light had 1 of 1 samples refused.*10 s ahead"),
        job.connect() as other,
    ):
        other.send("light", other.tick() + 500_000, [1, 1])


def test_a_slow_caller_gets_every_tick_though_the_run_has_ended(job, run):
    ticks = run.ticks()
    first = next(ticks)
    wait_until(lambda: run.saved() > first + 100, "the caller is behind")
    job.stop()
    wait_until(run.ended, "the end is known")
    assert list(ticks) == list(range(first + 1, run.saved()))
