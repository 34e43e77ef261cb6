"""A fork of a reseeded fork, from before its tick, reports a seed that its noise does not keep.

`trial` is forked from `base` (seed 3) at 600 with --seed 9. `again` is forked from `trial` at 300. Its
report, run.info.fork and exported files say seed 3, "the seed of the noise from there on", but from tick 600
its noise is seed 9's. Right: the noise is that of the reported seed, or the report names the later seed too.
The control forks at 900, after the reseeding.
"""

import json
import re

from rigs.case import CONTROL, conclude
from rigs.user import cli


def main():
    with open("m.toml", "w") as file:
        file.write(
            'seed=3\n[[module]]\nname="a"\n[[module.population]]\nname="p"\nsize=100\n'
            'cell="SpikeSourcePoisson"\nparams={rate=50}\n'
        )
    rest, at = ("--ticks", 1500, "--pace", "off"), 900 if CONTROL else 300
    cli("run", "m.toml", "--out", "base", *rest)
    cli("fork", "base", "--at", 600, "--seed", 9, "--out", "trial", *rest)
    cli("fork", "trial", "--at", at, "--out", "again", *rest)
    facts = json.loads(cli("report", "again", "--json"))["fork"]
    facts = {name: value for name, value in facts.items() if not name.startswith("parent")}
    cli("fork", "trial", "--at", at, "--seed", facts["seed"], "--out", "stated", *rest)
    got, stated = (cli("digest", run).strip() for run in ("again", "stated"))
    named = re.search(r"\b9\b", json.dumps({k: v for k, v in facts.items() if k != "seed"}))
    return (
        got != stated and not named,
        f"the fork reports {facts} and has digest {got}; the same fork with that seed has {stated}",
    )


conclude(main)
