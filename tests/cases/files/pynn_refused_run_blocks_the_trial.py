"""After one run() to a time within a millisecond is refused, every later run() of the trial is refused too.

What happens: 2,000 cells record v every 1 ms at a step of 0.1 ms. run(0.1) is refused, as pynn.md says it may
be, since a sample for every step is past the limit. The clock is still at 10 ms. But now run(1) is refused
with the same message, and the trial cannot go on.

What is right: a refused call changes nothing. pynn.md lists "a run() ... after one that failed" as working.

CONTROL=1 leaves the refused call out.
"""

from contextlib import suppress

from rigs.case import CONTROL, conclude
from rigs.pynn import signal


def check():
    import myelin.pynn as sim

    sim.setup(timestep=0.1)
    cells = sim.Population(2000, sim.IF_curr_exp())
    cells.record("v", sampling_interval=1.0)
    sim.run(10)
    try:
        if not CONTROL:
            with suppress(ValueError, NotImplementedError):
                sim.run(0.1)
        before = sim.get_current_time()
        try:
            sim.run_until(20)
        except (ValueError, NotImplementedError) as error:
            return (
                True,
                f"running from {before} to 20 ms is refused: {str(error).splitlines()[0].split(': ', 1)[-1]}",
            )
        return False, f"ran to 20 ms, with {len(signal(cells, 'v'))} samples"
    finally:
        sim.end()


conclude(check)
