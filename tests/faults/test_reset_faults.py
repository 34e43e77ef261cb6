"""Resets, which cancel spikes on their way between nodes."""

import built_package  # noqa: F401 - it lets Python find the next
import myelin
import pytest
import witness


@pytest.mark.race
@pytest.mark.parametrize("copies", [1, 2])
def test_resets_act_everywhere_or_nowhere_while_nodes_fail(launch, copies):
    rig = launch("cluster", 5, copies, more_model=witness.LEARNING_MODULE + witness.TAKES_RESETS)
    with myelin.connect(rig.clients.run) as run:
        receipts = {}

        def send_resets():
            first = max(rig.newest(), *receipts, 100)
            for ahead in range(-99, 2000, 101):
                receipts[first + ahead] = run.reset(first + ahead, seed=ahead % 2 or None)

        for victim in (rig.holders("hidden")[0], None):
            rig.until_burst()
            send_resets()
            victim = rig.node("leader") if victim is None else victim
            rig.cluster.kill(victim)
            rig.until_saving(2000)
            rig.cluster.start(victim)
            rig.until_whole()
        accepted = {tick for tick, receipt in receipts.items() if receipt.result() == "accepted"}
    assert 10 < len(accepted) < len(receipts)
    assert set(rig.finish().resets()) == accepted
