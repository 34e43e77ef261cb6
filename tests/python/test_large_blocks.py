"""Blocks that are decoded on several threads give what one thread gives, a module at a time."""

import myelin
import numpy as np
import pytest

MODULES = "abcd"


def columns(batches):
    rows = [np.stack([batch.tick, batch.module, batch.neuron, batch.step]) for batch in batches]
    return np.concatenate(rows, axis=1)


@pytest.mark.race
def test_all_modules_together_equal_each_alone(cli):
    # A block of each has 50 kB, so only all four together are worth the threads.
    text = "".join(
        f'[[module]]\nname = "{name}"\n{"step = 0.5" if name == "b" else ""}\n'
        'population = [{name = "p", size = 40000, cell = "SpikeSourcePoisson", params = {rate = 45.0}}]\n'
        for name in MODULES
    )
    cli.run(cli.write(text), "run", 150, "--split", "c=2")
    with myelin.connect("run") as run:
        together = columns(run.spikes(start=7))
        alone = np.concatenate([columns(run.spikes([name], start=7)) for name in MODULES], axis=1)
    assert together.shape[1] > 900_000 and together[3].max() == 1
    assert np.array_equal(together, alone[:, np.lexsort(alone[::-1])])
    exported = cli.rows("run", "spikes", "--from", 7, "--to", 9)
    assert len(exported) == np.count_nonzero(together[0] < 9)
