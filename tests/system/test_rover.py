"""The rover as a client process. No test depends on how many of its samples were in time."""

import json
import os
import signal

from harness import wait_until
from models import cells, module

MODEL = """
seed = 3

[[module]]
name = "eye"
[[module.population]]
name = "cells"
size = 64
cell = "IF_curr_exp"

[[module]]
name = "legs"
[[module.population]]
name = "cells"
size = 64
cell = "IF_curr_exp"
params = { i_offset = { uniform = [0.9, 1.3] } }

[[projection]]
from = "eye"
to = "legs"
connect = "one_to_one"
weight = 1.0
delay = 2

[[sensor]]
name = "range"
to = "eye"
channels = 8
gain = 3.0
deadline = 5
delay = 20

[[actuator]]
name = "wheels"
from = "legs"
channels = 2
tau = 30.0
"""
BODY = ["x_m", "y_m", "heading_rad", "distance_m", "collisions", "contact_ticks"]


def figures(myelin, run):
    return json.loads((myelin.folder / run / "rover.json").read_text())


def drive(myelin, run):
    """All that must be the same for two runs in lockstep."""
    body = [figures(myelin, run)[key] for key in BODY]
    return body, (myelin.folder / run / "rover_path.csv").read_text(), myelin.digest(run)


def rover_pid(myelin):
    def find():
        return next((pid for pid, words in myelin.processes().items() if words[1:2] == ["rover"]), None)

    return wait_until(find, "the rover runs")


def start(myelin, run, ticks, *options):
    return myelin.start("run", myelin.write(MODEL), "--out", run, "--ticks", ticks, "--rover", *options)


def logged(myelin, run, status):
    return [int(row["tick"]) for row in myelin.rows(run, "inputs") if row["status"] == status]


def test_lockstep_gives_the_same_drive_on_any_placement(myelin):
    model = myelin.write(MODEL)
    myelin.run(model, "a", 3000, "--rover")
    myelin.run(model, "b", 3000, "--rover", "--nodes", 4, "--copies", 1, "--link-delay", "0.2+0.5")
    myelin.run(model, "blind", 3000)
    assert drive(myelin, "a") == drive(myelin, "b")
    assert figures(myelin, "a")["distance_m"] > 1
    assert myelin.digest("a") != myelin.digest("blind")
    assert logged(myelin, "a", "accepted")[:2980] == list(range(2980))


def test_lockstep_does_not_deadlock_at_the_shortest_sensor_delay(myelin):
    model = myelin.write(MODEL.replace("deadline = 5\ndelay = 20", "deadline = 0\ndelay = 1"))
    myelin.run(model, "run", 500, "--rover")
    assert logged(myelin, "run", "accepted")[:499] == list(range(499))


def test_lockstep_drive_survives_a_killed_rover_and_a_resume(myelin):
    myelin.run(myelin.write(MODEL), "calm", 20000, "--rover")
    command = start(myelin, "rough", 15000, "--pace", "off", "--link-delay", "1")
    myelin.wait_for_saved("rough", 500)
    os.kill(rover_pid(myelin), signal.SIGKILL)
    command.wait()
    myelin("resume", "rough", "--ticks", 20000)
    assert drive(myelin, "rough") == drive(myelin, "calm")


def test_a_paused_rover_still_sends_every_tick_and_counts_as_the_log_does(myelin):
    command = start(myelin, "run", 6000)
    saved = myelin.wait_for_saved("run", 500)["saved_ticks"]
    pid = rover_pid(myelin)
    os.kill(pid, signal.SIGSTOP)
    myelin.wait_for_saved("run", saved + 1000)
    os.kill(pid, signal.SIGCONT)
    command.wait()

    accepted, late = logged(myelin, "run", "accepted"), logged(myelin, "run", "late")
    answered = sorted(accepted + late)
    assert answered == list(range(answered[0], answered[-1] + 1))
    assert answered[0] < saved < saved + 1000 < answered[-1]
    rover = figures(myelin, "run")
    assert (rover["samples_accepted"], rover["samples_late"]) == (len(accepted), len(late))
    assert late
    gaps = [after - before - 1 for before, after in zip([-1, *accepted], [*accepted, 6000])]
    assert rover["longest_gap_ticks"] == max(gaps)
    assert myelin.report("run")["actuator_lateness_ms"]["max"] == rover["actuator_lateness_ms"]["max"]


def test_the_rover_drives_on_when_the_leader_dies(myelin):
    command = start(myelin, "run", 5000)
    myelin.wait_for_saved("run", 500)
    pid = rover_pid(myelin)
    os.kill(myelin.leader("run")["pid"], signal.SIGKILL)
    myelin.wait_for_saved("run", 2000)
    assert rover_pid(myelin) == pid
    command.wait()
    rover = figures(myelin, "run")
    assert rover["samples_accepted"] + rover["samples_late"] > 4000
    assert rover["actuator_ticks"] > 4000
    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run")


def test_after_a_resume_the_rover_goes_on_from_where_it_stood(myelin):
    start(myelin, "run", 1500).wait()
    before = figures(myelin, "run")
    path = (myelin.folder / "run" / "rover_path.csv").read_text()
    myelin("resume", "run", "--ticks", 3000)
    after = figures(myelin, "run")
    assert after["distance_m"] > before["distance_m"] > 0
    assert after["actuator_lateness_ms"]["count"] > before["actuator_lateness_ms"]["count"] + 1000
    assert after["samples_accepted"] == len(logged(myelin, "run", "accepted")) > before["samples_accepted"]
    longer = (myelin.folder / "run" / "rover_path.csv").read_text()
    assert longer.startswith(path) and longer != path


def test_a_second_rover_is_refused(myelin):
    start(myelin, "run", 600_000)
    wait_until((myelin.folder / "run" / "rover.json").exists, "the rover drives")
    assert "a rover already" in myelin("rover", "run", status=2).stderr


def test_a_finished_run_keeps_its_rover_files(myelin):
    start(myelin, "run", 500).wait()
    before = figures(myelin, "run")
    myelin("rover", "run")
    assert figures(myelin, "run") == before


def test_a_model_without_wheels_is_refused_before_anything_starts(myelin):
    model = myelin.write(MODEL.replace('"wheels"', '"arms"'))
    assert "wheels" in myelin("run", model, "--out", "run", "--ticks", 100, "--rover", status=2).stderr
    assert not (myelin.folder / "run").exists()


def test_the_wheels_follow_no_value_before_it_is_due(myelin):
    # The legs take no input, so they compute the whole lead ahead of the clock.
    model = module("eye", cells("cells", 8, "IF_curr_exp"))
    model += module("legs", cells("cells", 2, "SpikeSourceArray", spike_ticks=[[999], [999]]))
    model += MODEL[MODEL.index("[[sensor]]") :].replace("tau = 30.0", "tau = 1000.0")
    command = myelin.start(
        "run", myelin.write(model), "--out", "run", "--ticks", 10**7, "--rover", "--lead", 200
    )

    def path_once_moved():
        file = myelin.folder / "run" / "rover_path.csv"
        rows = [line.split(",") for line in file.read_text().split("\n")[1:-1]] if file.exists() else []
        return [int(row[0]) for row in rows if row[1:] != rows[0][1:]]

    assert wait_until(path_once_moved, "the rover has moved")[0] > 1000
    myelin("stop", "run")
    command.process.wait()
