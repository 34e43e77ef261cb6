"""The network fails between nodes, or between them and the clients."""

import time

import pytest
from harness import wait_until
from relay import CLIENTS
from rig import PAUSE_S, indices

EVERYONE = {0, 1, 2, 3, CLIENTS}


def until_frames_go_by_udp(rig):
    goal = rig.cluster.packets.order() + 500
    wait_until(lambda: rig.cluster.packets.order() > goal, "frames go by UDP")


@pytest.mark.parametrize(
    ("role", "direction", "copies"),
    [("leader", "both", 2), ("leader", "out", 1), ("leader", "in", 2), ("outsider", "in", 1)],
)
def test_one_node_is_cut_off_from_the_others_but_not_from_clients(launch, role, direction, copies):
    rig = launch("relayed", 4, copies)
    victim = rig.node(role)
    others = EVERYONE - {victim, CLIENTS}
    until_frames_go_by_udp(rig)
    rig.until_burst()
    if direction != "in":
        rig.cluster.cut({victim}, others)
    if direction != "out":
        rig.cluster.cut(others, {victim})
    rig.until_saving(2000)
    rig.cluster.heal()
    rig.finish()


@pytest.mark.parametrize("followers_too", [0, 1])
def test_clients_cannot_reach_the_leader(launch, followers_too):
    def to_cut_off(status):
        """Nothing while stand-ins or substitutes have mixed up the two pairs of twins."""
        (leader,) = indices(status, "input_leader")
        held = [set(node["modules"]) for node in status["nodes"]]
        # Readers need one holder of every module.
        followers = [index for index in indices(status, "input_log") if not held[index] & held[leader]]
        return {leader, *followers[:followers_too]} if followers and all(held) else None

    rig = launch("relayed", 4, 2)
    unreachable = to_cut_off(rig.status_once(to_cut_off, "a follower shares no module with the leader"))
    assert len(unreachable) == 1 + followers_too
    rig.until_burst()
    rig.cluster.cut({CLIENTS}, unreachable)
    rig.until_saving(500)
    # Samples are sent at most 300 ticks early, so the leader can have these only from the other members.
    unheard = range(rig.newest(), rig.newest() + 1500)
    rig.until_saving(1500)
    rig.cluster.heal()
    inputs = rig.finish().inputs()
    assert any(tick in unheard and status == "accepted" for (_, tick), (status, _) in inputs.items())


def test_sensors_catch_up_over_narrow_links_after_a_stall(launch):
    """The links carry each sample a few times over, but not all the unanswered ones again and again."""
    rig = launch("relayed", 4, 2)
    rig.until_saving()
    rig.cluster.bytes_per_s[CLIENTS] = 600_000
    rig.cluster.cut({CLIENTS}, {0, 1, 2, 3})
    time.sleep(2)
    rig.cluster.heal()
    rig.until_saving(10_000)
    victim = rig.node("leader")
    rig.cluster.kill(victim)
    rig.until_saving()
    rig.cluster.start(victim)  # what goes on its new connections overtakes any queue on the others
    rig.until_saving(3000)
    rig.finish()


@pytest.mark.parametrize("copies", [1, 2])
def test_two_halves_and_then_a_ring_of_one_way_cuts(launch, copies):
    rig = launch("relayed", 4, copies)
    half = {rig.node("leader"), rig.node("outsider")}
    rest = EVERYONE - half - {CLIENTS}
    rig.until_burst()
    rig.cluster.cut(half, rest)
    rig.cluster.cut(rest, half)
    time.sleep(PAUSE_S)
    rig.cluster.heal()
    for index in range(4):
        rig.cluster.cut({index}, {(index + 1) % 4})
    time.sleep(PAUSE_S)
    rig.cluster.heal()
    rig.finish()


@pytest.mark.parametrize("copies", [1, 2])
def test_packets_are_garbled_and_then_none_arrive(launch, copies):
    rig = launch("relayed", 4, copies)
    rig.cluster.packets.order(fate="garbled")
    until_frames_go_by_udp(rig)
    victim = rig.node("leader")
    rig.until_burst()
    rig.cluster.kill(victim)
    rig.until_saving()
    rig.cluster.start(victim)  # which then gets packets that were meant for its former process
    rig.until_whole()
    rig.until_burst()
    rig.cluster.packets.order(fate="lost")
    rig.until_saving(1500)
    rig.cluster.packets.order(fate="intact")
    until_frames_go_by_udp(rig)
    rig.finish()
