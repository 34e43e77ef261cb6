"""The Hodgkin-Huxley benchmark, COBAHH, of Brette et al. (2007).

    python examples/published/hodgkin_huxley.py --out runs/cobahh

Source: benchmark 3 of "Simulation of networks of spiking neurons: a review of tools and strategies",
J. Comput. Neurosci., in Brette's version among Brian2's examples.

Published: activity that sustains itself. That version names no rate, so the reference is its run in Brian2.
Wired as by seeds 1 to 8, it gives 36.4 Hz (32 to 38), and intervals with a coefficient of variation of 1.96.
This script gives 37.2 Hz (32 to 40), and 1.99.

Departures: delays are one step, where that version has none. A cell can fire again once it has fallen below
-20 mV, where that waits 3 ms. A step uses a conductance's mean, where that uses its first value.
"""

import myelin
from common import irregularity, option_parser, rates, spike_trains

SETTLED, END = 200, 1000  # ms


def network(seed: int) -> myelin.Model:
    """Nothing drives it: random conductances start the activity, which then sustains itself."""
    model = myelin.Model(seed=seed, step=0.1)
    cells = model.module("cortex").population(
        "cells",
        4000,
        "HH_cond_exp",
        params={"e_rev_leak": -60, "tau_syn_E": 5, "tau_syn_I": 10},
        initial={
            "v": myelin.normal(-65, 5),
            "m": 0,
            "h": 0,
            "n": 0,
            "gsyn_exc": myelin.normal(0.04, 0.015),
            "gsyn_inh": myelin.normal(0.2, 0.12),
        },
    )
    sparse = myelin.probability(0.02)
    model.project(cells[:3200], cells, sparse, weight=0.006, delay=0.1, receptor="excitatory")
    model.project(cells[3200:], cells, sparse, weight=0.067, delay=0.1, receptor="inhibitory")
    return model


def main() -> None:
    options = option_parser(__doc__).parse_args()
    myelin.run(network(options.seed), options.out, END, pace=False, copies=1, threads=options.threads)
    trains = spike_trains(options.out, SETTLED, END)["cells"]
    print(f"cells: {rates(trains, END - SETTLED).mean():.1f} Hz, CV {irregularity(trains):.2f}")


if __name__ == "__main__":
    main()
