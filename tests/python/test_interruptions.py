"""What a robot is told when its run crashes, stops or resumes."""

from pathlib import Path

import myelin
import pytest
from harness import wait_until
from networks import loop_model


def killable_run(cli, ticks=1000):
    """In lock-step, under a command that `cli.end_all()` kills along with its nodes."""
    loop_model().save("model.toml")
    cli.start("run", "model.toml", "--out", "run", "--ticks", ticks, "--pace", "lockstep")
    wait_until(Path("run/run.json").exists, "the run has begun")
    return myelin.connect("run")


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("how", ["confirmed", "unconfirmed", "sent"])
def test_no_step_is_confirmed_that_the_log_lacks(cli, how):
    run = killable_run(cli)
    run.step(100, {"light": [1, 0]})
    # The brain is the sensor's delay ahead, so the next step's actuator values are known.
    next(run.actuator("muscle", start=108))
    cli.end_all()
    with pytest.raises(myelin.RunError):
        if how == "sent":
            receipts = [run.send("light", tick, [0, 1]) for tick in range(100, 105)]
            wait_until(receipts[-1].done, "no answer can come")
            run.step(5)
        else:
            run.step(5, {"light": [0, 1]}, confirm=how == "confirmed")
            assert how == "unconfirmed"
            run.saved()
    run.close()
