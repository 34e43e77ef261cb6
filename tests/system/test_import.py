"""`myelin import` of SONATA networks."""

import csv
import json
import os
import struct
import tomllib

import h5py
import nest
import numpy as np
import pytest
from pyNN import mock
from pyNN.network import Network
from pyNN.serialization import export_to_sonata
from sonata_circuit import Circuit

VIRTUAL = {"model_type": "virtual"}


def point(model="iaf_psc_alpha", **params):
    return {"model_type": "point_neuron", "model_template": f"nest:{model}", "dynamics_params": params}


@pytest.fixture
def circuit(tmp_path):
    return Circuit(tmp_path / "a network")


def imported(myelin, circuit, *options):
    said = myelin("import", circuit.write(), "--out", "model", *options).stderr
    return tomllib.loads((myelin.folder / "model/model.toml").read_text()), said


def rows_of(myelin, name):
    return list(csv.reader((myelin.folder / "model" / name).read_text().splitlines()))[1:]


def array_of(myelin, table):
    return np.load(myelin.folder / "model" / table["file"])[slice(*table["range"])].tolist()


@pytest.mark.parametrize(
    ("model", "params", "weight", "current"),
    [
        ("iaf_psc_alpha", {"tau_m": 22.1, "C_m": 117.0, "E_L": -78.0, "t_ref": 3.0}, 300, 100),
        ("iaf_psc_exp", {"tau_syn_in": 5.0, "V_th": -57.0, "V_reset": -62.0, "V_m": -60.0}, 900, 200),
        ("iaf_psc_delta", {"refractory_input": False, "t_ref": 0.5}, 5, 200),
        ("iaf_cond_exp", {"g_L": 12.0, "E_in": -75.0}, 120, 150),
        ("iaf_cond_alpha", {"E_ex": -5.0, "tau_syn_ex": 0.3}, 80, 150),
        ("aeif_cond_exp", {"a": 2.0, "b": 60.0, "w": 20.0, "t_ref": 2.0}, 300, 400),
        ("izhikevich", {"d": 2.0, "U_m": -14.0}, 10, 3),
    ],
)
def test_an_imported_network_fires_as_in_nest(myelin, circuit, model, params, weight, current):
    rng = np.random.default_rng(1)
    offsets, weights = rng.uniform(0, current, 4), weight * np.array([1, 0.9, 1.1, 1, -0.5, 0.5])
    times = np.arange(0.03, 190, 9.31)
    circuit.nodes("in", [VIRTUAL], [0, 0])
    circuit.nodes(
        "v1", [point(model), point(model, **params)], [0, 1, 0, 1], [{"dynamics_params/I_e": offsets}]
    )
    circuit.edges(
        "in", "v1", [(1, each) for each in range(4)], [{"nsyns": 2}], [0] * 4, [{"syn_weight": weights[:4]}]
    )
    circuit.edges(
        "v1", "v1", [(0, 2), (1, 3)], [{"delay": 0.3}, {"delay": 2.04}], [0, 1], [{"syn_weight": weights[4:]}]
    )
    circuit.spikes("in", [1] * len(times), times[::-1])
    circuit.sets["some"] = {"population": "v1", "node_id": [0, 3]}
    circuit.input("pulse", "current_clamp", "IClamp", "some", amp=current, delay=50, duration=100)
    imported(myelin, circuit)
    myelin.run("model/model.toml", "run", 200, "--threads", 1)
    rows = [row for row in myelin.rows("run", "spikes") if row["population"] == "v1"]

    nest.ResetKernel()
    nest.resolution = 0.1
    source = nest.Create("spike_generator", params={"spike_times": times, "allow_offgrid_times": True})
    cells, recorder = nest.Create(model, 4, {"I_e": offsets}), nest.Create("spike_recorder")
    cells[1::2].set(params)
    for cell, each in zip(cells, weights):
        nest.Connect(source, cell, syn_spec={"weight": 2 * each})
    nest.Connect(cells[:2], cells[2:], "one_to_one", {"weight": weights[4:], "delay": [0.3, 2.04]})
    nest.Connect(cells, recorder)
    for duration, amplitude in [(50, 0), (100, current), (50, 0)]:
        cells.I_e = offsets + amplitude * np.array([1, 0, 0, 1])
        nest.Simulate(duration)
    for neuron, cell in enumerate(cells):
        expected = recorder.events["times"][recorder.events["senders"] == cell.global_id]
        fired = [
            int(row["tick"]) + (int(row["step"]) + 1) / 10 for row in rows if int(row["neuron"]) == neuron
        ]
        assert len(expected) >= 3
        # NEST integrates conductances in another way, which may move a spike to the next step.
        assert fired == pytest.approx(expected, abs=0.11 if "cond" in model else 1e-9)


def test_each_node_keeps_its_values_and_synapses_in_any_layout(myelin, circuit):
    templates = {
        "model_template": [1, 0],
        "@library/model_template": ["pynn:IF_cond_exp", "nest:iaf_psc_delta"],
    }
    groups = [templates, {"dynamics_params/cm": np.float32([0.5, 0.25])}]
    types = [{"model_type": "point_process", "model_template": "pynn:IF_cond_exp", "note": '"two words"'}]
    circuit.nodes("l4 é", types, [0] * 4, groups, node_id=[7, 30, 20, 10])
    kinds = [
        {"syn_weight": 0.5, "receptor_type": "inhibitory"},
        {"syn_weight": 9, "dynamics_params": {"weight": 2}},
    ]
    circuit.nodes("b", [{"model_template": "pynn:IF_curr_exp"}], [0, 0])
    circuit.edges("l4 é", "b", [(30, 1), (7, 0), (10, 0)], kinds, [0, 1, 1], [{}, {"delay": [4.5]}])
    circuit.simulation["conditions"] = {"v_init": -80}
    types_file = circuit.folder / "parts/l4 é.csv"
    types_file.write_text(
        "\ufeff" + types_file.read_text().replace("\n", " \r\n").replace(" p", "   p") + "\n"
    )
    model, _ = imported(myelin, circuit)
    delta, conductance = "l4____iaf_psc_delta", "l4____IF_cond_exp"
    assert [row[1:] for row in rows_of(myelin, "nodes.csv")][:4] == [
        [delta, "0", "7"],
        *([conductance, str(neuron), str(10 + 10 * neuron)] for neuron in range(3)),
    ]
    cells = model["module"][0]["population"][1]
    assert (array_of(myelin, cells["params"]["cm"]), cells["initial"]) == ([0.25, 1, 0.5], {"v": -80})
    assert rows_of(myelin, f"{conductance}.b.csv") == [["2", "1", "-0.5", "1"], ["0", "0", "2", "1"]]
    assert rows_of(myelin, f"{delta}.b.csv") == [["0", "0", "2", "4.5"]]


def small(circuit, **edge):
    circuit.nodes("in", [VIRTUAL], [0, 0])
    circuit.nodes("v1", [point() | {"ei": "e"}, point() | {"ei": "i"}], [0, 0, 1, 0])
    circuit.edges("in", "v1", [(0, 0), (1, 3)], [{"syn_weight": 10, **edge}], [0, 0])


@pytest.mark.parametrize("layout", ["old", "new", "csv"])
def test_no_input_spike_is_lost_and_each_change_is_told(myelin, circuit, layout):
    small(circuit, delay=0.6)
    ids, times = [1, 1, 1, 0, 9], [3.1, 3.2, 3.6, 0, 1]
    circuit.spikes("in", ids, times, old_layout=layout == "old")
    if layout == "csv":
        lines = ["timestamps population node_ids", *(f"{time} in {node}" for time, node in zip(times, ids))]
        (circuit.folder / "spikes.csv").write_text("\n".join(lines))
        circuit.input("trains", "spikes", "csv", "in", input_file="spikes.csv")
    circuit.input("off", "voltage_clamp", "SEClamp", "v1", enabled=False)
    circuit.simulation["reports"] = {"potential": {"cells": "v1"}}
    model, said = imported(myelin, circuit, "--step", 0.5)
    (module,) = model["module"]  # a delay under 1 ms needs both in one
    assert array_of(myelin, module["population"][0]["params"]["spike_ticks"]) == [0, 0, 1, 3, 1, 3.5, 1, 4]
    for change in (
        "nearest step (2 times)",
        "free step (3 times)",
        "outside its node_set",
        '"potential" is left out',
    ):
        assert change in said


def test_a_clamp_reaches_the_union_of_its_node_sets_once(myelin, circuit):
    small(circuit)
    circuit.sets = {
        "e": {"ei": "e"},
        "first": {"population": "v1", "node_id": 0},
        "all": ["e", "first", "all"],
    }
    circuit.input("pulse", "current_clamp", "IClamp", "all", amp=190, delay=0.3, duration=8)
    circuit.input(
        "typed", "current_clamp", "IClamp", {"node_type_id": 101}, amp=[-5], delay=[1], duration=[1]
    )
    assert [tuple(each.values()) for each in imported(myelin, circuit)[0]["stimulus"]] == [
        ("v1.v1[0:2]", 0.19, 0.3, 8.3),
        ("v1.v1[3:4]", 0.19, 0.3, 8.3),
        ("v1.v1[2:3]", -0.005, 1, 2),
    ]


def refusal(myelin, config):
    said = myelin("import", config, "--out", "model", status=2).stderr
    assert not (myelin.folder / "model").exists()
    return said


def test_all_that_cannot_be_taken_is_named_at_once(myelin, circuit):
    types = [point(V_min=-80), point("ht_neuron"), {"model_type": "biophysical"}, VIRTUAL]
    circuit.nodes("v1", types, [0, 1, 2, 2, 3])
    kinds = [
        {"model_template": "stdp_synapse"},
        {"weight_function": "gaussianLL"},
        {"dynamics_params": {"receptor_type": 2}},
        {"dynamics_params": {"tau": 2}},
        {"syn_weight": 1, "delay": 300},
        {},
    ]
    circuit.edges("v1", "v1", [(0, 0)] * 6 + [(0, 4)], kinds, [*range(6), 5])
    circuit.input("field", "extracellular_stimulation", "xstim", "v1")
    circuit.spikes("v1", [0, 4], [1.0, -1.0])
    circuit.simulation["run"] |= {"dt": 0.001, "tstart": 5}
    said = refusal(myelin, circuit.write())
    for cause in [
        '"V_min"', '"nest:ht_neuron"', '"biophysical" (2 times)', '"stdp_synapse"', '"gaussianLL"',
        "receptor_type 2", '"tau"', "to 255 ms", "syn_weight that is missing", "virtual node as the target",
        '"xstim"', "not virtual", "negative", "--step", "tstart",
    ]:  # fmt: skip
        assert cause in said


@pytest.mark.parametrize(
    ("file", "place", "content", "cause"),
    [
        ("config.json", None, "{,}", "config.json: is not JSON"),
        ("config.json", None, "{}", 'neither "networks" nor "network"'),
        ("config.json", None, '{"network": "$A", "manifest": {"$A": "$A"}}', "stands for itself"),
        ("config.json", None, '{"network": "$A"}', "$A, which the manifest lacks"),
        ("parts/v1.h5", None, "text", "v1.h5: cannot be read: it is no whole HDF5 file"),
        ("parts/v1.csv", None, "node_type_id,model_type\n", "v1.csv:1: the header has no"),
        ("parts/v1.csv", None, "node_type_id a b\n100 1\n", "v1.csv:2: the row has 2 fields"),
        ("parts/v10.json", None, '{"V_reset": 0}', 'nodes "v1", in Myelin\'s names and units: v_reset'),
        ("parts/v10.json", None, '{"C_m": "large"}', "cm must be a finite number"),
        ("v1", "nodes/v1/node_type_id", [100, 100, 100, 7], "node_type_id 7, which"),
        ("v1", "nodes/v1/node_id", [0, 1, 3, 3], "node_id 3 twice"),
        ("v1", "nodes/v1/0/dynamics_params/C_m", [1.0], "C_m has 1 values for 4 rows"),
        ("v1", "nodes/v1/node_group_index", [0, 1, 2, -1], "not -1"),
        ("v1", "nodes/v1/node_id", [0, 1, 2, 4], 'target_node_id has the node 3, which "v1" lacks'),
        ("in_to_v1", "edges/in_to_v1/source_node_id", [0, 1], 'no attribute "node_population"'),
        ("in_to_v1", "edges/in_to_v1/0/delay", [[1, 2], [3, 4]], "delay must have one dimension"),
    ],
)
def test_a_broken_file_is_named(myelin, circuit, file, place, content, cause):
    small(circuit)
    config = circuit.write()
    if place is None:
        (circuit.folder / file).write_text(content)
    else:
        with circuit.open(file) as hdf5:
            hdf5.pop(place, None)
            hdf5[place] = content
    assert cause in refusal(myelin, config)


def test_a_folder_with_files_is_left_alone(myelin, circuit):
    small(circuit)
    assert "new or empty" in myelin("import", circuit.write(), "--out", circuit.folder, status=2).stderr
    assert not (circuit.folder / "model.toml").exists()


def test_names_that_look_like_numbers_or_formulas_stay_names(myelin, circuit):
    circuit.nodes("1", [VIRTUAL | {"population": "1"}], [0])
    circuit.nodes("2", [VIRTUAL], [0])
    circuit.nodes("-A1", [point() | {"layer": layer} for layer in ("2/3", "4", "inf", "5")], range(4))
    (circuit.folder / "spikes.csv").write_text("timestamps population node_ids\n1 1 0\n5 2 0\n")
    circuit.input("trains", "spikes", "csv", "1", input_file="spikes.csv")
    circuit.input(
        "pulse", "current_clamp", "IClamp", {"layer": ["2/3", "4", "inf"]}, amp=1, delay=1, duration=1
    )
    model, _ = imported(myelin, circuit)
    assert array_of(myelin, model["module"][0]["population"][0]["params"]["spike_ticks"]) == [0, 0.9]
    assert [each["to"] for each in model["stimulus"]] == ["_A1._A1[0:3]"]


def test_a_refusal_shows_the_control_characters_of_a_name(myelin, circuit):
    small(circuit)
    with circuit.open("v1") as file:
        file.create_group("nodes/\x1b[2J")
    assert "nodes/\\x1b[2J" in refusal(myelin, circuit.write())


def test_edges_need_no_types(myelin, circuit):
    small(circuit)
    circuit.networks["edges"][0]["edge_types_file"] = ""
    with circuit.open("in_to_v1") as file:
        file["edges/in_to_v1/edge_type_id"][:] = -1
        file["edges/in_to_v1/0/syn_weight"] = [1000, 2000]
    imported(myelin, circuit)
    assert rows_of(myelin, "in.v1.csv") == [["0", "0", "1", "1"], ["1", "3", "2", "1"]]


def test_edges_that_are_listed_twice_are_not_doubled(myelin, circuit):
    small(circuit)
    circuit.networks["edges"] *= 2
    assert "in_to_v1 is listed twice" in refusal(myelin, circuit.write())


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "is empty"),
        (b"timestamps node_ids Population\n1 0 other\n", '"Population" in lower case'),
        (b"timestamps node_ids\r1 0\r5 1\r", "carriage return"),
        (b"timestamps node_ids timestamps\n1 0 2\n", '"timestamps" twice'),
    ],
)
def test_a_spike_file_is_not_misread(myelin, circuit, content, cause):
    small(circuit)
    (circuit.folder / "spikes.csv").write_bytes(content)
    circuit.input("trains", "spikes", "csv", "in", input_file="spikes.csv")
    assert cause in refusal(myelin, circuit.write())


def test_a_damaged_heap_of_texts_is_refused_without_a_crash(myelin, circuit):
    small(circuit)
    file = circuit.folder / "parts/in_to_v1.h5"
    whole = file.read_bytes()
    # The text "in" is kept as its length, the heap's address and its index there.
    place = struct.pack("<IQ", 2, whole.index(b"GCOL"))
    file.write_bytes(whole.replace(place + struct.pack("<I", 1), place + struct.pack("<I", 2**31)))
    assert "source_node_id cannot be read: it is damaged" in refusal(myelin, circuit.write())


def test_oversized_text_is_refused_unread(myelin, circuit):
    small(circuit)
    with circuit.open("v1") as file:
        file.create_dataset("nodes/v1/0/model_template", (10**8,), "S60000", chunks=(1,))
    assert "bytes of text, and the limit is" in refusal(myelin, circuit.write())


def test_a_network_that_pynn_exported_comes_in_whole(myelin):
    mock.setup()
    cells = mock.Population(200, mock.IF_cond_exp(cm=0.25, tau_m=np.arange(1.0, 201)), label="exc")
    weights = np.random.default_rng(1).uniform(size=(200, 200))
    synapses = mock.Projection(
        cells, cells, mock.AllToAllConnector(), mock.StaticSynapse(weight=weights, delay=1)
    )
    export_to_sonata(Network(cells, synapses), str(myelin.folder / "net"))
    myelin("import", "net/circuit_config.json", "--out", "model")
    params = tomllib.loads((myelin.folder / "model/model.toml").read_text())["module"][0]["population"][0][
        "params"
    ]
    source, target, weight, _ = np.array(rows_of(myelin, "exc.exc.csv"), float).T
    np.testing.assert_allclose(weight, weights[source.astype(int), target.astype(int)], rtol=1e-6)
    assert (params["cm"], array_of(myelin, params["tau_m"])) == (0.25, list(range(1, 201)))


def test_a_parameter_that_nest_would_not_get_is_told(myelin, circuit):
    circuit.nodes("v1", [point() | {"C_m": 100}], [0])
    assert '"C_m" is left out' in imported(myelin, circuit)[1]


@pytest.mark.parametrize("way", ["storage", "link", "soft link", "virtual"])
def test_a_dataset_leads_to_no_other_file(myelin, circuit, tmp_path, way):
    small(circuit)
    private = str(tmp_path / "private.h5")
    with h5py.File(private, "w") as file:
        file["secret"] = [1.0, 2.0]
    with circuit.open("in_to_v1") as file:
        group = file["edges/in_to_v1/0"]
        if way == "storage":
            group.create_dataset("syn_weight", (2,), "u1", external=[(private, 0, 2)])
        elif way == "link":
            group["syn_weight"] = h5py.ExternalLink(private, "secret")
        elif way == "soft link":
            file["door"] = h5py.ExternalLink(private, "/")
            group["syn_weight"] = h5py.SoftLink("/door/secret")
        else:
            layout = h5py.VirtualLayout((2,), "f8")
            layout[:] = h5py.VirtualSource(private, "secret", (2,))
            group.create_virtual_dataset("syn_weight", layout)
    assert "another file" in refusal(myelin, circuit.write())


def test_a_file_outside_the_folder_is_told_and_a_pipe_refused(myelin, circuit, tmp_path):
    small(circuit)
    file = circuit.folder / "parts/v10.json"
    moved = file.rename(tmp_path / "cell.json")
    os.mkfifo(file)
    assert "is a pipe" in refusal(myelin, circuit.write())
    file.unlink()
    file.symlink_to(moved)
    assert f"read from {tmp_path.resolve()}, outside" in imported(myelin, circuit)[1]


def test_values_that_a_file_only_claims_are_not_read(myelin, circuit):
    small(circuit)
    with circuit.open("v1") as file:
        file.create_dataset("nodes/v1/0/dynamics_params/C_m", (10**8,), "f8", fillvalue=250)
        file["nodes/v1/node_group_index"][3] = 10**8 - 1
    assert "claims more values" in refusal(myelin, circuit.write())


def test_a_compressed_file_of_alike_nodes_is_read(myelin, circuit):
    circuit.nodes("v1", [VIRTUAL], [0])
    with circuit.open("v1") as file:
        del file["nodes/v1"]
        file.create_dataset("nodes/v1/node_type_id", data=np.full(200_000, 100, "u1"), compression="gzip")
    assert "200000 neurons" in imported(myelin, circuit)[1]


def test_an_endless_line_is_refused(myelin, circuit):
    small(circuit)
    (circuit.folder / "parts/v1.csv").write_text("a" * 2**21)
    assert "bytes in a line" in refusal(myelin, circuit.write())


def test_the_files_are_merged_and_all_that_is_unused_is_named(myelin, circuit):
    small(circuit, colour="red")
    with circuit.open("v1") as file:
        file["nodes/v1/0/x"] = np.zeros(4)
    del circuit.simulation["inputs"]
    circuit.simulation["run"]["n_runs"] = 2
    config = circuit.write()
    clamp = {"input_type": "current_clamp", "module": "IClamp", "amp": 5, "delay": 1, "duration": 1}
    outer = {
        "run": {"dt": 0.5},
        "conditions": {"v_init": -61},
        "inputs": {"a": clamp | {"node_set": "v1", "noise": 1}},
    }
    config.write_text(json.dumps(json.loads(config.read_text()) | outer))
    said = myelin("import", config, "--out", "model").stderr
    model = tomllib.loads((myelin.folder / "model/model.toml").read_text())
    assert (model["step"], len(model["stimulus"])) == (0.1, 1)
    assert model["module"][1]["population"][0]["initial"] == {"v": -61}
    assert {line for line in said.splitlines() if "not used" in line} == {
        '"config.json": not used: "inputs.a.noise", "run"',
        '"simulation.json": not used: "run.n_runs"',
        'edges "in_to_v1": not used: "colour"',
        'nodes "v1": not used: "ei", "x"',
    }
    assert "v_init, which BMTK ignores" in said


def test_inputs_are_bmtks_or_the_difference_is_told(myelin, circuit):
    small(circuit)
    circuit.input("steps", "current_clamp", "IClamp", "v1", amp=[300, 350], delay=[0, 50], duration=[150, 10])
    circuit.spikes("in", [0], [5.0])
    circuit.simulation["inputs"]["trains"]["use_parrot_neurons"] = True
    model, said = imported(myelin, circuit)
    assert [tuple(each.values())[1:] for each in model["stimulus"]] == [(0.3, 0, 50), (0.35, 50, 60)]
    assert array_of(myelin, model["module"][0]["population"][0]["params"]["spike_ticks"]) == [0, 5]
    assert "BMTK skips it" in said
    assert "a step before they do in BMTK" in said


@pytest.mark.parametrize(
    ("nodes", "neurons"),
    [
        ("all", "0:3"),
        ([1, 2], "1:3"),
        ({"opsin": False}, "0:1"),
        ({"lit": True}, "2:3"),
        ([0, {"opsin": 7}], "0:1"),
    ],
)
def test_node_sets_are_bmtks(myelin, circuit, nodes, neurons):
    types = [point() | {"opsin": opsin} for opsin in (False, True)]
    circuit.nodes("v1", types, [0, 1, 1], [{"lit": [False, False, True]}])
    circuit.input("pulse", "current_clamp", "IClamp", nodes, amp=1, delay=1, duration=1)
    model, said = imported(myelin, circuit)
    assert [each["to"] for each in model["stimulus"]] == [f"v1.v1[{neurons}]"]
    assert ("select no node" in said) == (nodes == [0, {"opsin": 7}])


def test_an_edges_own_values_come_before_its_types_file(myelin, circuit):
    small(circuit, dynamics_params={"weight": 1, "delay": 1})
    (circuit.folder / "own").mkdir()
    (circuit.folder / "own/in_to_v10.json").write_text('{"weight": 2000, "delay": 9}')
    circuit.networks["edges"][0]["populations"] = {"in_to_v1": {"synaptic_models_dir": "own"}}
    with circuit.open("in_to_v1") as file:
        file["edges/in_to_v1/0/delay"] = [2, 3]
    assert "weight is that of the type's JSON file, as in NEST" in imported(myelin, circuit)[1]
    assert rows_of(myelin, "in.v1.csv") == [["0", "0", "2", "2"], ["1", "3", "2", "3"]]


@pytest.mark.parametrize("weights", [[4000, 6000], [1000, 1000]])
def test_an_edges_own_parameter_comes_first_and_is_named_if_it_differs(myelin, circuit, weights):
    small(circuit)
    with circuit.open("in_to_v1") as file:
        file["edges/in_to_v1/0/syn_weight"] = [1000, 1000]
        file["edges/in_to_v1/0/dynamics_params/weight"] = weights
    said = imported(myelin, circuit)[1]
    assert ("dynamics_params/weight, which differs from its syn_weight" in said) == (weights[0] != 1000)
    assert [float(row[2]) for row in rows_of(myelin, "in.v1.csv")] == [weight / 1000 for weight in weights]


def test_gap_junctions_and_other_kinds_of_population_are_refused(myelin, circuit):
    small(circuit, is_gap_junction=True)
    circuit.nodes("glia", [point()], [0])
    circuit.networks["nodes"][2]["populations"] = {"glia": {"type": "astrocyte"}}
    circuit.networks["gap_juncs"] = [{"gap_juncs_file": "gaps.h5"}]
    said = refusal(myelin, circuit.write())
    for cause in ("a gap junction (2 times)", "gap_juncs", '"astrocyte"'):
        assert cause in said


def test_pandas_index_shifts_no_spike(myelin, circuit):
    small(circuit)
    (circuit.folder / "spikes.csv").write_text(" timestamps population node_ids\n0 5.0  1\n1 7.0 in 1\n")
    circuit.input("trains", "spikes", "csv", "in", input_file="spikes.csv")
    model, _ = imported(myelin, circuit)
    assert array_of(myelin, model["module"][0]["population"][0]["params"]["spike_ticks"]) == [1, 4.9, 1, 6.9]


def test_a_space_before_the_header_shifts_no_spike(myelin, circuit):
    small(circuit)
    (circuit.folder / "spikes.csv").write_text(" timestamps node_ids population\n5.0 1 in\n7.0 1  in\n")
    circuit.input("trains", "spikes", "csv", "in", input_file="spikes.csv")
    model, _ = imported(myelin, circuit)
    assert array_of(myelin, model["module"][0]["population"][0]["params"]["spike_ticks"]) == [1, 4.9, 1, 6.9]


def test_a_table_that_reads_with_and_without_an_index_is_refused(myelin, circuit):
    small(circuit)
    (circuit.folder / "spikes.csv").write_text(" timestamps node_ids weight\n5.0 1 0 \n7.0 1 0 \n")
    circuit.input("trains", "spikes", "csv", "in", input_file="spikes.csv")
    assert "spikes.csv:1: the first column may be an index" in refusal(myelin, circuit.write())


def test_an_edge_takes_false_as_text_and_nan_as_no_value(myelin, circuit):
    small(circuit, dynamics_params={"weight": 2000, "delay": 9})
    with circuit.open("in_to_v1") as file:
        file["edges/in_to_v1/0/is_gap_junction"] = ["False", "False"]
        file["edges/in_to_v1/0/syn_weight"] = [float("nan"), 3000]
    imported(myelin, circuit)
    assert rows_of(myelin, "in.v1.csv") == [["0", "0", "2", "9"], ["1", "3", "3", "9"]]
