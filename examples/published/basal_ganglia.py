"""The macaque's basal ganglia at rest, after Girard's sBCBG.

    python examples/published/basal_ganglia.py --out runs/ganglia

Source: github.com/benoit-girard/sBCBG, the spiking version of Liénard and Girard (2014), with its
parameter set 9 and one channel.

    Hz                       MSN        FSI          STN          GPe          GPi
    published as accepted    0-1        7.8-14       15.2-22.8    55.7-74.5    59.1-79.5
    this script, five seeds  0.21-0.22  10.5-11.0    17.3-18.2    65.0-68.2    76.1-78.3

Departures: an input fibre fires at most once in a step.
"""

from math import cosh, sqrt
from typing import NamedTuple

import myelin
from common import option_parser, rates, spike_trains


class Nucleus(NamedTuple):
    size: int
    tau_m: float
    threshold: float  # mV above rest
    drive: float  # mV
    dendrite: tuple[float, float]  # length and diameter, in µm
    accepted: tuple[float, float]  # Hz at rest


NUCLEI = {
    "MSN": Nucleus(10576, 13, 30, 24.5, (619, 1.0), (0, 1)),
    "FSI": Nucleus(212, 3.1, 16.2, 8, (961, 1.5), (7.8, 14)),
    "STN": Nucleus(32, 6, 26.1, 9.5, (750, 1.5), (15.2, 22.8)),
    "GPe": Nucleus(100, 14, 10.5, 12, (865, 1.7), (55.7, 74.5)),
    "GPi": Nucleus(56, 14, 6.2, 11, (1132, 1.2), (59.1, 79.5)),
}
INHIBITORY = {"MSN", "FSI", "GPe"}
INPUT_HZ = {"CSN": 2, "PTN": 15, "CMPf": 4}  # two kinds of cortical cell, and the thalamus
INPUT_SIZE = 12000
THOUSANDS_IN_MACAQUE = {"MSN": 26448, "FSI": 532, "STN": 77, "GPe": 251, "GPi": 143, "CMPf": 86}
CONTACTS = 3  # of an axon on one cell
SETTLED, END = 1000, 2000  # ms

# Source, target, the share of sources that project, boutons of an axon (for the cortex, on a target),
# their place along the dendrite, and the delay.
PATHWAYS = [
    ("CSN", "MSN", 1, 342, 0.95, 7),
    ("PTN", "MSN", 1, 5, 0.98, 3),
    ("CMPf", "MSN", 1, 4965, 0.27, 7),
    ("MSN", "MSN", 1, 210, 0.77, 1),
    ("FSI", "MSN", 1, 4362, 0.19, 1),
    ("CSN", "FSI", 1, 250, 0.82, 7),
    ("PTN", "FSI", 1, 5, 0.7, 3),
    ("CMPf", "FSI", 1, 1053, 0.06, 7),
    ("FSI", "FSI", 1, 116, 0.16, 1),
    ("STN", "FSI", 0.17, 91, 0.41, 3),
    ("GPe", "FSI", 0.16, 353, 0.58, 3),
    ("PTN", "STN", 1, 259, 0.97, 3),
    ("CMPf", "STN", 1, 76, 0.46, 7),
    ("GPe", "STN", 1, 19, 0.58, 10),
    ("CMPf", "GPe", 1, 79, 0, 7),
    ("MSN", "GPe", 1, 171, 0.48, 7),
    ("STN", "GPe", 0.83, 428, 0.3, 3),
    ("GPe", "GPe", 0.84, 37, 0.01, 1),
    ("CMPf", "GPi", 1, 131, 0.48, 7),
    ("MSN", "GPi", 0.82, 210, 0.59, 11),
    ("STN", "GPi", 0.72, 233, 0.59, 3),
    ("GPe", "GPi", 0.84, 16, 0.13, 3),
]

# Currents are in mV, since the resistance is 1. Each is an alpha function that peaks at the weight.
EQUATIONS = """
dv/dt = (ampa + nmda + gaba + drive - v)/tau_m : unless refractory
dampa/dt = (e*ampa_rise - ampa)/fast; dampa_rise/dt = -ampa_rise/fast
dnmda/dt = (e*nmda_rise - nmda)/slow; dnmda_rise/dt = -nmda_rise/slow
dgaba/dt = (e*gaba_rise - gaba)/fast; dgaba_rise/dt = -gaba_rise/fast
e = exp(1); fast = 5/e; slow = 100/e
"""


def attenuation(nucleus: Nucleus, place: float) -> float:
    """The share of an input that reaches the soma, along a passive cable of 200 Ω cm and 20,000 Ω cm²."""
    length, diameter = nucleus.dendrite
    electrotonic = length / (500 * sqrt(diameter))
    return cosh(electrotonic * (1 - place)) / cosh(electrotonic)


def network(seed: int) -> myelin.Model:
    model = myelin.Model(seed=seed, step=0.1)
    cell = model.cell(
        "three_receptors",
        EQUATIONS,
        threshold="v >= v_thresh",
        reset="v = 0",
        refractory="2 + dt",
        each_step="v = max(v, -20)",
        receptors={"ampa": "ampa_rise", "nmda": "nmda_rise", "gaba": "gaba_rise"},
        params={"tau_m": 10, "v_thresh": 10, "drive": 0},
    )
    module = model.module("ganglia")
    groups = {}
    for name, nucleus in NUCLEI.items():
        params = {"tau_m": nucleus.tau_m, "v_thresh": nucleus.threshold, "drive": nucleus.drive}
        groups[name] = module.population(name, nucleus.size, cell, params=params)
    for name, hz in INPUT_HZ.items():
        groups[name] = module.population(name, INPUT_SIZE, "SpikeSourcePoisson", params={"rate": hz})

    for source, target, share, boutons, place, delay in PATHWAYS:
        synapses = share * boutons
        if source in THOUSANDS_IN_MACAQUE:
            synapses *= THOUSANDS_IN_MACAQUE[source] / THOUSANDS_IN_MACAQUE[target]
        indegree = min(synapses / CONTACTS, len(groups[source]))
        weight = synapses / indegree * attenuation(NUCLEI[target], place)
        receptor = {"gaba": -0.25} if source in INHIBITORY else {"ampa": 1, "nmda": 0.025}
        # The fraction of an in-degree goes to targets at random.
        rest = round(indegree % 1 * NUCLEI[target].size)
        for rule in myelin.fixed_indegree(int(indegree)), myelin.fixed_total(rest):
            model.project(groups[source], groups[target], rule, weight=weight, delay=delay, receptor=receptor)
    return model


def main() -> None:
    options = option_parser(__doc__).parse_args()
    myelin.run(network(options.seed), options.out, END, pace=False, copies=1, threads=options.threads)
    trains = spike_trains(options.out, SETTLED, END)
    for name, nucleus in NUCLEI.items():
        least, most = nucleus.accepted
        print(f"{name}: {rates(trains[name], END - SETTLED).mean():.2f} Hz, accepted from {least} to {most}")


if __name__ == "__main__":
    main()
