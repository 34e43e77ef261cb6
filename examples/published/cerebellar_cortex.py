"""The mouse's cerebellar cortex at rest, in the E-GLIF cells of Geminiani et al. (2019).

    python examples/published/cerebellar_cortex.py --out runs/cerebellum

Source: the canonical circuit of github.com/dbbs-lab/cerebellar-models, in vitro and with static synapses.

    Hz, mean ± sd of cells  granule     Golgi        Purkinje     basket       stellate
    published               3.4 ± 3.4   11 ± 5.4     47 ± 1.1     16 ± 7.7     13 ± 11
    this script             3.9 ± 3.6   11.8 ± 2.7   47.9 ± 0.9   20.0 ± 5.8   18.8 ± 7.7
    its wiring in Brian2    3.9 ± 3.7   12.0 ± 2.8   47.8 ± 0.9   20.7 ± 5.8   19.2 ± 7.5

Every mean is within the published spread, but with this wiring the last two are 25% and 45% too high.

Departures: the cells, weights and delays are the source's, but the wiring is simpler. The source intersects
reconstructed axons and dendrites. Here two cells touch within the distance that gives its mean in-degree.
Purkinje cells lie at random, a glomerulus takes any fibre nearby, and cells start at rest.
"""

import myelin
import numpy as np
from common import option_parser, rates, spike_trains
from numpy.typing import NDArray

Places = NDArray[np.float64]
Pairs = tuple[NDArray[np.intp], NDArray[np.intp]]

AREA = (300, 200)  # µm
# A population's size, and the heights between which it lies.
LAYOUT = {
    "mossy": (117, 0, 130),
    "granule": (30420, 0, 130),
    "golgi": (70, 0, 130),
    "purkinje": (70, 130, 145),
    "basket": (150, 145, 195),
    "stellate": (300, 195, 295),
}
# The mean rate, and its standard deviation among the cells.
PUBLISHED_HZ = {
    "granule": (3.4, 3.4),
    "golgi": (11, 5.4),
    "purkinje": (47, 1.1),
    "basket": (16, 7.7),
    "stellate": (13, 11),
}
SETTLED = 100  # ms

# A column for each of those populations, in pF, pA, mV and ms.
PARAMS: dict[str, list[float]] = {
    "C_m": [7, 145, 334, 14.6, 14.6],
    "tau_m": [24.15, 44, 47, 9.125, 9.125],
    "t_ref": [1.5, 2, 0.5, 1.59, 1.59],
    "I_e": [-0.888, 16.214, 590, 3.711, 3.711],
    "E_L": [-62, -62, -59, -68, -68],
    "V_th": [-41, -55, -43, -53, -53],
    "V_reset": [-70, -75, -69, -78, -78],
    "V_min": [-150, -150, -350, -150, -150],
    "lambda_0": [1, 0.15, 0.5, 1.8, 1.8],
    "tau_V": [0.3, 0.09, 2, 1, 1],
    "k_adap": [0.022, 0.217, 1.491, 2.025, 2.025],
    "k_1": [0.311, 0.031, 0.195, 1.887, 1.887],
    "k_2": [0.041408, 0.023, 0.041, 1.096, 1.096],
    "A1": [0.01, 259.988, 157.622, 5.953, 5.953],
    "A2": [-0.94, 178.01, 172.622, 5.863, 5.863],
    "tau_syn1": [5.8, 0.23, 1.1, 0.64, 0.64],
    "tau_syn2": [13.61, 10, 2.8, 2, 2],
    "tau_syn3": [2, 0.5, 0.4, 1.2, 1.2],
}

# Two cells can touch if they are near along these axes. Parallel fibres run along y, and z is the height.
X, XY, XYZ = 1, 2, 3

# Source, target, axes, the share of touching pairs that connect, mean sources for a target, nS for a pair,
# delay and receptor. Only syn2 inhibits. A granule cell has an ascending axon and a parallel fibre.
PATHWAYS = [
    ("golgi", "golgi", XYZ, 0.41, 20.3, 160 * 0.007, 4, "syn2"),
    ("granule", "golgi", XY, 0.05, 294, 0.82, 2, "syn3"),
    ("granule", "golgi", X, 0.08, 1104, 0.05, 5, "syn3"),
    ("granule", "purkinje", XY, 0.05, 96, 0.2, 2, "syn1"),
    ("granule", "purkinje", X, 0.1, 1532, 0.05, 5, "syn1"),
    ("granule", "basket", X, 0.08, 859, 0.04, 5, "syn1"),
    ("granule", "stellate", X, 0.08, 502, 0.05, 5, "syn1"),
    ("basket", "basket", XYZ, 0.5, 17.5, 100 * 0.006, 4, "syn2"),
    ("basket", "purkinje", XY, 1, 11.7, 0.44, 4, "syn2"),
    ("stellate", "stellate", XYZ, 0.3, 12.1, 100 * 0.005, 4, "syn2"),
    ("stellate", "purkinje", XY, 0.1, 4.3, 3.5 * 0.17, 5, "syn2"),
]


def distances(sources: Places, targets: Places) -> Places:
    apart: Places = np.linalg.norm(sources[:, None] - targets, axis=2)
    return apart


def through_glomeruli(places: dict[str, Places], random: np.random.Generator) -> list[Pairs]:
    """The pairs from mossy fibres to granule cells, to Golgi cells, and from those to granule cells."""
    glomeruli = random.uniform(0, (*AREA, 130), (2340, 3))
    fibre = np.empty(len(glomeruli), np.intp)
    for glomerulus, place in enumerate(glomeruli):
        apart = (np.abs(places["mossy"] - place)[:, :2] / (60, 20)).max(axis=1)
        fibre[glomerulus] = random.choice(np.flatnonzero(apart <= max(1, apart.min())))

    # A granule cell has four dendrites of 40 µm, each in a glomerulus of another fibre.
    dendrites = []
    for cell, place in enumerate(places["granule"]):
        near = random.permutation(np.flatnonzero(np.linalg.norm(glomeruli - place, axis=1) < 40))
        _, one_of_each = np.unique(fibre[near], return_index=True)
        dendrites += [(glomerulus, cell) for glomerulus in random.permutation(near[one_of_each])[:4]]
    site, granule = np.transpose(dendrites)

    # A Golgi cell hears the glomeruli within 50 µm, and inhibits the dendrites in its nearest 40.
    apart = distances(places["golgi"], glomeruli)
    hearer, heard = np.nonzero(apart < 50)
    golgi, dendrite = np.nonzero((apart < np.sort(apart)[:, [40]])[:, site])
    return [(fibre[site], granule), (fibre[heard], hearer), (golgi, granule[dendrite])]


def network(seed: int) -> myelin.Model:
    random = np.random.default_rng(seed)
    places = {
        name: random.uniform((0, 0, bottom), (*AREA, top), (size, 3))
        for name, (size, bottom, top) in LAYOUT.items()
    }
    model = myelin.Model(seed=seed, step=0.1)
    cortex = model.module("cortex")
    mossy = cortex.population("mossy", len(places["mossy"]), "SpikeSourcePoisson", params={"rate": 4})
    cells = {}
    for column, name in enumerate(PUBLISHED_HZ):
        params = {key: values[column] for key, values in PARAMS.items()}
        cells[name] = cortex.population(name, len(places[name]), "E-GLIF", params=params)

    to_granule, to_golgi, feedback = through_glomeruli(places, random)
    model.project(mossy, cells["granule"], myelin.listed(*to_granule, 0.23, 2), receptor="syn1")
    model.project(mossy, cells["golgi"], myelin.listed(*to_golgi, 0.24, 2), receptor="syn1")
    model.project(cells["golgi"], cells["granule"], myelin.listed(*feedback, 0.24, 2), receptor="syn2")
    for source, target, axes, share, indegree, nS, delay, receptor in PATHWAYS:
        apart = distances(places[source][:, :axes], places[target][:, :axes])
        reach = np.quantile(apart, indegree / share / len(apart))
        pre, post = np.nonzero((apart < reach) & (random.random(apart.shape) < share))
        model.project(cells[source], cells[target], myelin.listed(pre, post, nS, delay), receptor=receptor)
    return model


def main() -> None:
    parser = option_parser(__doc__)
    parser.add_argument("--ticks", type=int, default=5000)
    options = parser.parse_args()
    myelin.run(
        network(options.seed), options.out, options.ticks, pace=False, copies=1, threads=options.threads
    )
    trains = spike_trains(options.out, SETTLED, options.ticks)
    for name, (mean, deviation) in PUBLISHED_HZ.items():
        hz = rates(trains[name], options.ticks - SETTLED)
        print(f"{name}: {hz.mean():.1f} ± {hz.std():.1f} Hz, published {mean} ± {deviation}")


if __name__ == "__main__":
    main()
