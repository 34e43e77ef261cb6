# Nodes that join and leave a live run

## The problem

A run's nodes were fixed until its input log was founded anew, which takes a stop. Every check, on the wire and on disk, refuses a node number that the setup lacks.
And a machine could only leave as a failure, with one copy of its modules until the repair was done.

## Adding a node

| option | verdict |
|---|---|
| Vacant numbers in each setup, named later | All checks pass, but the readers' quorum goes by names. A disk that has a member's number and not its name would count that member as given up |
| Found the log anew without stopping | Every node reloads the run, which is hundreds of late ticks |
| One log entry, after which each node stores the longer setup and uses it | Nodes finish their syncs milliseconds apart, and meanwhile ignore each other. The input log's patience is 6 ms |
| **Store first, use later** | Chosen |

A note in the input log gives the newcomer its number. Each node writes the longer setup, keeps it ready in memory, and tells the members. When all have, the leader begins
to use it. Each steering message carries the sender's count of nodes, so the receiver switches on the first that has the higher one, with no second entry and no gap. A node
that was away drops such messages until it has fetched and stored the roster. So no disk has a log or a placement that names a node which its setup lacks.

The setup in memory is immutable and shared with other threads, so it is replaced, and the old one stays for what refers to it. That costs a copy of the model, without
its synapse lists, for each addition. Appending in place would have raced with disk jobs that encode it.

A client appends the cluster's other nodes to its own list in the file's order, which need not be the run's. It now translates each status by names. That also
mends the same mismatch after a founding.

## Draining

The node itself says that it wants to leave, so a new leader needs no order from the command, and a command that dies ends the drain with its connection.
The leader notes it only if every module and the seat have an heir, so a refusal moves nothing. Modules get new homes, and the usual hand-over does the rest.
Treating the node as failed would have been one line, but it stops a copy before the next has caught up.

For stored runs the repair treats the disk as a source that does not count. The command only waits until the same assessment has no orders left.

`cluster up` tells running nodes of new ones, but never retires one by itself: a file that lists only a part of the cluster would otherwise give up members of stored runs.
A node counts as retired once it has been drained and a later file lacks it.

## What it costs

The simulation replaced every machine of 80 undisturbed runs. No sample was refused, and 78 had no late tick. Both others had one computing copy. In one, 15 ticks counted as late
which the old copy had computed on time, since it was dropped before their block was saved. A drain now keeps it three blocks longer. In the other, seed 50000105 when it is made to replace all, up to 6 ticks were late as a seat moved.
The guess is that its module waited for samples from the member that had left. It was really [the pause of the log](leaders-that-stall.md) while its members change.

On real processes, with a load average of 60, an addition took 0.3 to 0.7 s and a drain 2.2 to 2.4 s. Four replacements in 12 s came with 10 late ticks and 37 refused samples,
against none and 7 in the 10 s before. A quiet machine has yet to tell how much of that is the drain's.
