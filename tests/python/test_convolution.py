"""Convolutions, against the formula in NumPy."""

import re

import myelin
import numpy as np
import pytest
from harness import REPOSITORY
from numpy.lib.stride_tricks import sliding_window_view

AT_ONCE = {"deadline": 0, "delay": 0}
INTEGRATOR = {"tau_m": 1e12, "v_rest": 0, "v_thresh": 1e9}


def conv2d(image, kernel, stride=(1, 1), padding=(0, 0)):
    padded = np.pad(image, [(0, 0), *((each, each) for each in padding)])
    windows = sliding_window_view(padded, kernel.shape[2:], axis=(1, 2))[:, :: stride[0], :: stride[1]]
    return np.einsum("iyxab,oiab->oyx", windows, kernel)


def layer(sources, targets, connect, **keys):
    model = myelin.Model(resets=AT_ONCE)
    eye = model.module("eye").population("on", np.prod(sources), "SpikeSourceArray", shape=sources)
    v1 = model.module("v1", interventions=AT_ONCE)
    maps = v1.population("maps", np.prod(targets), "IF_curr_delta", params=INTEGRATOR, shape=targets)
    model.project(eye, maps, connect, **{"delay": 2, **keys})
    model.sensor("events", eye, kind="spikes", deadline=0, delay=1)
    model.probe(maps)
    return model


def show(run, image):
    run.step(1, {"events": np.flatnonzero(image)})
    run.step(4)


@pytest.mark.parametrize(
    ("sources", "kernel", "stride", "padding"),
    [
        ((2, 30, 41), (8, 2, 7, 7), (1, 1), (0, 0)),
        ((3, 17, 20), (2, 3, 4, 3), (2, 3), (3, 1)),
        ((1, 9, 12), (1, 1, 1, 2), (4, 5), (0, 2)),
        ((40, 6, 5), (30, 40, 3, 3), (1, 1), (1, 1)),  # which goes into a file
    ],
)
def test_it_is_pytorchs_conv2d(sources, kernel, stride, padding):
    random = np.random.default_rng(1)
    image, kernel = random.random(sources) < 0.3, random.normal(size=kernel)
    kernel[random.random(kernel.shape) < 0.1] *= 1e-12
    expected = conv2d(image, kernel, stride, padding)
    model = layer(sources, expected.shape, myelin.convolution(kernel, stride=stride, padding=padding))
    (result,) = myelin.trials(model, 5, variants=[lambda trial: show(trial, image)])
    np.testing.assert_allclose(result.probes[0][-1], expected.ravel(), atol=3e-5)
    assert not result.probes[0][:3].any()
    synapses = model.synapses(0)
    sent = np.bincount(synapses.target, synapses.weight * image.ravel()[synapses.source], expected.size)
    np.testing.assert_allclose(sent, expected.ravel(), atol=3e-5)


KERNEL = np.array([[[1, 0, -1], [2, 0, -2], [1, 0, -1]], [[0, 0.5, 0], [0.5, 0, 0.5], [0, 0.5, 0]]])
IMAGE = np.random.default_rng(2).random((1, 10, 12)) < 0.4
EDGES = conv2d(IMAGE, KERNEL[:, None], padding=(1, 1)).ravel()


def edges():
    return layer((10, 12), (2, 10, 12), myelin.convolution(KERNEL, padding="same"))


def experiment(run):
    show(run, IMAGE)
    run.reset(run.tick())
    run.set_projection(0, run.tick(), scale=2)
    show(run, IMAGE)
    run.reset(run.tick())
    run.set_projection(0, run.tick(), weights=np.abs(edges().synapses(0).weight))
    show(run, IMAGE)


def test_its_weights_can_be_scaled_and_set():
    (result,) = myelin.trials(edges(), 15, variants=[experiment])
    sizes = conv2d(IMAGE, np.abs(KERNEL[:, None]), padding=(1, 1)).ravel()
    np.testing.assert_array_equal(result.probes[0][4::5], [EDGES, 2 * EDGES, sizes])


@pytest.mark.race
def test_a_run_in_parts_its_replay_and_its_fork_have_the_bits_of_a_trial(cli):
    (trial,) = myelin.trials(edges(), 15, variants=[experiment])
    with myelin.start(edges(), "run", 15, pace="lockstep", split=2) as job, job.connect() as run:
        experiment(run)
    myelin.replay("run", "replay")
    myelin.fork("run", "fork", 12, 15, pace=False)
    edited = edges()
    edited.module("more").population("cells", 1, "IF_curr_exp")
    myelin.fork("run", "edited", 12, 15, model=edited, pace=False)
    for folder in ["run", "replay", "fork", "edited"]:
        with myelin.connect(folder) as run:
            values = np.concatenate([each.values[0] for each in run.probes()])
            np.testing.assert_array_equal(values, trial.probes[0][run.info.first_tick :])
            assert run.info.modules[1].populations[0].shape == (2, 10, 12)
            assert (run.synapses(0).weight > 0).all()


@pytest.mark.parametrize(
    ("targets", "connect", "keys", "cause"),
    [
        (
            (2, 10, 12),
            myelin.convolution(KERNEL),
            {},
            "make maps of 8 x 10 from 10 x 12, but the targets' are 10",
        ),
        ((3, 8, 10), myelin.convolution(KERNEL), {}, r"needs the shape \(3, 1, 3, 3\)"),
        ((2, 8, 10), myelin.convolution(KERNEL[None]), {}, r"\(2, 1, 3, 3\), not \(1, 2, 3, 3\)"),
        ((1, 1), myelin.convolution(np.ones((11, 1))), {}, "11 x 1 is larger than the sources' 10 x 12"),
        ((1, 1), myelin.convolution([1, 2]), {}, "a kernel's shape is"),
        ((1, 1), myelin.convolution([[np.nan]]), {}, "a weight of the kernel must be"),
        ((1, 1), myelin.convolution([[1]], stride=0), {}, "stride must be"),
        ((1, 1), myelin.convolution([[1, 1]], padding="same"), {}, "odd sides"),
        ((10, 12), myelin.convolution([[1]]), {"weight": 1}, "weights are its kernel"),
        ((10, 12), myelin.convolution([[1]]), {"delay": myelin.uniform(1, 2)}, "has one delay"),
        ((10, 12), myelin.convolution([[1]]), {"plasticity": myelin.tsodyks()}, "takes no plasticity"),
    ],
)
def test_a_slip_is_refused_with_its_cause(targets, connect, keys, cause):
    with pytest.raises(myelin.InputError, match=cause):
        myelin.trials(layer((10, 12), targets, connect, **keys), 1)


def test_the_manuals_example(capsys):
    page = (REPOSITORY / "docs/guide/convolution.md").read_text()
    exec(re.findall(r"```python\n(.*?)```", page, re.S)[0], {})
    assert capsys.readouterr().out == "{(0, 20)}\n"
