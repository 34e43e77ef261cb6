"""A connectome's matrices give the run that its projections would, one by one."""

import myelin
import numpy as np
import pytest

REGIONS = 110  # so that the matrices go in binary, and the nodes get a table


def regions():
    model = myelin.Model(seed=3)
    params = {"i_offset": myelin.uniform(0.7, 1.1)}
    return model, [
        model.module(f"r{i}").population("p", 4, "IF_curr_exp", params=params) for i in range(REGIONS)
    ]


def test_matrices_give_the_spikes_of_single_projections(cli):
    rng = np.random.default_rng(1)
    shape = (REGIONS, REGIONS)
    counts = rng.integers(1, 4, shape) * (rng.random(shape) < 0.12)
    weights, delays = rng.normal(0, 0.2, shape), rng.integers(2, 21, shape)
    matrices, cells = regions()
    rule = myelin.fixed_indegree(counts)
    matrices.connectome(
        cells, cells, rule, weight=myelin.normal(weights, 0.01), delay=np.asfortranarray(delays)
    )
    singles, cells = regions()
    for i, j in np.argwhere(counts):
        rule, weight = myelin.fixed_indegree(counts[i, j]), myelin.normal(weights[i, j], 0.01)
        singles.project(cells[i], cells[j], rule, weight=weight, delay=delays[i, j])
    assert matrices.save("matrices.toml").stat().st_size < 40_000
    singles.save("singles.toml")
    for name in ("matrices", "singles"):
        cli.run(f"{name}.toml", name, 100)
    assert cli.digest("matrices") == cli.digest("singles")
    with myelin.connect("matrices") as run:
        assert np.array_equal(run.synapses(1200).weight, singles.synapses(1200).weight)
    assert np.array_equal(matrices.synapses(1200).target, singles.synapses(1200).target)


@pytest.mark.parametrize("order", ["C", "F"])
def test_a_file_has_a_row_for_each_source(cli, order):
    model, cells = regions()
    np.save("delays.npy", np.array([[0, 2, 0], [0, 0, 7]], order=order))
    model.connectome(cells[:2], cells[2:5], myelin.all_to_all(), weight=1, delay={"file": "delays.npy"})
    model.save("model.toml")
    cli.run("model.toml", "run", 10)
    with myelin.connect("run") as run:
        assert [set(run.synapses(index).delay) for index in (0, 1)] == [{2}, {7}]


def test_a_refusal_names_the_call_and_the_pair():
    model, cells = regions()
    with pytest.raises(myelin.InputError, match=r"shape \(2, 3\), not \(3, 2\)"):
        model.connectome(cells[:2], cells[:3], myelin.all_to_all(), weight=np.ones((3, 2)), delay=2)
    model.connectome(
        cells[:2], cells[:2], myelin.all_to_all(), weight=[[0, 1], [1, 0]], delay=[[1, 2], [2.5, 1]]
    )
    with pytest.raises(
        myelin.InputError, match=r'test_connectome.py:\d+: connectome: from "r1.p\[0:4\]" to "r0.*2\.5'
    ):
        model.synapses(0)
