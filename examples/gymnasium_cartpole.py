"""Gymnasium's CartPole, balanced by a spiking reflex in lock-step.

    pip install gymnasium
    python examples/gymnasium_cartpole.py --out runs/cartpole

It runs as fast as the slower of brain and environment, and the same seed gives the same spikes every time.
"""

import argparse
from pathlib import Path

import gymnasium
import myelin
import numpy as np

STEP_TICKS = 20  # CartPole's 0.02 s
SOURCES = 200  # for each sign of each observation
# How much the cart's place and speed, and the pole's angle and its rate, call for a push to the right.
REFLEX = np.array([0.1, 0.5, 6.0, 1.5])


def brain(seed: int) -> myelin.Model:
    """Each observation has sources for either sign. They excite one pool, and inhibit the other."""
    model = myelin.Model(seed=seed)
    senses = model.module("senses").population("signs", 8 * SOURCES, "SpikeSourcePoisson", params={"rate": 0})
    pools = model.module("motor").population("pools", 100, "IF_curr_delta", params={"tau_m": 5})
    left, right = pools[:50], pools[50:]
    model.poisson(pools, rate=3000, weight=0.8)
    for channel in range(8):
        sources = senses[channel * SOURCES : (channel + 1) * SOURCES]
        driven, checked = (right, left) if channel < 4 else (left, right)
        model.project(sources, driven, myelin.fixed_indegree(50), weight=0.3, delay=1)
        model.project(sources, checked, myelin.fixed_indegree(50), weight=-0.3, delay=1)
    model.sensor("state", senses, kind="rate", channels=8, gain=300, deadline=0, delay=1)
    model.actuator("push", pools, channels=2, tau=5)
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--out", type=Path, required=True, help="the run's folder")
    parser.add_argument("--steps", type=int, default=1500)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()

    environment = gymnasium.make("CartPole-v1")
    observation, _ = environment.reset(seed=options.seed)
    episodes = [0]
    job = myelin.start(brain(options.seed), options.out, options.steps * STEP_TICKS, pace="lockstep")
    with job, job.connect() as run:
        for _ in range(options.steps):
            signed = REFLEX * observation
            left, right = run.step(STEP_TICKS, {"state": np.maximum([*signed, *-signed], 0)})["push"]
            observation, _, fell, timed_out, _ = environment.step(int(right > left))
            episodes[-1] += 1
            if fell or timed_out:
                observation, _ = environment.reset()
                episodes.append(0)
    print("steps in each episode, of at most 500:", *filter(None, episodes))


if __name__ == "__main__":
    main()
