# Sharing a cluster without a registry

## The problem

A run listed every node of the cluster file as its own, so a model that computed on two nodes kept forty from everybody else, and the refusal gave only an id.
Nodes already took one run each, and two cluster files with different nodes already ran side by side. What lacked was choosing, waiting and saying who has what.

## The queue

None of the rejected options was built.

| option | verdict |
|---|---|
| A registry on three or five nodes | It needs a consensus group that outlives runs, and its own disaster recovery |
| A queue on the first node that answers | Two commands may disagree about which that is, and two files may share only some nodes |
| Each node queues commands as they arrive | Two nodes see two commands in different orders, and both wait for good |
| Tickets from the commands' clocks | A machine whose clock is behind would always go first |
| **Tickets as in a bakery** | Chosen. A command looks, and takes one more than the highest ticket on any node. Ties go by run id, so all nodes have one order |

A ticket alone does not exclude: an equal one with a lower id can arrive after a command has seen itself first. So a node is also *held*, by one command, and a command
that gets only some of its nodes lets go and looks again. A command without `--wait` is refused only for settled causes: a run, a command that holds all its nodes,
or one that waits. Were it refused for a partial hold, two commands could each be refused for the other's.

Places are in memory and end with the connection. A waiting command that is paused loses its place after 5 s, and has it again when it wakes, since it keeps its ticket.
There is no backfilling: a small run does not pass a large one that waits, since nothing says when a run will end.

## How many nodes

The first idea was to plan on the whole cluster, and take the nodes that the plan uses. But the planner spreads any model over all nodes unless that costs messages, so
eight tiny modules would have taken everything. The count now comes from the trial: enough threads to be at 40% in the heaviest phase, which is the planner's two thirds
less its allowance for messages on seven threads. Then come two more nodes, and one for every eight.

Every listed node used to be a spare. So that a run still outlasts one failure after another, its leader asks the nodes that it left to others when it falls short.

## Finished runs

A finished run's leader goes on repairing it. That was harmless while the next run took all its nodes at once. Now it would see one node taken by another run as a
failure, and move modules and a seat. So a node that is at other work says so with its notice of the end, and all the run's nodes then leave it to the repair of stored runs.

A founding used to take in every node of the cluster file, so one resume would have taken the cluster back. It now takes those that hold a part of the run, and as many more as it lacks.
