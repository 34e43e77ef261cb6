"""A run's trace, as `report` and `export` give it. The lateness is planted: no network could be in time."""

import json

import pytest
from test_overrun_causes import pinned, ring


@pytest.mark.race  # it judges shares of measured times
def test_a_loop_too_tight_for_its_network_shows_as_a_spell_of_waiting_for_frames(myelin, tmp_path):
    model = pinned("ping", 0) + pinned("pong", 1) + ring(["ping", "pong"], 2)
    myelin("run", myelin.write(model), "--out", "run", "--ticks", 320, "--copies", 1, "--link-delay", 30)
    report = myelin.report("run")
    assert sum(report["late_because"].values()) == report["overrun_ticks"] > 300
    assert report["critical_path_percent"]["frames"] > 50
    assert report["copy_tick_ms"]["frames"] > 5
    assert report["opened_s"]["half"] <= report["opened_s"]["last"] < report["startup_s"]
    assert report["opened_s"]["half"] <= report["built_s"]["last"] < report["startup_s"]
    assert report["finish_half_ms"]["p50"] <= report["finish_last_ms"]["p50"] > 0
    assert report["finish_last_ms"]["count"] == 10
    [machine] = report["machines"]
    assert machine["nodes"] == ["node0", "node1", "node2"]
    assert machine["traffic"]["sent_mb_s"] >= 0 and sum(machine["cores_percent"].values()) > 99
    assert "node0 and 2 more" in myelin("report", "run").stdout

    myelin("export", "run", "trace", "--output", "trace.json")
    events = json.loads((tmp_path / "trace.json").read_text())
    [spell] = [event for event in events if event["name"].startswith("late: ")]
    assert spell["args"] == report["longest_spells"][0]
    names = {event["pid"]: event["args"]["name"] for event in events if event["ph"] == "M"}
    waits = {(names[event["pid"]], event["name"]) for event in events if event.get("cat") == "frames"}
    assert waits == {("node0", "ping waits for pong"), ("node1", "pong waits for ping")}

    window = json.loads(myelin("export", "run", "trace", "--from", 100, "--to", 120).stdout)
    ticks = {event["args"]["tick"] for event in window if "cat" in event}
    assert ticks and ticks <= set(range(100, 120))


def test_an_unpaced_run_has_arms_and_a_tail_too(myelin):
    model = pinned("ping", 0) + pinned("pong", 1) + ring(["ping", "pong"], 20)
    options = ["--ticks", 3072, "--pace", "off", "--link-delay", 10, "--copies", 1, "--arms", "nothing:256:0"]
    myelin("run", myelin.write(model), "--out", "run", *options)
    report = myelin.report("run")
    assert report["arms"] == {"lever": "nothing", "period": 256, "settling": 0}
    assert report["arms_ms_a_tick"]["off"] > 0 and report["arms_cores"]["on"] > 0
    assert report["arms_late_percent"]["pairs"] == 0
    assert report["finish_tail_ms"]["count"] == 96


@pytest.mark.parametrize(
    ("arms", "cause"),
    [
        ("nothing", "LEVER:PERIOD"),
        ("nothin:1000", "nothing"),
        ("nothing:9", "period"),
        ("nothing:900:900", "settling"),
    ],
)
def test_arms_that_compare_nothing_are_refused(myelin, arms, cause):
    model = myelin.write(pinned("ping", 0))
    assert cause in myelin("run", model, "--out", "run", "--ticks", 10, "--arms", arms, status=2).stderr
