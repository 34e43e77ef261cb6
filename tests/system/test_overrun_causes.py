"""`report` must name what was planted to make ticks late. Each is far greater than a machine's noise."""

import os
import signal
import time

from models import cells, module, projection, stimulus, table


def pinned(name, node, neurons=100):
    spare = (node + 1) % 3
    header = table("module", {"name": name, "nodes": [f"node{node}", f"node{spare}"]})
    return header + cells("cells", neurons, "IF_curr_exp", {"v": {"uniform": [-65.0, -50.0]}}, cm=0.25)


def ring(names, delay):
    following = names[1:] + names[:1]
    return "".join(projection(a, b, {"fixed_outdegree": 1}, 0.001, delay) for a, b in zip(names, following))


def chief_cause(myelin):
    report = myelin.report("run")
    causes = report["overrun_causes"]
    assert 0 < sum(cause["late_ticks"] for cause in causes) <= report["overrun_ticks"]
    return {key: value for key, value in causes[0].items() if key != "late_ticks"}


def test_an_oversized_module_is_named_and_not_those_that_wait_for_it(myelin):
    model = pinned("before", 0) + pinned("giant", 1, 100_000) + pinned("after", 2)
    model += ring(["before", "giant", "after"], 8) + stimulus("giant", current=1.5)
    model += projection("giant", "giant", {"fixed_outdegree": 2000}, 0.0001, 1)
    myelin("run", myelin.write(model), "--out", "run", "--ticks", 200, "--copies", 1, "--threads", 1)
    assert set(myelin.report("run")["most_overruns"]) == {"before", "giant", "after"}
    assert chief_cause(myelin) == {"cause": "slow_module", "module": "giant", "node": "node1"}


def test_a_paused_node_is_named(myelin):
    names = ["a", "b", "c"]
    model = "".join(pinned(name, node) for node, name in enumerate(names)) + ring(names, 20)
    run = myelin.start("run", myelin.write(model), "--out", "run", "--ticks", 100_000, "--copies", 1)
    status = myelin.wait_for_saved("run", 200)
    node = next(node for node in status["nodes"] if "input_leader" not in node["roles"])
    os.kill(node["pid"], signal.SIGSTOP)
    time.sleep(0.5)
    os.kill(node["pid"], signal.SIGCONT)
    myelin.wait_for_saved("run", myelin.status("run")["saved_ticks"] + 1000)
    myelin("stop", "run")
    run.process.wait()
    assert chief_cause(myelin) == {"cause": "stalled_node", "node": node["name"]}


def test_a_loop_too_tight_for_the_network_is_named(myelin):
    model = (
        pinned("ping", 0)
        + pinned("pong", 1)
        + pinned("listener", 2)
        + module("alone", cells("c", 1, "IF_curr_exp"))
    )
    model += ring(["ping", "pong"], 2) + projection("pong", "listener", {"fixed_outdegree": 1}, 0.001, 1)
    myelin("run", myelin.write(model), "--out", "run", "--ticks", 300, "--copies", 1, "--link-delay", 20)
    cause = chief_cause(myelin)
    assert cause["cause"] == "slow_link" and {cause["from"], cause["to"]} == {"ping", "pong"}
    report = myelin.report("run")
    [loop] = report["late_loops"]
    assert (loop["modules"], loop["reach_ms"]) == (["ping", "pong"], 6)
    assert report["overrun_ticks"] / 2 < loop["late_ticks"] <= report["overrun_ticks"]
    assert report["round_trip_ms"]["p50"] >= 40
    assert "modules ping -> pong, reach_ms 6" in myelin("report", "run").stdout
