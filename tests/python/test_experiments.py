"""Alpha cells, retinotopy and forks, used by a client of a cluster that loses a node."""

import myelin
import numpy as np
from cluster import Cluster
from harness import wait_until
from networks import feed, loop_model

FOR_EVER = 10_000_000


def seeing_model():
    model = loop_model()
    retina = model.module("retina").population("on", 256, "IF_curr_alpha", shape=(16, 16))
    relay = model.module("lgn").population("relay", 64, "IF_cond_alpha", shape=(8, 8))
    model.poisson(retina, rate=2000, weight=0.3)
    model.project(retina, relay, myelin.gaussian(0.05, 20), weight=0.01, delay=myelin.uniform(2, 5))
    model.project(relay, retina, myelin.listed(range(64), range(64), -0.1, 3))
    model.probe(relay[:2], "gsyn_exc")
    return model


def test_trials_fork_from_a_warm_brain_through_the_loss_of_a_node(cli):
    cluster = Cluster(cli, 4).start()
    with myelin.start(seeing_model(), "warm", FOR_EVER, cluster=cluster.file, snapshot_at=[500]) as job:
        with job.connect() as run:
            assert run.wait_until_running()
            earlier = feed(run, 100)
            wait_until(lambda: run.saved() > max(earlier[-1], 500), "the samples have acted")
        job.stop()
    with myelin.connect("warm") as warm:
        at = warm.saved()

    with myelin.start_fork("warm", "trial", at, FOR_EVER, cluster=cluster.file, seed=5) as job:
        with job.connect() as run:
            assert run.wait_until_running()
            later = feed(run, 50)
            cluster.kill(0)
            later += feed(run, 50)
            wait_until(lambda: run.saved() > later[-1], "saving has gone on")
        job.stop()
    cluster.start(0)
    with myelin.start_resume("trial") as job:
        with job.connect() as run:
            assert run.wait_until_running()
            later += feed(run, 20)
            wait_until(lambda: run.saved() > later[-1], "the resumed run saves")
        job.stop()

    past = cli.digest("warm")
    cli("delete", "warm", "--yes")
    with myelin.connect("trial") as trial, myelin.connect(myelin.replay("trial", "again")) as again:
        assert cli("digest", "trial", "--to", at).stdout == past
        assert [each.tick for each in trial.inputs() if each.status == "accepted"] == earlier + later
        assert later[0] >= at and again.digest() == trial.digest()
    assert cli.export("again", "probes") == cli.export("trial", "probes")
    assert len(cli.rows("trial", "spikes", "--module", "lgn")) > 100


def test_a_robot_that_steps_a_fork_as_it_stepped_the_parent_gets_the_same():
    def steps(job, indices):
        with job, job.connect() as run:
            return [run.step(20, {"light": [index % 3, 1]})["muscle"].tolist() for index in indices]

    whole = steps(myelin.start(seeing_model(), "parent", 600, pace="lockstep", snapshot_at=340), range(30))
    assert steps(myelin.start_fork("parent", "fork", 340, 600, pace="lockstep"), range(17, 30)) == whole[17:]
    with myelin.connect("parent") as parent, myelin.connect("fork") as fork:
        assert fork.digest() == parent.digest()


def test_parts_change_no_gaussian_synapse_and_no_probed_conductance(cli):
    model = myelin.Model()
    sheet = model.module("m").population("sheet", 40_000, "IF_cond_exp", shape=(200, 200))
    model.poisson(sheet, rate=3000, weight=0.002)
    weight, delay = myelin.normal(0.001, 0.0002), myelin.uniform(1, 9)
    model.project(sheet, sheet, myelin.gaussian(0.1, 30), weight=weight, delay=delay)
    model.project(sheet, sheet, myelin.fixed_outdegree(40), weight=-0.001, delay=delay)
    for first in range(5, 40_000, 6500):
        model.probe(sheet[first : first + 2], "gsyn_exc")
        model.probe(sheet[first + 1], "gsyn_inh")
    whole, cut = (myelin.run(model, f"in{parts}", 100, pace=False, split=parts) for parts in [1, 3])
    assert cli.digest(cut) == cli.digest(whole)
    assert cli.rows(cut, "probes") == cli.rows(whole, "probes")
    assert all(float(row["value"]) > 0 for row in cli.rows(whole, "probes", "--from", 99))


def test_gaussian_targets_lie_around_their_sources():
    synapses = seeing_model().synapses(-2)
    rows = (synapses.target // 8 + 0.5) / 8 - (synapses.source // 16 + 0.5) / 16
    assert len(synapses) == 256 * 20
    assert abs(rows.mean()) < 0.005 and 0.05 < rows.std() < 0.07


def test_a_long_list_is_saved_in_order_and_to_nine_digits():
    rng = np.random.default_rng(1)
    rows = 250_001
    columns = [*rng.integers(0, 50, (2, rows)), rng.normal(size=rows) ** 9, rng.integers(1, 256, rows)]
    model = myelin.Model()
    cells = model.module("m").population("cells", 50, "IF_curr_exp")
    model.project(cells, cells, myelin.listed(*columns))
    model.save("model.toml")
    np.testing.assert_allclose(
        np.loadtxt("model-projection-0.csv", delimiter=",", skiprows=1).T, columns, 6e-9
    )
