"""SONATA, Neo and NWB, each read back by its own library."""

import collections
import json
import os
import signal
import subprocess
import threading
from datetime import UTC, datetime
from pathlib import Path

import h5py
import libsonata
import myelin
import myelin.neo
import myelin.nwb
import neo
import numpy as np
import pynwb
import pytest
from harness import wait_until
from networks import exported_spikes, exported_values, feed, loop_model

RECORDED = {("eye", "noise"): 30, ("eye", "cells"): 20, ("motor", "silent"): 3, ("motor", "out"): 20}
UNITS = [(*population, neuron) for population, size in RECORDED.items() for neuron in range(size)]


@pytest.fixture
def run():
    with myelin.connect(myelin.run(loop_model(), "run", 1000, pace=False)) as connection:
        yield connection


def times_by_unit(cli, *options):
    times = collections.defaultdict(list)
    for tick, *unit in exported_spikes(cli, "run", *options):
        times[tuple(unit)].append(tick + 1.0)
    assert times
    return times


def probed_u(cli, *options):
    rows = [row for row in cli.rows("run", "probes", *options) if row["variable"] == "u"]
    return np.array([row["value"] for row in rows], np.float32).reshape(-1, 3)


def test_libsonata_reads_the_report(cli, run):
    cli.export("run", "spikes", "--format", "sonata", "--output", "spikes.h5")
    reader = libsonata.SpikeReader("spikes.h5")
    assert sorted(reader.get_population_names()) == sorted(".".join(name) for name in RECORDED)
    rows = exported_spikes(cli, "run")
    for name in RECORDED:
        population = reader[".".join(name)]
        assert (population.sorting, population.time_units) == ("by_time", "ms")
        assert population.get() == [(row[3], row[0] + 1) for row in rows if row[1:3] == name]
    with h5py.File("spikes.h5") as file:
        assert (file.attrs["magic"], list(file.attrs["version"])) == (0x0A7A, [0, 1])

    cli.export(
        "run", "spikes", "--format=sonata", "--output=spikes.h5", "--module=motor", "--from=100", "--to=200"
    )
    part = libsonata.SpikeReader("spikes.h5")
    assert sorted(part.get_population_names()) == ["motor.out", "motor.silent"]
    assert part["motor.out"].get() == [
        (row[3], row[0] + 1) for row in rows if row[2] == "out" and 100 <= row[0] < 200
    ]


def test_sonata_follows_a_live_run_through_many_batches(cli):
    model = myelin.Model()
    model.module("m").population("p", 1500, "SpikeSourcePoisson", params={"rate": 1000})
    with myelin.start(model, "run", 2000):
        cli.export("run", "spikes", "--format", "sonata", "--output", "spikes.h5", "--follow")
    spikes = libsonata.SpikeReader("spikes.h5")["m.p"].get_dict()
    np.testing.assert_array_equal(spikes["node_ids"], np.tile(np.arange(1500), 2000))
    np.testing.assert_array_equal(spikes["timestamps"], np.repeat(np.arange(1, 2001), 1500))


def test_a_sonata_export_that_fails_keeps_the_earlier_file(cli, run):
    assert "--output" in cli("export", "run", "spikes", "--format", "sonata", status=2).stderr
    Path("spikes.h5").write_text("earlier")
    script = 'trap "" XFSZ; ulimit -f 20; exec "$0" export run spikes --format sonata --output spikes.h5'
    result = subprocess.run(["sh", "-c", script, cli.program], capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (1, "myelin: cannot write the SONATA file: File too large\n")
    assert sorted(os.listdir()) == ["run", "spikes.h5"] and Path("spikes.h5").read_text() == "earlier"


def test_neo_has_a_train_for_each_recorded_neuron(cli, run):
    (segment,) = myelin.neo.block(run).segments
    expected = times_by_unit(cli)
    assert [
        tuple(train.annotations[key] for key in ("module", "population", "neuron"))
        for train in segment.spiketrains
    ] == UNITS
    assert [train.rescale("ms").magnitude.tolist() for train in segment.spiketrains] == [
        expected[unit] for unit in UNITS
    ]
    assert (segment.spiketrains[0].t_start, segment.spiketrains[0].t_stop) == (0, 1000)
    u, v, _ = segment.analogsignals
    np.testing.assert_array_equal(u.magnitude, probed_u(cli))
    assert (u.name, u.times[0], u.times[-1]) == ("u", 1, 1000)
    assert v.array_annotations["population"].tolist() == ["silent"] * 3 + ["out"] * 20


def test_neo_segments_tile_a_window(cli, run):
    segments = list(myelin.neo.segments(run, 300, modules="motor", start=250, stop=5000))
    spans = [(int(each.spiketrains[0].t_start), int(each.spiketrains[0].t_stop)) for each in segments]
    assert spans == [(250, 550), (550, 850), (850, 1000)]
    last = np.concatenate([segment.spiketrains[-1].magnitude for segment in segments])
    assert last.tolist() == times_by_unit(cli, "--from", 250)["motor", "out", 19]
    assert not any(len(train) for train in myelin.neo.block(run, start=2000).segments[0].spiketrains)
    with pytest.raises(myelin.InputError, match="unknown module"):
        myelin.neo.segments(run, 100, modules="v1")


@pytest.mark.parametrize("in_memory", [50, 1 << 21])
def test_nwb_of_a_live_closed_loop_is_valid_and_complete(cli, monkeypatch, in_memory):
    monkeypatch.setattr("myelin._by_neuron.SPIKES_IN_MEMORY", in_memory)
    with myelin.start(loop_model(), "run", 10_000_000) as job, job.connect() as run:
        accepted = feed(run, 50)
        stop = accepted[-1] + 100
        wait_until(lambda: run.saved() >= stop, "the samples have acted")
        myelin.nwb.write(run, "run.nwb", start=10, stop=stop, lab="Ours")
        job.stop()
    assert pynwb.validate(path="run.nwb") == []
    window = ("--from", 10, "--to", stop)
    expected = times_by_unit(cli, *window)
    with pynwb.NWBHDF5IO("run.nwb") as io:
        file = io.read()
        assert file.lab == "Ours"
        assert list(zip(*(file.units[column][:] for column in ("module", "population", "neuron")))) == UNITS
        for index, unit in enumerate(UNITS):
            np.testing.assert_allclose(file.units["spike_times"][index] * 1000, expected[unit])
        probe = file.acquisition["probe_0"]
        np.testing.assert_array_equal(probe.data[:], probed_u(cli, *window))
        assert (probe.starting_time, probe.rate, probe.unit) == (0.011, 1000, "mV/ms")
        muscle = exported_values(cli.rows("run", "actuators", *window))
        np.testing.assert_array_equal(file.acquisition["actuator_muscle"].data[:], muscle)
        light = file.stimulus["sensor_light"]
        np.testing.assert_allclose(light.timestamps[:] * 1000, accepted)
        assert light.data[:].tolist() == [[1, 0]] * len(accepted)
    (samples,) = segment_in_neo("run.nwb").irregularlysampledsignals
    np.testing.assert_allclose(samples.times.rescale("ms").magnitude, accepted)


def segment_in_neo(path):
    reader = neo.io.NWBIO(path, "r")
    (block,) = reader.read_all_blocks()
    reader.close()
    return block.segments[0]


def test_neo_reads_nwb_also_without_samples_or_ticks(cli, run):
    myelin.nwb.write(run, "run.nwb", start=100, stop=300)
    expected = times_by_unit(cli, "--from", 100, "--to", 300)
    for unit, train in zip(UNITS, segment_in_neo("run.nwb").spiketrains, strict=True):
        assert (float(train.t_start), float(train.t_stop)) == (0.1, 0.3)
        np.testing.assert_allclose(train.magnitude * 1000, expected[unit])
    myelin.nwb.write(run, "empty.nwb", start=1000)
    assert not any(len(train) for train in segment_in_neo("empty.nwb").spiketrains)


def test_the_start_time_in_nwb_survives_copying(cli):
    def start_time(folder):
        os.utime(f"{folder}/setup", (0, 0))
        with myelin.connect(folder) as run:
            myelin.nwb.write(run, "run.nwb")
        with pynwb.NWBHDF5IO("run.nwb") as io:
            return io.read().session_start_time

    before = datetime.now(UTC).replace(microsecond=0)
    myelin.run(loop_model(), "run", 10, pace=False)
    after = datetime.now(UTC)
    cli("gather", "run", "--out", "copy")
    assert before <= start_time("run") == start_time("copy") <= after

    manifest = json.loads(Path("run/run.json").read_text())
    del manifest["options"]["started"]
    Path("run/run.json").write_text(json.dumps(manifest))
    Path("run/run.log").write_text("2020-02-03T04:05:06Z saved 10 ticks\n")
    assert start_time("run") == datetime(2020, 2, 3, 4, 5, 6, tzinfo=UTC)


def test_nwb_of_a_part_or_of_nothing_is_valid_and_harms_no_run(cli, run):
    for window in ({"modules": ["motor"]}, {"start": 1000}):
        myelin.nwb.write(run, "run.nwb", **window)
        assert pynwb.validate(path="run.nwb") == []
    for path in ("run/setup", "run", "missing/run.nwb"):
        with pytest.raises(myelin.InputError):
            myelin.nwb.write(run, path)
    assert sorted(os.listdir()) == ["run", "run.nwb"]
    cli("verify", "run")


def test_files_have_the_lesions_that_acted_and_each_neurons_place():
    model = myelin.Model()
    eye = model.module("eye", interventions={"deadline": 0, "delay": 2})
    eye.population("plain", 2, "SpikeSourcePoisson", params={"rate": 1000})
    eye.population("on", 6, "SpikeSourcePoisson", params={"rate": 1000}, shape=(2, 3))
    model.module("other").population("cells", 1, "IF_curr_exp")
    with myelin.start(model, "run", 100, pace="lockstep") as job, job.connect() as run:
        run.silence("eye.on[0:4]", 8, until=28)
        run.silence("eye.on[2:4]", 18, until=38)
        run.silence("eye.on[0:1]", 18, until=20)
        run.set("eye.on", 30, rate=1000)
        run.silence("eye", 58, neurons=[1, 2])
        run.silence("eye.plain", 68, until=68)
        run.step(95)
        assert run.silence("eye", 90).result(60) == "late"
        run.step(5)
    with myelin.connect("run") as run:
        assert run.lesions() == [
            ("eye", "on", range(2), 10, 30),
            ("eye", "on", range(2, 4), 10, 40),
            ("eye", "plain", range(1, 2), 60, 70),
            ("eye", "on", range(1), 60, None),
        ]
        (segment,) = myelin.neo.block(run, "eye", start=20).segments
        assert not myelin.neo.block(run, "other").segments[0].epochs
        myelin.nwb.write(run, "run.nwb", "eye", start=20)
    (epoch,) = segment.epochs
    assert epoch.labels.tolist() == ["eye.on[0:2]", "eye.on[2:4]", "eye.plain[1:2]", "eye.on[0:1]"]
    assert (epoch.magnitude.tolist(), epoch.durations.magnitude.tolist()) == (
        [20, 20, 60, 60],
        [10, 20, 10, 40],
    )
    assert [80 - len(train) for train in segment.spiketrains] == [0, 10, 50, 10, 20, 20, 0, 0]
    places = [(-1, -1)] * 2 + [(row, column) for row in range(2) for column in range(3)]
    notes = [train.annotations for train in segment.spiketrains]
    assert [(each.get("row", -1), each.get("column", -1)) for each in notes] == places
    first, second = segment.spiketrains[:2]
    first.t_stop += first.t_stop
    first.array_annotate(mark=np.ones(len(first)))
    assert (second.t_stop, second.array_annotations, second.segment) == (100, {}, segment)

    assert pynwb.validate(path="run.nwb") == []
    with pynwb.NWBHDF5IO("run.nwb") as io:
        file = io.read()
        assert list(zip(file.units["row"][:], file.units["column"][:])) == places
        assert file.intervals["lesions"].to_dataframe().values.tolist() == [
            [0.02, 0.03, "eye", "on", 0, 2],
            [0.02, 0.04, "eye", "on", 2, 2],
            [0.06, 0.07, "eye", "plain", 1, 1],
            [0.06, 0.1, "eye", "on", 0, 1],
        ]


def test_a_signal_during_an_nwb_export_keeps_the_earlier_file(run, monkeypatch):
    """It comes inside each of HDF5's writes in turn, where an exception may be lost."""
    write, countdown, handled = myelin.nwb._Disk.write, 0, threading.Event()

    def interrupt(*_):
        handled.set()
        raise KeyboardInterrupt

    def write_with_signal(disk, data):
        nonlocal countdown
        countdown -= 1
        if countdown == 0:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            handled.wait()
        return write(disk, data)

    monkeypatch.setattr(myelin.nwb._Disk, "write", write_with_signal)
    myelin.nwb.write(run, "run.nwb")
    writes = -countdown
    Path("run.nwb").write_text("earlier")
    before = signal.signal(signal.SIGUSR1, interrupt)
    try:
        for nth in range(writes, 0, -(writes // 10)):
            countdown = nth
            handled.clear()
            with pytest.raises(KeyboardInterrupt):
                myelin.nwb.write(run, "run.nwb")
            assert [file.read_text() for file in Path().glob("run.nwb*")] == ["earlier"]
    finally:
        signal.signal(signal.SIGUSR1, before)
