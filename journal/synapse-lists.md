# Who holds a synapse list

## The problem

The setup held every list, and every node was sent it, stored it and kept it decoded. With one module of 10 million listed
synapses on four nodes, the two that held nothing each peaked at 166 MB and stored 78 MB. A cluster could not hold more lists than
its smallest machine.

## Options

| option | verdict |
|---|---|
| Every node stores all lists, and decodes only what it builds | Mends memory, and failover stays as quick. Disk and the start's traffic still grow with nodes × rows. Not built |
| One file for each module's lists | Up to 800 MB in one message, in front of the blocks that saving waits for. Not built |
| Substitutes ask the command, which has the run's folder | A run must outlive its command. Not built |
| **Pieces of 1 MiB on the module's holders** | chosen |

The pieces follow from the row counts alone, so there is no index to lose. Each is salted with its run, module and number, so it travels
as the bytes of its file and any node can check it. The run's folder keeps the whole setup: `export`, `replay` and `gather` did not change,
and `resume` hands the pieces out again, which restores even one that both holders lost.

A state cannot be rebuilt without the lists, so a holder vouches for no block until it has them all. It still fetches and syncs blocks
meanwhile, and reports that honestly: reporting no progress would have had it called too slow after 2.5 s, and replaced by another
substitute with the same work to do.

A module used to be built again to go back to its first tick. One with lists now keeps that tick's state, at 12 to 16 bytes a neuron, and
lets go of the lists, at 8 bytes a row.

## Numbers

One module of 100,000 neurons and 10 million rows, four local nodes, on a 32-core Zen 5 under a load of about 35. Three runs of each, in turn.

| | before | after |
|---|---|---|
| a node without the module: peak memory; disk | 166 MB; 78 MB | 14 MB; under 1 MB |
| a holder: peak; running | 166 MB; 149 MB | 166 MB; 75 MB |
| first tick, s | 2.4 to 3.0 | 2.4 to 2.8 |
| from pausing a holder until 600 more ticks are saved, s | 1.18 to 1.20 | 1.73 to 1.76 |

The last row is the price: saving waits for 78 MB to be copied and synced, one piece at a time. Ticks do not, as long as the twin computes.
Several pieces in flight would shorten it, and were not tried.

## What nearly went wrong

A node can be brought into a run by another node, which has no lists to give, before the command's larger message arrives. The command's
`Open` was then acknowledged unread, so both homes could have been left without. It is now stored either way.

The first version waited 500 ms for an answer, as a chunk does. In the simulation a node that was back with an empty disk
then still lacked its lists long after it had its blocks, so it now asks again after 100 ms.

## Files without a header

`numpy.savetxt` writes no names by default. PyNN gives such a file a meaning: source, target, weight, delay, between blanks. That one form is
taken. A file with commas and no header, or with a comment that names its columns in other words, is refused: `post pre` read in PyNN's order
would silently transpose the network.
