"""A module that learns, with its checkpoints in pages, loses nothing that it learnt."""

import filecmp
import shutil

import pytest
import witness
from harness import wait_until
from rig import flip_a_bit

# By then, wherever the module's checkpoints lie, its holders depend on pages.
PAGED = 2 * 4096


def two_holders(rig):
    """A stand-in or a substitute for a slow node has no pages yet."""

    def if_two():
        rig.until_whole()
        rig.until_burst()
        holders = rig.holders("pupil")
        return len(holders) == 2 and holders

    return wait_until(if_two, "the module has just two holders")


def pages(rig, index):
    return sorted(rig.data(index).glob("*/pages/*/0*"))


def start(launch, where, nodes, copies):
    rig = launch(where, nodes, copies, more_model=witness.LEARNING_MODULE)
    rig.until_burst(not_before=PAGED)
    return rig


def finish_with_the_weights_of_the_replay(rig, without=()):
    rig.finish(without)
    myelin = rig.myelin
    end = myelin.status("run")["saved_ticks"]
    myelin("replay", "run", "--out", "again", "--copies", 1, "--split", "off")
    for name, run, tick in [("first", "run", 0), ("last", "run", end), ("replayed", "again", end)]:
        myelin("export", run, "synapses", "--module", "pupil", "--at", tick, "--output", f"{name}.csv")
    assert filecmp.cmp(myelin.folder / "last.csv", myelin.folder / "replayed.csv", shallow=False)
    assert not filecmp.cmp(myelin.folder / "last.csv", myelin.folder / "first.csv", shallow=False)


@pytest.mark.parametrize("copies", [1, 2])
def test_both_first_holders_are_lost_one_after_the_other(launch, copies):
    rig = start(launch, "cluster", 5, copies)
    victims = rig.holders("pupil")
    for count, victim in enumerate(victims, start=1):
        rig.cluster.kill(victim)
        shutil.rmtree(rig.data(victim))
        rig.until_saving()
        rig.until_whole(without=victims[:count])
    finish_with_the_weights_of_the_replay(rig, without=victims)


def test_a_holder_returns_with_an_empty_disk_and_is_then_relied_on(launch):
    rig = start(launch, "cluster", 3, 2)
    victim, twin = two_holders(rig)
    rig.cluster.kill(victim)
    shutil.rmtree(rig.data(victim))
    rig.cluster.start(victim)
    rig.until_saving()
    rig.until_whole()
    rig.cluster.kill(twin)
    finish_with_the_weights_of_the_replay(rig, without=[twin])


def test_everything_crashes_and_each_holder_has_other_pages_damaged(launch):
    rig = start(launch, "local", 3, 2)
    holders = two_holders(rig)
    rig.crash_everything()
    for parity, holder in enumerate(holders):
        damaged = [path for path in pages(rig, holder) if int(path.name) // 32 % 2 == parity]
        assert damaged
        for path in damaged:
            flip_a_bit(path)
    rig.resume()
    finish_with_the_weights_of_the_replay(rig)


def test_a_page_that_decays_under_a_running_node_is_fetched_again(launch):
    rig = start(launch, "cluster", 3, 2)

    def mended_in_place():
        """Gives the twin. Pages are soon replaced, or go with the module, which would prove nothing."""
        victim, twin = two_holders(rig)
        if not (held := pages(rig, victim)):
            return False
        path = held[0]
        try:
            good = path.read_bytes()
            flip_a_bit(path)
            rig.myelin("verify", "run", status=None)
            return wait_until(lambda: path.read_bytes() == good, "the page is mended") and [twin]
        except FileNotFoundError:
            return False

    [twin] = wait_until(mended_in_place, "a page is mended while it is needed")
    rig.until_verified()
    rig.cluster.kill(twin)
    finish_with_the_weights_of_the_replay(rig, without=[twin])
