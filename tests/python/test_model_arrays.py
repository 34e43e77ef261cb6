"""Values for each neuron go in binary, and a refusal names the script's call."""

import inspect
import io
import re
from pathlib import Path

import myelin
import numpy as np
import pytest
from myelin import _model_files

SIZE = 20_000


def drawn_model():
    rng = np.random.default_rng(1)
    model = myelin.Model()
    module = model.module("m")
    trains = [rng.choice(50, rng.integers(4), replace=False) for _ in range(SIZE)]
    source = module.population("in", SIZE, "SpikeSourceArray", params={"spike_ticks": trains})
    params = {
        "i_offset": rng.uniform(0, 2, 2 * SIZE).astype(">f4")[::2],
        "tau_refrac": rng.integers(5, size=SIZE) * 0.1 * 10,
        "v_thresh": [-50, np.inf] * (SIZE // 2),
    }
    cells = module.population(
        "cells", SIZE, "IF_curr_exp", params=params, initial={"v": rng.integers(-65, -50, SIZE)}
    )
    params["i_offset"][:] = np.nan  # the model has its own copy
    model.project(source, cells, myelin.one_to_one(), weight=1, delay=1)
    return model


def test_arrays_in_binary_give_the_spikes_of_those_in_text(cli, monkeypatch):
    model = drawn_model()
    assert model.save("binary.toml").stat().st_size < 2000
    assert len(np.load("binary-arrays.npy")) > 4 * SIZE
    monkeypatch.setattr(_model_files, "MOST_NUMBERS_IN_TEXT", 10**9)
    assert model.save("text.toml").stat().st_size > 10**6
    for name in ("binary", "text"):
        cli.run(f"{name}.toml", name, 50)
    assert cli.digest("binary") == cli.digest("text")
    assert {row["population"] for row in cli.rows("binary", "spikes")} == {"in", "cells"}


def test_more_values_than_a_model_file_holds_all_arrive():
    model, size = myelin.Model(), 1_000_000
    names = ("v", "v_rest", "v_reset")
    drawn = dict(zip(names, np.random.default_rng(1).uniform(-70, -60, (3, size))))
    start = drawn.pop("v")
    model.probe(
        model.module("m").population("p", size, "IF_curr_exp", params=drawn, initial={"v": start})[-5:]
    )
    with myelin.connect(myelin.run(model, "run", 1, pace=False, threads=1, even=True)) as run:
        (batch,) = run.probes()
    expected = drawn["v_rest"] + (start - drawn["v_rest"]) * np.exp(-1 / 20)
    np.testing.assert_allclose(batch.values[0][0], expected[-5:], rtol=1e-6)


def cells(model, size=3, cell="IF_curr_exp", **params):
    return model.module("other").population("p", size, cell, params=params)


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda m: m.module("empty"), 'module "empty" has no population\n'),
        (lambda m: m.probe("m", "w"), 'probe of "m": .*variable "w"'),
        (lambda m: m.current("m", 1, start=5, stop=2), 'stimulus to "m": stop must be after'),
        (lambda m: m.current("m", {1}), "'set' has no place in a model"),
        (lambda m: m.project("m", "m", "all_to_all", weight=1), 'projection from "m" to "m": .*"delay"'),
        (lambda m: m.project("m", "m", myelin.listed([0, 7], 0, 1, 1)), 'source must be .*"7", in synapse 1'),
        (lambda m: cells(m, cm=[1, True, 1]), 'population "p": cm must be a finite number, not true'),
        (lambda m: cells(m, SIZE, cm=np.arange(SIZE)[::-1]), "cm must be .*not 0, for neuron 19999"),
        (lambda m: cells(m, SIZE, cm=np.ones(SIZE + 1)), "cm must be an array of 20000, .*not 20001"),
        (lambda m: cells(m, SIZE, "SpikeSourceArray", spike_ticks=[[1]] * 9), "not an array of 9"),
        (lambda m: cells(m, SIZE, "SpikeSourceArray", spike_ticks=[[2, 2]] * SIZE), "tick 2 for neuron 0"),
        (lambda m: cells(m, SIZE, "SpikeSourceArray", spike_ticks=[[-1]] * SIZE), "-1, for neuron 0"),
    ],
)
def test_a_refusal_names_the_call(mistake, cause):
    model = myelin.Model()
    model.module("m").population("first", 3, "IF_curr_exp", params={"cm": [1, 2, 3]})
    model.current("m", 1)
    mistake(model)
    model.current("m", 2)
    with pytest.raises(myelin.InputError, match=cause) as refusal:
        myelin.check(model)
    caller = cells if "cells" in mistake.__code__.co_names else mistake
    lines, first = inspect.getsourcelines(caller)
    assert str(refusal.value).startswith(f"{__file__}:{first + len(lines) - 1}: ")
    assert str(refusal.value).endswith(lines[-1].strip())
    assert not re.search("toml|csv|npy", str(refusal.value))


def saved(array, save=np.save):
    save(file := io.BytesIO(), array)
    return file.getvalue()


def test_every_number_type_and_order_is_read_as_numpy_reads_it():
    model, values = myelin.Model(), np.array([-70, -66, 3, 100])
    module = model.module("m")
    types = [
        order + kind
        for order in "<>"
        for kind in ["f8", "f4", "i8", "i4", "i2", "i1", "u8", "u4", "u2", "u1"]
    ]
    arrays = [(abs(values) if "u" in each else values).astype(each) for each in types] + [values[:, None]]
    for index, array in enumerate(arrays):
        with open(f"{index}.npy", "wb") as file:
            np.lib.format.write_array(file, array, version=(1 + index % 3, 0))
        given = {"file": f"{Path.cwd()}/{index}.npy"}
        params = {"v_rest": given, "v_thresh": 200}
        model.probe(module.population(f"p{index}", 4, "IF_curr_exp", params=params, initial={"v": given}))
    with myelin.connect(myelin.run(model, "run", 1, pace=False, threads=1, even=True)) as run:
        (batch,) = run.probes()
    np.testing.assert_allclose(
        [each[0] for each in batch.values.values()], [each.ravel() for each in arrays], atol=1e-4
    )


@pytest.mark.parametrize("order", "CF")
def test_spikes_may_be_rows_of_a_neuron_and_a_tick(order):
    np.save("spikes.npy", np.array([[0, 1], [2, 3], [1, 4], [0, 7]], order=order))
    model = myelin.Model()
    given = {"file": f"{Path.cwd()}/spikes.npy", "range": [1, 4]}
    model.module("m").population("p", 3, "SpikeSourceArray", params={"spike_ticks": given})
    with myelin.connect(myelin.run(model, "run", 9, pace=False, threads=1, even=True)) as run:
        spikes = [spike for batch in run.spikes() for spike in zip(batch.neuron, batch.tick)]
    assert spikes == [(2, 3), (1, 4), (0, 7)]
    np.save("spikes.npy", np.array([[0, 1, 2, 0], [1, 2, 0, 2]], order=order))
    with pytest.raises(myelin.InputError, match=r"a tick in each row, not one of shape \(2, 4\)"):
        myelin.check(model)


@pytest.mark.parametrize(
    ("keys", "content", "cause"),
    [
        ('file = "none"', b"", '"none" cannot be read: No such file'),
        ('file = "."', b"", "cannot be read"),
        ('file = "v"', b"1 2 3 4\n", "not a .npy file"),
        ('file = "v"', bytes(np.ones(8, np.float32)), "type of its numbers is unknown"),
        ('file = "v"', saved(np.ones(4), np.savez), "is an archive"),
        ('file = "v"', saved(np.ones(4))[:-1], "cut short"),
        ('file = "v"', saved(np.ones(4))[:30], "cut short"),
        ('file = "v"', saved(np.ones(4)) * 2, "goes on after its first array"),
        ('file = "v"', saved(np.ones(4, complex)), 'type "<c16"'),
        ('file = "v"', saved(np.ones(4, object)), r'type "\|O"'),
        ('file = "v"', saved(np.ones(4, [("v", float)])), "named fields"),
        ('file = "v"', saved(np.ones((2, 2))), r"flat array, not one of shape \(2, 2\)"),
        ('file = "v"', saved(np.ones(8, np.float32)), "an array of 4, .*not 8 numbers"),
        ('file = "v"', saved(np.array([0, np.nan, 0, 0])), "finite number, not nan, at index 1"),
        ('file = "v", range = [1, 5]', saved(np.ones(4)), "stop of range .* from 1 to 4"),
    ],
    ids=lambda value: "" if isinstance(value, bytes) else None,
)
def test_a_bad_array_file_is_refused(keys, content, cause):
    Path("v").write_bytes(content)
    Path("m.toml").write_text(
        f'[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = 4\ncell = "IF_curr_exp"\n'
        f"initial = {{ v = {{ {keys} }} }}"
    )
    with pytest.raises(myelin.InputError, match=f"m.toml:7: .*{cause}"):
        myelin.check("m.toml")


def test_arrays_past_the_limit_are_refused_before_they_are_read():
    np.lib.format.open_memmap("zeros", "w+", np.float64, (2**24,))
    model = myelin.Model()
    for name in "abcdefghi":
        model.module(name).population(
            "p", 2**24, "IF_curr_exp", params={"cm": {"file": f"{Path.cwd()}/zeros"}}
        )
    with pytest.raises(myelin.InputError, match="limit of 134217728 values"):
        myelin.check(model)
