"""Exit statuses, exports and figures tell the truth about what went wrong."""

import signal
from pathlib import Path

import myelin
import shifted_clock
from commands import QUICK, attempt, kill, under
from lab import Lab
from robots import REFUSALS, in_own_process, start_run
from small_models import rover_ring, small_learner
from verdict import promise


def test_a_failed_launch_command_is_reported_with_sigchld_ignored(cli):
    lab = Lab(cli)
    lab.launch_with("false")  # as ssh to a machine that is out of reach
    down = attempt(under(cli, "env", "--ignore-signal=CHLD"), "cluster", "down", lab.file)
    with promise():
        assert down.returncode != 0


def run_raises_with_sigchld_ignored():
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        myelin.run("model.toml", "run", ticks=100)
    except REFUSALS:
        return True
    return False


def test_a_refused_run_raises_with_sigchld_ignored(cli):
    cli.write(small_learner().replace("IF_curr_exp", "no_such_cell"))
    has_raised = in_own_process(run_raises_with_sigchld_ignored)
    with promise():
        assert has_raised


def test_a_closed_standard_error_does_not_spoil_an_export(cli):
    cli("run", cli.write(small_learner()), "--out", "run", "--ticks", 20000, *QUICK)
    export = ("export", "run", "synapses", "--at", 9000, "--output")  # which says that it recomputes
    cli(*export, "right.csv")

    if attempt(under(cli, "sh", "-c", 'exec "$0" "$@" 2>&-'), *export, "weights.csv").returncode == 0:
        with promise():
            assert Path("weights.csv").read_text() == Path("right.csv").read_text()


def test_lateness_of_over_36_minutes_is_reported(cli):
    pause_s, ticks = 2220, 20000
    lab = Lab(cli)
    lab.start_under(under(cli, "env", f"LD_PRELOAD={shifted_clock.build_library('CLOCK_MONOTONIC')}"))
    command = start_run(cli, rover_ring(3, 64), ticks=ticks)
    cli.wait_for_saved("run", 1000)
    kill(command)

    lab.signal(signal.SIGSTOP)
    shifted_clock.shift_by(pause_s)
    lab.signal(signal.SIGCONT)

    cli.wait_for_saved("run", ticks)
    worst_s = cli.report("run")["lateness_ms"]["max"] / 1000
    assert worst_s > 2000, "the nodes have not seen the pause"
    with promise():
        assert worst_s >= pause_s - 1
