"""Modules that are large enough to be computed in slices, on real threads and processes that fail."""

import os
import signal

import myelin
import numpy as np
import pytest

CELLS, PIXELS, STEP, STEPS = 80_000, 5000, 25, 40
SENSOR_DELAY = 3


def two_large_modules():
    model = myelin.Model(seed=11)
    sheets = []
    for name in "ab":
        module = model.module(name, interventions={"deadline": 0, "delay": 2})
        pixels = module.population("pixels", PIXELS, "SpikeSourceArray")
        noise = module.population("noise", 4096, "SpikeSourcePoisson", params={"rate": 5})
        cells = module.population(
            "cells", CELLS, "IF_curr_exp", params={"cm": 0.25}, initial={"v": myelin.uniform(-65, -50)}
        )
        model.poisson(cells, rate=1900, weight=0.02)
        model.project(cells, cells, myelin.fixed_outdegree(1000), weight=-0.0005, delay=myelin.uniform(2, 6))
        for sources in (pixels, noise):
            model.project(sources, cells, myelin.fixed_outdegree(100), weight=0.02, delay=2)
        timing = {"deadline": 0, "delay": SENSOR_DELAY}
        model.sensor(f"{name}_events", pixels, kind="spikes", **timing)
        model.sensor(f"{name}_rates", noise, kind="rate", channels=4, gain=20, **timing)
        model.sensor(f"{name}_currents", cells, channels=4, gain=0.02, **timing)
        model.actuator(f"{name}_out", cells, channels=4, tau=10)
        for first in (0, CELLS - 4):
            model.probe(cells[first : first + 4], "v")
        sheets.append(cells)
    for source, target in (sheets, reversed(sheets)):
        model.project(source[-3000:], target, myelin.fixed_outdegree(50), weight=0.01, delay=3)
    return model


def drive(out, hurt, **options):
    """Gives the events that it sent to `a`, as tick and pixel, and what every step returned."""
    draw, events, outputs = np.random.default_rng(4), [], []
    job = myelin.start(two_large_modules(), out, STEP * STEPS, pace="lockstep", **options)
    with job, job.connect() as run:
        for step in range(STEPS):
            samples = {}
            for name in "ab":
                # Most ticks have none, since only those may overlap.
                for kind in ("events", "rates", "currents"):
                    values = [int(draw.integers(PIXELS))] if kind == "events" else draw.random(4).tolist()
                    samples[f"{name}_{kind}"] = [values if draw.random() < 0.1 else None for _ in range(STEP)]
                run.set(f"{name}.cells[100:35000]", run.tick() + 7, v=-60 - step % 5)
                run.silence(f"{name}.cells[30000:39000]", run.tick() + 13, until=run.tick() + 20)
            sent = enumerate(samples["a_events"], run.tick())
            events += [(tick, sample[0]) for tick, sample in sent if sample]
            if hurt and step == 12:
                victims = sorted(run.status()["nodes"], key=lambda node: len(node["computes"]))
            if hurt and step in (12, 28):
                os.kill(victims.pop()["pid"], signal.SIGKILL)
            outputs.append({name: values.tolist() for name, values in run.step(STEP, samples).items()})
    return events, outputs


@pytest.mark.parametrize(("copies", "split"), [(1, "off"), (2, "off"), (2, "a=2")])
def test_slices_through_kills_and_loss_give_the_record_of_one_thread(cli, copies, split):
    _, calm = drive("calm", False, threads=1, copies=1, split=split)
    events, outputs = drive("hurt", True, nodes=4, threads=3, copies=copies, split=split, link_loss=0.02)
    assert outputs == calm and any(outputs[-1]["a_out"])
    assert cli.digest("hurt") == cli.digest("calm")
    with myelin.connect("hurt") as run:
        fired = [each for batch in run.spikes("a") for each in zip(batch.tick, batch.neuron, strict=True)]
    assert [(tick - SENSOR_DELAY, neuron) for tick, neuron in fired if neuron < PIXELS] == [
        (tick, pixel) for tick, pixel in events if tick + SENSOR_DELAY < STEP * STEPS
    ]
    # A node that an invariant ends is started again, and the record would not show it.
    logs = [path.read_text() for path in (run.path / "logs").iterdir()]
    assert len(logs) == 4 and not any("[critical]" in log for log in logs)
