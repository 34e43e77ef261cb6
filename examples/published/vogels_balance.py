"""Inhibitory plasticity balances a network, after Vogels et al. (2011).

    python examples/published/vogels_balance.py --out runs/vogels

Source: Vogels, Sprekeler, Zenke, Clopath and Gerstner, "Inhibitory plasticity balances excitation and
inhibition in sensory pathways and memory networks", Science, in Zenke's version among Brian2's examples.

Published: inhibition grows until the cells fire irregularly, at a low rate that the rule sets. Its target
here is 3 Hz. The excitatory cells' rate, and the coefficient of variation of their intervals:

                          before learning   at 10 s        at 30 s        at 200 s
    that version, Brian2  164 Hz, 0.01      8.7 Hz, 0.86   6.1 Hz, 0.95
    this script           163 Hz, 0.01      8.7 Hz, 0.86   6.1 Hz, 0.95   4.1 Hz, 0.98

Departures: like that version, it learns for seconds at a high rate, and stores no memories. Its delays are
one step, where that has none.
"""

import myelin
from common import irregularity, option_parser, rates, spike_trains

TARGET_KHZ = 0.003
TAU_STDP = 20.0
LEARNING_RATE = 1e-5  # µS
W_MAX = 0.1  # µS
LEARNING_FROM = 1000  # ms


def network(seed: int) -> tuple[myelin.Model, int]:
    """The model, and the index of the projection that learns."""
    model = myelin.Model(seed=seed, step=0.1)
    cortex = model.module("cortex", interventions={"deadline": 0, "delay": 0})
    membrane = {"cm": 0.2, "tau_m": 20, "v_rest": -60, "i_offset": 0.2}
    firing = {"v_thresh": -50, "v_reset": -60, "tau_refrac": 5}
    params = membrane | firing | {"tau_syn_E": 5, "tau_syn_I": 10, "e_rev_I": -80}
    exc = cortex.population("exc", 8000, "IF_cond_exp", params=params)
    inh = cortex.population("inh", 2000, "IF_cond_exp", params=params)

    sparse = myelin.probability(0.02)
    model.project(exc, cortex, sparse, weight=0.0003, delay=0.1)
    model.project(inh, inh, sparse, weight=-0.003, delay=0.1)
    # A pair in either order strengthens the synapse, and each input weakens it.
    share = LEARNING_RATE / W_MAX
    rule = myelin.stdp(
        w_max=-W_MAX,
        tau_plus=TAU_STDP,
        tau_minus=TAU_STDP,
        A_plus=share,
        A_minus=-share,
        pre_offset=-2 * TARGET_KHZ * TAU_STDP * share,
        delay_is="axonal",
    )
    return model, model.project(inh, exc, sparse, weight=0, delay=0.1, plasticity=rule)


def main() -> None:
    parser = option_parser(__doc__)
    parser.add_argument("--ticks", type=int, default=10_000, help="the last fifth is measured")
    options = parser.parse_args()
    end = options.ticks

    model, inhibition = network(options.seed)
    with (
        myelin.start(model, options.out, end, pace="lockstep", copies=1, threads=options.threads) as job,
        job.connect() as run,
    ):
        run.set_projection(inhibition, 0, learning=False)
        run.set_projection(inhibition, LEARNING_FROM, learning=True)
        run.step(end)

    for name, start, stop in [("before", 200, LEARNING_FROM), ("after", end - end // 5, end)]:
        trains = spike_trains(options.out, start, stop)["exc"]
        print(f"{name}: {rates(trains, stop - start).mean():.1f} Hz, CV {irregularity(trains):.2f}")


if __name__ == "__main__":
    main()
