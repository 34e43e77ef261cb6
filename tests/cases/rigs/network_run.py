"""A tiny model, and a run of it on a Net."""

from pathlib import Path

from rigs.case import PROGRAM, need


def model(deadline=25, delay=50, modules=1):
    Path("m.toml").write_text(
        "".join(
            f"""
[[module]]
name = "m{i or ""}"
interventions = {{ deadline = {deadline}, delay = {delay} }}
[[module.population]]
name = "c"
size = 4
cell = "IF_curr_delta"
params = {{ i_offset = 5.0 }}
"""
            for i in range(modules)
        )
        + f"""
[[sensor]]
name = "touch"
to = "m.c"
channels = 1
gain = 0.0001
deadline = {deadline}
delay = {delay}
[[actuator]]
name = "arm"
from = "m.c"
channels = 1
tau = 30.0
"""
    )


def begin(c, *options, ticks=3000000):
    c.up()
    need(
        c.my("cluster", "up", "cluster.toml")[0] == 0 or c.my("cluster", "up", "cluster.toml")[0] == 0,
        "the nodes are not up",
    )
    cmd = c.start(
        PROGRAM,
        "run",
        "m.toml",
        "--out",
        "R",
        "--ticks",
        ticks,
        "--cluster",
        "cluster.toml",
        *options,
        out="cmd.log",
    )
    need(
        c.until(lambda st: st["phase"] == "running", 60),
        "the run did not start: " + Path("cmd.log").read_text(),
    )
    return cmd
