# Keeping stored runs

## The problem

Repair belonged to the live run: its leader moved holders, and holders fetched from each other. A node takes part in one run, so the moment the
next began, nobody looked after the last. Three nodes, two runs of 9,000 ticks, and each disk wiped in turn ten seconds apart left the first run
unreadable. The latest run fared little better once it was over, since its nodes answered from memory and never looked at their disks again.

## Options

Only the third was built. The others were rejected on paper, so there are no figures for them.

| option | why not, or why |
|---|---|
| Open each earlier run in turn, and let its own leader repair it | No new protocol, but it needs two of the run's three members alive and its nodes to exist, holds every tail in memory, and competes with the live run for the node |
| Every node gossips with every other, and copies what it finds short | No roles, but the messages grow with the square of the nodes, and nodes must still agree on who copies |
| **One steward compares inventories and orders copies** | Two messages a second for each node, however many runs there are, since a catalog is sent only when its hash changes. No election: orders only add copies, so the rule "first name that answers" may be wrong for a while |

**What a copy looks like.** Turning the last ticks into a padded chunk, as `gather` does, would make every piece an immutable file, but loses the
checkpoint and the intake, and so `resume`. Writing them into the module log proper collides with a node that still has the run open. So tails go
into `kept-` files in the segments' format, and the input log into `kept.log`, and the two functions that read those logs read these too. Readers
and `resume` needed no change. The copied log has its votes removed: on two disks, one member's vote would pass for a majority.

**Deleting.** A node that was down holds the last copy of a deleted run, which looks exactly like a run in need of repair. Hence a tombstone, on two
machines before the command succeeds, and spread to all.

**Rates.** 4 MB/s for the patrol is 126 TB a year. The other two rates, 256 and 16 MB/s, are judgements and have not been tuned.

## What the simulation found

Seeds 86, 226 and 350 of `--many-runs` never regained two copies. A member stores its commit mark up to 5 ms late, and a node that went
straight on to the next run never did. Its outcome then counted entries that no single disk showed to be committed, so there seemed to be no copy to
make a second from. Nodes now store the mark as they leave, and the longest end that is left is copied even if it falls short.

## Serving several earlier runs

A node kept one earlier run open, with the record of its tails in memory, and two readers made it parse both module logs again for every answer.
Keeping several open cured that (two digests of 40 modules of 200,000 neurons: 1.6 s in turn, 0.8 s together), but at about 100 MB a run any bound
on memory would have brought the thrashing back with a few more readers. So an open run now holds only where each block lies in its segment.
