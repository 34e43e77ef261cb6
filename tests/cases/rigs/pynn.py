"""Compares the PyNN backend with NEST."""

import os
import warnings


def backends():
    """pyNN.nest and myelin.pynn."""
    os.environ["PYNEST_QUIET"] = "1"
    warnings.simplefilter("ignore")
    import myelin.pynn
    import pyNN.nest

    return pyNN.nest, myelin.pynn


def set_up(sim, step=0.1):
    sim.setup(timestep=step, min_delay=step, spike_precision="on_grid")


def signal(population, name):
    return population.get_data().segments[-1].filter(name=name)[0].magnitude
