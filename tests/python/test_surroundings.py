"""What a script does around the package: how it ends, its signals and its floating-point mode."""

import ctypes
import itertools
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import myelin
import numpy as np
import pytest
from harness import wait_until
from networks import loop_model
from test_lifetimes import script


def lesion_model():
    model = myelin.Model()
    model.module("motor", interventions={"deadline": 5, "delay": 20}).population("cells", 8, "IF_curr_exp")
    return model


@pytest.mark.parametrize(
    "text",
    [
        "run = myelin.connect('run'); run.silence('motor', 500)",
        "myelin.connect('run').silence('motor', 500); os._exit(0)",
        "receipt = myelin.connect('run').silence('motor', 500)",
    ],
)
def test_a_connection_that_nobody_closes_delivers_its_input(text):
    with myelin.start(lesion_model(), "run", 1000, pace="lockstep") as job, job.connect() as run:
        result = script(text)
        assert (result.returncode, result.stderr) == (0, "")
        assert [(each.tick, each.status) for each in run.interventions()] == [(500, "accepted")]


def test_a_cpp_connection_delivers_its_input_as_it_is_destroyed(cli):
    with myelin.start(loop_model(), "run", 1000, pace="lockstep") as job, job.connect() as run:
        arguments = ["run", "--sensor", "light", "--from", "0", "--once", "3", "4"]
        subprocess.run([cli.program.with_name("recording_client"), *arguments], check=True)
        assert [(each.tick, each.values.tolist()) for each in run.inputs()] == [(0, [3, 4])]


def test_input_is_delivered_before_the_end_of_a_script_stops_its_run():
    result = script("""
run = myelin.start(loop_model(), "run", 10**6, pace="lockstep").connect()
for tick in range(20_000):
    run.send("light", tick, [1, 0])
""")
    assert (result.returncode, result.stderr) == (0, "")
    with myelin.start_resume("run") as job, job.connect() as run:
        assert len(list(run.inputs())) == 20_000


WORKER = """
import multiprocessing, sys, threading, myelin

class Surgeon(multiprocessing.get_context(sys.argv[1]).Process):
    def run(self):
        self.brain = myelin.connect("run")
        threading.Thread(target=self.later).start() if sys.argv[2] == "thread" else self.operate()

    def later(self):
        threading.main_thread().join()
        self.operate()

    def operate(self):
        self.receipts = [self.brain.silence("motor", tick) for tick in range(500, 700)]
        self.brain.silence("motor", 5000)

if __name__ == "__main__":
    Surgeon().start()
"""


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
@pytest.mark.parametrize("sender", ["main", "thread"])
def test_a_worker_process_delivers_its_input_as_it_ends(method, sender):
    Path("worker.py").write_text(WORKER)
    with myelin.start(lesion_model(), "run", 1000, pace="lockstep") as job, job.connect() as run:
        command = [sys.executable, "worker.py", method, sender]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
        assert "the run ends before tick 5000" in result.stderr
        assert [each.tick for each in run.interventions()] == list(range(500, 700))


@pytest.mark.parametrize("how", ["end", "close", "thread"])
def test_a_script_ends_without_the_rest_of_an_endless_step(how):
    result = script(f"""
import threading
signal.signal(signal.SIGINT, signal.default_int_handler)
run = myelin.start(loop_model(), "run", 10**12, pace="lockstep").connect()
under_way = run.actuator("muscle", start=100)
step = lambda: run.step(10**12, {{"light": [1, 0]}})
if "{how}" == "thread":
    threading.Thread(target=step, daemon=True).start()
    next(under_way)
else:
    threading.Thread(target=lambda: (next(under_way), os.kill(os.getpid(), signal.SIGINT))).start()
    try:
        step()
    except KeyboardInterrupt:
        pass
if "{how}" == "close":
    run.close()
""")
    assert result.returncode == 0 and "a step has not returned" in result.stderr, result.stderr
    with myelin.connect("run") as run:
        assert run.ended()


def test_input_that_is_refused_as_its_script_ends_is_warned_of():
    with myelin.start(lesion_model(), "run", 1000, pace="lockstep"):
        assert (
            "the run ends before tick 5000" in script("myelin.connect('run').silence('motor', 5000)").stderr
        )


def test_failures_are_raised_though_sigchld_is_ignored():
    result = script("""
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
myelin.run(loop_model(), "run", 10, pace=False)
killed = myelin.start(loop_model(), "killed", 10**6)
killed._process.kill()
for call in (
    lambda: myelin.check("missing.toml"),
    lambda: myelin.run(loop_model(), "run", 10),
    lambda: myelin.run(loop_model(), "other", 10, unknown=1),
    killed.wait,
):
    try:
        call()
    except (myelin.InputError, myelin.RunError) as error:
        print(type(error).__name__, "status" in str(error))
""")
    assert result.stdout.splitlines() == ["InputError False"] * 3 + ["RunError False"], result.stderr


@pytest.mark.parametrize("kind", ["spikes", "probes", "actuators", "actuator"])
def test_interrupts_leave_no_gap_in_a_stream(kind):
    def interrupt(_number, frame):
        # Elsewhere it would be this test that drops an item.
        if frame.f_globals["__package__"] == "myelin" and next(interrupts) % 2:
            raise KeyboardInterrupt

    interrupts, spans = itertools.count(), []
    with myelin.start(loop_model(), "run", 1500) as job, job.connect() as run:
        stream = run.actuator("muscle", start=0) if kind == "actuator" else getattr(run, kind)()
        before = signal.signal(signal.SIGALRM, interrupt)
        signal.setitimer(signal.ITIMER_REAL, 0.003, 0.003)
        try:
            while not stream.finished:
                try:
                    for item in stream:
                        spans.append(
                            (item[0], item[0] + 1) if kind == "actuator" else (item.start, item.stop)
                        )
                except KeyboardInterrupt:
                    continue
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, before)
    starts, stops = zip(*spans)
    assert next(interrupts) > 1 and (*starts, 1500) == (0, *stops)


def test_an_iterator_that_an_exception_has_ended_does_not_pass_for_complete():
    with myelin.connect(myelin.run(loop_model(), "run", 10, pace=False)) as run:
        iterators = [run.inputs(), run.interventions(), run.ticks()]
    for iterator in iterators * 2:
        with pytest.raises(myelin.RunError):
            next(iterator)


@pytest.mark.parametrize("frame", [[0, 0, 0, 1], [1, 1, 1], [0, 0, 2], [1, 0], [0, 0]])
def test_a_small_frame_is_not_taken_for_indices(frame):
    model = myelin.Model()
    cells = model.module("skin").population("touch", len(frame), "SpikeSourceArray")
    model.sensor("bump", cells, kind="spikes", deadline=0, delay=1)
    with myelin.start(model, "run", 10, pace="lockstep") as job, job.connect() as run:
        with pytest.raises(myelin.InputError, match="looks like a frame"):
            run.step(1, {"bump": frame})
        run.step(1, {"bump": np.arange(len(frame))})


def test_the_callers_floating_point_mode_changes_nothing():
    def trial(out):
        with myelin.start(file, out, 300, pace="lockstep") as job, job.connect() as run:
            with pytest.raises(myelin.InputError, match="indices"):
                run.send("events", 0, denormal[:1])
            run.set("motor", 10, tau_refrac=tenths)
            run.step(300, {"level": denormal})
            logged = next(run.inputs()).values
            columns = [run.synapses(0, at=tick).weight for tick in (0, 150, 300)]
            return run.digest(), list(run.interventions()), [each.tobytes() for each in (logged, *columns)]

    model = myelin.Model()
    eye = model.module("eye").population("in", 50, "SpikeSourcePoisson", params={"rate": 50})
    skin = model.module("skin").population("touch", 4, "SpikeSourceArray")
    motor = model.module("motor", interventions={"deadline": 0, "delay": 0})
    cells = motor.population("out", 64, "IF_curr_exp")
    rule = myelin.stdp(w_max=0.7, A_plus=0.013, A_minus=0.011, delay_is="axonal")
    model.project(
        eye, cells, myelin.probability(0.7), weight=myelin.uniform(0.1, 0.6), delay=2, plasticity=rule
    )
    model.sensor("level", cells, channels=64, deadline=0, delay=1)
    model.sensor("events", skin, kind="spikes", deadline=0, delay=1)
    file, tenths = model.save("model.toml"), 0.1 * 30
    denormal = np.array([1e-40] + [1] * 63, np.float32)
    expected = trial("plain")

    libm, before = ctypes.CDLL("libm.so.6"), (ctypes.c_uint32 * 8)()
    libm.fegetenv(before)
    odd = (ctypes.c_uint32 * 8)(*before)
    odd[0] |= 0x800  # the x87 unit rounds up
    odd[7] |= 0xC040  # so does SSE, which also flushes denormals
    libm.fesetenv(odd)
    try:
        found = trial("odd")
    finally:
        libm.fesetenv(before)
    assert found == expected


def test_start_does_not_take_the_run_of_another_command_for_its_own(cli, monkeypatch):
    Path("slow").write_text(
        f'#!/bin/sh\ntouch waiting\nuntil [ -e go ]; do sleep 0.01; done\nexec "{myelin.PROGRAM}" "$@"\n'
    )
    os.chmod("slow", 0o755)
    monkeypatch.setattr(myelin.running, "PROGRAM", Path("slow").absolute())
    with ThreadPoolExecutor() as pool:
        starting = pool.submit(myelin.start, loop_model(), "run", 10)
        wait_until(Path("waiting").exists, "its command has been started")
        try:
            cli.run(lesion_model().save("other.toml"), "run", 10)
        finally:
            Path("go").touch()
        with pytest.raises(myelin.InputError, match="already holds a run"):
            starting.result()
