"""A source can get late markers for ticks that its replay has sealed already."""

import myelin
import pytest
from commands import ENDLESS
from harness import wait_until
from verdict import promise


@pytest.mark.filterwarnings("ignore:the loop is open")
def test_an_extended_replay_has_the_markers_that_came_for_its_sealed_ticks(cli):
    def send_late(ticks):
        """In another stretch of the source. Gives the end of that."""
        before = cli.status("source")["saved_ticks"]
        resume = cli.start("resume", "source", "--ticks", ENDLESS)
        cli.wait_for_saved("source", before + 100)
        with myelin.connect("source") as run:
            for tick in ticks:
                run.send("camera", tick, [tick % 64])
            wait_until(lambda: {each.tick for each in run.inputs()} >= set(ticks), "all have markers")
        cli("stop", "source")
        resume.process.wait()
        return cli.status("source")["saved_ticks"]

    model = myelin.Model(seed=1)
    eye = model.module("eye").population("pixels", 64, "SpikeSourceArray")
    model.sensor("camera", eye, kind="spikes", deadline=10, delay=20)
    cli("run", model.save("model.toml"), "--out", "source", "--ticks", 1500, "--threads", 1)
    send_late(range(0, 1500, 3))
    cli("replay", "source", "--out", "replay", "--threads", 1)
    end = send_late([tick for tick in range(1500) if tick % 3])  # with the others, more than a batch
    cli("resume", "replay", "--ticks", end)

    assert cli.export("source", "inputs").count(",late,") == 1500
    with promise():
        assert cli.export("replay", "inputs").splitlines() == cli.export("source", "inputs").splitlines()
        assert cli.digest("replay") == cli.digest("source")
