"""What `check` measures, and how the measurement is remembered."""

import json
import os

import pytest
from models import cells, module, noisy_ring, projection, stimulus


@pytest.fixture
def cache(myelin):
    myelin.environment["XDG_CACHE_HOME"] = str(myelin.folder / "cache")
    return myelin.folder / "cache" / "myelin" / "costs"


def check(myelin, model, *options):
    return json.loads(myelin("check", model, "--json", *options).stdout)


def test_the_trial_finds_the_activity_of_a_run(myelin):
    model = myelin.workload("lab", 4000)
    checked = check(myelin, model)
    report = json.loads(myelin("report", myelin.run(model, "run", 1000, "--copies", 1), "--json").stdout)
    assert checked["synaptic_events_per_s"] == pytest.approx(report["synaptic_events"], rel=0.2)
    assert len(checked["modules"]) == 40
    assert checked["cores"] == pytest.approx(sum(one["cores"] for one in checked["modules"].values()))


def test_a_late_burst_that_no_node_can_ride_is_not_feasible(myelin):
    calm = module("m", cells("p", 20_000, "IF_curr_delta", tau_refrac=1))
    calm += projection("m", "m", {"fixed_outdegree": 10_000}, 1e-6, 1)
    burst = stimulus("m", current=100, start=600_000, stop=600_100)
    assert check(myelin, myelin.write(calm))["synaptic_events_per_s"] == 0
    model = myelin.write(calm + burst)
    checked = check(myelin, model, "--threads", 1)
    assert not checked["feasible"]
    # The burst is so rare that it adds little to the whole run.
    assert 1 < checked["floor_s_per_s"] <= checked["wall_s_per_s"] < checked["tick_ms"]
    assert "near tick 6000" in myelin("check", model).stdout


def test_costs_are_remembered_for_any_seed_but_not_for_another_model(myelin, cache):
    first = check(myelin, myelin.write(noisy_ring()))
    (entry,) = cache.iterdir()
    kept = entry.read_bytes()
    myelin.run("model.toml", "run", 32, "--seed", 99)
    assert check(myelin, "model.toml") == first
    assert [file.read_bytes() for file in cache.iterdir()] == [kept]
    check(myelin, myelin.write(noisy_ring(800)))
    assert len(list(cache.iterdir())) == 2


def test_a_trial_on_one_core_does_not_serve_a_command_with_more(myelin, cache):
    model, cores = myelin.write(noisy_ring()), os.sched_getaffinity(0)
    if len(cores) < 2:
        pytest.skip("it needs two cores")
    os.sched_setaffinity(0, {min(cores)})
    try:
        check(myelin, model)
    finally:
        os.sched_setaffinity(0, cores)
    check(myelin, model)
    assert len(list(cache.iterdir())) == 2


def test_a_damaged_or_unwritable_cache_costs_only_time(myelin, cache):
    model = myelin.write(noisy_ring())
    events = check(myelin, model)["synaptic_events_per_s"]
    (entry,) = cache.iterdir()
    sound = entry.read_bytes()
    for damaged in (b"", sound[:50], sound[:-30] + bytes(20) + sound[-10:]):
        entry.write_bytes(damaged)
        assert check(myelin, model)["synaptic_events_per_s"] == events
        assert entry.read_bytes() != damaged
    myelin.environment["XDG_CACHE_HOME"] = str(myelin.folder / model)
    result = myelin("check", model, "--json")
    assert json.loads(result.stdout)["synaptic_events_per_s"] == events
