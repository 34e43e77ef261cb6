"""A brain learns by reward which action suits each of two cues, in episodes with a reset between them.

    python examples/episodes.py --out runs/episodes

Eligibilities last a second, so without the resets each reward would also credit the episodes before it.
"""

import argparse
from pathlib import Path

import myelin
import numpy as np

CUE_TICKS, REWARD_TICKS = 50, 20


def brain(seed: int) -> myelin.Model:
    model = myelin.Model(seed=seed, resets={"deadline": 0, "delay": 0})
    module = model.module("brain")
    cues = module.population("cues", 100, "SpikeSourcePoisson", params={"rate": 0})
    pools = module.population("pools", 20, "IF_curr_exp")
    rule = myelin.dopamine(
        w_max=0.2, A_plus=1e-4, A_minus=0, delay_is="axonal", modulator={"sensor": "reward"}
    )
    model.project(cues, pools, myelin.all_to_all(), weight=0.1, delay=1, plasticity=rule)
    model.noise(pools, sd=1)
    model.sensor("cue", cues, kind="rate", channels=2, gain=50, deadline=0, delay=1)
    model.sensor("reward", channels=2, deadline=0, delay=1)
    model.actuator("action", pools, channels=2, tau=50)
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--out", type=Path, required=True, help="the run's folder")
    parser.add_argument("--episodes", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()

    ticks = options.episodes * (CUE_TICKS + REWARD_TICKS)
    successes = []
    with myelin.start(brain(options.seed), options.out, ticks, pace="lockstep") as job, job.connect() as run:
        for cue in np.random.default_rng(options.seed).integers(2, size=options.episodes):
            run.reset(run.tick())
            action = run.step(CUE_TICKS, {"cue": np.eye(2)[cue]})["action"].argmax()
            successes.append(action == cue)
            # Only the pool that acted is rewarded or punished.
            run.step(
                REWARD_TICKS, {"cue": [0, 0], "reward": np.eye(2)[action] * (1 if action == cue else -1)}
            )
    for first in range(0, options.episodes, 20):
        print(f"from episode {first}: {np.mean(successes[first : first + 20]):.0%} right")


if __name__ == "__main__":
    main()
