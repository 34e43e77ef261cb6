#!/usr/bin/env python3
"""Times `region --plastic` under each rule, in unpaced runs with saving on."""

import argparse

from make_model import RULES
from program import add_program_option, workload
from timed_runs import timed_run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rules", nargs="+", choices=RULES, default=list(RULES))
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 7])
    parser.add_argument("--neurons", type=int, default=200_000)
    parser.add_argument("--ticks", type=int, default=2000)
    add_program_option(parser)
    options = parser.parse_args()
    for rule in options.rules:
        text = workload("region", options.neurons, plastic=True, rule=rule)
        for threads in options.threads:
            with timed_run(options.myelin, text, options.ticks, threads) as run:
                print(
                    f"{rule}, {threads} threads: {run.per_simulated_second('wall_s'):.3f} s a second, "
                    f"{run.cost.peak_mb:.0f} MB, {run.report['synaptic_events']} events",
                    flush=True,
                )


if __name__ == "__main__":
    main()
