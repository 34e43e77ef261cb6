"""Watching a run holds up no command."""

import threading

from commands import WHOLE, attempt, in_background
from lab import ON_CLUSTER, Lab
from small_models import paged_learner
from verdict import promise


def test_a_run_that_learns_is_resumed_while_its_status_is_polled(cli):
    lab = Lab(cli).start()
    cli.run(cli.write(paged_learner()), "run", 4500, *WHOLE, *ON_CLUSTER)
    resumed = threading.Event()

    def poll():
        while not resumed.is_set():
            cli("status", "run", status=None)

    cli("status", "run")
    watchers = [in_background(poll) for _ in range(3)]
    result = attempt(cli, "resume", "run", "--ticks", 4600)
    resumed.set()
    for watcher in watchers:
        watcher.result()
    with promise():
        assert result.returncode == 0, result
        # A node loads the run at its launch, and again for each of the few looks of the resume.
        assert all(lab.nodes[index].log.read_text().count("taking part") <= 10 for index in lab.listed)
