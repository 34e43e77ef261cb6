"""The texts of models that several of these tests use."""

from models import cells, module, probe, projection, stimulus, table


def module_with(name, *populations, **fields):
    return table("module", {"name": name, **fields}) + "".join(populations)


def placed(name, homes, *populations):
    return module_with(name, *populations, nodes=[f"n{index}" for index in homes])


def sensor(name, to, deadline=5, delay=20, **fields):
    return table("sensor", {"name": name, "to": to, "deadline": deadline, "delay": delay, **fields})


def actuator(name, source, channels=2):
    return table("actuator", {"name": name, "from": source, "channels": channels, "tau": 30.0})


def plastic(source, target, connect, weight, delay, **rule):
    fields = {"from": source, "to": target, "connect": connect, "weight": weight, "delay": delay}
    return table("projection", fields | {"plasticity": rule})


def ring(modules=4, size=128):
    """Busy modules m0, m1, ... with the rover's actuator and a probe."""
    text = "seed = 1\n"
    for index in range(modules):
        text += module(f"m{index}", cells("p", size, "IF_curr_exp", cm=0.25, tau_refrac=2.0))
        text += stimulus(f"m{index}", poisson={"rate": 1800.0, "weight": 0.02})
        for step, weight in ((1, 0.02), (2, -0.03)):
            target = f"m{(index + step) % modules}"
            text += projection(f"m{index}", target, {"fixed_outdegree": 20}, weight, {"uniform": [4, 20]})
    return text + actuator("wheels", "m1") + probe(f"m{2 % modules}.p[0:2]")


def rover_ring(modules=4, size=128, deadline=5, delay=20):
    return ring(modules, size) + sensor("range", "m0", deadline, delay, channels=32, gain=0.1)


def rover_module(homes, size=16, channels=4):
    """One module, whose spikes show any change in the rover's samples."""
    text = placed("m", homes, cells("p", size, "IF_curr_exp", i_offset=1.0))
    return text + sensor("range", "m", 15, 20, channels=channels, gain=1.0) + actuator("wheels", "m")


def pacemaker():
    return module("m", cells("p", 50, "IF_curr_exp", i_offset=1.5))


def poisson_module(name, size, rate):
    return module(name, cells("p", size, "SpikeSourcePoisson", rate=rate))


def touch(channels=4, deadline=5, delay=20):
    """Cells that fire unless they are silenced, with a sensor and an actuator."""
    timing = {"deadline": deadline, "delay": delay}
    text = module_with("m", cells("cells", channels, "IF_curr_delta", i_offset=5.0), interventions=timing)
    return text + sensor("touch", "m.cells", channels=channels, **timing) + actuator("arm", "m.cells", 1)


def camera(pixels, deadline=5, delay=20):
    text = module("eye", cells("on", pixels, "SpikeSourcePoisson", rate=0.0))
    return text + sensor("camera", "eye.on", deadline, delay, kind="rate", channels=pixels)


def small_learner():
    text = "seed = 1\n" + module("a", cells("p", 100, "IF_curr_exp", cm=0.25, tau_refrac=2.0))
    text += stimulus("a", poisson={"rate": 2400.0, "weight": 0.02}) + sensor("s", "a", channels=2)
    return text + plastic(
        "a", "a", {"fixed_outdegree": 5}, 0.01, 2, rule="stdp", w_max=0.02, delay_is="axonal"
    )


def paged_learner(outdegree=500, rate=2.0, **fields):
    """One module whose weights, 8 kB for each unit of `outdegree`, are in pages."""
    sources = cells("s", 2000, "SpikeSourcePoisson", rate=rate)
    targets = cells("c", 1000, "IF_curr_exp", i_offset={"uniform": [0.5, 0.76]})
    rule = {"rule": "stdp", "w_max": 0.02, "delay_is": "axonal"}
    synapses = plastic("m.s", "m.c", {"fixed_outdegree": outdegree}, 0.01, 2, **rule)
    return "seed = 1\n" + module_with("m", sources, targets, **fields) + synapses
