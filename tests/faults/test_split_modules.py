"""Modules are computed in parts, and the witness's sensor and probe straddle cuts, while nodes fail."""

import pytest
import witness

SPLIT = "large=3,entry=2,hidden=2,tally=3,retina0=2,thalamus0=2"


@pytest.mark.parametrize("copies", [1, 2])
def test_a_holder_of_parts_is_killed_and_then_everything_crashes(launch, copies):
    rig = launch("cluster", 4, copies, split=SPLIT, more_model=witness.LARGE_MODULE)
    victim = max(range(4), key=lambda index: len(rig.first_status["nodes"][index].get("parts", [])))
    assert rig.first_status["nodes"][victim]["parts"]
    rig.until_burst()
    rig.cluster.kill(victim)
    rig.until_missed(victim)
    rig.until_saving()
    rig.until_whole(without=[victim])
    rig.cluster.start(victim)
    rig.until_burst(not_before=4096)
    rig.crash_everything()
    rig.cluster.start()
    rig.resume()
    rig.finish()
