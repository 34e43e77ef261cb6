# A dense brain on 200 machines

The question was whether 400 dense regions keep pace on 200 machines, and how long they stand when a tenth of those lose power.
They did not keep pace, and the power was never cut.

The model is `benchmarks/make_model.py dense --regions 400 --neurons 100000 --least-delay 8`, run with `--even --rover` at commit 04477bc7.
The machines had 8 shared cores each, and were too slow for it.

## The two runs

**The first collapsed.** The controller began moves at saved tick 0, many onto machines that would need 111 to 131% of their threads, and some onto all three members of the input log.
The leader changed several times in the first 5 s. The saved mark stayed at tick 352 for the minutes that the run was left alone, and the nodes said that they heard no leader.
The members' logs show four more leaders, after waits of 5, 16, 31 and 25 s. The first three lasted 2.1, 0.4 and 2.9 s.

| after about 95 s | its own thread | received | sent |
|---|---|---|---|
| each member | 100% busy | 9.2 to 12.8 GB, nearly all in full TCP packets | 0.4 to 0.6 GB |
| a node whose copies had all moved away, so that it had no frames to send | about 10% | about 50 MB | about 155 MB |
| the machine of the command and the rover | | 0.19 GB | 0.50 GB |

**The second, with `--stay`, went on** at 5.5 s a second. Most nodes were called silent at some time, and came back.

| | |
|---|---|
| start-up | 12.5 s. Half of the nodes had built their modules after 10.2 s, 90% after 12.2 and the last after 12.4 |
| ticks | 8,416 in 46.5 s, all late, the worst by 38 s |
| a hop's round trip | 51 ms at the median node, and 487 at the slowest |
| a module's tick | 1.06 ms of thread time at the median node, and 1.83 at the slowest |
| the critical path | 24% computing, 38% stalled, 38% waiting for frames |
| the cores | 36% computing, 9% sending and receiving, 19% stolen, 27% idle |
| the long tail of a sampled tick | 26 ms at the median |
| the busiest node's messages | 91 a tick |
| the largest node | 640 MB |
| samples | 1,604 of 8,416 late |

## The cause

Our first guesses were frames that are asked for again and again in a dense model, and the rover's unanswered samples. The table rules both out:
a node without frames sent about what the three members got from an average one, and the rover's machine sent little. The density of the links does not matter. What does is the number of modules.

1. Without a leader nobody acknowledges a report, so every node leaves its relay and reports to all three members.
2. A report names enough blocks for four of the saved mark's usual gaps, up to 128. That is meant for far links. The usual gap is the second longest of the last eight, so **two outages close together pass for the rhythm of saving**.
3. A late block takes about 400 bytes, with each tick's lateness and holdups. Four copies of 128 blocks are 200 KB. Flow control still lets a report through every 300 ms, which is 130 MB a second from 200 nodes. The members got 100 to 135.
4. Reports shrink to two blocks only after three usual gaps. Then a leader is elected and moves the mark, the reports swell again, and the next gap is as long or longer.
5. The limit for late runs did not apply. It goes by the lateness of the last saved tick, and nothing was saved.

The member's profile was lost and no traffic was captured, so for the real run this is an inference from the sizes and the waits.
The simulation shows the load, but not the collapse: its messages cost a node the same whatever their size.

## What changed

- While a node hears no leader, and for 4 s more, it names no more blocks than in a late run: 660 over all modules, and at least four for each. That covers the 3 s until it uses its relay again.
- In a run of over 64 nodes, a node that hears no leader reports every 225 ms in place of 45, also when it is invited.
- The controller moves no machine's copies to one where they need over all of its threads and more than now. In a run of over 64 nodes it relieves no machine by giving its copies to a member. Neither rule was measured for speed.

`NoLeader` in `tests/sim/growth/tenth_test.cpp` has 120 nodes and 50 late modules. It cuts the members off from each other three times for 2 s, and lets each leader last for one move of the mark.
These are one member's reports, bulletins and invitations a second, in simulated time:

| | before: messages | MB | after: messages | MB |
|---|---|---|---|---|
| in the first outage | 2,982 | 4.3 | 356 | 0.6 |
| in the second | 3,098 | 4.6 | 552 | 0.6 |
| in the third | 4,466 | 287 | 636 | 4.0 |
| in the 0.5 s after it, with a leader that stays | 5,174 | 23 | 2,670 | 19 |

In the third outage, 13 blocks in place of up to 128 make a report a tenth as large, and the longer rest makes the messages a seventh as many. The two were not measured apart.

## What is left

- None of this has run on real machines.
- For up to 3 s a new leader still gets every node's report directly. For 400 late modules on 200 nodes that should be about 30 MB a second, a quarter of what swamped the members. If that is still too much, send nodes back to their relays at the first bulletin.
- Consensus shares the members' own thread and network with reports, and has no precedence.
- While a dense run stands still, every node asks each supplier for each of its links ten times a second. That may be why the own threads of nodes that computed were 30 to 70% busy.
