"""The models in examples/published/ give the results that they state."""

import importlib
import re
import subprocess
import sys

import myelin
import numpy as np
import pytest
from harness import REPOSITORY

EXAMPLES = REPOSITORY / "examples" / "published"


def figures(example, *options, out="run"):
    """The numbers on each line that the example prints, by the line's label."""
    command = [sys.executable, EXAMPLES / f"{example}.py", "--out", out, *options]
    lines = (line.split(":") for line in subprocess.check_output(command, text=True).splitlines())
    return {label: [float(number) for number in re.findall(r"\d[\d.]*", text)] for label, text in lines}


def test_the_basal_ganglia_rest_within_their_accepted_rates():
    hz = figures("basal_ganglia")
    accepted = {
        "MSN": (0, 1),
        "FSI": (7.8, 14),
        "STN": (15.2, 22.8),
        "GPe": (55.7, 74.5),
        "GPi": (59.1, 79.5),
    }
    for nucleus, (least, most) in accepted.items():
        assert least < hz[nucleus][0] < most, nucleus


def test_inhibitory_plasticity_balances_the_network_as_in_brian2():
    found = figures("vogels_balance")
    assert found["before"][0] == pytest.approx(164.4, rel=0.02) and found["before"][1] < 0.05
    assert found["after"] == pytest.approx([8.7, 0.86], rel=0.1)


@pytest.mark.race
def test_the_triplet_rule_fits_the_pairings_as_well_as_published():
    assert figures("triplet_pairing")["error"] == pytest.approx([0.34], abs=0.03)


def test_the_hodgkin_huxley_network_sustains_brian2s_irregular_activity():
    hz, variation = figures("hodgkin_huxley")["cells"]
    # Brian2's mean over eight seeds, and three of their standard deviations.
    assert hz == pytest.approx(34.9, abs=6.9) and variation == pytest.approx(1.94, abs=0.11)


def test_the_cerebellar_cortex_rests_within_the_published_spread():
    hz = figures("cerebellar_cortex", "--ticks", "1000")
    spread = {
        "granule": (3.4, 3.4),
        "golgi": (11, 5.4),
        "purkinje": (47, 1.1),
        "basket": (16, 7.7),
        "stellate": (13, 11),
    }
    for cells, (mean, deviation) in spread.items():
        assert abs(hz[cells][0] - mean) < min(deviation, 0.6 * mean), cells


def test_its_cells_have_the_published_rhythms_without_input(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLES)
    example = importlib.import_module("cerebellar_cortex")
    model = myelin.Model(seed=1, step=0.1)
    params = {key: np.repeat(values, 10) for key, values in example.PARAMS.items()}
    model.module("slice").population("cells", 50, "E-GLIF", params=params)
    trains = example.spike_trains(myelin.run(model, "run", 10_000, pace=False), 0, 10_000)["cells"]
    hz = example.rates(trains, 10_000).reshape(5, 10).mean(axis=1)
    assert hz == pytest.approx([0, 12.8, 45.6, 9.51, 9.51], rel=0.05)


def test_the_cerebellum_learns_to_steer_the_arm():
    found = figures("cerebellar_arm", "--lockstep", "--width", "10", "--trials", "20")
    errors = [found[f"trial {trial}"][0] for trial in range(1, 21)]
    assert np.mean(errors[-4:]) < 0.75 * np.mean(errors[:4])


def test_the_arm_is_also_steered_by_the_clock(cli):
    assert 0 < figures("cerebellar_arm", "--width", "10", "--trials", "1")["trial 1"][0] < 1
    with myelin.connect("run") as run:
        assert run.info.paced and run.report()["inputs_accepted"] > 0
