"""Samples that a member had in time are refused, if that member is silent when the other two return.

Two members, the leader among them, are paused for 2 s. The robot sends each sample 30 ms before its tick. As
they wake, the third is paused for 0.6 s.

Right (samples.md: "on time if any of them had it by its deadline"): they are accepted. CONTROL=1 leaves the
third awake.
"""

import time

from rigs.admitted import CONT, STOP, Cluster, connect, model, until, with_role, within
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, spawn

model()
c = Cluster(3)
c.up()
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="run.out")
run = connect()
run.wait_until_running(60)
until(1000)


def feed(seconds):
    sent, end = {}, time.time() + seconds
    while time.time() < end:
        tick = run.tick() + 30
        if tick > feed.last:
            sent[tick] = run.send("range", tick, [1.0] * 32)
            feed.last = tick
        time.sleep(0.004)
    return sent


feed.last = 0
feed(1)
(leader,) = need(within(10, lambda: with_role("input_leader")), "no leader")
survivor, other = [n for n in c.names if n != leader]
c.tell(STOP, leader, other)
feed(0.2)
sent = feed(1.5)
feed(0.3)
if not CONTROL:
    c.tell(STOP, survivor)
c.tell(CONT, leader, other)
feed(0.6)
c.tell(CONT, survivor)
late = [r.result(30) for r in sent.values()].count("late")
verdict(
    late > len(sent) / 10
    and f"{late} of {len(sent)} samples that {survivor} had 45 ms before their deadline were refused as late",
    held=f"held: {late} of {len(sent)} late",
)
