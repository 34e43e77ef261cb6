"""Runs a model with its own cells."""

import os
import shutil
import tempfile

import myelin
import numpy as np


def results(run):
    """The spikes as (time in ms, neuron), and the values of each probe."""
    with myelin.connect(run) as connection:
        spikes = []
        for batch in connection.spikes(follow=False):
            spikes += zip(np.round(connection.info.spike_times(batch), 4).tolist(), batch.neuron.tolist())
        probes = range(len(connection.info.probes))
        batches = list(connection.probes(follow=False)) if probes else []
    return sorted(spikes), [np.concatenate([batch.values[index] for batch in batches]) for index in probes]


def simulate(model, ticks):
    folder = tempfile.mkdtemp(dir=".")
    try:
        return results(myelin.run(model, os.path.join(folder, "run"), ticks, pace=False, threads=1))
    finally:
        shutil.rmtree(folder, ignore_errors=True)
