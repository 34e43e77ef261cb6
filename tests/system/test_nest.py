"""Models without randomness, on real nodes, against real NEST."""

import random
from collections import Counter
from itertools import pairwise

import pytest
from models import cells, listed, module, probe, projection, sources, stimulus
from nest_reference import Reference

DELAYS = [*range(1, 21), 255]

# For each cell, a weight that makes it fire from rest, and a current that keeps it firing.
KICKS = {"IF_curr_delta": 20.0, "IF_curr_exp": 18.0, "IF_curr_alpha": 30.0, "Izhikevich": 110.0}
DRIVES = {"IF_curr_delta": 1.1, "IF_curr_exp": 1.1, "IF_curr_alpha": 1.1, "Izhikevich": 0.007}


def step_and_neuron(row, steps):
    step = int(row["tick"]) * steps + int(row.get("step", 0))
    return step, row["module"], row["population"], int(row["neuron"])


def simulate(myelin, text, ticks, *options):
    """Myelin's spikes, and the reference."""
    myelin.run(myelin.write(text), "run", ticks, "--threads", 2, *options)
    rows = myelin.rows("run", "spikes")
    reference = Reference(text, ticks)
    spikes = [step_and_neuron(row, reference.model.steps) for row in rows]
    if reference.model.steps > 1:
        spikes.sort(key=lambda spike: spike[0])  # a tick's rows go by neuron
    return spikes, reference


def same_spikes(myelin, text, ticks, *options):
    spikes, reference = simulate(myelin, text, ticks, *options)
    assert spikes == reference.spikes()
    return spikes


def count(spikes, module_name):
    return sum(spike[1] == module_name for spike in spikes)


def irregular(rng, trains, ticks, rate_hz):
    return [rng.sample(range(ticks), ticks * rate_hz // 1000) for _ in range(trains)]


@pytest.mark.parametrize("cell", KICKS)
def test_cell_with_current_excitation_and_inhibition(myelin, cell):
    rng = random.Random(1)
    rows = [
        [source, target, rng.uniform(-0.1, 0.15) * KICKS[cell], rng.randint(1, 9)]
        for source in range(6)
        for target in range(8)
    ]
    text = (
        module("input", sources("trains", *irregular(rng, 6, 400, 40)))
        + module("driven", cells("cells", 8, cell, i_offset=DRIVES[cell]))
        + module("follower", cells("cells", 8, cell))
        + listed("input", "driven", rows)
        + projection("driven", "follower", "one_to_one", KICKS[cell], 3)
    )
    spikes = same_spikes(myelin, text, 400)
    assert count(spikes, "driven") > 40
    assert count(spikes, "follower") > 40


@pytest.mark.parametrize("cell", KICKS)
@pytest.mark.parametrize("copies", [1, 2])
def test_every_delay_across_modules_and_within_one(myelin, cell, copies):
    """Each delay has a link of its own, so it is also that link's lookahead."""
    own = cells("near", len(DELAYS), cell)
    text = module("sender", sources("trigger", [0, 61, 130, 131, 287]), cells("relay", 1, cell), own)
    text += "".join(module(f"after{delay}", cells("cell", 1, cell)) for delay in DELAYS)
    text += projection("sender.trigger", "sender.relay", "one_to_one", KICKS[cell], 1)
    text += listed("sender.relay", "sender.near", [[0, i, KICKS[cell], d] for i, d in enumerate(DELAYS)])
    for delay in DELAYS:
        text += projection("sender.relay", f"after{delay}", "one_to_one", KICKS[cell], delay)
    spikes = same_spikes(myelin, text, 600, "--nodes", 4, "--copies", copies)
    firsts = [min(tick for tick, name, *_ in spikes if name == f"after{delay}") for delay in DELAYS]
    assert [first - firsts[0] + 1 for first in firsts] == DELAYS


@pytest.mark.parametrize("delay", [1, 2])
@pytest.mark.parametrize("cell", ["IF_curr_delta", "IF_curr_exp"])
def test_tight_loop_between_two_modules(myelin, cell, delay):
    fast = {"tau_syn_E": 0.5} if cell == "IF_curr_exp" else {}
    kick = 45.0 if fast else 20.0
    text = (
        module("ping", sources("serve", [4]), cells("cell", 1, cell, **fast))
        + module("pong", cells("cell", 1, cell, **fast))
        + projection("ping.serve", "ping.cell", "one_to_one", kick, 1)
        + projection("ping.cell", "pong", "one_to_one", kick, delay)
        + projection("pong", "ping", "one_to_one", kick, delay)
    )
    spikes = same_spikes(myelin, text, 500, "--copies", 1, "--link-delay", "0.1+0.3")
    assert count(spikes, "pong") > 80


@pytest.mark.parametrize("cell", ["IF_curr_delta", "IF_curr_exp"])
def test_refractoriness(myelin, cell):
    periods = [0.0, 0.1, 1.0, 2.0, 2.5, 7.0]
    text = (
        module("input", sources("trains", range(10, 90), range(150, 250, 3)))
        + module("cells", *(cells(f"p{i}", 1, cell, tau_refrac=period) for i, period in enumerate(periods)))
        + projection("input", "cells", "all_to_all", KICKS[cell], 2)
    )
    spikes = same_spikes(myelin, text, 300)
    for index, shortest in enumerate([1, 2, 2, 3, 4, 8]):
        ticks = [tick for tick, _, population, _ in spikes if population == f"p{index}"]
        assert min(later - tick for tick, later in pairwise(ticks)) == shortest


def test_every_neuron_fires_at_once(myelin):
    size = 3000
    text = (
        module("all", cells("cells", size, "IF_curr_delta", tau_refrac=0.0))
        + module("mirror", cells("cells", size, "IF_curr_delta", tau_refrac=0.0))
        + module("counter", cells("reached", 1, "IF_curr_delta"), cells("missed", 1, "IF_curr_delta"))
        + stimulus("all", current=20.0, start=30, stop=40)
        + projection("all", "mirror", "one_to_one", 20.0, 2)
        # These two tell whether exactly `size` spikes arrive in a tick.
        + projection("mirror", "counter.reached", "all_to_all", 15 / (size - 0.5), 5)
        + projection("mirror", "counter.missed", "all_to_all", 15 / (size + 0.5), 5)
    )
    spikes = same_spikes(myelin, text, 70)
    assert count(spikes, "all") == count(spikes, "mirror") == 10 * size
    assert (37, "counter", "reached", 0) in spikes
    assert (37, "counter", "missed", 0) not in spikes


def test_silent_and_unconnected_modules(myelin):
    text = (
        module("silent", cells("cells", 5, "IF_curr_exp"))
        + module("listener", cells("cells", 5, "IF_curr_exp", i_offset=0.9))
        + module("alone", cells("cells", 2, "IF_curr_delta", i_offset=1.3))
        + module("idle", cells("cells", 2, "Izhikevich"), sources("never", [], []))
        + projection("silent", "listener", "all_to_all", 30.0, 1)
        + projection("listener", "silent", "all_to_all", -1.0, 1)
    )
    spikes = same_spikes(myelin, text, 5000)
    assert {spike[1] for spike in spikes} == {"listener", "alone"}


@pytest.mark.parametrize("cell", KICKS)
def test_stimulus_windows(myelin, cell):
    drive = DRIVES[cell]
    text = (
        module("a", sources("left_out", [7]), cells("cells", 6, cell))
        + module("b", cells("cells", 2, cell, i_offset=drive))
        + stimulus("a.cells[0:2]", current=3 * drive, start=20, stop=60)
        + stimulus("a.cells[1:4]", current=2 * drive, start=45, stop=75, every=100)
        + stimulus("a.cells[4:5]", current=40 * drive, start=0, stop=1, every=33)
        + stimulus("a", current=drive, start=300)
        + stimulus("b", current=-drive, start=90, stop=210)
    )
    spikes = same_spikes(myelin, text, 400)
    assert {spike[3] for spike in spikes if spike[1:3] == ("a", "cells")} == set(range(6))


def test_probes(myelin):
    text = (
        module("input", sources("trains", [9, 40, 41, 100], [20, 70]))
        + module("delta", cells("cells", 2, "IF_curr_delta", {"v": -55.0}, i_offset=0.9, tau_refrac=3.0))
        + module("exp", cells("cells", 2, "IF_curr_exp", i_offset=0.9, tau_syn_E=20.0, tau_syn_I=2.0))
        + module("izhikevich", cells("cells", 2, "Izhikevich", {"u": -12.0}, i_offset=0.005, d=8.0))
        + probe("izhikevich", "u")
    )
    for name in ["delta", "exp", "izhikevich"]:
        text += listed("input", name, [[0, 0, 1.5, 3], [1, 0, -2.5, 1], [1, 1, 0.25, 12]]) + probe(name)
    spikes, reference = simulate(myelin, text, 150)
    assert spikes == reference.spikes()
    values = {
        (int(row["tick"]), row["module"], row["population"], int(row["neuron"]), row["variable"]): row[
            "value"
        ]
        for row in myelin.rows("run", "probes")
    }
    assert len(values) == 150 * 8
    assert {key: float(value) for key, value in values.items()} == pytest.approx(reference.probes(), abs=0.02)


@pytest.mark.parametrize("cell", ["IF_cond_exp", "IF_cond_alpha", "EIF_cond_exp_isfa_ista"])
def test_conductance_probes(myelin, cell):
    text = (
        module("input", sources("trains", [9, 40, 41, 100], [20, 70]))
        + module("probed", cells("cells", 2, cell, tau_syn_E=2.0, tau_syn_I=6.0))
        + listed("input", "probed", [[0, 0, 0.01, 3], [1, 0, -0.03, 1], [1, 1, 0.02, 12]])
        + probe("probed", "gsyn_exc")
        + probe("probed", "gsyn_inh")
    )
    expected = simulate(myelin, text, 150, "--split", 2)[1].probes()
    rows = myelin.rows("run", "probes")
    assert len(rows) == len(expected)
    for row in rows:
        nanosiemens = expected[int(row["tick"]), "probed", "cells", int(row["neuron"]), row["variable"]]
        assert float(row["value"]) == pytest.approx(nanosiemens / 1000, abs=1e-5)


@pytest.mark.parametrize("tau_syn", [0.2, 1.0, 5.0])
@pytest.mark.parametrize("cell", ["IF_cond_exp", "IF_cond_alpha", "EIF_cond_exp_isfa_ista"])
def test_conductance_cell_rates(myelin, cell, tau_syn):
    rng = random.Random(2)
    ticks, size, trains = 4000, 20, 40
    scale = {"IF_cond_exp": 0.04, "IF_cond_alpha": 0.015}.get(cell, 0.035) / tau_syn
    params = {"tau_syn_E": tau_syn, "tau_syn_I": 2 * tau_syn, "tau_refrac": 2.0}
    text = module("input", sources("trains", *irregular(rng, trains, ticks, 30)))
    for name, strength in [("weak", 1.0), ("strong", 3.0)]:
        rows = [
            [
                source,
                target,
                strength * scale * rng.uniform(0.5, 1.5) * (1 if source % 5 else -1),
                1 + source % 4,
            ]
            for source in range(trains)
            for target in range(size)
        ]
        text += module(name, cells("cells", size, cell, **params)) + listed("input", name, rows)
    spikes, reference = simulate(myelin, text, ticks)
    expected = Counter(spike[1] for spike in reference.spikes())
    assert min(expected.values()) > 500
    assert Counter(spike[1] for spike in spikes) == pytest.approx(expected, rel=0.02)


def between_ticks(rng, trains, ticks, rate_hz, steps):
    return [
        [tick + rng.randrange(steps) / steps for tick in train]
        for train in irregular(rng, trains, ticks, rate_hz)
    ]


def random_rows(rng, sources, targets, weight, delays, steps):
    return [
        [source, target, rng.uniform(-1, 1.2) * weight, rng.choice(delays) / steps]
        for source in range(sources)
        for target in range(targets)
    ]


@pytest.mark.parametrize("steps", [4, 10])
@pytest.mark.parametrize("cell", KICKS)
def test_recurrent_network_at_a_fine_step(myelin, cell, steps):
    rng = random.Random(3)
    ticks, size, weight = 400, 12, 0.05 * KICKS[cell]
    params = {"i_offset": DRIVES[cell]} | ({"d": 8.0} if cell == "Izhikevich" else {"tau_refrac": 1.15})
    text = (
        f"step = {1 / steps}"
        + module("input", sources("trains", *between_ticks(rng, 6, ticks, 40, steps)))
        + module("a", cells("cells", size, cell, **params))
        + module("b", cells("cells", size, cell, **params))
        + listed("input", "a", random_rows(rng, 6, size, 2 * weight, range(steps, 9 * steps), steps))
        + listed("a", "a", random_rows(rng, size, size, weight, range(1, 2 * steps), steps))
        + listed("a", "b", random_rows(rng, size, size, weight, range(steps, 255 * steps), steps))
        + listed("b", "a", random_rows(rng, size, size, weight, range(steps, 2 * steps), steps))
    )
    spikes = same_spikes(myelin, text, ticks)
    assert min(count(spikes, "a"), count(spikes, "b")) > 80
    assert {spike[0] % steps for spike in spikes if spike[1] == "b"} == set(range(steps))


@pytest.mark.parametrize("cell", ["IF_cond_exp", "IF_cond_alpha", "EIF_cond_exp_isfa_ista"])
def test_conductance_cells_at_a_fine_step(myelin, cell):
    """Both sides integrate these approximately, so a few spikes may fall in a neighbouring step."""
    rng = random.Random(4)
    text = (
        "step = 0.1"
        + module("input", sources("trains", *between_ticks(rng, 30, 1000, 30, 10)))
        + module("a", cells("cells", 12, cell, tau_syn_E=2.0, tau_syn_I=4.0, tau_refrac=2.0))
        + listed("input", "a", random_rows(rng, 30, 12, 0.06, range(10, 50), 10))
    )
    spikes, reference = simulate(myelin, text, 1000)
    ours, theirs = ({(s[0], s[3]) for s in each if s[1] == "a"} for each in (spikes, reference.spikes()))
    near = {(step + shift, neuron) for step, neuron in theirs for shift in (-1, 0, 1)}
    assert len(theirs) > 200
    assert len(ours) == pytest.approx(len(theirs), rel=0.005)
    assert len(ours & near) >= 0.99 * len(ours)
    assert len(ours & theirs) >= 0.95 * len(ours)


def test_windows_and_probes_at_a_fine_step(myelin):
    text = (
        "step = 0.1"
        + module(
            "a", sources("train", [3.4, 9.9]), cells("exp", 2, "IF_curr_exp"), cells("cond", 1, "IF_cond_exp")
        )
        + projection("a.train", "a.cond", "all_to_all", 0.02, 0.3)
        + stimulus("a.exp[0:1]", current=9.0, start=1.3, stop=4.1, every=7.7)
        + probe("a.exp")
        + "every = 0.1"
        + probe("a.cond")
        + "every = 2.5"
    )
    spikes, reference = simulate(myelin, text, 30)
    assert spikes == reference.spikes()
    assert count(spikes, "a") > 5
    values = {(*step_and_neuron(row, 10), "v"): float(row["value"]) for row in myelin.rows("run", "probes")}
    assert len(values) == 2 * 300 + 12
    assert values == pytest.approx(reference.probes(), abs=1e-3)
