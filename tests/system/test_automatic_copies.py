"""`--copies auto`: a second copy only stores where its node is full."""

import json
import os
import signal

from models import cells, module, table


def learner(name):
    """Its 2.5 million weights are in pages, and take over half a core in real time on any machine."""
    return module(
        name,
        cells("inputs", 10_000, "SpikeSourcePoisson", rate=200.0),
        cells("cells", 250, "IF_curr_exp", i_offset={"uniform": [0.7, 0.8]}),
    ) + table(
        "projection",
        {
            "from": f"{name}.inputs",
            "to": f"{name}.cells",
            "connect": {"fixed_outdegree": 250},
            "weight": 2e-6,
            "delay": 1,
            "plasticity": {"rule": "stdp", "delay_is": "axonal", "w_max": 4e-6},
        },
    )


OPTIONS = ("--nodes", 3, "--compute-nodes", 2, "--threads", 1, "--split", "off")


def test_second_copies_of_learning_modules_store_and_take_over_after_a_loss(myelin):
    model = myelin.write(learner("left") + learner("right"))
    checked = json.loads(myelin("check", model, *OPTIONS, "--copies", "auto", "--json").stdout)
    assert checked["modules_computed_once"] == ["left", "right"]

    runner = myelin.start(
        "run", model, "--out", "run", "--ticks", 100_000, "--pace", "off", *OPTIONS, "--copies", "auto"
    )
    status = myelin.wait_for_saved("run", 32)
    assert status["modules_computed_once"]
    os.kill(next(node["pid"] for node in status["nodes"] if node["modules"]), signal.SIGKILL)
    myelin.wait_for_saved("run", status["saved_ticks"] + 96)
    myelin("stop", "run")
    runner.wait(status=1)

    report = myelin.report("run")
    assert report["modules_computed_once"] == ["left", "right"]
    assert report["computed_once"] > 0
    myelin("replay", "run", "--out", "again", "--copies", 1, "--split", "off")
    assert myelin.digest("run") == myelin.digest("again")


def test_both_copies_compute_where_there_is_room(myelin):
    model = myelin.write("".join(module(name, cells("cells", 10, "IF_curr_exp")) for name in "ab"))
    assert "modules_computed_once" not in myelin.report(myelin.run(model, "run", 100, "--copies", "auto"))
