# Steering 200 machines

## The problem

Every node sent its reports to the three members. The leader answered each, and sent every node a bulletin after each saved block.
To stay afloat, reports were thinned to one in 0.3 ms × nodes, which delayed the record. On virtual machines a packet costs 0.1 ms, so
by that figure the leader also stopped for 4 ms every 32 ticks with 40 nodes, and would for 20 ms with 200: longer than the input log's patience.

## Options

`test_sim_growth` runs the production nodes on simulated machines, with the lab's wiring and four modules of two neurons on each node.
The figures are the busiest node's messages a tick, in and out, and how far behind the clock a client ever saw the saved mark.

| design | nodes | all | steering | ticks behind |
|---|---|---|---|---|
| everyone to the members, each report answered (6e6be00) | 20 | 14.8 | 1.84 | 50 |
| | 200 | 21.4 | 9.36 | 102 |
| the same, with one report and one bulletin a block (`fan_out` above the number of nodes) | 20 | 14.2 | 1.25 | 50 |
| | 60 | 13.8 | 3.75 | 50 |
| **a tree with six branches** | 20 | 13.5 | 0.56 | 49 |
| | 200 | 12.6 | 0.56 | 52 |

A wrong guess: the first design was not over twice the messages, since frames outnumber everything else. What it lost was the record's
lag, and the simulation does not charge for the leader's bursts at all.

## How the tree works, and why

- **It only carries** (until [pairs](pairs-in-the-tree.md)). Relays concatenate reports and add nothing up, so the rule for the saved mark is unchanged and a relay needs no
  trust or state. The price is that the bytes at a member still grow with the modules.
- **A relay sends when the least synced tick of its subtree moves.** Nothing could be saved sooner, so a level adds a hop and no timer.
- **Bulletins retrace the reports**, so nobody has to agree on the tree. A node that goes unacknowledged turns to the members, and
  members invite whom they have missed for 400 ms. Both come before the 750 ms after which a node counts as down.
- **A relayed report can keep a node alive, but not bring it back.** A paused relay might otherwise vouch for a disk that has since been lost.
- **Clocks are set hop by hop**, with the time for which a report was held taken out of the round trip.

## Memory, and what failed

On real processes with 1,000 neurons a module, a node of one brain peaks at 18 MB. With the setup of ten brains (734 kB encoded) it
has 26 to 30 MB before it makes connections, and each of those adds about 0.1 MB.

200 processes on a crowded share of 12 cores did not start cleanly. Nodes that were only starved fell silent, their modules moved, each move made more
connections, and nearly every node ended with 220 sockets: 51 MB, and 20 s to the first tick. Now a node has longer before the first tick, and
nothing moves then while many are in trouble. The start took 13 s, but nodes still starved once the run was going (184 notes of failure, 59 MB).
So that machine gives no figure for a healthy cluster of 200.

A `Save` entry still has 8 bytes for each module, and an overrun for each late module and tick. The first is what lets any copy be
checked, and is about 0.25% of the record at 20,000 neurons a module. The second is what `export overruns` lists.

## Long runs

Nothing grew in 3.6 million ticks: memory levelled off at 63 MB, and the logs stayed between 8 and 21 MB. `resume` seemed to go from 1 s to
4.5 s, but the nodes were running again after 0.7 s: the rest is the lock-step rover driving its whole way again.

Reading a stopped run loaded each module log whole, with checkpoints and intake. It now reads 4 MiB at a time and keeps the record after
the last chunk: 105 MB against 328, for `lab` with 50,000 neurons a module after 6,000 ticks.

Sharing one encoded answer among readers was considered and not built. Each connection encrypts its own copy, and copying a block's 35 kB is
small beside sending it. The harm was that all answers left in one turn of the node's thread, so they now take turns.
