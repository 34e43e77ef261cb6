"""Small networks of own cells without randomness, as parsed model files."""

import numpy as np
import tomli_w

CELLS = 12
SOURCES = 16


def spread(least, most):
    return {"values": np.linspace(least, most, CELLS).tolist()}


def network(cell, step, ticks, inputs, *, recurrent=True, current=0, **population):
    """`inputs` has a receptor's factors and a largest weight, for each set of synapses onto m.cells."""
    rng = np.random.default_rng(1)
    per_ms = round(1 / step)
    trains = [
        (rng.choice(ticks * per_ms, ticks // 25, replace=False) / per_ms).tolist() for _ in range(SOURCES)
    ]

    def rows(sources, weight):
        # Weights of a few bits are the same numbers in any precision.
        return [
            [
                source,
                target,
                float(np.float16(rng.uniform(0.3, 1) * weight)),
                int(rng.integers(1, 4 * per_ms)) / per_ms,
            ]
            for source in range(sources)
            for target in range(CELLS)
            if rng.random() < 0.4
        ]

    origins = {"m.input": SOURCES} | ({"m.cells": CELLS} if recurrent else {})
    populations = [
        {"name": "input", "size": SOURCES, "cell": "SpikeSourceArray", "params": {"spike_ticks": trains}},
        {
            "name": "cells",
            "size": CELLS,
            "cell": cell if isinstance(cell, str) else cell["name"],
            **population,
        },
    ]
    return {
        "step": step,
        "cell": [] if isinstance(cell, str) else [cell],
        "module": [{"name": "m", "population": populations}],
        "stimulus": [{"to": "m.cells", "current": current}],
        "projection": [
            {"from": origin, "to": "m.cells", "receptor": receptor, "connect": {"list": rows(size, weight)}}
            for origin, size in origins.items()
            for receptor, weight in inputs
        ],
    }


def own_spikes(myelin, model, ticks):
    """Each as (step, population, neuron), sorted."""
    myelin.run(myelin.write(tomli_w.dumps(model)), "run", ticks)
    per_ms = round(1 / model["step"])
    spikes = sorted(
        (int(row["tick"]) * per_ms + int(row.get("step", 0)), row["population"], int(row["neuron"]))
        for row in myelin.rows("run", "spikes")
    )
    assert sum(spike[1] == "cells" for spike in spikes) > 4 * CELLS
    return spikes
