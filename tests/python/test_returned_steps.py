"""A step that has returned is in the record, or everyone is told that it is not."""

import myelin
import pytest


def two_programs(ticks=1000):
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    for name in ("touch", "camera"):
        model.sensor(name, cells, channels=2, gain=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=30)
    return myelin.start(model, "run", ticks, pace="lockstep")


def spikes(folder, stop):
    with myelin.connect(folder) as run:
        return [
            (int(t), int(n))
            for batch in run.spikes(stop=stop)
            for t, n in zip(batch.tick, batch.neuron, strict=True)
        ]


def test_the_program_that_is_behind_goes_on_through_ticks_that_were_saved_for_the_other():
    job = two_programs()
    with job.connect() as body, job.connect() as eye:
        body.step(15, {"touch": [1, 0]}, elsewhere="camera")
        assert body.saved() == 15
        job.stop()
        with pytest.raises(myelin.RunError, match="ended"):
            eye.step(10, {"camera": [0, 1]}, elsewhere="touch")
        with myelin.start_resume("run"):
            assert (body.tick(), eye.tick()) == (15, 0)
            eye.step(10, {"camera": [0, 1]}, elsewhere="touch")
            body.step(15, {"touch": [1, 0]}, elsewhere="camera")
            assert body.saved() == 30
    myelin.replay("run", "again")
    assert spikes("again", 30) == spikes("run", 30)


def test_a_stop_fails_rather_than_finish_the_run_without_the_other_programs_last_step():
    job = two_programs(ticks=20)
    body = job.connect()
    body.step(20, {"touch": [1, 0]}, elsewhere="camera")
    with pytest.raises(myelin.RunError, match="up to tick 20"):
        myelin.stop("run")
    with pytest.raises(myelin.RunError, match="steps had returned up to tick 20"):
        body.saved()
    with pytest.warns(RuntimeWarning, match="steps had returned"):
        body.close()
    with pytest.raises(myelin.RunError):
        job.wait()
    with myelin.start_resume("run") as job, job.connect() as eye:
        eye.step(20, {"camera": [0, 1]}, elsewhere="touch")
        assert eye.saved() == 20


def doomed(folder, tick, size, step):
    model = myelin.Model(step=step)
    equations = "dv/dt = (1.02 + I - v)/10\ndz/dt = sqrt(end - t)"
    cell = model.cell("ending", equations, threshold="v > 1", reset="v = 0", params={"end": tick + 0.2})
    module = model.module("m")
    cells = module.population("cells", 50, cell)
    module.population("others", size, cell, record=False)
    model.sensor("drive", cells, deadline=5, delay=20)
    model.actuator("rate", cells, tau=10)
    return myelin.start(model, folder, 5000, pace="lockstep", threads=2)


# A large module's tick is computed in slices.
@pytest.mark.parametrize(("size", "step"), [(1, 0.5), (500_000, 1)])
def test_a_nan_fails_the_run_only_in_its_own_step_and_after_the_earlier_ticks_are_saved(size, step):
    with doomed("sound", 10**6, size, step) as job, job.connect() as run:
        run.step(110, {"drive": [0.1]})
    job = doomed("run", 112, size, step)
    with job.connect() as run:
        for ticks in (100, 7, 3):
            run.step(ticks, {"drive": [0.1]})
        with pytest.raises(myelin.RunError, match="NaN"):
            run.step(20, {"drive": [0.1]})
        assert run.saved() >= 110
    with pytest.raises(myelin.RunError, match="NaN"):
        job.wait()
    assert spikes("run", 110) == spikes("sound", 110) != []
