"""In lock-step, a NaN in a tick that was never stepped takes steps that had returned out of the record.

What happens: a script takes confirmed steps up to tick 500. The brain computes ahead by the sensor's delay,
and a variable becomes NaN in tick 505, which the script never asked for. Every step returns its values. Then
`saved()` on the same connection gives less than 500, and `spikes(stop=500)` ends there, both without an
error. With one long step, the record can be empty. Only leaving the job's block tells that the run has
failed.

What is right: experiments.md says "A step's ticks are saved, and become readable, when it ends. `step` may
return a moment before that, but the same connection's readers, `saved()` and `close()` wait for it". So the
reader gives every tick of the steps that returned. It would also be right for the step, or for both `saved()`
and the reader, to raise.

CONTROL=1 moves the NaN far away.
"""

import shutil
import tempfile

import myelin
from rigs.case import CONTROL, confirm

STEPPED = 500


def unless_refused(call):
    try:
        return call()
    except myelin.RunError:
        return None


def trial(ticks_in_step):
    model = myelin.Model(step=0.5)
    cell = model.cell(
        "ending",
        "dv/dt = (1.5 + I - v)/10\ndz/dt = sqrt(end - t)",
        threshold="v > 1",
        reset="v = 0",
        params={"end": 1e6 if CONTROL else STEPPED + 5.2},
    )
    cells = model.module("m").population("cells", 50, cell)
    model.sensor("drive", cells, deadline=5, delay=20)
    model.actuator("rate", cells, tau=10)
    folder, returned, saved, read, began = tempfile.mkdtemp(dir="."), 0, None, None, False
    try:
        with (
            myelin.start(model, folder + "/run", 5000, pace="lockstep", threads=1) as job,
            job.connect() as run,
        ):
            began = True
            while returned < STEPPED:
                run.step(ticks_in_step, {"drive": [0]})
                returned += ticks_in_step
            saved = unless_refused(run.saved)
            read = unless_refused(lambda: max((batch.stop for batch in run.spikes(stop=STEPPED)), default=0))
    except myelin.RunError:
        if CONTROL or not began:
            raise
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    return returned, saved, read


def check():
    trials = [trial(ticks) for ticks in (20, 20, 20, 20, 20, 500)]
    short = [each for each in trials if any(got is not None and got < each[0] for got in each[1:])]
    return (
        not short,
        f"{len(short)} of 6 were short without an error; (ticks returned, saved(), read): {trials}",
    )


confirm(check)
