"""Models and measures for runs that fall behind."""

import json
from pathlib import Path

from rigs.commands import my, text


def heavy_model(fan, path="m.toml", mods=2, size=12800, start=0, stop=None, learn=0, more=""):
    """A ring with the rover's sensor and actuator. From `start` on, a tick has about 320 * `fan` synaptic
    events in each module.
    """
    t = "seed = 1\n"
    for i in range(mods):
        t += f'[[module]]\nname = "m{i}"\n'
        for name, n in ("p", size), ("out", 1600):
            t += (
                f'[[module.population]]\nname = "{name}"\nsize = {n}\ncell = "IF_curr_exp"\n'
                "params = { cm = 0.25, tau_refrac = 2.0, i_offset = { uniform = [0.1, 0.195] } }\n"
                "initial = { v = { uniform = [-65.0, -50.0] } }\n"
            )
    for i in range(mods):
        t += f'[[stimulus]]\nto = "m{i}.out"\ncurrent = 1.4\nstart = {start}\n' + (
            f"stop = {stop}\n" if stop else ""
        )
        t += (
            f'[[projection]]\nfrom = "m{i}.out"\nto = "m{(i + 1) % mods}.p"\n'
            f"connect = {{ fixed_outdegree = {fan} }}\n"
            "weight = { normal = [1e-6, 1e-7] }\ndelay = { uniform = [10, 20] }\n"
        )
        if learn:
            t += (
                f'[[projection]]\nfrom = "m{i}.p[0:3200]"\nto = "m{i}.p"\n'
                f"connect = {{ fixed_outdegree = {learn} }}\nweight = 0.0001\ndelay = 6\n"
                'plasticity = { rule = "stdp", w_max = 0.0002, delay_is = "axonal" }\n'
            )
    t += (
        '[[sensor]]\nname = "range"\nto = "m0.out"\nchannels = 32\ngain = 0.05\ndeadline = 5\ndelay = 20\n'
        '[[actuator]]\nname = "wheels"\nfrom = "m1.out"\nchannels = 2\ntau = 30.0\n'
    )
    Path(path).write_text(t + more)
    return path


def report(run):
    return json.loads(my("report", run, "--json")[1])


def chain_model(eyes, motor, fan=8000, learns=True, feedback=False):
    """Sensory modules that project to `motor`. `eyes` and `motor` give each one's nodes, or None."""

    def module(name, nodes, fan):
        t = f'[[module]]\nname = "{name}"\n' + (f"nodes = {json.dumps(list(nodes))}\n" if nodes else "")
        for p, n in ("p", 6400), ("out", 1600):
            t += (
                f'[[module.population]]\nname = "{p}"\nsize = {n}\ncell = "IF_curr_exp"\n'
                "params = { cm = 0.25, tau_refrac = 2.0, i_offset = { uniform = [0.1, 0.195] } }\n"
                "initial = { v = { uniform = [-65.0, -50.0] } }\n"
            )
        return (
            t
            + f'[[stimulus]]\nto = "{name}.out"\ncurrent = 1.4\n'
            + link(name + ".out", name + ".p", fan, "{ normal = [1e-6, 1e-7] }", "{ uniform = [10, 20] }")
        )

    def link(source, target, fan=10, weight=0.0001, delay=15):
        return (
            f'[[projection]]\nfrom = "{source}"\nto = "{target}"\n'
            f"connect = {{ fixed_outdegree = {fan} }}\nweight = {weight}\ndelay = {delay}\n"
        )

    t = (
        "seed = 1\n"
        + "".join(module(f"eye{i}", nodes, fan) for i, nodes in enumerate(eyes))
        + module("motor", motor, fan // 2)
    )
    if learns:
        t += (
            link("motor.p", "motor.p")
            + 'plasticity = { rule = "stdp", w_max = 0.0002, delay_is = "axonal" }\n'
        )
    for i in range(len(eyes)):
        t += link(f"eye{i}.p", "motor.out") + (link("motor.p", f"eye{i}.out") if feedback else "")
    Path("m.toml").write_text(
        t + '[[sensor]]\nname = "range"\nto = "eye0.out"\nchannels = 32\ngain = 0.05\ndeadline = 5\n'
        "delay = 20\n"
        '[[actuator]]\nname = "wheels"\nfrom = "motor.out"\nchannels = 2\ntau = 30.0\n'
    )


def ticks_on(node):
    """By module number: where a late node's copies are, from its log at SPDLOG_LEVEL=debug."""
    lines = [line for line in text(node + ".log").splitlines()[:-1] if "module:tick/turn/us" in line]
    return (
        {int(w.split(":")[0]): int(w.split(":")[1].split("/")[0]) for w in lines[-1].split("/us")[1].split()}
        if lines
        else {}
    )
