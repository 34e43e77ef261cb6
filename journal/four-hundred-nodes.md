# 400 nodes as processes

**Problem.** 200 idle nodes took 7.6 cores, and overload set off false verdicts. Nothing measured more than that on real processes.

`benchmarks/many_nodes.py` slows every program's clock, so that a few cores stand for many. All figures are single runs, on a machine with a load of 100 to 250 from other work.

## What went wrong first

- The slowed clock left out `ppoll`, so each receiving thread woke 3,200 times a second while idle, and took four fifths of its node's time. That was the tool's fault, and it spoilt the first four runs.
- It was still a useful overload. A member stalled, no report was acknowledged for 300 ms, and all 400 nodes called all three members. Each handshake took 3.5 ms for both ends together, since this machine's OpenSSL is configured for P-384.
  The members then changed leaders every second, and the saved mark stood still. The curve is the operator's choice, and was left alone.
- A wrong guess: that reports grow with the unsaved ticks. They were bounded already.

## Changes, for runs of over 64 nodes

| change | reason |
|---|---|
| A node stays with its relay for 1.5 s without an acknowledgement, and not 0.2 to 0.4 | the members invite those whose relay has died. If the leader is missing, calling them helps nobody |
| Members invite only the nodes just under a missed relay | those bring the others along |
| Before the first tick, nodes report every 45 ms, and not every 8 | the start is when machines are busiest |
| While over a twentieth of the nodes are missed, in several zones, each gets 3 s | the moves would add to the overload. Such a loss, if real, is repaired 2.25 s later |

A command's survey also asks at most 1,000 nodes a second. The changes were measured only together.

| 400 idle nodes, on 8 cores with a clock 6 times slower | before | after |
|---|---|---|
| cores: median and most | 0.021, 0.77 | 0.011, 0.10 |
| most sockets | 626 | 27 |
| most MB | 126 | 13 |
| false verdicts | 366 | 0 |
| `resume`, s | 2.5 | 1.1 |

The leader still changed twice in that run, and never in the paced one.

## Against the targets

[The figures](figures-of-earlier-versions.md#400-nodes) are within twice those of 40 nodes, and the commands under 3 s, but for one.

| missed | figure | designs |
|---|---|---|
| connections of the busiest node, once a run is stored | about 400 against 28 | none was tried. The coordinator of the repair of stored runs asks every node for its catalog each second. Catalogs could be summed up in a tree |

Each node also still has the whole model, which is little with these modules.
