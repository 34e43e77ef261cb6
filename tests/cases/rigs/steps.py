"""Reads a probe."""


def probe_values(run, index=0):
    import numpy as np

    return np.concatenate([batch.values[index] for batch in run.probes()]).astype(float)
