"""`to_model()` drops a recording's `sampling_interval`: 2.5 ms become 0.5 ms, and 10 ms become 0.5 ms too.

The model's probes give 5 and 20 times the rows that the script asked for, without a word.

Right: `to_model()` is "the network as it is now" (N16), and a probe's `every` takes both intervals (H17).
"""

from rigs.case import CONTROL, conclude


def check():
    import myelin
    import myelin.pynn as sim

    sim.setup(timestep=0.1)
    asked = [0.5, 0.5] if CONTROL else [2.5, 10.0]
    for interval in asked:
        sim.Population(2, sim.IF_curr_exp()).record("v", sampling_interval=interval)
    with myelin.connect(myelin.run(sim.to_model(), "run", 100, pace=False)) as run:
        got = [probe.every for probe in run.info.probes]
    return got != asked, f"asked for samples every {asked} ms, and got them every {got}"


conclude(check)
