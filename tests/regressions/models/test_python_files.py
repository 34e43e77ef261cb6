"""What the model builder and the exporters write is what they were given, or nothing."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import h5py
import myelin
import myelin.nwb
import numpy as np
import pytest

EXPORT = """
import myelin.nwb
with myelin.connect("run") as run:
    try:
        myelin.nwb.write(run, "disk/run.nwb")
    except OSError as error:
        print(error.errno)
"""


def spike_times(path):
    with h5py.File(path) as file:
        return file["units/spike_times"][:]


def test_an_nwb_export_to_a_disk_that_fills_leaves_the_earlier_file():
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("this user cannot make mount namespaces")
    model = myelin.Model()
    model.module("v1").population("exc", 500, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 3)})
    with myelin.connect(myelin.run(model, "run", 5000, pace=False, threads=1)) as run:
        myelin.nwb.write(run, "good.nwb")
    right = spike_times("good.nwb")
    os.mkdir("disk")
    script = (
        'mount -t tmpfs -o size="$1" none disk && cp good.nwb disk/run.nwb && "$2" -c "$3" '
        "&& cp disk/run.nwb after.nwb && test $(ls disk) = run.nwb"
    )
    # Full while the file is laid out, while spikes are sorted, while they are written, and never.
    for bytes_a_spike in (0.2, 8, 18, 22, 40):
        size = os.path.getsize("good.nwb") + int(bytes_a_spike * len(right))
        command = ["unshare", "-rm", "sh", "-c", script, "sh", str(size), sys.executable, EXPORT]
        export = subprocess.run(command, capture_output=True, text=True, check=False)
        assert export.returncode == 0, export.stderr
        assert np.array_equal(spike_times("after.nwb"), right)
        assert export.stdout.strip() == ("" if bytes_a_spike == 40 else str(errno.ENOSPC))


def model_of(*rules):
    model = myelin.Model()
    cells = model.module("m").population("p", 2, "IF_curr_exp")
    for rule in rules:
        model.project(cells, cells, rule)
    return model


def first_weight(file):
    with myelin.connect(myelin.run(file, f"{file}-run", 32, pace=False, threads=1)) as run:
        return float(run.synapses(0).weight[0])


def test_editing_synapses_does_not_change_an_earlier_projection():
    synapses = myelin.listed([0, 1], [1, 0], [0.5, 0.25], 2)
    model = model_of(synapses)
    synapses.weight[:] *= -2
    assert model.synapses(0).weight.tolist() == [0.5, 0.25]


def test_models_with_similar_names_keep_their_own_synapses():
    weights = {"gain0.1": 1, "gain0.2": 2, "gain0.1.toml": 3, "gain0": 4}
    for name, weight in weights.items():
        model_of(myelin.listed(0, 1, weight, 1)).save(name)
    assert {name: first_weight(name) for name in weights} == pytest.approx(weights, rel=1e-3)


def test_saving_does_not_replace_a_file_that_the_model_reads():
    model_of(myelin.listed(0, 1, 1, 1), myelin.listed(0, 1, 2, 1)).save("net.toml")
    model = model_of(myelin.from_file("net-projection-1.csv"), myelin.listed(0, 1, 3, 1))
    with pytest.raises(myelin.InputError, match="which this model reads"):
        model.save("net.toml")
    assert model.synapses(0).weight.tolist() == [2]


def test_a_failed_save_leaves_the_earlier_synapses():
    model_of(myelin.listed(0, 1, 1, 1)).save("net.toml")
    before = {each: each.read_bytes() for each in Path().iterdir()}
    words = myelin.Synapses(*np.array([["not"], ["numbers"], ["at"], ["all"]]))
    with pytest.raises((TypeError, ValueError)):
        model_of(myelin.listed(0, 1, 2, 1), words).save("net.toml")
    assert {each: each.read_bytes() for each in Path().iterdir()} == before


@pytest.mark.parametrize("make", [myelin.listed, myelin.Synapses])
def test_masks_are_not_taken_for_numbers(make):
    ones = np.ones(2)
    with pytest.raises(myelin.InputError, match="masked"):
        make(ones, ones, np.ma.masked_greater([0.5, 9], 1), ones)
    with pytest.raises(myelin.InputError, match="not a mask"):
        make(np.array([True, False]), ones, ones, ones)


def test_a_parameter_may_be_any_array_without_a_mask():
    class Series:
        def __array__(self, dtype=None, copy=None):
            return np.array([0.5, 0.25])

    model = myelin.Model()
    module = model.module("m")
    with pytest.raises(myelin.InputError, match="masked"):
        module.population("p", 2, "IF_curr_exp", params={"cm": np.ma.masked_greater([0.5, 9], 1)})
    module.population("p", 2, "IF_curr_exp", params={"cm": Series()})
    assert "0.25" in model.save("model.toml").read_text()


@pytest.mark.parametrize("upright", [["weight"], ["delay"], ["source", "target"]])
def test_a_listed_column_may_stand_upright(upright):
    columns = {"source": [0, 1, 2], "target": [2, 0, 1], "weight": [0.5, 1.5, 2.5], "delay": [1, 2, 3]}
    synapses = myelin.listed(**columns | {name: np.c_[columns[name]] for name in upright})
    assert {name: getattr(synapses, name).tolist() for name in columns} == columns
