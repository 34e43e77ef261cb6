"""No call of a client loses or changes input in silence."""

import contextlib
import ctypes
import os
import re
import signal
import subprocess
import sys
import threading
import time
import warnings
from pathlib import Path

import myelin
import numpy as np
import pytest
from built_package import BUILD
from commands import ENDLESS, await_folder, in_background, within
from harness import PATIENCE_S, SLOWDOWN
from models import cells, module
from robots import LOCKSTEP, REFUSALS, in_own_process, outcome, seeing_model
from small_models import actuator, poisson_module, sensor, touch
from verdict import promise


def press_ctrl_c_after(seconds):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Timer(seconds, os.kill, (os.getpid(), signal.SIGINT)).start()


def test_a_lesion_is_not_lost_in_silence_when_its_script_ends(cli):
    script = "import sys, myelin; run = myelin.connect('run'); run.silence('m', int(sys.argv[1]))"
    job = myelin.start(cli.write(touch()), "run", 1_000_000, threads=1)
    with job.connect() as run:
        run.wait_until_running()
        said_nothing = set()
        for tick in range(900_000, 900_008):
            command = [sys.executable, "-c", script, str(tick)]
            ended = subprocess.run(command, capture_output=True, timeout=PATIENCE_S)
            if ended.returncode == 0 and not ended.stderr:
                said_nothing.add(tick)
        run.set("m", 950_000, i_offset=0).result(PATIENCE_S)  # whatever was sent is in the log by now
        logged = {each.tick for each in run.interventions()}
    job.stop()
    with promise():
        assert said_nothing - logged == set()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_closing_waits_for_a_long_stimulus():
    ticks = 200_000
    model = myelin.Model(seed=1)
    eye = model.module("eye").population("on", 64, "SpikeSourcePoisson")
    one = model.module("one", nodes=["node0", "node1"]).population("cells", 64, "IF_curr_exp")
    two = model.module("two", nodes=["node2", "node1"]).population("cells", 64, "IF_curr_exp")
    model.project(eye, one, myelin.one_to_one(), weight=1, delay=20)
    model.project(one, two, myelin.one_to_one(), weight=1, delay=10)
    model.project(two, one, myelin.one_to_one(), weight=-1, delay=10)
    model.sensor("camera", eye, kind="rate", channels=2, deadline=5, delay=20)

    try:  # the link's delay makes these ticks take 40 s
        with (
            myelin.start(model, "run", ticks, **LOCKSTEP, copies=1, link_delay=2) as job,
            job.connect() as run,
        ):
            for tick in range(ticks):
                run.send("camera", tick, [tick % 50, 5])
    except myelin.RunError:
        return
    with myelin.connect("run") as run, promise():
        assert run.saved() == ticks


def gaps_of_an_interrupted_stream():
    gaps, reached = [], 0
    with myelin.connect("run") as run:
        run.wait_until_running()
        stream = run.spikes()
        for _ in range(5):
            try:
                press_ctrl_c_after(0.3)
                for batch in stream:
                    gaps += [(reached, batch.start)] if batch.start != reached else []
                    reached = batch.stop
            except KeyboardInterrupt:
                continue
            except myelin.RunError:
                signal.signal(signal.SIGINT, signal.SIG_IGN)
                break
    return gaps


def test_ctrl_c_leaves_no_gap_in_a_stream(cli):
    job = myelin.start(cli.write(poisson_module("eye", 8, 100.0)), "run", ENDLESS, threads=1)
    gaps = in_own_process(gaps_of_an_interrupted_stream)
    job.stop()
    with promise():
        assert len(gaps) <= 1, gaps  # once may be the loop's own body being interrupted


def ask_for_the_saved_mark_until_ctrl_c():
    with contextlib.suppress(KeyboardInterrupt):
        Path("asking").touch()
        press_ctrl_c_after(6)
        with contextlib.suppress(myelin.RunError):
            myelin.connect("run").saved()
        time.sleep(PATIENCE_S)
    Path("heard").touch()


def test_saved_hears_ctrl_c_while_nodes_are_silent():
    with myelin.start(seeing_model(), "run", 1000, **LOCKSTEP) as job, job.connect() as run:
        run.step(100)
        paused = [node["pid"] for node in run.status()["nodes"][:2]]
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(2)
        asking = in_background(in_own_process, ask_for_the_saved_mark_until_ctrl_c)
        within(PATIENCE_S, Path("asking").exists)
        has_heard = within(16, Path("heard").exists)
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        asking.result(PATIENCE_S)
    with promise():
        assert has_heard


@pytest.mark.parametrize("dtype", [int, float, np.uint8])
def test_a_small_frame_of_zeros_and_ones_fires_no_wrong_cell(dtype):
    model = myelin.Model()
    skin = model.module("skin").population("touch", 4, "SpikeSourceArray")
    model.sensor("bump", skin, kind="spikes", deadline=0, delay=1)
    with myelin.start(model, "run", 10, **LOCKSTEP) as job, job.connect() as run:
        try:
            run.step(1, {"bump": np.array([0, 0, 0, 1], dtype)})
        except myelin.InputError:
            return
        run.step(9)
        with promise():
            assert [neuron for batch in run.spikes() for neuron in batch.neuron.tolist()] == [3]


def step_with_a_denormal_ends():
    sample = np.zeros(64, np.float32)
    sample[3:5] = 1, 1e-40
    libm, environment = ctypes.CDLL("libm.so.6"), (ctypes.c_uint32 * 8)()
    libm.fegetenv(environment)
    environment[7] |= 0x8040  # MXCSR: flush to zero, and denormals are zero
    libm.fesetenv(environment)

    run = myelin.connect("run")
    run.step(5, {"touch": np.zeros(64, np.float32)})
    stepping = in_background(run.step, 5, {"touch": sample})
    if not within(20, stepping.done):
        return False
    with contextlib.suppress(myelin.InputError):
        stepping.result()
    return True


def test_a_step_returns_in_a_process_that_flushes_denormals(cli):
    job = myelin.start(cli.write(touch(64)), "run", 100, **LOCKSTEP)
    has_ended = in_own_process(step_with_a_denormal_ends)
    job.stop()
    with promise():
        assert has_ended


def error_of_trials_beside_other_threads():
    sys.setswitchinterval(1e-5)  # which only makes the race show sooner
    myelin.run("model.toml", "base", 10, pace=False)
    kept = [myelin.connect("base") for _ in range(30)]

    def analyse():
        while kept:
            myelin.connect("base").close()

    for _ in range(3):
        in_background(analyse)
    deadline, trial = time.monotonic() + 90, 0
    while time.monotonic() < deadline:
        trial += 1
        try:
            with myelin.start("model.toml", f"trial{trial}", 100, **LOCKSTEP) as job, job.connect() as run:
                run.step(5, {"touch": [1.0]})
        except RuntimeError as error:
            if "changed size" not in str(error):
                raise
            return str(error)
    return None


def test_leaving_a_block_does_not_raise_while_other_threads_connect(cli):
    cli.write(touch(1, deadline=0, delay=1))
    error = in_own_process(error_of_trials_beside_other_threads)
    with promise():
        assert error is None


def test_a_steps_sample_may_be_sent_again_with_the_same_values():
    with myelin.start(seeing_model(), "run", 100, **LOCKSTEP) as job, job.connect() as run:
        run.step(20, {"camera": [100, 50]})
        logged = list(run.inputs())[:6]
        with promise(myelin.InputError):
            assert [outcome(run.send("camera", each.tick, each.values)) for each in logged] == [
                "accepted"
            ] * 6


def test_a_sample_with_a_time_stamp_for_its_tick_is_refused():
    job = myelin.start(seeing_model(), "run", ENDLESS, threads=1)
    run = job.connect()
    run.wait_until_running()
    try:
        told = outcome(run.send("camera", time.time_ns() // 1000, [1, 2]), 20 * SLOWDOWN)
    except myelin.InputError as error:
        told = error
    run.close(flush=False)
    job.stop()
    with promise():
        assert isinstance(told, myelin.InputError)


def error_of(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except REFUSALS as error:
        return error
    return None


def test_the_loss_of_an_unconfirmed_step_is_raised(cli):
    job = myelin.start(cli.write(touch()), "run", ENDLESS, **LOCKSTEP, link_delay=1)
    with job, job.connect() as other:
        for _ in range(30):
            robot = myelin.connect("run")
            robot.step(10, {"touch": [1] * 4})
            robot.saved()
            first = robot.tick()
            if error_of(other.step, 20, {"touch": [2] * 4}):  # which only brings it up to date
                error_of(other.step, 20, {"touch": [2] * 4})

            with warnings.catch_warnings(record=True) as warned:
                warnings.simplefilter("always")
                at_once = error_of(robot.step, 5, {"touch": [3] * 4}, confirm=False)
                later = [
                    error_of(robot.step, 5, {"touch": [4] * 4}),
                    error_of(robot.saved),
                    error_of(robot.close),
                ]
            logged = [each.values[0] for each in other.inputs() if first <= each.tick < first + 5]
            if at_once is None and 3 not in logged:
                with promise():
                    assert warned or any(isinstance(error, myelin.RunError) for error in later), later


def build_the_manuals_robot():
    source = Path(
        re.search(r"^CMAKE_HOME_DIRECTORY:\w+=(.*)", (BUILD / "CMakeCache.txt").read_text(), re.M)[1]
    )
    manual = (source / "docs/guide" / "client.md").read_text()
    includes, loop = re.search(r"```cpp\n((?:#include.*\n)+)((?s:.*?))```", manual).groups()
    sense = "std::vector<float> sense(const std::vector<float>& v) { return std::vector(32, v[0] / 1000); }"
    Path("robot.cpp").write_text(f"{includes}{sense}\nint main() {{{loop}}}\n")
    wait = "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE"
    libraries = [f"-Wl,--wrap={wait},-u,__wrap_{wait},--start-group", *BUILD.glob("*.a"), "-Wl,--end-group"]
    libraries += ["-l:libssl.a", "-l:libcrypto.a", "-l:libcsv.a"]
    subprocess.run(
        ["g++", "-std=c++20", f"-I{source}/src", "robot.cpp", "-o", "robot", *libraries], check=True
    )


def test_the_manuals_cpp_loop_has_its_samples_taken(cli):
    build_the_manuals_robot()
    model = module("v1", cells("p", 64, "IF_curr_delta", i_offset=1.5))
    model += sensor("range", "v1", channels=32) + actuator("wheels", "v1")
    command = cli.start("run", cli.write(model), "--out", "RUN", "--ticks", 5000, "--threads", 1)
    await_folder(cli, "RUN")
    robot = subprocess.run(["./robot"], capture_output=True, text=True, timeout=PATIENCE_S)
    command.wait()
    with promise():
        assert robot.returncode == 0, robot.stderr
        assert "another sample" not in robot.stderr
