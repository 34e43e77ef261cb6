"""Values for each neuron go in binary, and a refusal names the script's call."""

import inspect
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
    assert Path("binary-arrays.f64").exists()
    monkeypatch.setattr(_model_files, "_MOST_NUMBERS_IN_TEXT", 10**9)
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
    assert not re.search("toml|csv|f64", str(refusal.value))


@pytest.mark.parametrize(
    ("keys", "content", "cause"),
    [
        ('file = "none"', b"", '"none" cannot be read: No such file'),
        ('file = "."', b"", "cannot be read"),
        ('file = "v.npy"', b"", "NumPy's header"),
        ('file = "v"', b"1 2 3 4", "not made of 8-byte numbers"),
        ('file = "v"', np.ones(4, np.float32), "an array of 4, .*not 2 numbers of 8 bytes"),
        ('file = "v"', np.ones(4, np.int64), "seems to hold integers"),
        ('file = "v", range = [1, 5]', np.ones(5, np.int64), "seems to hold integers"),
        ('file = "v"', np.array([0, np.nan, 0, 0]), "finite number, not nan, at index 1"),
        ('file = "v", range = [1, 5]', np.ones(4), "stop of range .* from 1 to 4"),
    ],
)
def test_a_bad_array_file_is_refused(keys, content, cause):
    Path("v").write_bytes(bytes(content))
    Path("m.toml").write_text(
        f'[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = 4\ncell = "IF_curr_exp"\n'
        f"initial = {{ v = {{ {keys} }} }}"
    )
    with pytest.raises(myelin.InputError, match=f"m.toml:7: .*{cause}"):
        myelin.check("m.toml")


def test_arrays_past_the_limit_are_refused_before_they_are_read():
    with open("zeros", "wb") as file:
        file.truncate(8 * 2**24)
    model = myelin.Model()
    for name in "abcdefghi":
        model.module(name).population(
            "p", 2**24, "IF_curr_exp", params={"cm": {"file": f"{Path.cwd()}/zeros"}}
        )
    with pytest.raises(myelin.InputError, match="limit of 134217728 values"):
        myelin.check(model)
