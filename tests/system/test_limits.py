"""Models at the limits that the manual states run to their end."""

from itertools import pairwise

from models import cells, module, projection, table


def test_the_most_modules_run_on_three_nodes(myelin):
    names = [f"m{index}" for index in range(4096)]
    text = "".join(module(name, cells("cell", 1, "IF_curr_exp", i_offset=2.0)) for name in names)
    text += "".join(projection(a, b, "one_to_one", 0.01, 8) for a, b in pairwise(names))
    run = myelin.run(myelin.write(text), "run", 64, "--threads", 2)
    alone = myelin.run(myelin.write(module("m", cells("cell", 1, "IF_curr_exp", i_offset=2.0))), "alone", 64)
    assert myelin.status(run)["saved_ticks"] == 64
    assert myelin.report(run)["spikes"] == 4096 * myelin.report(alone)["spikes"] > 0


def test_the_most_sensors_are_sealed_to_the_end(myelin):
    text = module("eye", cells("cell", 1, "IF_curr_exp"))
    sensor = {"to": "eye", "channels": 1, "gain": 0.1, "deadline": 5, "delay": 20}
    text += "".join(table("sensor", {"name": f"s{index}"} | sensor) for index in range(4096))
    myelin("run", myelin.write(text), "--out", "run", "--ticks", 200, "--threads", 1)
    assert myelin.status("run")["saved_ticks"] == 200
    myelin("verify", "run")


def test_a_module_that_fires_in_every_tick_delivers_every_spike(myelin):
    size, ticks, delay = 5000, 400, 255
    text = module("storm", cells("cells", size, "IF_curr_delta", i_offset=100.0, tau_refrac=0.0))
    text += module("echo", cells("cells", size, "IF_curr_delta", tau_refrac=0.0))
    text += projection("storm", "echo", "one_to_one", 100.0, delay)
    run = myelin.run(myelin.write(text), "run", ticks)
    assert myelin.report(run)["spikes"] == size * (2 * ticks - delay)


def test_a_standby_takes_a_checkpoint_that_is_too_large_for_one_message(myelin):
    # The second module's first checkpoint, of several megabytes, is at tick 1,184.
    text = module("small", cells("cell", 1, "IF_curr_exp")) + module(
        "large", cells("cells", 400_000, "IF_curr_exp")
    )
    run = myelin.run(myelin.write(text), "run", 1280, "--copies", 1, "--threads", 2)
    assert myelin.status(run)["saved_ticks"] == 1280
    myelin("verify", run)
