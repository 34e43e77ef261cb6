"""Counts that begin between two waypoints, or have nothing to count."""

import json
from pathlib import Path

import myelin
import numpy as np
import pytest
from verdict import promise


def test_an_unpaced_fork_counts_its_samples_from_where_it_forks(cli):
    unpaced = ["--threads", 1, "--pace", "off"]
    cli("demo", "--learn", "--out", "parent", "--ticks", 200, *unpaced)
    Path("parent/rover.json").unlink()  # as after a paced drive, the fork has only the path to go by
    cli("fork", "parent", "--out", "run", "--at", 96, "--ticks", 196, "--rover", *unpaced)
    stored = json.loads(Path("run/rover.json").read_text())
    rovers = [cli.report("run")["rover"]]
    # An earlier release counted from the waypoint at tick 50.
    Path("run/rover.json").write_text(json.dumps(stored | {"samples_sent": 146, "samples_accepted": 146}))
    rovers.append(cli.report("run")["rover"])

    expected = {"from_tick": 96, "samples_sent": 100, "samples_accepted": 100, "longest_gap_ticks": 0}
    with promise():
        assert stored["samples_sent"] == 100
        for rover in rovers:
            assert {key: rover[key] for key in expected} == expected


@pytest.mark.parametrize(("sources", "targets"), [(3, 2), (3, 0), (0, 3), (0, 0)])
def test_a_listed_grid_may_have_an_empty_side(sources, targets):
    synapses = myelin.listed(np.arange(sources)[:, None], np.arange(targets), 0.5, 1)
    with promise():
        assert len(synapses.source) == sources * targets
