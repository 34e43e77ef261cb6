# Who judges a sample's deadline

## The problem

A run counts only if over 99.8% of its ticks have an accepted sample, and never 20 in a row lack one. On virtual machines with a round trip of 2.2 ms,
0.04 to 0.25% were refused with no fault at all, and once 79 in a row. The simulation's failover seeds refused none: their faults are long, and the take-over
handles those.

Short faults were missing. `myelin_sim --mode noise` stalls one node at a time for 1 to 40 ms, and holds up a connection after 0.1% of its messages. Over
200 seeds, 7,748 of 1,022,560 punctual samples were refused (0.76%), and 191 seeds missed the mark.

## Ways in which a punctual sample was refused

| Way | Fix |
|---|---|
| The leader stalled for longer than the sample's slack, about 4 ms, but was not deposed in time. It stamped the sample when it read it | A follower's word counts |
| The leader woke, and sealed before it read its sockets | The grace is counted in ticks in which it ran |
| Only the client's connection to the leader waited for a lost packet, or was cut, or the client did not yet know a new leader as a member | A follower's word counts |
| One held-up reading of the clock disagreed with the older ones by a little, as it can after a take-over. They were all dropped, and the estimate jumped by half the delay until the next | The estimate moves only as far as a reading forces it |
| The rover's sample waited for two threads to wake | It is sent from the connection's thread |

With these, 5 of 1,025,344 were refused in the same 200 seeds, and none missed the mark. The worst lateness in 300 failover seeds was -0.9 ms, against
-1.0 ms before. The client never blocks on a dead member, so there was nothing to fix there.

**The 79 in a row were not reproduced.** In that run the rover saw an actuator value 44 ms late while no tick was over 10 ms late, so its own process or
connection stood still for about 50 ms. Samples of such a stall are truly late. A reading that spans it could then have put the rover's clock 25 ms behind,
which would give about that number, but this is a guess. Nothing helps if the sender's own machine stalls.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The kernel's arrival time, in place of the time of reading | It cures a stalled process, but not a stalled virtual machine or a lost packet. |
| Followers forward every sample | Two more messages in every tick, at the busiest node. |
| The leader asks the followers when it lacks a sample | A whole round trip, and two messages for each stride of a silent sensor. |
| Followers forward what is unsealed at its deadline, and the leader waits 3 ms before it seals a gap | Chosen. A leader that has every sample seals before then, so it seldom costs a message. |

The price is that a stride with a gap is sealed 3 ms later, out of the 15 between deadline and use. A sensor that sends only now and then always pays it.

## Still refusing what is late

A witness's clock could be behind, and it never has to answer for that by becoming the timekeeper. So it goes by a bound: the run's clock was at most the
reading when the request left, and has since gained at most 1%. That costs it the one-way time and up to 0.5 ms of the deadline.

The same bound, less half the best round trip, judges what a member holds for its own take-over. In seed 7993 a sample was accepted 1.7 ms late. It came
while the log had no leader and the clocks drifted. That seed now runs differently, so a directed test stands for it. Using the whole bound there would refuse every sample of a take-over on a network whose one-way time is
near the deadline. The cost is that after about 0.3 s without a leader, punctual samples are refused too. The run is standing still by then.
