"""In lock-step, `run.actuator(name)` "from now" begins some steps in the past, and how many depends on
timing.

A script that opens the stream for each trial, steps 20 ticks and reads 20 values gets those of earlier trials
(20 to 120 ticks old), without a word. If it acts on them, the same script gives other spikes each time. In a
model without sensors the stream instead begins far ahead of the steps, or has already finished.

Right: the stream begins "from now" (python.md, client.md), which in lock-step is `tick()`; and "the same
script always gives the same spikes", as that connection's readers wait for a step's ticks.
"""

from rigs.case import CONTROL, conclude


def check():
    import myelin

    model = myelin.Model()
    cells = model.module("a").population("cells", 2, "IF_curr_exp")
    model.sensor("s", cells, deadline=5, delay=20)
    model.actuator("w", cells, tau=10)
    offsets = []
    with myelin.start(model, "run", 2000, pace="lockstep") as job, job.connect() as run:
        for _ in range(50):
            run.step(20, {"s": [0]})
            if CONTROL:
                run.saved()
            now, wheels = run.tick(), run.actuator("w")
            run.step(20, {"s": [3]})
            offsets.append(next(wheels)[0] - now)
    wrong = [each for each in offsets if each]
    return bool(
        wrong
    ), f"{len(wrong)} of 50 streams did not begin at tick(); they were off by {sorted(set(wrong))}"


conclude(check)
