"""Learnt weights through the real commands: they depend on the model, the seed and the input log alone."""

import json
import shutil

import pytest
from cluster import Cluster
from harness import SLOWDOWN

# All four rules. `cortex` hears a module that is recorded and one that is not, which hears it in turn.
MODEL = """
[[module]]
name = "eye"
population = [{ name = "cells", size = 60, cell = "SpikeSourcePoisson", params = { rate = 40 } }]

[[module]]
name = "cortex"
interventions = { deadline = 5, delay = 20 }
[[module.population]]
name = "cells"
size = 64
cell = "IF_curr_exp"
params = { i_offset = { uniform = [0.6, 1] } }

[[module]]
name = "olive"
[[module.population]]
name = "cells"
size = 4
cell = "IF_curr_delta"
params = { i_offset = { uniform = [0.6, 0.8] } }
record = false

[[projection]]
from = "eye"
to = "cortex"
connect = { fixed_outdegree = 30 }
weight = { uniform = [0.01, 0.05] }
delay = { uniform = [2, 6] }
plasticity = { rule = "stdp", w_max = 0.1, mu_plus = 1, mu_minus = 1, delay_is = "axonal" }

[[projection]]
from = "eye.cells[0:20]"
to = "cortex"
connect = { probability = 0.3 }
weight = 0.03
delay = 3
[projection.plasticity]
rule = "dopamine"
w_max = 0.1
A_plus = 1e-4
A_minus = 1e-4
delay_is = "dendritic"
modulator = { from = "olive", delay = 2 }

[[projection]]
from = "cortex"
to = "cortex"
connect = { fixed_indegree = 5 }
weight = -0.03
delay = 1
plasticity = { rule = "teacher", w_max = -0.1, A_minus = 0.004, teacher = { from = "olive", delay = 4 } }

[[projection]]
from = "cortex"
to = "olive"
connect = "all_to_all"
weight = 0.1
delay = 5
plasticity = { rule = "tsodyks" }
"""
END = 9000


@pytest.fixture
def parent(myelin):
    return myelin.run(myelin.write(MODEL), "parent", END, "--snapshot-at", 2000)


def weights(myelin, run, at=None):
    return myelin.export(run, "synapses", *([] if at is None else ["--at", at]))


def by_projection(text):
    found = {}
    for row in text.splitlines()[1:]:
        projection, source, target, weight, delay = row.split(",")
        found.setdefault(int(projection), []).append((int(source), int(target), int(delay), float(weight)))
    return found


def test_only_weights_change_and_only_where_a_rule_says(myelin, parent):
    before, after = by_projection(weights(myelin, parent, 0)), by_projection(weights(myelin, parent))
    assert {row[3] for row in before[1]} == {before[1][0][3]} and before[1][0][3] == pytest.approx(0.03, 1e-3)
    for projection in (0, 1, 2):
        places = [row[:3] for row in before[projection]]
        assert places == sorted(places) == [row[:3] for row in after[projection]]
        assert sum(old != new for old, new in zip(before[projection], after[projection])) > len(places) / 2
    assert before[3] == after[3]
    assert weights(myelin, parent) == weights(myelin, parent, END)
    assert by_projection(myelin.export(parent, "synapses", "--module", "olive")) == {3: after[3]}


@pytest.mark.parametrize("at", [1, 700, 2000, 2011, 4096, 8191])
def test_the_weights_at_a_tick_are_those_of_a_run_that_ends_there(myelin, parent, at):
    myelin.run("model.toml", "short", at)
    assert weights(myelin, parent, at) == weights(myelin, "short")


def test_a_replay_on_other_nodes_threads_and_parts_has_the_same_weights(myelin, parent):
    myelin("replay", parent, "--out", "again", "--nodes", 5, "--threads", 3, "--split", "cortex=3,eye=2")
    assert any("parts" in node for node in myelin.status("again")["nodes"])
    assert myelin.digest("again") == myelin.digest(parent)
    for at in (None, 333):
        assert weights(myelin, "again", at) == weights(myelin, parent, at)


def test_a_fork_keeps_what_was_learnt_and_goes_on_with_its_own_noise(myelin, parent):
    fork = ["fork", parent, "--at", 2005, "--ticks", END, "--pace", "off"]
    myelin(*fork, "--out", "same")
    myelin(*fork, "--out", "other", "--seed", 5, "--silence", "cortex.cells[0:8],2100,2500")
    myelin("replay", "other", "--out", "other-again", "--split", "cortex=2")
    expected = {at: weights(myelin, parent, at) for at in (1000, 2005, 3000, END)}
    shutil.rmtree(myelin.folder / parent)
    for at, rows in expected.items():
        assert weights(myelin, "same", at) == rows
        assert (weights(myelin, "other", at) == rows) == (at <= 2005)
        assert weights(myelin, "other", at) == weights(myelin, "other-again", at)


def test_a_live_run_and_its_resume(myelin, parent):
    live = myelin.start("run", "model.toml", "--out", "live", "--ticks", 10**7)
    saved = myelin.wait_for_saved("live", 700)["saved_ticks"]
    early, late = weights(myelin, "live", 50), weights(myelin, "live", saved)
    assert weights(myelin, "live") != early
    myelin("stop", "live")
    live.wait(status=1)
    myelin("resume", "live", "--ticks", myelin.status("live")["saved_ticks"] + 100)
    end = myelin.status("live")["saved_ticks"]
    myelin.run("model.toml", "unpaced", end)
    assert [early, late, weights(myelin, "live")] == [
        weights(myelin, "unpaced", at) for at in (50, saved, end)
    ]


def test_a_clusters_run_with_a_node_down_and_gathered(myelin, parent):
    cluster = Cluster(myelin, 4).start()
    myelin.run("model.toml", "there", END, "--cluster", cluster.file, "--snapshot-at", 2000)
    myelin("gather", "there", "--out", "gathered")
    cluster.kill(0)
    for at in (100, 2100, None):
        assert weights(myelin, "there", at) == weights(myelin, "gathered", at) == weights(myelin, parent, at)


def test_a_long_way_from_any_snapshot_is_announced(myelin, parent):
    assert myelin("export", parent, "synapses", "--at", 2100).stderr == ""
    assert myelin("export", parent, "synapses").stderr == ""
    myelin.run("model.toml", "long", 20_000)
    # A run may end before its holders have dropped their older checkpoints. A gathered run has none.
    myelin("gather", "long", "--out", "bare")
    assert "recomputing ticks 0 to 4999;" in myelin("export", "bare", "synapses", "--at", 5000).stderr


def test_ticks_that_are_not_saved_and_other_tables_are_refused(myelin):
    myelin.run(myelin.write(MODEL), "run", 100, "--first-tick", 4096)
    for arguments, cause in [
        (["synapses", "--at", 4197], "from 4096 to 4196, where the saved ticks end, not 4197"),
        (["synapses", "--at", 100], "from 4096 to 4196"),
        (["synapses", "--to", 4100], "--at gives them at one tick"),
        (["spikes", "--at", 4100], "--at is for synapses"),
    ]:
        refused = myelin("export", "run", *arguments, status=2)
        assert cause in refused.stderr and refused.stdout == ""
    assert weights(myelin, "run", 4096) != weights(myelin, "run", 4196)


def test_weights_that_are_saved_in_pages(myelin):
    model = myelin.workload("region", 2000, "--plastic")
    myelin.run(model, "run", 5000, "--snapshot-at", 1000)
    live = myelin.start("run", model, "--out", "live", "--ticks", 10**7, "--split", "cortex=2")
    myelin.wait_for_saved("live", 5000)
    for at in (1010, 5000):
        assert weights(myelin, "run", at) == weights(myelin, "live", at)
    myelin.wait_for_saved("live", 9000)
    assert myelin("export", "live", "synapses").stderr == ""
    assert live.process.poll() is None


@pytest.mark.skipif(SLOWDOWN > 1, reason="a sanitizer multiplies memory")
def test_check_counts_the_weights_once(myelin):
    def memory(*options):
        model = myelin.workload("region", 10_000, *options)
        checked = json.loads(myelin("check", model, "--json", "--split", "off", status=None).stdout)
        return checked["modules"]["cortex"]["memory_bytes"]

    assert 6 <= (memory("--plastic") - memory()) / 6_500_000 < 8, "a weight and a target"


def test_a_model_too_large_for_the_trial_is_shrunk_with_its_modulators(myelin):
    level = '[[sensor]]\nname = "reward"\nchannels = 8\ndeadline = 5\ndelay = 20\n'
    large = MODEL.replace("size = 64", "size = 64_000").replace('"all_to_all"', "{ fixed_indegree = 64 }")
    for text in (large, large.replace('{ from = "olive", delay = 2 }', '{ sensor = "reward" }') + level):
        assert "plastic) in 4 projections" in myelin("check", myelin.write(text), status=None).stdout


@pytest.mark.parametrize("seed", range(6))
def test_sparse_weights_onto_a_wide_population_can_be_read(myelin, seed):
    """Most sources have no synapse in some of the strips."""
    model = f"""
        seed = {seed}
        [[module]]
        name = "eye"
        population = [{{ name = "on", size = 1000, cell = "SpikeSourcePoisson", params = {{ rate = 20 }} }}]
        [[module]]
        name = "cortex"
        population = [{{ name = "exc", size = 200000, cell = "IF_curr_exp" }}]
        [[projection]]
        from = "eye"
        to = "cortex"
        connect = {{ fixed_outdegree = 3 }}
        weight = 0.1
        delay = 2
        plasticity = {{ rule = "stdp", w_max = 0.2, delay_is = "axonal" }}
    """
    myelin.run(myelin.write(model), "run", 64, "--threads", 1, "--copies", 1)
    assert len(myelin.rows("run", "synapses")) == 3000
