"""The triplet rule explains how STDP depends on frequency, after Pfister and Gerstner (2006).

    python examples/published/triplet_pairing.py --out runs/triplets

Source: Pfister and Gerstner, "Triplets of spikes in a model of spike timing-dependent plasticity", Journal of
Neuroscience, with the minimal all-to-all parameters for visual cortex. The measurements are those of
Sjöström, Turrigiano and Nelson (2001): 60 pairs of spikes, 10 ms apart in either order, at five frequencies.

Published: the mean squared error, in units of the measurements' standard errors, is 0.34. This script gives
0.36, with the parameters as they are printed.

Departures: the slowest pairs come at 1 Hz and not at 0.1 Hz, since every trace has gone within a second.
"""

import myelin
import numpy as np
from common import option_parser

PAIRS = 60
HZ = [1, 10, 20, 40, 50]
# By the target's lag in ms: the measured changes at those frequencies, and their standard errors.
MEASURED = {
    10: ([-0.04, 0.14, 0.29, 0.53, 0.56], [0.05, 0.1, 0.14, 0.11, 0.26]),
    -10: ([-0.29, -0.41, -0.34, 0.56, 0.75], [0.08, 0.11, 0.1, 0.32, 0.19]),
}


def experiment() -> tuple[myelin.Model, int]:
    """The model, with a synapse for each lag and frequency, and the index of their projection."""
    model = myelin.Model()
    rule = model.synapse(
        "triplet",
        "dr1/dt = -r1/tau_plus; do1/dt = -o1/tau_minus; do2/dt = -o2/tau_y",
        on_pre="w -= A2*o1; r1 += 1",
        on_post="w += A3*r1*o2; o1 += 1; o2 += 1",
        params={"tau_plus": 16.8, "tau_minus": 33.7, "tau_y": 114, "A2": 7.1e-3, "A3": 6.5e-3},
    )
    inputs = np.array([20 + np.arange(PAIRS) * 1000 // hz for _ in MEASURED for hz in HZ])
    pulses = inputs + np.repeat(list(MEASURED), len(HZ))[:, None]
    tissue = model.module("slice")
    sources = tissue.population("sources", len(inputs), "SpikeSourceArray", params={"spike_ticks": inputs})
    pipette = tissue.population("pipette", len(inputs), "SpikeSourceArray", params={"spike_ticks": pulses})
    cells = tissue.population("cells", len(inputs), "IF_curr_delta")
    model.project(pipette, cells, myelin.one_to_one(), weight=50, delay=1)
    return model, model.project(sources, cells, myelin.one_to_one(), weight=1, delay=1, plasticity=rule)


def main() -> None:
    options = option_parser(__doc__).parse_args()
    model, synapses = experiment()
    with myelin.connect(myelin.run(model, options.out, PAIRS * 1000, threads=options.threads)) as run:
        changes = run.synapses(synapses).weight.reshape(len(MEASURED), len(HZ)) - 1
    errors = []
    for found, (lag, (measured, error)) in zip(changes, MEASURED.items(), strict=True):
        print(f"{lag:+} ms:", *(f"{change:+.2f}" for change in found))
        errors.append((found - measured) / error)
    print(f"error: {np.mean(np.square(errors)):.2f}")


if __name__ == "__main__":
    main()
