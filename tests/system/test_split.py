"""A module in parts is one module to its users, with the same results."""

import json
import signal

import pytest
from models import cells, listed, module, noisy_ring, probe, projection, sources, stimulus, table

SPREAD = {"v": {"uniform": [-65.0, -50.0]}}
# The cuts go through a sensor, probes, spike sources and a list's targets.
MODEL = (
    noisy_ring()
    + module(
        "mixed",
        cells("slow", 300, "IF_cond_exp", SPREAD, i_offset={"normal": [0.8, 0.2]}),
        cells("noise", 900, "SpikeSourcePoisson", rate={"uniform": [5.0, 40.0]}),
        sources("fixed", [3, 90], [4]),
        cells("quick", 200, "Izhikevich", i_offset={"uniform": [0.0, 0.01]}),
    )
    + projection("mixed", "mixed", {"fixed_indegree": 20}, {"lognormal": [0.004, 0.002]}, {"uniform": [1, 3]})
    + projection("eye", "mixed", {"probability": 0.05}, 0.002, 2)
    + projection("mixed", "relay", {"fixed_total": 5000}, 0.01, 1)
    + listed(
        "cortex",
        "mixed",
        [[row % 400, row * 7 % 500, 0.001 * (row % 9 - 3), 1 + row % 4] for row in range(900)],
    )
    + stimulus("mixed", poisson={"rate": 500.0, "weight": 0.002})
    + probe("mixed.quick[190:200]", "u")
    + probe("mixed.slow")
    + table("actuator", {"name": "late", "from": "mixed.quick[100:200]", "channels": 2, "tau": 5.0})
    + table("actuator", {"name": "early", "from": "mixed.slow[0:10]", "channels": 1, "tau": 5.0})
)
NAMES = ["eye", "relay", "cortex", "motor", "mixed"]


def results(myelin, run):
    report = myelin.report(run)
    counts = [report[name] for name in ["spikes", "link_spikes", "synaptic_events"]]
    exports = [myelin.export(run, what) for what in ["spikes", "probes", "actuators", "inputs", "synapses"]]
    return (
        counts,
        exports,
        myelin.digest(run),
        myelin.export(run, "spikes", "--module", "mixed", "--from", 70),
    )


def parts(myelin, run):
    return {part for node in myelin.status(run)["nodes"] for part in node.get("parts", [])}


def test_every_result_is_the_whole_modules_on_any_split(myelin):
    myelin.run(myelin.write(MODEL), "split", 300, "--rover", "--nodes", 4, "--split", 3)
    myelin("replay", "split", "--out", "whole", "--split", "off")
    myelin("replay", "split", "--out", "other", "--split", "mixed=7,eye=2")
    myelin("gather", "split", "--out", "gathered")
    # An actuator reads the whole of `motor`, so it cannot be cut.
    assert len(parts(myelin, "split")) == 12
    assert len(parts(myelin, "other")) == 9
    assert not parts(myelin, "whole")
    expected = results(myelin, "whole")
    assert expected[0][0] > 5000
    for run in ["split", "other", "gathered"]:
        assert results(myelin, run) == expected, run
    myelin("verify", "split", "--rebuild")
    myelin("verify", "gathered")


def test_status_and_overruns_name_whole_modules(myelin):
    myelin("run", myelin.write(MODEL), "--out", "run", "--ticks", 100, "--split", 4, "--link-delay", 10)
    for node in myelin.status("run")["nodes"]:
        assert node["modules"] == [name for name in NAMES if name in node["modules"]]
    overruns = [(row["tick"], row["module"]) for row in myelin.rows("run", "overruns")]
    assert len(overruns) == len(set(overruns)) > 0
    assert {name for _, name in overruns} <= set(NAMES)
    assert "[0:" not in json.dumps(myelin.report("run"))


def test_parts_resume_from_their_checkpoints(myelin):
    model = myelin.write(MODEL)
    command = myelin.start("run", model, "--out", "run", "--ticks", 10**7, "--pace", "off", "--split", 3)
    myelin.wait_for_saved("run", 4500)
    command.signal(signal.SIGINT)
    command.wait(status=1)
    end = myelin.status("run")["saved_ticks"] + 200
    myelin("resume", "run", "--ticks", end)
    myelin("verify", "run", "--rebuild")
    assert myelin.digest("run") == myelin.digest(myelin.run(model, "whole", end, "--split", "off"))


@pytest.mark.parametrize(
    ("split", "complaint"),
    [
        ("0", "from 1 to 256"),
        ("many", "from 1 to 256"),
        ("mixd=2", 'did you mean "mixed"'),
        ("eye=", "from 1 to 256"),
    ],
)
def test_a_bad_split_is_refused(myelin, split, complaint):
    result = myelin("run", myelin.write(MODEL), "--out", "run", "--ticks", 1, "--split", split, status=2)
    assert complaint in result.stderr
    assert not (myelin.folder / "run").exists()
